"""The next program serves what the last one did, or says why it cannot."""

import asyncio
import contextlib
import errno
import itertools
import os
import pickle
import shutil
import stat
import threading
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import oarlock
from oarlock._controller.record import calls, format, pin_data
from tests.record import service
from tests.record.service import adopt, answers, ask, become, checkpoint, load, note, staged, supervisor_for
from tests.support.fleet import until

FIXTURE = Path(__file__).parent / "format1"


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "hooks", {})
    return tmp_path / "records"


def file_of(folder):
    return folder / "chat.record" / "record"


def recorded(folder):
    return format.decode(file_of(folder).read_bytes(), format.Record, "")


def fail(_):
    raise KeyError("a bad update")


def test_the_next_program_repeats_the_kept_updates_in_order_with_equal_arguments(folder):
    data = [None, True, -(1 << 70), 0.1, "\udc80é", {"a": [[], {}]}]
    with supervisor_for(folder) as first:
        first.update(note, *data)
        for version in (1, 2):
            first.update(become, version, key="weights", version=f"v{version}")
        asyncio.run(first.update_async(note, "last", key="note", between="steps"))
    assert (len(recorded(folder).updates), recorded(folder).version) == (3, "v2")
    with supervisor_for(folder, replicas=2) as second:
        assert answers(second, 2) == {2}
        with second.use() as model:
            assert repr(model.notes) == repr([(*data,), ("last",)])
        second.update(become, 3, key="weights")
    with supervisor_for(folder) as third, supervisor_for(folder, name="../other") as other:
        assert (ask(third), ask(other)) == (3, 0)
    assert len([*folder.iterdir()]) == 2


def test_pins_are_recorded_and_only_replace_serves_new_files(folder, tmp_path, monkeypatch):
    (link := tmp_path / "current").symlink_to(checkpoint(tmp_path / "1.safetensors", 1))
    monkeypatch.setenv("FIRST_WEIGHTS", str(link))
    with supervisor_for(folder, 2) as supervisor:
        assert ask(supervisor) == 1
    link.unlink()
    link.symlink_to(checkpoint(tmp_path / "2.safetensors", 2))
    with supervisor_for(folder, 2) as supervisor:
        assert ask(supervisor) == 1
    checkpoint(tmp_path / "1.safetensors", 9)
    with supervisor_for(folder, 2) as supervisor:
        with pytest.raises(ValueError, match=r"call replace\(\)"):
            ask(supervisor)
        supervisor.replace()
        assert ask(supervisor) == 2
        supervisor.update(adopt, checkpoint(tmp_path / "3.safetensors", 3), prepare=staged, key="weights")
    checkpoint(tmp_path / "3.safetensors", 4)
    with supervisor_for(folder, 2) as supervisor:
        with pytest.raises(ValueError, match=r"call replace\(\)"):
            ask(supervisor)
        supervisor.replace()
    with supervisor_for(folder, 2) as supervisor:
        assert ask(supervisor) == 4


def test_what_cannot_be_recorded_is_refused_and_costs_nothing(folder):
    def local(model):
        pass

    (endless := []).append(endless)
    with supervisor_for(folder) as supervisor:
        with supervisor.use() as model:
            in_memory = model.session.save(model.weights).result()
        before = recorded(folder).serial
        for fn in (local, lambda model: None, partial(become, version=1), model.answer):
            with pytest.raises(oarlock.Refused, match="function must be importable by name"):
                supervisor.update(fn)
        with pytest.raises(oarlock.Refused, match="prepare must be importable by name"):
            supervisor.update(adopt, prepare=local)
        for value, text in [
            ({"a": [np.zeros(2)]}, r"args\[0\]\['a'\]\[0\] is a ndarray"),
            ((1,), "is a tuple"),
            (folder, "is a PosixPath"),
            (np.float64(1), "is a float64"),
            (float("nan"), "not finite"),
            ({1: 2}, "key that is not"),
            (endless, "nested"),
            ("x" * (1 << 20), "pass the handle"),
            (in_memory, "only durable saves"),
        ]:
            with pytest.raises(oarlock.Refused, match=text):
                supervisor.update(note, value)
        assert supervisor.is_serving(model) and not model.notes and recorded(folder).serial == before
    with pytest.raises(ValueError, match="give the supervisor a name"):
        supervisor_for(folder, name=None)
    with pytest.raises(TypeError, match="record must be"):
        supervisor_for(True)


def test_an_update_whose_function_has_gone_is_named_and_can_be_replaced(folder, monkeypatch):
    with supervisor_for(folder) as supervisor:
        supervisor.update(note, key="weights")
    monkeypatch.delattr(service, "note")
    with supervisor_for(folder) as supervisor:
        with pytest.raises(oarlock.Refused, match=r"service:note, which this program lacks"):
            ask(supervisor)
        supervisor.update(become, 2, key="weights")
        assert ask(supervisor) == 2


def test_two_functions_that_have_gone_and_new_files_are_mended_in_turn(folder, tmp_path, monkeypatch):
    monkeypatch.setenv("FIRST_WEIGHTS", path := checkpoint(tmp_path / "1.safetensors", 1))
    with supervisor_for(folder) as supervisor:
        supervisor.update(load, path, key="weights")
        supervisor.update(load, path, key="adapter")
    monkeypatch.delattr(service, "load")
    with supervisor_for(folder, 2) as supervisor:
        with pytest.raises(oarlock.Refused, match="key='weights'"):
            supervisor.replace()
        with pytest.raises(oarlock.Refused, match="key='adapter'"):
            supervisor.update(become, 5, key="weights")
        with pytest.raises(oarlock.Refused, match="which this program lacks"):
            ask(supervisor)
        supervisor.update(note, key="adapter")
        supervisor.resize(2)
        assert answers(supervisor, 2) == {5}


@pytest.mark.parametrize("has_served", [False, True])
def test_updates_that_have_lost_their_files_are_mended_in_turn(folder, tmp_path, monkeypatch, has_served):
    monkeypatch.setenv("OARLOCK_KEEP_MIB", "0")
    paths = {key: checkpoint(tmp_path / f"{key}.safetensors", at) for at, key in enumerate("abc", 1)}
    with contextlib.ExitStack() as stack:
        supervisor = stack.enter_context(supervisor_for(folder))
        for key, path in paths.items():
            supervisor.update(load, path, key=key)
        os.unlink(paths["a"]), os.unlink(paths["b"]), checkpoint(paths["c"], 9)
        if has_served:
            service.lose_session(supervisor)
        else:
            supervisor.close()
            supervisor = stack.enter_context(supervisor_for(folder, replicas=3))
        for key, following in ("ab", "bc"):
            with pytest.raises(oarlock.Refused, match=f"lost its files.*key='{following}'"):
                supervisor.update(note, key, key=key)
            with pytest.raises((OSError, ValueError), match="put the old files back"):
                ask(supervisor)
        supervisor.update(become, 5, key="c")
        with supervisor.use() as model:
            assert (model.answer(), model.notes) == (5, [("a",), ("b",)])
    assert [each.key for each in recorded(folder).updates] == [*"abc"]


def test_a_set_up_and_an_update_that_have_lost_their_files_are_mended_in_turn(folder, tmp_path, monkeypatch):
    monkeypatch.setenv("FIRST_WEIGHTS", first := checkpoint(tmp_path / "1.safetensors", 1))
    with supervisor_for(folder) as supervisor:
        supervisor.update(load, second := checkpoint(tmp_path / "2.safetensors", 2), key="weights")
    checkpoint(first, 3), os.unlink(second)
    before = recorded(folder).serial
    with supervisor_for(folder) as supervisor:
        with pytest.raises(FileNotFoundError):  # For all that it knows, hosts can still serve the record.
            supervisor.replace()
        with pytest.raises(ValueError, match="call replace"):
            supervisor.update(note, key="weights")
        assert recorded(folder).serial == before
        with pytest.raises(oarlock.Refused, match="key='weights'"):
            supervisor.replace()
        supervisor.update(note, key="weights")
        assert ask(supervisor) == 3


def test_no_change_is_proven_without_an_update_that_merely_raises(folder):
    with supervisor_for(folder) as supervisor:
        supervisor.update(become, 1, key="weights")
    service.hooks[1] = fail
    with supervisor_for(folder) as supervisor:
        with pytest.raises(KeyError):
            supervisor.update(note, key="notes")
        assert [each.key for each in recorded(folder).updates] == ["weights"]


@pytest.mark.parametrize(
    ("spoil", "text"),
    [
        (lambda data: b"", "is damaged"),
        (lambda data: data[:-20], "is damaged"),
        (lambda data: data.replace(b"v1", b"v3"), "is damaged"),
        (lambda data: data.replace(b"record 1", b"record 2"), "has format 2.*upgrade"),
    ],
    ids=["empty", "cut", "changed", "later"],
)
def test_a_record_that_cannot_be_read_is_refused_and_left_alone(folder, spoil, text):
    with supervisor_for(folder) as supervisor:
        supervisor.update(become, 1, version="v1")
        file_of(folder).write_bytes(spoiled := spoil(file_of(folder).read_bytes()))
        with pytest.raises(oarlock.Refused, match=text):
            supervisor.update(become, 2)
        with supervisor.use() as model:
            model.session.send(os._exit, 1)
        until(lambda: model.session.ending)
        assert ask(supervisor) == 1
    for _ in range(2):
        with pytest.raises(oarlock.Refused, match=text):
            supervisor_for(folder)
    assert file_of(folder).read_bytes() == spoiled


def test_a_record_that_goes_while_it_is_served_is_not_begun_anew(folder):
    with supervisor_for(folder) as supervisor:
        supervisor.update(become, 1)
        file_of(folder).unlink()
        with pytest.raises(oarlock.Refused, match="has been deleted"):
            supervisor.update(become, 2)
        assert ask(supervisor) == 1
    assert not file_of(folder).exists()


def test_a_folder_serves_one_program_and_is_private(folder):
    mask = os.umask(0)
    try:
        with service.program(folder) as first:
            assert first("supervisor.update(become, 1)") is None
            with pytest.raises(oarlock.Refused, match=f"in use by .*:{first.pid}"):
                supervisor_for(folder)
            child = first("os.fork() or time.sleep(300)")
            first.kill()
    finally:
        os.umask(mask)
    try:
        for path in (folder, *folder.rglob("*")):
            assert not stat.S_IMODE(path.stat().st_mode) & 0o077
            assert path.is_dir() or os.environ["OARLOCK_TOKEN"].encode() not in path.read_bytes()
        supervisor_for(folder).close()
        with supervisor_for(folder) as second:
            assert ask(second) == 1
    finally:
        os.kill(child, 9)
    file_of(folder).chmod(0o666)
    with pytest.raises(oarlock.Refused, match="names code to run"):
        supervisor_for(folder)


def test_an_update_that_fails_or_is_cancelled_on_its_first_session_is_not_recorded(folder):
    async def cancel():
        call = asyncio.ensure_future(supervisor.update_async(become, 3, key="weights"))
        await asyncio.to_thread(reached.wait, 60)
        call.cancel()
        await asyncio.wait([call])
        go.set()

    reached, go = threading.Event(), threading.Event()
    service.hooks.update({2: fail, 3: lambda _: (reached.set(), go.wait(60))})
    with supervisor_for(folder, replicas=2) as supervisor:
        supervisor.update(become, 1, key="weights", version=1)
        with pytest.raises(KeyError):
            supervisor.update(become, 2, key="weights", version=2)
        asyncio.run(cancel())
        assert answers(supervisor, 2) == {1}
    assert [each.args for each in recorded(folder).updates] == ["[1]"]


@pytest.mark.parametrize("trouble", ["error", "cancel"])
def test_a_recorded_update_only_rolls_forward(folder, trouble):
    def hook(model):
        if next(runs) == 1:
            assert recorded(folder).version == "1"
            reached.set()
            go.wait(60) if trouble == "cancel" else fail(model)

    async def update():
        call = asyncio.ensure_future(supervisor.update_async(become, 1, version=1))
        if trouble == "cancel":
            await asyncio.to_thread(reached.wait, 60)
            call.cancel()
        await asyncio.wait([call])
        go.set()
        assert call.cancelled() or call.result() is None

    reached, go, runs = threading.Event(), threading.Event(), itertools.count()
    service.hooks[1] = hook
    with supervisor_for(folder, replicas=3) as supervisor:
        assert answers(supervisor, 3) == {0}
        asyncio.run(update())
        supervisor.update(note)
        assert answers(supervisor, 3) == {1} and next(runs) == 3 + (trouble == "error")


@pytest.mark.parametrize("between", ["requests", "steps"])
def test_no_request_sees_an_update_before_it_is_on_disk(folder, monkeypatch, between):
    def rename(*paths):
        if b'"updates":[{' in Path(paths[0]).read_bytes() and not written:
            threading.Event().wait(0.3)
            written.append({answer for _, answer in traffic.log})
        real(*paths)

    real, written = os.rename, []
    with supervisor_for(folder) as supervisor:
        assert ask(supervisor) == 0
        traffic = service.Traffic(supervisor)
        until(lambda: traffic.log)
        monkeypatch.setattr(os, "rename", rename)
        supervisor.update(become, 1, between=between)
        assert {answer for _, answer in traffic.stop()} == {0, 1} and written == [{0}]


def test_a_full_disk_fails_an_update_and_costs_no_session(folder, monkeypatch):
    def full(fd):
        raise OSError(errno.ENOSPC, "No space left on device")

    with supervisor_for(folder) as supervisor:
        supervisor.update(become, 1)
        with supervisor.use() as model:
            pass
        with monkeypatch.context() as disk:
            disk.setattr(os, "fsync", full)
            with pytest.raises(oarlock.Unavailable, match="No space left"):
                supervisor.update(become, 2)
            assert supervisor.is_serving(model) and ask(supervisor) == 1
        supervisor.update(become, 3)
        assert ask(supervisor) == 3


def test_a_write_that_only_seemed_to_fail_is_served(folder, monkeypatch):
    def rename(*paths):
        real(*paths)
        if b'"updates":[{' in Path(paths[1]).read_bytes():
            monkeypatch.setattr(os, "rename", real)
            raise OSError(errno.EIO, "Input/output error")

    real = os.rename
    monkeypatch.setattr(os, "rename", rename)
    with supervisor_for(folder) as supervisor:
        with pytest.raises(oarlock.Unavailable, match="Input/output error"):
            supervisor.update(become, 1)
        until(lambda: ask(supervisor) == 1, 60)


@pytest.mark.parametrize("loses_power", [False, True])
def test_a_program_that_dies_at_any_step_of_a_write_leaves_one_version_or_the_other(folder, loses_power):
    """The new one, if the call had returned. Each program finds what the last has left."""
    allowed, outcomes = {0}, set()
    with oarlock.local_fleet(1, 1) as fleet:
        for step in itertools.count():
            with service.program(folder, hosts=fleet.hosts) as program:
                old = program("ask(supervisor)")
                assert old in allowed
                outcomes.add(old == step)
                if allowed == {step} and step:
                    break
                assert program(f"die_at({step}, '{folder}', {loses_power}, supervisor)") is None
                try:
                    assert program(f"supervisor.update(become, {step + 1}, key='weights')") is None
                    allowed = {step + 1}
                except EOFError:
                    allowed = {old, step + 1}
                program.kill()
    assert step >= 10 and outcomes == {False, True}


def test_a_record_of_format_1_is_served(folder):
    shutil.copytree(FIXTURE, folder)
    record = recorded(folder)
    pin = pin_data.pin_of(record.pins["set_up"])
    ((_, plan),) = pin.plans.items()
    assert [(share.name, share.size_bytes) for share, _ in plan] == [*next(iter(pin.loads))[1]]
    assert [ranks for _, ranks in plan] == [[0], [1]]
    (handle,) = calls.update_of(record.updates[-1], "chat").args
    assert isinstance(handle, oarlock.Saved) and pickle.loads(pickle.dumps(handle)).ranks == (0, 1)
    with supervisor_for(folder, 2) as supervisor:
        supervisor.update(become, 5, key="weights")
        with supervisor.use() as model:
            assert (model.answer(), model.notes) == (5, [("first", {"a": [1, 2.5, None]})])


def test_a_pin_of_format_1_still_names_the_same_bytes(folder, tmp_path, monkeypatch):
    shutil.copytree(FIXTURE, folder)
    pin = pin_data.pin_of(recorded(folder).pins["set_up"])
    monkeypatch.setenv("FIRST_WEIGHTS", checkpoint(tmp_path / "copy.safetensors", 1))
    with supervisor_for(tmp_path / "new", 2) as supervisor:
        supervisor.update(load, os.environ["FIRST_WEIGHTS"])
    assert recorded(tmp_path / "new").pins["set_up"].shards == tuple(sorted(dict(next(iter(pin.loads))[1])))
