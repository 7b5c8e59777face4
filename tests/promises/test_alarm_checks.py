"""A fault excuses only what it can have caused. The records are made up to be just right and just wrong."""

import pytest

from chaos.checks import endings, updates
from tests.promises.test_save_checks import recorded


def fault(kind, target, host, **details):
    return dict(kind=kind, target=target, address=host, index=0, expect="ends", pids=[], length_s=0) | details


@pytest.mark.parametrize("call", ["update", "request"])
@pytest.mark.parametrize(
    ("kind", "host", "at_s", "error", "is_false"),
    [
        ("kill", "a:1", 99, "HostLost", False),
        ("kill", "b:1", 99, "HostLost", True),
        ("kill", "a:1", 89, "HostLost", True),
        ("kill", "a:1", 102, "HostLost", True),
        ("kill", "a:1", 99, "TimeoutError", True),
        ("raise", "a:1", 99, "HostLost", True),
        ("raise", "a:1", 99, "CommandError", True),
    ],
)
def test_a_call_may_fail_only_of_a_recent_fault_of_its_session(
    tmp_path, call, kind, host, at_s, error, is_false
):
    failure = dict(type=error, ending=error == "HostLost", text="generation 1-ab ended")
    logs = dict(
        conductor=[("plan", 0, dict(plan={})), ("fault", at_s, fault(kind, "host", host, version=1))],
        supervisor=[
            ("session", 50, dict(epoch=0, generation="1-ab", hosts=["a:1"])),
            ("begin", 100, dict(id=0, call=call, version=2)),
            ("end", 101, dict(id=0, error=failure)),
        ],
    )
    assert any(updates.alarms(recorded(tmp_path, logs))) == is_false


@pytest.mark.parametrize(("spares", "healed_s", "is_false"), [(0, 104, False), (0, 99, True), (1, 104, True)])
def test_a_fleet_is_full_only_while_it_has_lost_more_than_its_spares(tmp_path, spares, healed_s, is_false):
    logs = {
        "conductor": [
            ("plan", 0, dict(plan=dict(spare_hosts=spares))),
            ("fault", 90, fault("silence", "host-links", "a:1")),
            ("healed", healed_s, dict(index=0)),
        ],
        "1-controller": [
            ("begin", 100, dict(id=0, call="start")),
            ("end", 105, dict(id=0, error=dict(type="FleetFull", ending=False, text=""))),
        ],
    }
    history = recorded(tmp_path, logs)
    assert any(endings.alarms(history, *history.generations)) == is_false
