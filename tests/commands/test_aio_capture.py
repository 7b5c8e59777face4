"""An `aio` call that must wait has captured its arguments, whatever the workers lack of its code."""

import asyncio
import contextlib
import copy

import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from oarlock._codec.definitions import MAX_ENTRIES
from oarlock._controller.commands import async_bridge
from tests.codec.scripts import run
from tests.commands.test_aio import echo_while_changing, held_back

SCRIPT = """
SCALE = 1
class Model:
    version = 1
    def first(self, items): return items[0] * SCALE
    def state(self, *_): return self.version, SCALE
def first(items): return items[0]
"""


@pytest.mark.parametrize("length", [100_000, 1_000_000])
def test_a_large_call_has(local, length):
    value = list(range(length))
    assert asyncio.run(echo_while_changing(local, value, value.reverse))[0] == 0


def test_a_load_has_its_rule(local, tmp_path):
    async def main(rule):
        with held_back(local):
            calls = local.aio.call(int), local.aio.load_checkpoint(tmp_path, rule)
            issued = asyncio.gather(*calls)
            await asyncio.sleep(0)
            rule["weight"] = 1
        return (await issued)[1]

    save_file({"weight": np.ones((4, 4))}, tmp_path / "model.safetensors")
    assert asyncio.run(main({"weight": 0})).get()["weight"].shape == (1, 4)


ISSUES = {
    "call": lambda aio, value: aio.call(dict, value),
    "put": lambda aio, value: aio.put(value),
    "kept put": lambda aio, value: aio.put(value, keep=True),
    "scatter": lambda aio, value: aio.scatter([value] * 4),
}


@pytest.mark.parametrize("how", ISSUES)
def test_only_the_bytes_of_large_arrays_are_borrowed(local, how):
    cls = run(SCRIPT)["Model"]
    cls.table = list(range(300_000))

    async def main(value):
        with held_back(local):
            issued = asyncio.create_task(ISSUES[how](local.aio, value))
            await asyncio.sleep(0)
            value["small"][0] = value["strided"][0] = value["items"][0] = cls.table[0] = 9
            value.clear()
        return await issued

    def read(value):
        return value["small"][0], value["strided"][0], value["items"][0], value["model"].table[0]

    for ballast in (None, np.zeros(1 << 20), list(range(500_000))):
        cls.table[0] = 0
        value = {"ballast": ballast, "small": np.zeros(4), "strided": np.zeros(8)[::2], "items": [0]}
        ref = asyncio.run(main(value | {"model": cls()}))
        assert local.call(read, ref).gather() == [(0, 0, 0, 0)] * 4


async def give(aio, how, values):
    """Returns the ref, and what each of four ranks should then have."""
    expected = copy.deepcopy(values if how == "scatter" else values[:1] * 4)
    return await (aio.scatter(values) if how == "scatter" else aio.put(values[0])), expected


@pytest.mark.parametrize("how", ["put", "scatter"])
@pytest.mark.parametrize("depth", [None, 2])
def test_a_small_value_needs_no_thread(local, monkeypatch, how, depth):
    async def main(stream):
        for number in range(100):
            async with stream.step() if number % 2 else contextlib.nullcontext():
                ref, expected = await give(stream.aio, how, [[number, rank] for rank in range(4)])
            assert ref.gather() == expected

    started, start = [], async_bridge.start_thread
    monkeypatch.setattr(async_bridge, "start_thread", lambda *each: started.append(0) or start(*each))
    asyncio.run(main(local.stream(depth)))
    assert len(started) < 50  # One that meets another thread at a lock does get one.


@pytest.mark.parametrize("how", ["put", "scatter"])
@pytest.mark.parametrize("depth", [None, 2])
def test_a_small_value_that_must_wait_has_and_keeps_its_place(local, how, depth):
    async def main(stream, values):
        with held_back(local):
            calls = give(stream.aio, how, values), stream.aio.call(int)
            issued = asyncio.gather(*calls)
            await asyncio.sleep(0)
            values[0][0] = 9
        (ref, expected), later = await issued
        assert ref.gather() == expected
        assert later.get() == 0
        assert ref.command < later.command

    asyncio.run(main(local.stream(depth), [[rank] for rank in range(4)]))


@pytest.mark.parametrize(("how", "size_bytes"), [("put", 800_000), ("scatter", 200_000)])
def test_small_values_beyond_a_steps_room_are_pushed(local, how, size_bytes):
    async def main():
        async with local.step():
            given = [await give(local.aio, how, [bytes([n]) * size_bytes] * 4) for n in range(20)]
        for ref, expected in given:
            assert ref.get(3) == expected[3]

    asyncio.run(main())


@pytest.mark.parametrize("state", ["new", "changed", "forgotten"])
def test_a_call_that_names_a_class_has(local, state):
    cls, items = run(SCRIPT)["Model"], [1, 2]
    if state != "new":
        local.call(cls).get()
    if state == "changed":
        cls.version = 2
    for number in range(MAX_ENTRIES if state == "forgotten" else 0):
        local.send(run(f"def f(): return {number}")["f"])
    assert asyncio.run(echo_while_changing(local, items, items.reverse, cls().first)) == 1


def test_a_new_functions_call_has_while_the_queue_is_full(gate):
    async def main():
        session.send(gate.wait)
        filler = None
        for size_bytes in (900_000, 30_000, 1000, 0):
            while filler is None or filler.done():
                filler = asyncio.create_task(session.aio.send(len, bytes(size_bytes)))
                await asyncio.wait([filler], timeout=0.2)
            if size_bytes:
                filler.cancel()
        call = asyncio.create_task(session.aio.call(run(SCRIPT)["first"], items := [1, 2]))
        await asyncio.sleep(0)
        items.reverse()
        gate.open()
        return await (await call).aio.get()

    with oarlock.Session(1) as session:
        assert asyncio.run(main()) == 1


@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize("cancelled", [None, 0, 1, 2])
def test_waiting_calls_each_bring_their_own_version_of_a_class(local, is_new, cancelled):
    script = run(SCRIPT)
    cls = script["Model"]
    if not is_new:
        local.call(cls).get()

    async def main():
        calls = []
        with held_back(local):
            for version in (2, 3, 2):
                cls.version = script["SCALE"] = version
                calls.append(
                    asyncio.create_task(local.aio.on(1).call(cls.state, cls(), cls.first, lambda: cls))
                )
                await asyncio.sleep(0)
            if cancelled is not None:
                (call := calls.pop(cancelled)).cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await call
        return [await (await call).aio.get() for call in calls]

    assert asyncio.run(main()) == [(each, each) for index, each in enumerate((2, 3, 2)) if index != cancelled]
    assert local.call(cls.state, cls()).gather() == [(2, 2)] * len(local.members)
