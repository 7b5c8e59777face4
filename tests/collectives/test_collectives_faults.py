"""The other collectives, groups, send and recv fail for everyone in time, and raise no false alarm."""

import time

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig
from tests.support import work
from tests.support.processes import part_of, until
from tests.support.proxy import proxied_session
from tests.support.sessions import MB, PROMISE_S
from tests.support.steps import slow_step
from tests.support.work import digest, pattern, perform

AT_ONCE_S = 5
"""Well short of the default stall timeout, with room for a crowded machine."""
STALL_S = 2
ROOTED = ["broadcast", "scatter", "gather"]
NAMES = [*ROOTED, "allgather", "alltoall", "reduce_scatter", "barrier"]


def waiting(session, ranks, name):
    until(
        lambda: {each.rank for each in session.status() if name in each.waiting_in} >= set(ranks),
        what=f"ranks {ranks} to wait in {name}",
    )


def each_in_a_new_generation(layout, tmp_path, cases):
    """Gives each case with its index, a session and a folder."""
    with rig.open_session(4, layout, on_error=id) as session:
        try:
            for index, case in enumerate(cases):
                (folder := tmp_path / str(index)).mkdir()
                yield index, case, session, folder
                session = session.restart()
        finally:
            session.restart().close()


ODD_ONES = [
    *(((name, 3, 0), (name, 3, 2), ["root=0", "root=2"]) for name in ROOTED),
    *(((name, 0, 3), (name, 0, 1), ["root=3", "root=1"]) for name in ROOTED),
    (("broadcast", 3), ("broadcast", MB), ["(4, 3)", f"(4, {MB})"]),
    (("gather", MB), ("gather", 0), ["(4, 0)"]),
    (("allgather", 0), ("alltoall", 0), ["allgather", "alltoall"]),
    (("reduce_scatter", 0, "sum"), ("reduce_scatter", 0, "max"), ["(sum)", "(max)"]),
    (("barrier",), ("allreduce", 0), ["barrier", "allreduce"]),
]


@pytest.mark.parametrize("layout", ["pipe", "auto", (2, 2), (3, 1)], ids=str)
def test_nobody_succeeds_when_one_member_differs(layout, tmp_path):
    def step(odd_rank, usual, odd):
        perform(*(odd if oarlock.rank() == odd_rank else usual))

    for index, (usual, odd, shown), session, folder in each_in_a_new_generation(layout, tmp_path, ODD_ONES):
        began, odd_rank = time.monotonic(), (index + 1) % 4
        with rig.raises_within(AT_ONCE_S, oarlock.CollectiveMismatch) as caught:
            session.call(work.witness_together, folder, range(4), step, odd_rank, usual, odd).get()
        assert caught.value.rank == odd_rank and all(text in caught.value.cause for text in shown), (
            caught.value
        )
        rig.assert_all_saw(caught.value, folder, range(4), began)


def test_nobody_succeeds_when_a_member_skips_a_groups_collective(layout, tmp_path):
    def step(name):
        if oarlock.rank() != 2:
            perform(name, ranks=[0, 2, 3])

    for _, name, session, folder in each_in_a_new_generation(layout, tmp_path, NAMES):
        began = time.monotonic()
        with rig.raises_within(AT_ONCE_S, oarlock.CollectiveMismatch) as caught:
            session.on([0, 2, 3]).call(work.witness_together, folder, [0, 2, 3], step, name).get()
        assert caught.value.rank == 2 and name in caught.value.cause, caught.value
        rig.assert_all_saw(caught.value, folder, [0, 3], began)


def test_long_dtypes_that_differ_only_at_their_end_are_a_mismatch(local):
    def step():
        fields = [(f"field{index}", "u1") for index in range(999)]
        perform("allgather", dtype=[*fields, ("last", "i1" if oarlock.rank() == 1 else "u1")])

    with rig.raises_within(AT_ONCE_S, oarlock.CollectiveMismatch) as caught:
        local.call(step).get()
    assert caught.value.rank == 1


def test_a_killed_member_fails_everyone_who_waits_for_it(layout, tmp_path):
    def step(name):
        work.block_forever([3])
        if name == "recv":
            oarlock.recv(3)
        elif name == "send":
            oarlock.send(np.zeros(8 * MB), 3)
        else:
            perform(name, 100_000)

    for _, name, session, folder in each_in_a_new_generation(layout, tmp_path, [*NAMES, "send", "recv"]):
        ref = session.call(work.witness, folder, step, name)
        waiting(session, range(3), name)
        began = time.monotonic()
        part_of(session, "worker", 3).kill()
        with rig.raises_within(AT_ONCE_S, oarlock.WorkerLost, began) as caught:
            ref.get()
        assert caught.value.rank == 3
        rig.assert_all_saw(caught.value, folder, range(3), began)


def stuck_in_a_group(session):
    return session.on([1, 3]).call(lambda: (work.block_forever([3]), perform("broadcast", ranks=[1, 3])))


def idle_sender(session):
    with session.step():
        session.on(3).send(oarlock.send, "the only one", 1)
        return session.on(1).call(lambda: [oarlock.recv(3), oarlock.recv(3)])


def idle_receiver(session):
    return session.on(1).call(lambda: oarlock.send(np.zeros(8 * MB), 3))


def stuck_first_stage(session):
    return session.call(lambda: (work.block_forever([3]), oarlock.recv(oarlock.rank() + 1)))


@pytest.mark.long
@pytest.mark.parametrize("hang", [stuck_in_a_group, idle_sender, idle_receiver, stuck_first_stage])
def test_blame_follows_waits_to_the_worker_that_does_nothing(hang):
    with rig.open_session(4, "hosts") as session:
        with rig.raises_within(PROMISE_S, oarlock.WorkerStuck) as caught:
            hang(session).get()
        assert caught.value.rank == 3, caught.value


@pytest.mark.parametrize("call", ["send", "recv"])
def test_a_cycle_of_sends_or_receives_is_shown(call):
    def step():
        peer = (oarlock.rank() + 1) % 3
        return oarlock.send(np.zeros(8 * MB), peer) if call == "send" else oarlock.recv(peer)

    with rig.open_session(3, "auto", stall_timeout_s=STALL_S) as session:
        with rig.raises_within(PROMISE_S, oarlock.WorkerStuck) as caught:
            session.call(step).get()
        assert "cycle" in caught.value.cause and f"rank 2 waits for rank 0 in {call}" in caught.value.cause


@pytest.mark.parametrize(
    ("value", "options", "shown"),
    [
        (1, {"tag": 5}, "expected tag 5 in a recv, but rank 0 sent tag 0"),
        (
            np.ones(3),
            {"out": np.ones(3, "f4")},
            "expected float32 (3,) in a recv, but rank 0 sent float64 (3,)",
        ),
        ([1.0], {"out": np.ones(1)}, "not a plain array"),
    ],
)
def test_a_value_that_is_not_the_one_expected_is_a_mismatch(local, value, options, shown):
    with local.step():
        local.on(0).send(oarlock.send, value, 1)
        answer = local.on(1).call(oarlock.recv, 0, **options)
    with rig.raises_within(AT_ONCE_S, oarlock.CollectiveMismatch) as caught:
        answer.get()
    assert shown in caught.value.cause


@pytest.mark.long
@pytest.mark.parametrize("reason", ["busy", "other commands"])
def test_waiting_for_a_worker_that_is_busy_or_moving_is_no_failure(reason):
    def be_busy():
        with oarlock.busy(60):
            time.sleep(3 * STALL_S)

    def relay():
        oarlock.send(oarlock.recv(0), 2)

    with rig.open_session(4, "hosts", stall_timeout_s=STALL_S) as session:
        with session.step():
            session.on(1).send(relay)
            last = session.on(2).call(oarlock.recv, 1)
            session.on(3).send(lambda: oarlock.send(np.zeros(8 * MB), 0))
            for work_of_first in [be_busy] if reason == "busy" else [lambda: time.sleep(STALL_S / 10)] * 30:
                session.on(0).send(work_of_first)
            session.on(0).send(lambda: oarlock.send(oarlock.recv(3).size, 1))
        assert last.get(timeout_s=60) == 8 * MB


@pytest.mark.long
@pytest.mark.parametrize("size_bytes", [MB, 32 * MB], ids=["sender long gone", "sender waiting"])
def test_a_value_that_crawls_is_no_failure(size_bytes):
    with proxied_session() as (session, proxy), slow_step():
        session.on(0).send(oarlock.send, None, 3)
        session.on(3).call(oarlock.recv, 0).get(timeout_s=60)
        proxy.piece_bytes, began = lambda: 1 << 14, time.monotonic()
        proxy.crawl(12, 70_000)
        session.on(0).send(lambda: oarlock.send(pattern(size_bytes), 3))
        assert session.on(3).call(lambda: digest(oarlock.recv(0))).get() == digest(pattern(size_bytes))
        assert time.monotonic() - began > PROMISE_S


@pytest.mark.parametrize("fault", ["flip", "cut", pytest.param("silence", marks=pytest.mark.long)])
@pytest.mark.parametrize("size_bytes", [10_000, 32 * MB])
@pytest.mark.timeout(60)
def test_a_failed_link_is_an_error_while_the_sender_goes_on(fault, size_bytes):
    with proxied_session() as (session, proxy), slow_step():
        session.on(0).send(oarlock.send, None, 3)
        session.on(3).call(oarlock.recv, 0).get(timeout_s=60)
        ref = session.on(3).call(oarlock.recv, 0)
        waiting(session, [3], "recv")
        struck = proxy.strike(fault, "in", 9_000)
        with pytest.raises(oarlock.LinkFailed):
            session.on(0).call(lambda: oarlock.send(pattern(size_bytes), 3))
            session.on(0).send(lambda: [oarlock.group([0]).barrier() or time.sleep(0.05) for _ in range(999)])
            ref.get()
        assert time.monotonic() - struck[0] < (PROMISE_S if fault == "silence" else AT_ONCE_S)


@pytest.mark.parametrize("name", NAMES[:-1])
def test_a_damaged_byte_between_hosts_fails_the_collective(name):
    with proxied_session() as (session, proxy):
        proxy.strike("flip", "out" if name == "gather" else "in", 300_000)
        with rig.raises_within(AT_ONCE_S, oarlock.LinkFailed):
            session.call(perform, name, MB).gather()
