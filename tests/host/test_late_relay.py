"""Workers' links wait for a relay that is late, and do not pile up in its agent."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import oarlock
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello, dial
from oarlock._io.secret import load_secret
from tests.support.fleet import paused
from tests.support.processes import part_of
from tests.support.sessions import works


def test_links_for_a_late_relay_use_few_of_the_agents_descriptors_and_hold_up_nobody_else():
    with (
        oarlock.local_fleet(1, 2) as fleet,
        oarlock.Session(2, hosts=fleet.hosts) as session,
        ThreadPoolExecutor(1) as pool,
    ):

        def connect(hello):
            dial(fleet.hosts[0], load_secret(), hello, deadline(60, "an answer"))[0].close()

        def descriptors():
            return len(os.listdir(f"/proc/{fleet.pids[0]}/fd"))

        link, before = Hello("link", session.generation, 0, b"1 99 listens", closes=True), descriptors()
        with paused(part_of(session, "relay").pid):
            dials = [pool.submit(connect, link) for _ in range(500)]
            wait(dials, timeout=1)
            connect(Hello("status"))
            assert descriptors() < before + 10
        for each in dials:
            each.result()
        works(session)
