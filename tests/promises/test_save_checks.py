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
        ("controller", "c:7420", 101, False),
        ("agent", "c:7420", 101, True),
        ("agent", "b:742", 101, True),
        ("worker", "b:7420", 101, True),
        ("agent", "b:7420", 80, True),
    ],
)
def test_a_save_may_fail_only_of_a_fault_that_cost_it_a_host(tmp_path, target, host, from_s, is_false):
    record = history(tmp_path, "save", 108, "freeze", target, host, from_s, from_s + 6)
    assert any(saves.alarms(record)) == is_false
