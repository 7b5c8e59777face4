"""Every name and keyword that a released manual has shown still exists, unless the changelog replaces it."""

import ast
import importlib.util
import inspect
import re
from pathlib import Path

import pytest

import oarlock
from oarlock import errors
from oarlock._compat import syntax
from tests.support import sessions as rig

NAMES = """
    ChannelError CollectiveMismatch CommandError ControllerLost FleetFull Group HostLost LinkFailed
    OarlockError Ref Refused Session SessionClosed SessionEnded Store StoreLost Supervisor WorkerFrozen
    WorkerLost WorkerStuck __version__ allgather allreduce alltoall barrier broadcast busy gather group
    hosts_from_env local_fleet rank recv reduce_scatter scatter send size store to_tensor
"""
COLLECTIVES = {
    "allreduce": "x op out",
    "reduce_scatter": "x op out",
    "broadcast": "x root out",
    "scatter": "x root out",
    "gather": "x root out",
    "allgather": "x out",
    "alltoall": "x out",
    "barrier": "",
    "send": "x to tag",
    "recv": "source tag out",
}
KEYWORDS = {
    **COLLECTIVES,
    **{f"Group.{name}": keywords for name, keywords in COLLECTIVES.items()},
    "Session": "workers hosts transport stall_timeout_s command_timeout_s on_error placement_timeout_s",
    "Session.call": "",
    "Session.send": "",
    "Session.put": "value keep",
    "Session.scatter": "values keep",
    "Session.load_checkpoint": "path rule keep progress",
    "Session.allreduce": "ref op",
    "Session.on": "ranks",
    "Session.sync": "timeout_s",
    "Session.status": "",
    "Session.close": "timeout_s",
    "Session.restart": "",
    "Ref.get": "rank timeout_s",
    "Ref.gather": "timeout_s",
    "Ref.fetch": "rank",
    "Supervisor": "set_up workers patience_s on_failure",
    "Supervisor.use": "key timeout_s",
    "Supervisor.close": "",
    "Store.set": "key value",
    "Store.get": "key",
    "Store.add": "key amount",
    "Store.wait": "keys timeout_s",
    "Store.compare_set": "key expected desired",
    "Store.delete": "key",
    "Store.append": "key value",
    "Store.check": "keys",
    "Store.multi_get": "keys",
    "Store.multi_set": "items",
    "Store.num_keys": "",
    "Store.close": "",
    "busy": "timeout_s",
    "group": "ranks",
    "local_fleet": "hosts slots",
}


def test_exports():
    assert set(NAMES.split()) <= set(oarlock.__all__)
    assert all(hasattr(oarlock, name) for name in oarlock.__all__)


def test_every_error_is_exported_and_in_the_manuals_table():
    kinds = {
        name for name, each in vars(errors).items() if inspect.isclass(each) and issubclass(each, Exception)
    }
    manual = (Path(__file__).parents[1] / "docs/api.md").read_text()
    table = manual.partition("\n## Errors\n")[2].partition("\n## ")[0]
    listed = re.findall(r"`(\w+)`", "".join(re.findall(r"^\|(.*?)\|", table, re.MULTILINE)))
    assert kinds <= set(oarlock.__all__)
    assert kinds == {"OarlockError", *listed}


def test_a_private_error_is_only_a_case_of_one_public_kind():
    """So a handler for a documented type catches it. A bare `Exception` is for the runtime's own jumps."""
    for path in set(Path(oarlock.__file__).parent.rglob("*.py")) - {Path(errors.__file__)}:
        for each in (
            node for node in ast.walk(syntax.parse(path.read_text())) if isinstance(node, ast.ClassDef)
        ):
            bases = [ast.unparse(base) for base in each.bases]
            if any(base in vars(errors) and base in oarlock.__all__ for base in bases):
                assert len(bases) == 1 and bases != ["OarlockError"], f"move {each.name} to errors.py"


@pytest.mark.parametrize("argument", ["version", "--version"])
def test_the_command_prints_its_version(argument):
    with rig.command_line(argument) as command:
        assert command.output().startswith(f"Oarlock {oarlock.__version__}, Python 3.")


@pytest.mark.parametrize("path", KEYWORDS)
def test_keywords_keep_their_names_and_order(path):
    found = oarlock
    for name in path.split("."):
        found = getattr(found, name)
    wanted = KEYWORDS[path].split()
    assert [name for name in inspect.signature(found).parameters if name in wanted] == wanted


def test_the_store_adapter_keeps_its_path_beside_the_function():
    assert importlib.util.find_spec("oarlock.store.torch")
    assert callable(oarlock.store)


def test_attributes():
    def check(value, names):
        assert [name for name in names.split() if not hasattr(value, name)] == []

    with oarlock.local_fleet(1, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts) as session:
        check(fleet, "hosts pids")
        check(session, "members generation store ending")
        check(session.on(0), "call send put scatter load_checkpoint")
        check(session.members[0], "rank host pid")
        check(session.status()[0], "rank host state command quiet_s waiting_in waiting_for")
        check(ref := session.call(divmod, 1, 0), "command")
        with pytest.raises(oarlock.CommandError) as raised:
            ref.get()
        check(raised.value, "rank host command traceback")
    check(session.ending, "generation cause rank host command")
