"""What a supervisor's set_up or update loads is the same bytes in every session, or an error."""

import asyncio
import contextlib
import contextvars
import itertools
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Event
from types import SimpleNamespace

import numpy as np
import pytest
from safetensors.numpy import save, save_file

import oarlock
from oarlock._controller.transfer import checkpoint_files, push
from oarlock._controller.transfer.pins import Pins
from tests.support.fleet import until

SMALL, LARGE = 4, 1 << 20
"""A small shard travels in its command, and a large one is pushed."""
REMEDY = r"same bytes in every session.*replace\(\)"


def write(folder, version, size=SMALL):
    """Two files and their index."""
    folder.mkdir(exist_ok=True)
    for name in "ab":
        save_file({name: np.full(size, version, "float32")}, folder / f"{name}{version}.safetensors")
    places = {name: f"{name}{version}.safetensors" for name in "ab"}
    (folder / "model.safetensors.index.json").write_text(json.dumps({"weight_map": places}))
    return folder


def point(link, target):
    (new := link.with_name("new link")).symlink_to(target)
    new.replace(link)
    return link


def rewrite(file, values):
    """In place, so that nothing in the file's status changes."""
    status = file.stat()
    with file.open("r+b") as opened:
        opened.write(save({file.name[0]: np.asarray(values, "float32")}))
    os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns))


def versions(weights):
    return {int(value) for share in weights.gather() for each in share.values() for value in np.unique(each)}


@pytest.fixture
def current(tmp_path):
    write(tmp_path / "v2", 2)
    return point(tmp_path / "current", write(tmp_path / "v1", 1))


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as session:
        yield session


@pytest.fixture
def run(session):
    """Calls one function's stand-ins as a supervisor would, on one session."""

    def run(fn, *args, on=session, **kwargs):
        with pins.applied_to(on._generation, run):
            return fn(*args, **kwargs)

    pins = Pins()
    return run


def by_aio(session, *args):
    return asyncio.run(session.aio.load_checkpoint(*args))


def by_thread(session, *args):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(session.load_checkpoint, *args).result()


def by_stream(session, *args):
    return session.stream().on([1, 0]).load_checkpoint(*args)


@pytest.mark.parametrize("load", [oarlock.Session.load_checkpoint, by_aio, by_thread, by_stream])
def test_a_moved_link_changes_no_load_however_it_is_made(session, run, current, load):
    assert versions(run(load, session, current, {"a": 0})) == {1}
    point(current, "v2")
    assert versions(run(load, session, current, {"a": 0})) == {1}
    assert versions(load(session, current, {"a": 0})) == {2}


def test_a_functions_own_session_is_pinned_too(run, current):
    with oarlock.Session(1) as own:
        run(own.load_checkpoint, current)
        point(current, "v2")
        assert versions(run(own.load_checkpoint, current)) == {1}


@pytest.mark.parametrize("change", ["index", "inner links", "preferred file", "config"])
def test_changes_beside_the_pinned_files_change_nothing(session, run, tmp_path, change):
    folder, blobs = write(tmp_path / "model", 1), write(write(tmp_path / "blobs", 1), 2)
    for name in "ab":
        point(folder / f"{name}1.safetensors", blobs / f"{name}1.safetensors")
    run(session.load_checkpoint, folder)
    if change == "index":
        write(folder, 2)
    elif change == "inner links":
        point(folder / "b1.safetensors", blobs / "b2.safetensors")
    elif change == "preferred file":
        point(folder / "model.safetensors", blobs / "a2.safetensors")
    else:
        point(folder / "other.safetensors", blobs / "a2.safetensors")
        (folder / "config.json").write_text('{"transformers_weights": "other.safetensors"}')
    assert versions(run(session.load_checkpoint, folder)) == {1}
    assert 2 in versions(session.load_checkpoint(folder))


@pytest.mark.parametrize(("size", "keep"), [*itertools.product([SMALL, LARGE], [None, True]), (SMALL, False)])
def test_a_file_that_is_rewritten_in_place_changes_no_kept_load(session, run, tmp_path, size, keep):
    load = partial(run, session.load_checkpoint, write(tmp_path, 1, size), {"*": 0}, keep=keep)
    load()
    rewrite(tmp_path / "b1.safetensors", [1] * (size - 1) + [2])
    assert versions(load()) == versions(load(progress=max)) == {1}


def test_a_file_that_is_rewritten_in_place_is_refused_if_no_host_keeps_its_bytes(session, run, tmp_path):
    load = partial(run, session.load_checkpoint, write(tmp_path, 11, LARGE), {"*": 0}, keep=False)
    pinned = [11] * (LARGE - 1) + [12]  # Or a shard with the same bytes could stand in for the last one.
    rewrite(tmp_path / "b11.safetensors", pinned)
    load()
    rewrite(tmp_path / "b11.safetensors", [11] * (LARGE - 1) + [2])
    for progress in None, max:
        with pytest.raises(ValueError, match=REMEDY):
            load(progress=progress)
    rewrite(tmp_path / "b11.safetensors", pinned)
    assert versions(load()) == versions(load(progress=max)) == {11, 12}


def test_ranks_may_not_trade_shards_nor_paths_their_bytes(session, run, tmp_path):
    def load():
        for name in "a1", "a2":
            session.load_checkpoint(tmp_path / f"{name}.safetensors", {"a": 0}, keep=False)

    write(write(tmp_path, 1, LARGE), 2, LARGE)
    for contents in ([1, 2], [3, 3]), ([2, 1], [3, 3]), ([3, 3], [1, 2]):
        for name, values in zip(("a1", "a2"), contents, strict=True):
            rewrite(tmp_path / f"{name}.safetensors", np.repeat(values, LARGE // 2))
        with contextlib.nullcontext() if contents[0][0] == 1 else pytest.raises(ValueError, match=REMEDY):
            run(load)


def test_small_shards_that_trade_places_on_disk_keep_their_pinned_ones(session, run, tmp_path):
    def load():
        loaded = [session.load_checkpoint(tmp_path / f"{name}.safetensors", {"a": 0}) for name in names]
        return [[share["a"].tolist() for share in each.gather()] for each in loaded]

    write(write(tmp_path, 1), 2)
    names = "a1", "a2"
    for contents in ([1, 1, 2, 2], [3] * 4), ([2, 2, 1, 1], [3] * 4), ([3] * 4, [1, 1, 2, 2]):
        for name, values in zip(names, contents, strict=True):
            rewrite(tmp_path / f"{name}.safetensors", values)
        assert run(load) == [[[1, 1], [2, 2]], [[3, 3], [3, 3]]]


def test_a_path_that_gave_two_things_in_one_run_is_read_again_in_the_next(session, run, tmp_path):
    def load():
        for value in 3, 4:
            rewrite(tmp_path / "a1.safetensors", [value] * SMALL)
            yield versions(session.load_checkpoint(tmp_path / "a1.safetensors"))

    write(tmp_path, 1)
    assert run(lambda: [*load()]) == run(lambda: [*load()]) == [{3}, {4}]


def test_deleted_files_that_no_host_keeps_are_an_error_unless_the_path_leads_to_a_copy(
    session, run, current, tmp_path
):
    load = partial(run, session.load_checkpoint, keep=False)
    load(point(current, write(tmp_path / "v12", 12, LARGE)))
    shutil.move(tmp_path / "v12", tmp_path / "copy")
    with pytest.raises(FileNotFoundError, match=REMEDY):
        load(current)
    with pytest.raises(ValueError, match=REMEDY):
        load(point(current, "v2"))
    assert versions(load(point(current, "copy"))) == {12}


def test_another_path_or_type_must_give_the_same_bytes(session, run, current, tmp_path):
    run(session.load_checkpoint, current.resolve())
    with pytest.raises(ValueError, match=REMEDY):
        run(session.load_checkpoint, tmp_path / "v2")
    with pytest.raises(ValueError, match=REMEDY):
        run(session.load_checkpoint, current.resolve(), dtype="float16")
    assert versions(run(session.load_checkpoint, write(tmp_path / "download", 1))) == {1}


def test_a_caught_error_lets_no_session_go_without_its_weights(session, run, current):
    def load():
        with contextlib.suppress(FileNotFoundError):
            session.load_checkpoint(current / "optional.safetensors")
        with contextlib.suppress(ValueError):
            return session.load_checkpoint(current, keep=False)

    write(current, 13, LARGE)
    assert versions(run(load)) == versions(run(load)) == {13}
    rewrite(current / "a13.safetensors", [2] * LARGE)
    with pytest.raises(ValueError, match=REMEDY):
        run(load)


@pytest.mark.parametrize("fails", ["in the load", "after the load"])
def test_a_first_run_that_fails_pins_nothing(session, run, current, fails):
    def fail(*_):
        raise InterruptedError

    with pytest.raises(InterruptedError):
        run(lambda: fail(session.load_checkpoint(current, progress=fail if "in" in fails else None)))
    assert versions(run(session.load_checkpoint, point(current, "v2"))) == {2}
    assert versions(run(session.load_checkpoint, point(current, "v1"))) == {2}


@pytest.mark.parametrize("change", ["link", "index"])
def test_a_path_may_not_change_between_two_loads_of_a_first_run(session, run, current, change):
    def load(between):
        first = session.load_checkpoint(current, {"b": oarlock.SKIP})
        between()
        return versions(first) | versions(session.load_checkpoint(current, {"a": oarlock.SKIP}))

    with pytest.raises(ValueError, match="has changed since this call"):
        run(load, partial(point, current, "v2") if change == "link" else partial(write, current, 2))
    assert run(load, bool) == run(load, partial(point, current, "v1")) == {2}


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("is_pinned", [False, True])
def test_a_link_may_move_during_a_first_load(session, run, current, size, is_pinned):
    def moving_rule(_):
        point(current, "v2")

    write(current, 1, size)
    load = partial(run, session.load_checkpoint) if is_pinned else session.load_checkpoint
    assert versions(load(current, moving_rule)) == {1}


@pytest.mark.parametrize("moves_at", [0, 1])
def test_a_link_may_move_between_a_checkpoints_headers(session, current, monkeypatch, moves_at):
    def read_and_move(*arguments):
        if next(reads) == moves_at:
            point(current, "v2")
        return read_header(*arguments)

    reads, read_header = itertools.count(), checkpoint_files.read_header
    monkeypatch.setattr(checkpoint_files, "read_header", read_and_move)
    assert versions(session.load_checkpoint(current)) == {2}


def test_a_link_may_move_during_a_later_load(session, run, current):
    def moving_rule(_):
        point(current, "v2")

    run(session.load_checkpoint, current)
    assert versions(run(session.load_checkpoint, current, moving_rule)) == {1}


def test_a_first_run_may_look_at_a_checkpoint_that_is_not_yet_final(session, run, tmp_path):
    def load():
        oarlock.checkpoint_tensors(write(tmp_path, 1))
        return versions(session.load_checkpoint(write(tmp_path, 2)))

    assert run(load) == run(load) == {2}


def test_a_task_that_outlives_its_function_is_not_pinned(session, run, current):
    context = run(lambda: (session.load_checkpoint(current), contextvars.copy_context()))[1]
    assert versions(context.run(session.load_checkpoint, point(current, "v2"))) == {2}


@pytest.mark.parametrize("has_moved", [False, True])
def test_of_two_first_runs_that_race_the_first_to_finish_decides(session, run, current, has_moved):
    def slow(other):
        weights = other.load_checkpoint(current)
        has_loaded.set()
        assert may_finish.wait(60)
        return versions(weights)

    has_loaded, may_finish = threading.Event(), threading.Event()
    with oarlock.Session(2) as other, ThreadPoolExecutor(1) as pool:
        loser = pool.submit(run, slow, other, on=other)
        assert has_loaded.wait(60)
        winners = versions(run(session.load_checkpoint, point(current, "v2") if has_moved else current))
        may_finish.set()
        with pytest.raises(ValueError, match=REMEDY) if has_moved else contextlib.nullcontext():
            assert loser.result() == winners
        assert versions(run(other.load_checkpoint, point(current, "v1"), on=other)) == winners


def test_a_load_that_outlasts_its_function_is_waited_for_and_pinned(session, run, current):
    def begin():
        loading = pool.submit(session.load_checkpoint, current, rule)
        assert has_begun.wait(60)
        threading.Timer(0.2, may_go_on.set).start()
        return loading

    def rule(_):
        has_begun.set()
        assert may_go_on.wait(60)

    has_begun, may_go_on = threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        assert versions(run(begin).result()) == {1}
    assert versions(run(session.load_checkpoint, point(current, "v2"))) == {1}


def test_a_function_that_reads_the_bytes_itself_is_shown_the_pinned_files(run, current):
    def read():
        found = oarlock.checkpoint_tensors(current, verify=True)["a"]
        return np.fromfile(found.path, found.dtype, 1, offset=found.offset)[0]

    assert run(read) == 1
    point(current, "v2")
    assert run(read) == 1 and "v1" in run(oarlock.checkpoint_tensors, current)["b"].path
    rewrite(current.with_name("v1") / "a1.safetensors", [2] * SMALL)
    with pytest.raises(ValueError, match=REMEDY):
        run(read)


def test_hosts_look_for_their_copies_at_the_given_path_until_it_leads_elsewhere(
    session, run, tmp_path, monkeypatch, sent
):
    def spy(slices):
        asked.update(os.path.dirname(each.path) for each in slices.values())
        return from_files(slices)

    asked, from_files = set(), push.FromFiles
    monkeypatch.setattr(push, "FromFiles", spy)
    link = point(tmp_path / "current", write(tmp_path / "v1", 14, LARGE))
    for target, expected in ("v1", [link]), ("v1", [link]), ("v2", [link, tmp_path / "v1"]):
        asked.clear()
        run(session.load_checkpoint, point(link, target), keep=False)
        assert asked == {*map(str, expected)} and not sent()


def set_up(path, session):
    return SimpleNamespace(session=session, weights=session.load_checkpoint(path, {"*": 0}, keep=True))


def load_into(path, model):
    model.weights = model.session.load_checkpoint(path)


def lose_a_session(supervisor):
    with supervisor.use() as model:
        session = model.session
    os.kill(session.members[0].pid, 9)
    until(lambda: session.ending, 60)


def served(supervisor, replicas=1):
    """By all of the replicas."""

    def ask_all():
        for key in range(20):
            with supervisor.use(key=key) as model:
                seen[model.session] = versions(model.weights)
        return len(seen) >= replicas

    seen = {}
    until(ask_all, 60)
    return set().union(*seen.values())


def test_replicas_serve_one_checkpoint_until_replace(current):
    with oarlock.Supervisor(partial(set_up, current), 2, replicas=2) as supervisor:
        assert served(supervisor, 2) == {1}
        point(current, "v2")
        lose_a_session(supervisor)
        assert served(supervisor, 2) == {1}
        supervisor.replace()
        point(current, "v1")
        lose_a_session(supervisor)
        assert served(supervisor, 2) == {2}


def test_a_replace_that_fails_keeps_the_pin(current, tmp_path):
    with oarlock.Supervisor(partial(set_up, current), 1) as supervisor:
        assert served(supervisor) == {1}
        point(current, "absent")
        with pytest.raises(FileNotFoundError):
            supervisor.replace()
        point(current, "v2")
        lose_a_session(supervisor)
        assert served(supervisor) == {1}


class HeldLoads:
    """A `set_up` that stops after its load, for as many as `hold` has named."""

    def __init__(self, path):
        self.path, self.holds = path, []

    def hold(self, skipped=0):
        self.holds += [None] * skipped + [held := SimpleNamespace(reached=Event(), go=Event())]
        return held

    def __call__(self, session):
        model = set_up(self.path, session)
        if self.holds and (held := self.holds.pop(0)):
            held.reached.set()
            assert held.go.wait(60)
        return model


async def cancel_replace(supervisor, held):
    replacing = asyncio.create_task(supervisor.replace_async())
    assert await asyncio.to_thread(held.reached.wait, 60)
    replacing.cancel()
    version = supervisor._roster.version
    await asyncio.to_thread(until, lambda: version not in supervisor._roster.replacements, 60)
    held.go.set()


def test_a_replace_that_is_cancelled_before_its_first_switch_changes_nothing(current):
    with oarlock.Supervisor(loads := HeldLoads(current), 1, replicas=2) as supervisor:
        assert served(supervisor, 2) == {1}
        point(current, "v2")
        asyncio.run(cancel_replace(supervisor, loads.hold()))
        until(lambda: not supervisor._scheduler.jobs, 60)
        lose_a_session(supervisor)
        assert served(supervisor, 2) == {1}


@pytest.mark.parametrize("how", ["cancelled", "failed"])
def test_a_replace_that_has_switched_one_replica_reaches_the_rest(current, how):
    def fail(_):
        raise ArithmeticError

    with oarlock.Supervisor(loads := HeldLoads(current), 1, replicas=3) as supervisor:
        assert served(supervisor, 3) == {1}
        point(current, "v2")
        held = loads.hold(skipped=1)
        if how == "cancelled":
            asyncio.run(cancel_replace(supervisor, held))
        else:
            held.go = SimpleNamespace(wait=fail)
            with pytest.raises(ArithmeticError):
                supervisor.replace()
        point(current, "v1")
        until(lambda: served(supervisor, 3) == {2}, 60)


def test_a_replace_takes_no_session_of_a_later_one_that_was_cancelled(current, tmp_path):
    async def replace_twice():
        first = asyncio.create_task(supervisor.replace_async())
        assert await asyncio.to_thread(last_of_first.reached.wait, 60)
        point(current, write(tmp_path / "v3", 3))
        second = asyncio.create_task(cancel_replace(supervisor, loads.hold()))
        await asyncio.to_thread(until, lambda: supervisor._roster.version == 2, 60)
        last_of_first.go.set()
        await asyncio.gather(first, second)

    with oarlock.Supervisor(loads := HeldLoads(current), 1, replicas=2) as supervisor:
        assert served(supervisor, 2) == {1}
        point(current, "v2")
        last_of_first = loads.hold(skipped=1)
        asyncio.run(replace_twice())
        assert served(supervisor, 2) == {2}


@pytest.mark.parametrize("is_updated", [False, True])
def test_replace_mends_a_service_whose_files_were_rewritten(current, tmp_path, monkeypatch, is_updated):
    monkeypatch.setenv("OARLOCK_KEEP_MIB", "0")
    for version in 1, 2:
        write(tmp_path / f"v{version}", version, LARGE)
    with oarlock.Supervisor(partial(set_up, current), 1) as supervisor:
        if is_updated:
            supervisor.update(partial(load_into, tmp_path / "v2"))
        version = 1 + is_updated
        assert served(supervisor) == {version}
        for name in "ab":
            rewrite(tmp_path / f"v{version}/{name}{version}.safetensors", [3] * LARGE)
        lose_a_session(supervisor)
        with pytest.raises(ValueError, match=REMEDY):
            served(supervisor)
        supervisor.replace()
        assert served(supervisor) == {3}


def test_each_update_reads_its_path_anew_and_once(current, tmp_path):
    def load_and_move(model):
        load_into(current, model)
        point(current, write(tmp_path / "v3", 3))

    with oarlock.Supervisor(partial(set_up, current), 1, replicas=2) as supervisor:
        assert served(supervisor, 2) == {1}
        point(current, "v2")
        for version in 2, 3:
            supervisor.update(load_and_move)
            assert served(supervisor, 2) == {version}
            lose_a_session(supervisor)
            assert served(supervisor, 2) == {version}


def test_a_request_may_load_what_it_likes(current):
    with oarlock.Supervisor(partial(set_up, current), 1) as supervisor, supervisor.use() as model:
        assert versions(model.session.load_checkpoint(point(current, "v2"))) == {2}


def test_a_load_on_a_thread_of_prepare_is_pinned_and_a_requests_is_not(current):
    def prepare(model):
        with ThreadPoolExecutor(2) as pool:
            weights = pool.submit(model.session.load_checkpoint, current).result()
            if not seen:
                point(current, "v2")
                (request := threading.Thread(target=lambda: seen.append(load_in_a_request()))).start()
                request.join()
        return weights

    def load_in_a_request():
        with supervisor.use() as model:
            return versions(model.session.load_checkpoint(current))

    def swap(model, weights):
        model.weights = weights

    seen = []
    with oarlock.Supervisor(lambda session: SimpleNamespace(session=session), 1) as supervisor:
        until(lambda: supervisor.serving, 60)
        supervisor.update(swap, prepare=prepare)
        lose_a_session(supervisor)
        assert (served(supervisor), seen) == ({1}, [{2}])
