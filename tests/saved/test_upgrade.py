"""Agents of this release work beside those of 0.7.0, and take over their values."""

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
from tests.support.fleet import cli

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


@pytest.mark.skipif("OARLOCK_OLD_PYTHON" not in os.environ, reason="needs a Python with an earlier release")
@pytest.mark.parametrize("way", ["drain", "SIGTERM", "drain to new hosts"])
def test_values_and_their_handles_outlast_a_rolling_upgrade(agents, way):
    hosts = agents.add(3, python=(old := os.environ["OARLOCK_OLD_PYTHON"]))
    handles = subprocess.check_output([old, "-c", SAVER, *hosts], text=True, timeout=2 * PATIENCE_S)
    new = agents.add(2) if way == "drain to new hosts" else []
    for host in hosts:
        if way != "SIGTERM":
            cli("drain", host, "--wait", *["--to", ",".join(new)] * bool(new), check=True)
        agents.stop(host, signal.SIGTERM)
        if not new:
            agents.start(host)
    with oarlock.Session(1, hosts=new or hosts) as session:
        for count, saved in pickle.loads(bytes.fromhex(handles)):
            assert saved.renew().result(PATIENCE_S)
            assert np.array_equal(session.restore(saved).get(), np.arange(2 * count))
            assert saved.release().result(PATIENCE_S)
    await_values(new or hosts, [0] * len(new or hosts))


@pytest.mark.skipif("OARLOCK_OLD_PYTHON" not in os.environ, reason="`make upgrade` builds 0.7.0")
def test_a_supervisors_close_frees_weights_that_have_moved_to_an_old_agent(agents):
    (serving, holder), (old,) = agents.add(2), agents.add(1, python=os.environ["OARLOCK_OLD_PYTHON"])
    with oarlock.Session(1, hosts=[holder]) as session:
        saved = session.save(session.put(1)).result(60)
    with oarlock.Supervisor(lambda session: session, 1, hosts=[serving]) as supervisor:
        supervisor.update(lambda session: session.restore(saved))
        saved.release().result(60)
        cli("drain", holder, "--wait", "--to", old, check=True)
        await_values([old], [1])
    await_values([old], [0])
