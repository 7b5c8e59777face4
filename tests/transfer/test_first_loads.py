"""A large checkpoint is hashed by whoever has the controller's very files, and sent while it is hashed."""

import contextlib
import fcntl
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
from safetensors.numpy import save, save_file

import oarlock
from oarlock._codec import file_scans
from oarlock._codec.file_scans import Scan
from oarlock._codec.tensor_slices import SliceReader
from oarlock._controller.transfer import (
    checkpoint_damage,
    checkpoints,
    courier,
    file_reads,
    first_load,
    push,
    sender,
    shard_names,
)
from oarlock._controller.transfer.sender import Exchange
from oarlock._os.file_marks import has_mark, open_marked
from oarlock._protocol.shard_cache import digest_of
from oarlock._protocol.timing import LINK_SILENCE_S
from oarlock._protocol.transfer import ShardRequest
from oarlock._worker import survey
from tests.support.fleet import until
from tests.support.proxy import proxied_session
from tests.support.sessions import PROMISE_S, raises_within, works
from tests.transfer.faults import lack_files, stall_file_reads
from tests.transfer.test_right_weights import MIB, download, layers
from tests.transfer.test_shards import digest, noise
from tests.transfer.test_shards_kept import entries
from tests.transfer.test_sources import total

WEIGHTS = noise(24 * MIB).reshape(6, -1)


@pytest.fixture(autouse=True)
def all_are_large(monkeypatch):
    for module in checkpoints, push:
        monkeypatch.setattr(module, "LARGE_LOAD_BYTES", MIB)


@pytest.fixture
def file(tmp_path):
    save_file({"w": WEIGHTS}, path := tmp_path / "model.safetensors")
    return path


@pytest.fixture
def fleet():
    with oarlock.local_fleet(2, 1) as started:
        yield started


@pytest.fixture
def session(fleet):
    with oarlock.Session(2, hosts=fleet.hosts) as session:
        yield session
        works(session)


@pytest.fixture
def read_mib(monkeypatch):
    """Pops how much the controller has read of tensors, and how many scans it has made."""
    sizes, scans, read, run = [], [], SliceReader.read, Scan.run
    monkeypatch.setattr(SliceReader, "read", lambda own, a, b: sizes.append(b - a) or read(own, a, b))
    monkeypatch.setattr(Scan, "run", lambda *given: scans.append(1) or run(*given))
    return lambda: (sum(sizes.pop() for _ in [*sizes]) // MIB, sum(scans.pop() for _ in [*scans]))


def loads_halves(session, file, axis=1, weights=WEIGHTS, **options):
    held = session.load_checkpoint(file, {"w": axis}, **options)
    halves = [{"w": np.ascontiguousarray(half)} for half in np.split(weights, 2, axis)]
    return session.call(digest, held).gather() == [*map(digest, halves)]


def lack_the_folder():
    lack_files()
    survey.Survey._look = lambda _: None


def have_a_copy(copy):
    """At the same path, with the same status, as from an image."""

    def read(reader, start, stop):
        reader._part = survey.replace(reader._part, encoded_path=os.fsencode(copy))
        reader._version = None
        return original(reader, start, stop)

    original, SliceReader.read = SliceReader.read, read
    survey.has_mark = lambda _, mark: has_mark(copy, mark)


def test_a_mark_is_seen_only_on_its_own_file_and_while_that_is_open(file, tmp_path):
    (copy := tmp_path / "copy").write_bytes(file.read_bytes())
    os.link(file, link := tmp_path / "link")
    fd, mark = open_marked(file)
    assert [has_mark(link, mark), has_mark(link, mark + 1), has_mark(copy, mark)] == [True, False, False]
    with copy.open("rb") as opened:
        fcntl.lockf(opened, fcntl.LOCK_SH)
        assert not has_mark(copy, mark)
    os.close(fd)
    assert not has_mark(file, mark)


@pytest.mark.parametrize("keep", [False, True])
def test_the_controller_reads_nothing_of_files_that_hosts_share_with_it(session, file, sent, read_mib, keep):
    assert loads_halves(session, file, keep=keep)
    assert (sent(), read_mib()) == ({}, (0, 0))
    with file.open("r+b") as opened:
        until(lambda: _can_lock(opened))


def _can_lock(opened):
    try:
        return not fcntl.lockf(opened, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return False


@pytest.mark.parametrize("has_files", [False, True])
def test_a_kept_load_is_neither_sent_nor_stored_again(fleet, session, file, sent, has_files):
    if not has_files:
        session.call(lack_the_folder).gather()
    assert loads_halves(session, file, keep=True)
    assert total(sent()) == (0 if has_files else 24)
    until(lambda: all(len(entries(pid)) == 1 for pid in fleet.pids))
    session.call(lambda: setattr(oarlock._worker.staging.Staged, "empty", None)).gather()
    assert loads_halves(session, file, keep=True) and sent() == {}


def test_the_names_that_workers_give_are_those_that_the_controller_would(session, file, sent, monkeypatch):
    assert loads_halves(session, file, keep=True)
    session.call(lack_the_folder).gather()
    monkeypatch.setattr(push, "LARGE_LOAD_BYTES", 1 << 40)
    assert loads_halves(session, file, keep=True) and sent() == {}


def test_a_hosts_stale_copy_names_nothing(session, file, tmp_path, sent):
    (stale := WEIGHTS.copy())[3, -1] ^= 1
    save_file({"w": stale}, tmp_path / "stale")
    session.on(1).call(have_a_copy, tmp_path / "stale").get()
    assert loads_halves(session, file, keep=True)
    assert sent() == {1: 2}


@pytest.mark.parametrize("keep", [False, True])
@pytest.mark.parametrize("axis", [None, 0])
def test_chunks_leave_before_the_last_has_been_hashed(session, file, monkeypatch, sent, keep, axis):
    def read_the_end_late(reader, start, stop):
        assert stop < reader.shape[0] * reader.shape[1] or has_sent.wait(60)
        return read(reader, start, stop)

    def noting(exchange, request, pieces=None):
        start(exchange, request, pieces)
        pieces and has_sent.set()

    read, start, has_sent = SliceReader.read, Exchange.start, threading.Event()
    session.call(lack_the_folder).gather()
    monkeypatch.setattr(SliceReader, "read", read_the_end_late)
    monkeypatch.setattr(Exchange, "start", noting)
    held = session.load_checkpoint(file, {"w": axis}, keep=keep)
    parts = [WEIGHTS] * 2 if axis is None else np.split(WEIGHTS, 2)
    assert session.call(digest, held).gather() == [digest({"w": part}) for part in parts]
    assert total(sent()) == 24


def test_a_worker_whose_reads_hang_leaves_the_hashing_to_the_controller(session, file, tmp_path):
    session.on(0).call(stall_file_reads, tmp_path / "back").get()
    try:
        assert loads_halves(session, file, keep=True)
    finally:
        (tmp_path / "back").touch()


@pytest.mark.parametrize("has_files", [False, True])
@pytest.mark.parametrize("has_digest", [False, True])
def test_damage_is_refused_whoever_finds_it_and_no_host_keeps_it(
    fleet, session, tmp_path, has_files, has_digest
):
    path, gap = tmp_path / "model.safetensors", (5 * MIB, 5 * MIB + 8192)
    download(path, save(layers()), gap, "copied")
    if has_digest:
        path.with_name(f"{path.name}.sha256").write_text("0" * 64)
    if not has_files:
        session.call(lack_the_folder).gather()
    with pytest.raises(ValueError, match="download it again"):
        session.load_checkpoint(tmp_path, keep=True)
    assert not any(map(entries, fleet.pids))


def test_an_overflow_that_a_worker_meets_is_raised(session, tmp_path):
    save_file({"w": np.full((2, MIB), 1e9, "float32")}, tmp_path / "model.safetensors")
    with pytest.raises(ValueError, match="too large for float16"):
        session.load_checkpoint(tmp_path, {"w": 0}, dtype="float16")


def test_progress_can_cancel_a_load_while_it_is_checked(session, file, monkeypatch):
    def scan_for_ever(_scan, check):
        is_scanning.set()
        while True:
            check()
            threading.Event().wait(0.01)

    def cancel(*_):
        if is_scanning.is_set():
            raise InterruptedError

    is_scanning = threading.Event()
    session.call(lack_the_folder).gather()
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(checkpoint_damage.Scan, "run", scan_for_ever)
        session.load_checkpoint(file, progress=cancel)
    assert loads_halves(session, file)


@pytest.mark.parametrize("keep", [False, True])
def test_senders_hash_the_bytes_that_they_read_and_give_the_usual_names(session, file, sent, read_mib, keep):
    session.call(lack_the_folder).gather()
    assert loads_halves(session, file, keep=keep)
    assert (total(sent()), read_mib()[0]) == (24, 24)
    assert loads_halves(session, file, keep=keep)
    assert total(sent()) == (0 if keep else 24)


def test_scans_stay_near_the_senders_when_memory_is_short(session, tmp_path, monkeypatch):
    def scan_and_note(scan, check):
        leads.append(scan.span[0] - sum(read_bytes))
        return run(scan, check)

    def read_slowly(reader, start, stop):
        time.sleep(0.02)
        read_bytes.append(stop - start)
        return read(reader, start, stop)

    weights, leads, read_bytes = {f"w{at}": row for at, row in enumerate(WEIGHTS)}, [], []
    run, read = Scan.run, SliceReader.read
    save_file(weights, tmp_path / "model.safetensors")
    session.call(lack_the_folder).gather()
    monkeypatch.setattr(first_load, "available_memory_bytes", lambda: 4 * 8 * MIB)
    monkeypatch.setattr(file_scans, "_SCAN_BYTES", MIB)
    monkeypatch.setattr(checkpoint_damage, "_PATIENCE_S", 600)
    monkeypatch.setattr(Scan, "run", scan_and_note)
    monkeypatch.setattr(SliceReader, "read", read_slowly)
    held = session.on(0).load_checkpoint(tmp_path)
    assert session.on(0).call(digest, held).get() == digest(weights)
    assert len(leads) >= 24 and max(leads) <= (8 + 4 + 1) * MIB  # A tensor's scans are due together.


def test_scans_that_wait_for_senders_give_up_the_only_thread_for_reads(file, monkeypatch):
    save_file(weights := {f"w{at}": row for at, row in enumerate(WEIGHTS)}, file)
    monkeypatch.setattr(first_load, "available_memory_bytes", lambda: 0)
    monkeypatch.setattr(file_scans, "_SCAN_BYTES", MIB)
    monkeypatch.setattr(file_reads, "_THREADS", 1)
    monkeypatch.setattr(checkpoint_damage, "_PATIENCE_S", 0.5)
    monkeypatch.setattr(courier, "usable_cores", lambda: 2)
    monkeypatch.setattr(courier, "_NEAR_RUN_CHUNKS", 1)
    with oarlock.Session(1) as session:
        session.call(lack_the_folder).get()
        assert session.call(digest, session.load_checkpoint(file)).get() == digest(weights)


def test_a_session_that_comes_later_has_the_first_hash_ahead_of_its_senders(fleet, file, monkeypatch, sent):
    def start_once_hashed(exchange, request, batches=None):
        if batches and exchange._generation is first._generation:
            has_begun.set()
            until(lambda: all(hashed[0]), 60)
        start(exchange, request, batches)

    def hash_and_note(values, digests, *rest):
        hashed.extend(digests)
        digests_of(values, digests, *rest)

    start, digests_of, has_begun, hashed = Exchange.start, shard_names.digests_of, threading.Event(), []
    monkeypatch.setattr(Exchange, "start", start_once_hashed)
    monkeypatch.setattr(shard_names, "digests_of", hash_and_note)
    monkeypatch.setattr(courier, "usable_cores", lambda: 2)
    first, late = (oarlock.Session(1, hosts=fleet.hosts) for _ in range(2))
    with first, late, ThreadPoolExecutor(1) as pool:
        for each in first, late:
            each.call(lack_the_folder).get()
        early = pool.submit(first.load_checkpoint, file, keep=True)
        assert has_begun.wait(60)
        for each, held in (late, late.load_checkpoint(file, keep=True)), (first, early.result()):
            assert each.call(digest, held).get() == digest({"w": WEIGHTS})
    assert total(sent()) < 48  # A chunk that has left already does not leave again.


def test_a_replica_that_waits_for_a_plan_has_it_hashed_ahead(fleet, file, monkeypatch):
    def set_up(session):
        session.call(lack_the_folder).get()
        return session.call(digest, session.load_checkpoint(file)).get()

    def start_once_hashed(exchange, request, batches=None):
        if batches:
            until(lambda: exchange._generation.check() or hashed == {*range(13)}, 60)
        start(exchange, request, batches)

    def learn_and_note(digests, index, pieces):
        hashed.add(index)
        return learn(digests, index, pieces)

    start, learn, hashed = Exchange.start, shard_names.learn_digest, set()
    monkeypatch.setattr(Exchange, "start", start_once_hashed)
    monkeypatch.setattr(shard_names, "learn_digest", learn_and_note)
    with oarlock.Supervisor(set_up, 1, hosts=fleet.hosts, replicas=2) as supervisor:
        with supervisor.use() as got:
            assert got == digest({"w": WEIGHTS})
        until(lambda: supervisor.serving == 2, 60)


@pytest.mark.parametrize("lengths", [[2 * MIB] * 6, [1, 0, 5 * MIB + 3, 700_001, 0, 4 * MIB], [30_011] * 400])
def test_batches_have_each_chunk_and_then_its_digest_if_that_was_unknown(tmp_path, lengths):
    save_file(
        {f"w{at}": noise(MIB * 6)[:n] + at % 9 for at, n in enumerate(lengths)},
        tmp_path / "model.safetensors",
    )
    [(take, _)] = checkpoints.shares_of(tmp_path, None, [0])
    whole = (share := take()).read(0, share.size_bytes)
    chunks = [whole[at : at + 2 * MIB] for at in range(0, len(whole), 2 * MIB)]
    right = [digest_of([each]) for each in chunks]
    known = [each * (at % 3 == 0) for at, each in enumerate(right)]
    request = ShardRequest(None, None, [*range(1, len(chunks))], known[1:])
    expected = [bytes(chunks[at]) + right[at] * (not known[at]) for at in request.chunks]
    assert b"".join(itertools.chain(*share.batches(request, known))) == b"".join(expected)
    assert known == right


@pytest.mark.parametrize("block", [1, 2047, 2048, 2049, 4998])
def test_a_scan_finds_zeroed_blocks_at_the_edges_of_its_steps(tmp_path, block):
    data = np.ones((5000, 4096), "uint8")
    data[block] = 0
    (path := tmp_path / "file").write_bytes(data.tobytes() + b"tail")
    found = [run for scan in file_scans.scans_for_zeros(path, 0, data.size + 4) for run in scan.run(bool)]
    assert found == [(block * 4096, (block + 1) * 4096)]


def test_two_readings_of_a_chunk_must_agree():
    digests = [b""]
    assert shard_names.learn_digest(digests, 0, [b"a", b"b"]) == shard_names.learn_digest(digests, 0, [b"ab"])
    with pytest.raises(ValueError, match="changed while"):
        shard_names.learn_digest(digests, 0, [b"ac"])


@pytest.fixture
def in_mid_run(session, monkeypatch):
    """Has an action happen as the controller reads a chunk of a request that is under way."""

    def start_long(exchange, request, batches=None):
        if batches and len(request.chunks) > 1:
            later.add(request.chunks[1])
        start(exchange, request, batches)

    def act_and_read(share, first, stop):
        if first >> 21 in later and first % (2 * MIB) == 0:
            with contextlib.suppress(KeyError):
                actions.pop(None)()
        return pieces(share, first, stop)

    start, pieces, later, actions = Exchange.start, shard_names.CheckpointShare.pieces, set(), {}
    session.call(lack_the_folder).gather()
    monkeypatch.setattr(courier, "usable_cores", lambda: 1)
    monkeypatch.setattr(courier, "_BRIEF_S", 1e6)
    monkeypatch.setattr(shard_names, "_BATCH_CHUNKS", 1)
    monkeypatch.setattr(Exchange, "start", start_long)
    monkeypatch.setattr(shard_names.CheckpointShare, "pieces", act_and_read)
    yield partial(actions.__setitem__, None)
    assert not actions


@pytest.mark.parametrize("change", ["replaced", "cut", "removed"])
def test_a_file_that_changes_in_mid_run_fails_only_its_load(fleet, session, file, in_mid_run, change):
    def replace():
        save_file({"w": WEIGHTS + 1}, new := file.with_name("new"))
        new.replace(file)

    in_mid_run({"replaced": replace, "cut": partial(os.truncate, file, MIB), "removed": file.unlink}[change])
    with pytest.raises((ValueError, FileNotFoundError)):
        session.on(0).load_checkpoint(file, keep=True)
    assert not any(map(entries, fleet.pids))


def test_a_load_whose_file_stalls_in_mid_run_can_be_cancelled(session, file, in_mid_run):
    def cancel(*_):
        if has_stalled.is_set():
            raise InterruptedError

    has_stalled, is_back = threading.Event(), threading.Event()
    in_mid_run(lambda: has_stalled.set() or is_back.wait(60))
    try:
        with raises_within(PROMISE_S, InterruptedError):
            session.on(0).load_checkpoint(file, progress=cancel)
    finally:
        is_back.set()
    assert loads_halves(session, file)


@pytest.mark.long
def test_a_file_that_stalls_in_mid_run_is_no_silent_link(session, file, in_mid_run):
    in_mid_run(partial(time.sleep, LINK_SILENCE_S + 3))
    held = session.on(0).load_checkpoint(file)
    assert session.on(0).call(digest, held).get() == digest({"w": WEIGHTS})


@pytest.mark.parametrize("fault", ["flip", "cut"])
@pytest.mark.parametrize("after_bytes", [MIB, 2 * MIB + 8, 2 * MIB + 16, 5 * MIB])
def test_a_link_that_fails_in_a_chunk_or_its_digest_ends_the_load(file, monkeypatch, fault, after_bytes):
    def strike_this(stream, buffers, *rest):
        if sum(map(len, buffers)) > MIB and not struck:
            time.sleep(0.2)  # The request has passed by then.
            struck.append(proxy.strike(fault, "in", after_bytes))
        return send(stream, buffers, *rest)

    send, struck = sender.send_chunks, []
    monkeypatch.setattr(courier, "usable_cores", lambda: 1)
    with pytest.raises(oarlock.LinkFailed, match="push"), proxied_session() as (session, proxy):
        session.call(lack_the_folder).gather()
        monkeypatch.setattr(sender, "send_chunks", strike_this)
        with raises_within(PROMISE_S, oarlock.LinkFailed) as caught:
            session.on(2).load_checkpoint(file)
        raise caught.value
