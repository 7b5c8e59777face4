"""A sample of the fault runs of `Supervisor.update`, and proof that their checks can fail."""

import pytest

from chaos import plan, service_client, services, update_client, updates
from tests.promises.test_chaos import run_all

pytestmark = [pytest.mark.long, pytest.mark.heavy, pytest.mark.timeout(900)]


def test_no_old_weights_serve_after_updates_that_meet_faults(tmp_path):
    drawn = updates.blank()
    faults = [(0, "kill", "worker", "serving"), (3, "kill", "worker", "serving")]
    faults += [(7, "raise", "worker", "serving"), (11, "kill", "host", "standby")]
    for count, kind, target, role in faults:
        plan.add_fault(drawn, kind, target, "ends", point="awaited-update", count=count, role=role, after_s=0)
    (verdict,) = run_all([drawn], tmp_path)
    assert not verdict["violations"]
    assert len(verdict["struck"]) == 4
    assert verdict["checked"]["failed updates"] >= 2


def test_each_planted_bug_of_updates_is_caught_by_its_check(tmp_path):
    plans = [updates.blank(standby=0, bug=bug.__name__) for bug in update_client.BUGS]
    for drawn in plans[-2:]:
        plan.add_fault(drawn, "raise", "worker", "ends", point="awaited-update", count=0, after_s=0)
    for (bug, check), verdict in zip(update_client.BUGS.items(), run_all(plans, tmp_path), strict=True):
        assert check in verdict["violations"], (bug.__name__, verdict["violations"])


def test_a_service_keeps_its_promises_and_each_planted_bug_is_caught_by_its_check(tmp_path):
    sound = services.blank(replicas=1, standby=0, shadow=True)
    plan.add_fault(sound, "kill", "worker", "ends", point="awaited-update", count=5, after_s=0)
    actions = "eject", "linger", "linger"
    planted = [services.blank(actions=actions, bug=bug.__name__) for bug in service_client.BUGS]
    verdict, *caught = run_all([sound, *planted], tmp_path)
    assert not verdict["violations"]
    assert verdict["checked"]["updates between steps"] and verdict["checked"]["ejections"] == 2
    for check, verdict in zip(service_client.BUGS.values(), caught, strict=True):
        assert check in verdict["violations"], verdict["violations"]
