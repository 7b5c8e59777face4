"""Agents of this release work beside those of 0.7.0 and 0.8.0, and take over their values."""

import os
import pickle
import signal
import subprocess

import msgspec
import numpy as np
import pytest

import oarlock
from oarlock._protocol.holds import HELD, HOLD_REQUEST
from tests.saved.agents import PATIENCE_S, await_values
from tests.saved.values import check, save
from tests.support.fleet import cli
from tests.support.sessions import Program

VERSION_1 = [
    (HOLD_REQUEST, ["Keep", ["save", "owner", 9.0, 2, ["c:1"]], [[1, b"digest"]], "a:1", True]),
    (HOLD_REQUEST, ["Confirm", "save", {"part": ["a:1", "b:1"]}, "a:1"]),
    (HOLD_REQUEST, ["Share", "save", "b:1", "a:1", 2, {"part": ["c:1"]}, {"": 8.0}, ["update"]]),
    (HOLD_REQUEST, ["Renew", "save", "update"]),
    (HOLD_REQUEST, ["Release", "save", "update"]),
    (HELD, [["part"], ["b:1"], "problem", True, False, ["update"]]),
]
SAVER = """
import pickle, sys, numpy as np, oarlock
with oarlock.Session(2, hosts=sys.argv[1:]) as session:
    def save(count, copies):
        ref = session.call(lambda: np.arange(count) + count * oarlock.rank())
        return count, session.save(ref, copies=copies, axis=0).result(60)
    print(pickle.dumps([save(count, copies) for count in (10, 3_000_000) for copies in (1, 2)]).hex())
"""


@pytest.mark.parametrize(("decoder", "old"), VERSION_1)
def test_a_message_of_version_1_is_read_and_gains_fields_only_at_its_end(decoder, old):
    new = msgspec.msgpack.decode(msgspec.msgpack.encode(decoder.decode(msgspec.msgpack.encode(old))))
    if old[0] == "Keep":
        del new[1][len(old[1]) :]
    assert new[: len(old)] == old


@pytest.fixture(params=["0.7.0", "0.8.0"])
def old(request):
    """A Python that has an earlier release."""
    if "OARLOCK_OLD_RELEASES" not in os.environ:
        pytest.skip("`make upgrade` builds the earlier releases")
    path = f"{os.environ['OARLOCK_OLD_RELEASES']}/{request.param}/bin/python"
    assert request.param in subprocess.check_output([path, "-m", "oarlock", "version"], text=True)
    return path


@pytest.mark.parametrize("way", ["drain", "SIGTERM", "drain to new hosts"])
def test_values_and_their_handles_outlast_a_rolling_upgrade(agents, old, way):
    hosts = agents.add(3, python=old)
    handles = subprocess.check_output([old, "-c", SAVER, *hosts], text=True, timeout=2 * PATIENCE_S)
    new = agents.add(2) if way == "drain to new hosts" else []
    for host in hosts:
        if way != "SIGTERM":
            cli("drain", host, "--wait", *["--to", ",".join(new)] * bool(new), check=True)
        agents.stop(host, signal.SIGTERM)
        if not new:
            agents.start(host)
    agents.kill(*new or hosts)  # They are on disk now.
    agents.start(*new or hosts)
    with oarlock.Session(1, hosts=new or hosts) as session:
        for count, saved in pickle.loads(bytes.fromhex(handles)):
            assert saved.renew().result(PATIENCE_S)
            assert np.array_equal(session.restore(saved).get(), np.arange(2 * count))
            assert saved.release().result(PATIENCE_S)
    await_values(new or hosts, [0] * len(new or hosts))


def test_an_old_agent_counts_only_for_a_save_that_is_not_durable(agents, old):
    with oarlock.Session(1, hosts=(hosts := agents.add(1) + agents.add(1, python=old))) as session:
        with pytest.raises(oarlock.Refused, match="keeps nothing on disk: upgrade it"):
            save(session, 1)
        await_values(hosts, [0, 0])
        assert save(session, 1, durable=False).hosts == sorted(hosts)


def test_a_supervisors_close_frees_weights_that_have_moved_to_an_old_agent(agents, old):
    (serving, holder), (last,) = agents.add(2), agents.add(1, python=old)
    with oarlock.Session(1, hosts=[holder]) as session:
        saved = session.save(session.put(1)).result(60)
    with oarlock.Supervisor(lambda session: session, 1, hosts=[serving]) as supervisor:
        supervisor.update(lambda session: session.restore(saved))
        saved.release().result(60)
        cli("drain", holder, "--wait", "--to", last, check=True)
        await_values([last], [1])
    await_values([last], [0])


def test_a_claim_that_never_expires_passes_through_an_old_agent(agents, old):
    (holder, last, *serving), (middle,) = agents.add(4), agents.add(1, python=old)
    with oarlock.Session(1, hosts=[holder], name="trainer") as session:
        saved = save(session, 1)
    with oarlock.Supervisor(lambda session: {"session": session}, 1, hosts=serving) as supervisor:
        supervisor.update(lambda state: state.update(weights=state["session"].restore(saved)))
        saved.release().result(60)
        cli("drain", holder, "--wait", "--to", middle, check=True)
        refused = cli("release", "trainer", "--hosts", middle)
        assert refused.returncode == 1 and "cannot list its values" in refused.stderr
        assert cli("status", "--hosts", f"{middle},{last}").returncode == 0
        cli("drain", middle, "--wait", "--to", last, check=True)
        supervisor.replace()
        with supervisor.use() as state:
            check(state["weights"], 1)
    await_values([holder, middle, last], [0, 0, 0])


def test_an_old_supervisors_weights_outlast_the_upgrade_of_their_holders(agents, old):
    program = """if True:
        import pickle, sys, oarlock
        with oarlock.Session(1, hosts=sys.argv[3:]) as trainer:
            saved = trainer.save(trainer.put(7)).result(60)
        with oarlock.Supervisor(lambda session: {"session": session}, 1, hosts=sys.argv[1:3]) as supervisor:
            supervisor.update(lambda state: state.update(weights=state["session"].restore(saved)))
            print(saved.release().result(60), flush=True)
            input()
            supervisor.replace()
            with supervisor.use() as state:
                print(state["weights"].get())
    """
    serving, holders = agents.add(2, python=old), agents.add(3, python=old)
    with Program(old, "-c", program, *serving, *holders, env=os.environ) as controller:
        assert controller.line().strip() == "True"
        for host in holders:
            cli("drain", host, "--wait", check=True)
            agents.stop(host, signal.SIGTERM)
            agents.start(host)
        subprocess.run([old, "-m", "oarlock", "status", "--hosts", ",".join(holders)], check=True)
        assert controller.output(text="\n") == "7\n"
    await_values(holders, [0] * len(holders))
