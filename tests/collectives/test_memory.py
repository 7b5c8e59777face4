"""A worker's memory is bounded however many groups and shapes it sees, and what is unused goes."""

import ctypes
import gc
import itertools
import os
import random
import time
from pathlib import Path

import numpy as np
import pytest

import oarlock
from oarlock._collectives import api, communicator, node_memory, ring_transport, uniform
from oarlock._worker import shard_memory
from tests.support import sessions as rig
from tests.support.steps import slow_step

MIB = 1 << 20


def subsets(workers):
    return [ranks for count in range(2, workers) for ranks in itertools.combinations(range(workers), count)]


def add_up(ranks, items):
    if oarlock.rank() in ranks:
        total = oarlock.group(ranks).allreduce(np.full(items, 1 << oarlock.rank(), np.int32))
        assert (total == sum(1 << rank for rank in ranks)).all()


def file_bytes(name):
    """What this process's memory files of that name take, whoever has touched them."""
    links = [link for link in Path("/proc/self/fd").iterdir() if link.exists() and name in os.readlink(link)]
    return sum(link.stat().st_blocks * 512 for link in links)


def forget_early():
    node_memory.MAPPED_SUBGROUPS, uniform._MAX_PLANS = 2 + oarlock.rank() % 2, 3 + oarlock.rank()


def until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_ever_new_groups_take_bounded_memory_and_descriptors():
    def lap(groups):
        for ranks in groups:
            add_up(ranks, MIB // 4)
        oarlock.barrier()
        return file_bytes("oarlock-collectives"), len(os.listdir("/proc/self/fd")), len(api.current()._groups)

    groups = subsets(8)
    random.Random(0).shuffle(groups)
    with rig.open_session(8, "auto") as session:
        session.call(setattr, uniform, "_MAX_PLANS", 16).get()
        descriptors = session.call(lap, groups[:1]).gather(60)[0][1]
        size_bytes, *counts = session.call(lap, groups).gather(120)[0]
    assert size_bytes < 8 * (node_memory.SLOT_PAIRS + 3) * MIB < sum(map(len, groups)) * MIB // 2
    assert counts[0] <= descriptors and counts[1] <= 16


@pytest.mark.parametrize("layout", ["auto", "tcp", (4, 3)], ids=str)
def test_members_that_forget_groups_at_different_times_still_agree(layout):
    def wander(seed):
        chance, groups = random.Random(seed), subsets(7)
        favourites = chance.sample(groups, 4)
        for _ in range(400):
            ranks = chance.choice(chance.choice([favourites, groups]))
            add_up(ranks, chance.choice([0, 1, 5000, 200_000]))
            if oarlock.rank() in ranks:
                assert oarlock.group(ranks).allgather(oarlock.rank()).tolist() == list(ranks)

    with rig.open_session(7, layout) as session:
        session.call(forget_early).get()
        for seed in range(2):
            session.call(wander, seed).gather(120)


def test_a_slow_member_still_reads_what_one_that_has_moved_on_posted(local, tmp_path):
    def work():
        rank, total = oarlock.rank(), None
        if rank == 1:
            read_late(tmp_path)
        if rank < 2:
            until(lambda: rank or (tmp_path / "posted 1").exists())
            total = oarlock.group([0, 1]).broadcast(np.full(50_000, 1 - rank)).sum()
        for ranks in [0, 2], [0, 3], [0, 2, 3]:
            add_up(ranks, 1)
        if not rank:
            (tmp_path / "go on").touch()
        return total

    local.call(forget_early).get()
    assert local.call(work).gather(60) == [50_000, 50_000, None, None]


def test_going_from_group_to_group_touches_no_new_slots():
    def lap():
        for ranks in subsets(6):
            add_up(ranks, MIB // 4)
            oarlock.barrier()
        return file_bytes("oarlock-collectives")

    with rig.open_session(6, "auto") as session:
        # The host's own group has a pair of slots for each worker, and all the others share one more.
        assert session.call(lap).gather(60)[0] < 6 * 2.2 * MIB


def test_a_worker_keeps_the_counters_of_only_64_sets_of_neighbours():
    def mapped_after(groups):
        for ranks in groups:
            add_up(ranks, 1)
        return Path("/proc/self/maps").read_text().count("oarlock-collectives")

    with rig.open_session(8, "auto") as session:
        # Each worker is in 126 sets. It also maps the table, its host's counters, and two sets of slots.
        assert max(session.call(mapped_after, subsets(8)).gather(60)) <= 64 + 4


def read_late(folder):
    """From now on this worker posts its round, and reads the others' only when told to go on."""
    report = communicator.Communicator._report

    def report_late(*args):
        (folder / f"posted {oarlock.rank()}").touch()
        until((folder / "go on").exists)
        report(*args)

    communicator.Communicator._report = report_late


def test_slow_readers_hold_at_most_16_buffers_of_a_worker(tmp_path):
    def work():
        if rank := oarlock.rank():
            read_late(tmp_path)
            return oarlock.group([0, rank]).broadcast(np.zeros(50_000)).min()
        for reader in range(1, 18):
            until((tmp_path / f"posted {reader}").exists)
            oarlock.group([0, reader]).broadcast(np.full(50_000, float(reader)))
            (tmp_path / f"served {reader}").touch()
        return 0

    with rig.open_session(18, "auto") as session:
        ref = session.call(work)
        until(lambda: "has left" in session.status()[0].waiting_in)
        assert len([*tmp_path.glob("served *")]) == 16
        (tmp_path / "go on").touch()
        assert ref.gather(60) == [*range(18)]


def hold_back_a_reader(folder):
    """Rank 0 has one pair of slots, and needs it for another group while rank 1 is slow to read from it."""
    del api.current().resources.memory._marks[1:]
    if (rank := oarlock.rank()) == 1:
        read_late(folder)
    until(lambda: rank == 1 or (folder / "posted 1").exists())
    groups = [oarlock.group(ranks) for ranks in ([0, 1], [0, 2], [0, 2, 3]) if rank in ranks]
    return [each.broadcast(np.full(50_000, sum(each.ranks) * (not rank))).min() for each in groups]


def test_a_worker_with_no_free_slots_waits_for_its_slow_reader(local, tmp_path):
    ref = local.call(hold_back_a_reader, tmp_path)
    until(lambda: "has left" in local.status()[0].waiting_in)
    (tmp_path / "go on").touch()
    assert ref.gather(60) == [[1, 2, 5], [1], [2, 5], [5]]


def test_a_reader_that_never_frees_its_slots_is_blamed(tmp_path):
    with rig.open_session(4, "auto", stall_timeout_s=2, preload=[__name__]) as session:
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck) as caught:
            session.call(hold_back_a_reader, tmp_path).gather()
        assert caught.value.rank == 1, caught.value


def test_dropped_plans_need_no_garbage_collection(session):
    def garbage():
        gc.collect()
        uniform._MAX_PLANS = 4
        for items in range(0, 40_000, 4000):
            oarlock.allreduce(np.ones(items))
            oarlock.reduce_scatter(np.ones((4, items), int))
            oarlock.broadcast(np.ones(items))
            add_up((0, 1, 3), items)
        return gc.collect()

    session.call(gc.disable).get()
    session.call(garbage).get(0, 60)
    assert session.call(garbage).gather(60) == [0] * 4


def test_a_quiet_ring_gives_its_pages_back_but_never_an_unread_message(local):
    def trimmed_bytes():
        ring_transport.trim_rings()
        return file_bytes("oarlock-messages")

    sender, receiver, message = local.on(0), local.on(1), np.arange(50_000)
    for _ in range(4):
        with slow_step():
            sender.call(oarlock.send, message, 1).get()
            assert sender.call(trimmed_bytes).get() >= message.nbytes
            assert (receiver.call(oarlock.recv, 0).get() == message).all()
            assert sender.call(trimmed_bytes).get() <= os.sysconf("SC_PAGE_SIZE")


def test_tidying_survives_memory_that_user_code_has_locked(local):
    def tidy_with_a_locked_ring():
        oarlock.send(1, 1)
        page = np.frombuffer(ring_transport._written_here[0]._mapping, np.uint8)[-1:]
        assert not ctypes.CDLL(None).mlock(ctypes.c_void_p(page.ctypes.data), ctypes.c_size_t(1))
        oarlock.recv(1)
        shard_memory._tidy()

    with local.step():
        local.on(1).send(lambda: oarlock.send(oarlock.recv(0), 0))
        answer = local.on(0).call(tidy_with_a_locked_ring)
    answer.get()
