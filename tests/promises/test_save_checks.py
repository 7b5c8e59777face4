"""The checks of the save runs, on records made up to be just right and just wrong."""

import json

import pytest

from chaos.checks import saves
from chaos.record import History


def history(folder, call, end_s, kind, target, host, from_s, until_s):
    """One call that began at 100 s on host a and found b unavailable, and one fault."""
    error = dict(type="Unavailable", ending=False, text="b:7420: it was silent")
    fault = dict(kind=kind, target=target, host=host, index=0, expect="ends", pids=[])
    logs = dict(
        conductor=[("plan", 0, dict(plan={})), ("fault", from_s, fault), ("healed", until_s, dict(index=0))],
        saver1=[
            ("begin", 100, dict(id=0, call=call, version=2, hosts=["a:7420"], pids=[])),
            ("end", end_s, dict(id=0, error=error)),
        ],
    )
    return recorded(folder, logs)


def recorded(folder, logs):
    for name, events in logs.items():
        lines = (json.dumps(dict(e=event, t=t, pid=1, **fields)) + "\n" for event, t, fields in events)
        (folder / f"{name}.jsonl").write_text("".join(lines))
    return History([folder])


@pytest.mark.parametrize(
    ("kind", "from_s", "until_s", "is_late"),
    [
        ("pause", 101, 104, False),
        ("pause", 101, 102, True),
        ("freeze", 90, 101, True),
        ("kill", 99, 107, True),
    ],
)
def test_only_a_controllers_stopped_time_is_added_to_the_bound(tmp_path, kind, from_s, until_s, is_late):
    record = history(tmp_path, "restore", 112, kind, "controller", "a:7420", from_s, until_s)
    assert any(saves.bound(record)) == is_late


@pytest.mark.parametrize(
    ("target", "host", "from_s", "is_false"),
    [
        ("agent", "b:7420", 101, False),
        ("controller-links", "c:7420", 101, False),
        ("controller", "c:7420", 101, True),
        ("agent", "c:7420", 101, True),
        ("agent", "b:742", 101, True),
        ("worker", "b:7420", 101, True),
        ("agent", "b:7420", 80, True),
    ],
)
def test_a_save_may_fail_only_of_a_fault_that_cost_it_a_host(tmp_path, target, host, from_s, is_false):
    record = history(tmp_path, "save", 108, "freeze", target, host, from_s, from_s + 6)
    assert any(saves.alarms(record)) == is_false


def after_a_move(folder, faults, holders, calls=()):
    """Two copies were saved on hosts a and b, and are on c and d by 20 s. From 100 s on, `holders` have them.

    A fault is its kind, host, start and length. A call is its name, start and outcome, and takes a second.
    """
    conductor = [("plan", 0, dict(plan=dict(workers=1, copies=2)))]
    for event, at_s, hosts in ("whole", 20, "cd"), ("census", 101.5, holders), ("census", 200, holders):
        conductor.append((event, at_s, dict(begin=at_s, holders={"2/0": [*hosts]})))
    for index, (kind, host, at_s, length_s) in enumerate(faults):
        parts = ["2/0"] * (kind == "kill" and host in "cd")
        conductor.append(
            ("fault", at_s, dict(kind=kind, target="agent", host=host, index=index, parts=parts))
        )
        conductor.append(("healed", at_s + length_s, dict(index=index)))
    saver = []
    for number, (name, at_s, outcome) in enumerate([("save", 10, dict(holders=[*"ab"])), *calls]):
        saver.append(("begin", at_s, dict(id=number, call=name, version=2, ttl_s=3600, hosts=["e"])))
        saver.append(("end", at_s + 1, dict(id=number, error=None) | outcome))
    return recorded(folder, dict(conductor=conductor, saver1=saver))


@pytest.mark.parametrize(
    ("faults", "is_excused"),
    [
        ([("kill", "c", 30, 1), ("kill", "d", 35, 1)], True),
        ([("kill", "c", 30, 1), ("kill", "d", 45, 1)], False),
        ([("kill", "a", 30, 1), ("kill", "b", 35, 1)], False),
        ([("kill", "c", 30, 1), ("stop", "d", 35, 1)], False),
    ],
)
def test_a_loss_needs_all_its_holders_killed_before_a_repair_was_due(tmp_path, faults, is_excused):
    assert any(saves.durability(after_a_move(tmp_path, faults, ""))) != is_excused


@pytest.mark.parametrize(
    ("faults", "is_excused"),
    [
        ([("freeze", "c", 95, 9), ("freeze", "d", 95, 9)], True),
        ([("freeze", "c", 95, 9), ("freeze", "d", 99, 9)], False),
        ([("freeze", "a", 95, 9), ("freeze", "b", 95, 9)], False),
    ],
)
@pytest.mark.parametrize(
    "call", [("restore", 100, dict(error=dict(type="Unavailable"))), ("release", 100, dict(was_whole=False))]
)
def test_a_miss_needs_all_its_holders_to_have_been_out_of_reach_for_long(tmp_path, call, faults, is_excused):
    assert any(saves.availability(after_a_move(tmp_path, faults, "cd", [call]))) != is_excused
