"""A worker's memory is bounded however many groups, shapes and pushes it sees, and what is unused goes."""

import ctypes
import gc
import itertools
import os
import random
import time
from pathlib import Path

import numpy as np
import pytest
import rig

import oarlock
from oarlock.collectives import api, arena, chutes, group, meeting
from oarlock.controller.ranks import Ranks
from oarlock.worker import memory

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
    arena.HELD, group._MAX_PLANS = 2 + oarlock.rank() % 2, 3 + oarlock.rank()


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
        return file_bytes("oarlock-islands"), len(os.listdir("/proc/self/fd")), len(api.context._groups)

    groups = subsets(8)
    random.Random(0).shuffle(groups)
    with rig.open_session(8, "auto") as session:
        session.call(setattr, group, "_MAX_PLANS", 16).get()
        descriptors = session.call(lap, groups[:1]).gather(60)[0][1]
        size_bytes, *counts = session.call(lap, groups).gather(120)[0]
    assert size_bytes < 8 * (arena.HELD_BYTES + 3 * MIB) < sum(map(len, groups)) * MIB // 2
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
    def stand(rank):
        """Rank 1 posts its round, and reads that of rank 0 only once rank 0 has let go of their island."""
        persist = meeting.Meeting.persist

        def persist_late(*args):
            (tmp_path / "posted").touch()
            until((tmp_path / "moved on").exists)
            return persist(*args)

        if rank == 1:
            meeting.Meeting.persist = persist_late
        else:
            until((tmp_path / "posted").exists)

    def work():
        rank, total = oarlock.rank(), None
        if rank < 2:
            stand(rank)
            total = oarlock.group([0, 1]).broadcast(np.full(50_000, 1 - rank)).sum()
        for ranks in [0, 2], [0, 3], [0, 2, 3]:
            add_up(ranks, 1)
        if not rank:
            (tmp_path / "moved on").touch()
        return total

    local.call(forget_early).get()
    assert local.call(work).gather(60) == [50_000, 50_000, None, None]


def test_going_from_group_to_group_touches_no_new_slots():
    def lap():
        for ranks in subsets(6):
            add_up(ranks, MIB // 4)
            oarlock.barrier()
        return file_bytes("oarlock-islands")

    with rig.open_session(6, "auto") as session:
        # The host's own island has a pair of slots for each worker, and all the others share one more.
        assert session.call(lap).gather(60)[0] < 6 * 2.2 * MIB


def test_a_worker_keeps_the_counters_of_only_64_sets_of_neighbours():
    def mapped_after(groups):
        for ranks in groups:
            add_up(ranks, 1)
        return Path("/proc/self/maps").read_text().count("oarlock-islands")

    with rig.open_session(8, "auto") as session:
        # Each worker is in 126 sets. Its other mappings are the table, its host's island and the berths.
        assert max(session.call(mapped_after, subsets(8)).gather(60)) <= 64 + 3


def read_late(folder):
    """From now on this worker posts its round, and reads the others' only when told to go on."""
    persist = meeting.Meeting.persist

    def persist_late(*args):
        (folder / f"posted {oarlock.rank()}").touch()
        until((folder / "go on").exists)
        return persist(*args)

    meeting.Meeting.persist = persist_late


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
    """Rank 0 has one berth, and needs it for another group while rank 1 is slow to read from it."""
    del api.context._arena._marks[1:]
    if (rank := oarlock.rank()) == 1:
        read_late(folder)
    until(lambda: rank == 1 or (folder / "posted 1").exists())
    groups = [oarlock.group(ranks) for ranks in ([0, 1], [0, 2], [0, 2, 3]) if rank in ranks]
    return [each.broadcast(np.full(50_000, sum(each.ranks) * (not rank))).min() for each in groups]


def test_a_worker_with_no_free_berth_waits_for_its_slow_reader(local, tmp_path):
    ref = local.call(hold_back_a_reader, tmp_path)
    until(lambda: "has left" in local.status()[0].waiting_in)
    (tmp_path / "go on").touch()
    assert ref.gather(60) == [[1, 2, 5], [1], [2, 5], [5]]


def test_a_reader_that_never_frees_a_berth_is_blamed(tmp_path):
    with rig.open_session(4, "auto", stall_timeout_s=2) as session:
        with rig.raises_within(rig.PROMISE_S, oarlock.WorkerStuck) as caught:
            session.call(hold_back_a_reader, tmp_path).gather()
        assert caught.value.rank == 1, caught.value


def test_dropped_plans_need_no_garbage_collection(session):
    def garbage():
        gc.collect()
        group._MAX_PLANS = 4
        for items in range(0, 40_000, 4000):
            oarlock.allreduce(np.ones(items))
            oarlock.reduce_scatter(np.ones((4, items), int))
            oarlock.broadcast(np.ones(items))
            add_up((0, 1, 3), items)
        return gc.collect()

    session.call(gc.disable).get()
    session.call(garbage).get(0, 60)
    assert session.call(garbage).gather(60) == [0] * 4


def test_a_quiet_chute_gives_its_pages_back_but_never_an_unread_letter(local):
    def tidied_bytes():
        memory._tidy()
        return file_bytes("oarlock-chute")

    sender, receiver, letter = local.on(0), local.on(1), np.arange(50_000)
    for _ in range(4):
        sender.call(oarlock.send, letter, 1).get()
        assert sender.call(tidied_bytes).get() >= letter.nbytes
        assert (receiver.call(oarlock.recv, 0).get() == letter).all()
        assert sender.call(tidied_bytes).get() <= os.sysconf("SC_PAGE_SIZE")


def test_a_dropped_block_serves_the_next_push_and_a_live_one_never_does(local):
    def address(array):
        return array.ctypes.data

    one = local.on(0)
    one.call(setattr, memory, "SPARE_S", 600).get()
    held = one.call(lambda array: array[5:9], one.put(np.full(8 * MIB, 1, np.uint8)))
    seen = []
    for fill in range(2, 12):
        pushed = one.put(np.full(8 * MIB - fill, fill, np.uint8))
        assert one.call(lambda array: (array.min(), array.max()), pushed).get() == (fill, fill)
        seen.append(one.call(address, pushed).get())
        del pushed
        local.sync()
    assert len(set(seen)) <= 2
    assert held.get().tolist() == [1] * 4


def test_spare_blocks_go_back_soon_and_never_raise_the_peak(local):
    def grown_mib(since=0):
        pages = int(Path(f"/proc/{local.members[0].pid}/statm").read_text().split()[1])
        return pages * os.sysconf("SC_PAGE_SIZE") / MIB - since

    one, before = local.on(0), grown_mib()
    one.call(len, one.put(np.ones(64 * MIB, np.uint8))).get()
    until(lambda: local.sync() or grown_mib(before) < 16)
    one.call(setattr, memory, "SPARE_S", 600).get()
    one.call(len, one.put(np.ones(64 * MIB, np.uint8))).get()
    local.sync()
    other = one.put(np.ones(96 * MIB, np.uint8))
    until(lambda: grown_mib(before) < 96 + 16)
    assert one.call(len, other).get() == 96 * MIB


def test_tidying_survives_memory_that_user_code_has_locked(local):
    def tidy_with_a_locked_chute():
        oarlock.send(1, 1)
        page = np.frombuffer(chutes._written_here[0]._mapping, np.uint8)[-1:]
        assert not ctypes.CDLL(None).mlock(ctypes.c_void_p(page.ctypes.data), ctypes.c_size_t(1))
        oarlock.recv(1)
        memory._tidy()

    local.on(1).send(lambda: oarlock.send(oarlock.recv(0), 0))
    local.on(0).call(tidy_with_a_locked_chute).get()


def test_the_controller_forgets_sets_of_ranks_but_not_what_it_gave_them():
    def count():
        return sum(type(each) is Ranks for each in gc.get_objects())

    with oarlock.Session(12) as session:
        for _ in range(2):  # The second use of a function is a command for everybody.
            session.send(int)
        before, first = count(), session.on([0, 1])
        kept, last = first.put(5), session.on(11).put(0).command
        for ranks in subsets(11):
            session.on(ranks).send(int)
        assert count() - before < 1100 < len(subsets(11))
        assert session._dispatcher.sets.latest()[11] == last
        assert session.on([0, 1]).call(abs, kept).gather() == first.call(abs, kept).gather() == [5, 5]
