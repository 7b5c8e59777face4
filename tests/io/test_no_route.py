"""A dial takes "no route" for silence, and a refusal for death. Each scenario has a network of its own."""

import socket
import subprocess
import threading

import numpy as np
import pytest

import oarlock
from oarlock._io import addresses
from oarlock._io.byte_stream import deadline
from oarlock._io.callers import dial_from
from oarlock._io.handshake import Hello
from oarlock._io.loop import Loop
from oarlock._io.secret import load_secret
from tests.host.test_environments import permitted, private_network
from tests.support import sessions as rig

_RULES = "rule add pref 10 lookup local", "rule del pref 0", "rule add pref 5 lookup 99"


def ip(*steps):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(steps), text=True, check=True)


def cut(kind="unreachable", for_s=None):
    ip(f"route add {kind} default table 99")
    if for_s:
        threading.Timer(for_s, ip, ["route flush table 99"]).start()


def dial_on_a_loop(host):
    loop, outcomes = Loop(), []
    dial_from(loop, host, load_secret(), Hello("status"), lambda each: (outcomes.append(each), loop.stop()))
    loop.run()
    return outcomes[0]


def a_session_outlasts(kind):
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        session.sync()
        cut(kind, 1)
        assert session.call(len, np.ones(8 << 20, "u1")).get() == 8 << 20


def a_lasting_cut_ends_a_session(kind):
    with oarlock.local_fleet(2, 1) as fleet, oarlock.Session(2, hosts=fleet.hosts) as session:
        session.sync()
        cut(kind)
        with pytest.raises(oarlock.SessionEnded):
            session.call(len, np.ones(8 << 20, "u1")).get(timeout_s=rig.PROMISE_S)


def a_loops_dial_outlasts(kind):
    with oarlock.local_fleet(1, 1) as fleet:
        cut(kind, 1)
        assert isinstance(outcome := dial_on_a_loop(fleet.hosts[0]), tuple), outcome


def a_lasting_cut_is_named(kind):
    cut(kind)
    with pytest.raises(oarlock.ChannelTimeout, match=r"took more than 0\.5 s: No route to host"):
        addresses.connect("127.0.0.1:7420", deadline(0.5, "connecting"))
    assert str(dial_on_a_loop("127.0.0.1:7420")) == "it was silent for 5 s: No route to host"


def a_refusal_is_final(kind):
    ip(f"route add {kind} 127.0.0.2 table 99")
    targets = tuple((socket.AF_INET, (f"127.0.0.{each}", 7420)) for each in (2, 1, 2))
    addresses.resolve = lambda *_: targets
    with pytest.raises(oarlock.ChannelError, match="No route to host; Connection refused") as caught:
        addresses.connect("box:7420", deadline(60, "connecting"))
    assert not isinstance(caught.value, TimeoutError)
    assert "Connection refused" in str(dial_on_a_loop("127.0.0.1:7420"))


@pytest.mark.parametrize(
    ("scenario", "kind"),
    [
        ("a_session_outlasts", "unreachable"),
        ("a_session_outlasts", "blackhole"),
        ("a_lasting_cut_ends_a_session", "unreachable"),
        ("a_loops_dial_outlasts", "unreachable"),
        ("a_lasting_cut_is_named", "unreachable"),
        ("a_refusal_is_final", "unreachable"),
    ],
)
def test_no_route_is_silence(scenario, kind, tmp_path):
    network = private_network(tmp_path, "127.0.0.1 localhost\n")
    permitted(*network, "sh", "-c", "ip rule add pref 5 lookup 99", "sh")
    source = f"from tests.io.test_no_route import *; ip(*{_RULES}); {scenario}({kind!r})"
    with rig.python(source, under=network) as program:
        status, _, err = program.finish(120)  # A host that is cut off may be named for lost output.
    assert status == 0, err
