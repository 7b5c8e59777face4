"""The commonest calls are issued by native code, and follow the same rules as all others."""

import ast
import inspect
import re
import textwrap
from pathlib import Path

import pytest

import oarlock
from oarlock._compat import syntax
from oarlock._controller.commands import sequencer
from tests.support.steps import InSteps
from tests.support.work import Log

NATIVE_SOURCE = Path(__file__).parents[2] / "src/oarlock/native/issuing.c"


@pytest.fixture
def waiting(local, gate):
    """The ref of a command that waits on another stream, which has a depth."""
    stream = local.stream(depth=1)
    stream.send(gate.wait)
    yield stream.call(abs, -1)
    gate.open()


def warm(session):
    """Returns a log. Only a function that has been called before is issued natively."""
    session.send(Log.add, log := session.call(Log), "warm")
    return log


def test_each_condition_of_issue_is_one_that_the_native_code_sees(local):
    own, read_natively = local._sequencer, re.findall(r"INTERN\((\w+)\)", NATIVE_SOURCE.read_text())
    special = own.issue_call.args[1]

    def is_seen(node):
        if isinstance(node, ast.BoolOp) and isinstance(node.op, ast.And):
            return is_seen(next((each for each in node.values if "kind" not in ast.unparse(each)), None))
        if isinstance(node, ast.Attribute) and node.attr != "get":
            if node.attr in (*read_natively, "post"):
                return True
            value = vars(own).get(node.attr, node)
        elif isinstance(node, ast.Name) and node.id in vars(sequencer) and not node.id.isupper():
            value = vars(sequencer)[node.id]
        else:
            return not node or all(map(is_seen, ast.iter_child_nodes(node)))
        return any(value is each for each in (*special, own.freed))

    tree = syntax.parse(textwrap.dedent(inspect.getsource(own.issue)))
    conditions = [node.test for node in ast.walk(tree) if hasattr(node, "test")]
    unseen = [ast.unparse(each) for each in conditions if not is_seen(each)]
    assert conditions and not unseen, "most calls would skip these: add each to `special`, or to issuing.c"


def test_a_step_that_waits_for_a_result_on_a_stream_with_no_depth_expires_whole(local, waiting, gate):
    log = warm(local)
    with local.step():
        local.call(Log.add, log, "first")
        with local.deadline(0):
            local.call(Log.add, log, waiting)
    with local.deadline(0), pytest.raises(oarlock.Expired):  # Deadlines pass in order, so the step's has.
        local.stream().call(abs, waiting).get()
    gate.open()
    assert local.call(Log.read, log).gather() == [["warm"]] * 4


def test_the_rest_of_a_withdrawn_step_does_not_run_on_a_stream_with_no_depth(local, waiting):
    log = warm(local)
    with local.step(), local.deadline(0):
        first = local.call(Log.add, log, waiting)
        local.send(Log.add, log, "rest")
    with pytest.raises(oarlock.Expired):
        first.get()
    assert local.call(Log.read, log).gather() == [["warm"]] * 4


def test_no_call_gets_the_value_that_follows_a_stage_withdrawn_at_its_call(local, waiting):
    assert waiting.fetch().cancel()
    withdrawn = InSteps(local).on(0).call(oarlock.send, waiting, 1)
    later = InSteps(local).on(1).call(oarlock.recv, 0)
    local.on(0).send(oarlock.send, "another request's", 1)
    assert withdrawn.command == 0
    with pytest.raises(oarlock.CommandError, match="MessageRefused"):
        later.get()


def test_nor_does_a_natively_issued_one_while_the_lines_thread_is_late(local, waiting):
    assert waiting.fetch().cancel()
    local.on(0).send(oarlock.send, "warm", 1, tag=1)
    assert local.on(1).call(oarlock.recv, 0, tag=1).get() == "warm"
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(local._queue.gate.admission, "_wake_all", bool)
        withdrawn = InSteps(local).on(0).call(oarlock.send, waiting, 1)
        later = local.on(1).call(oarlock.recv, 0).fetch()
        local.on(0).send(oarlock.send, "another request's", 1)
    assert withdrawn.command == 0
    assert "MessageRefused" in str(later.exception(60))
