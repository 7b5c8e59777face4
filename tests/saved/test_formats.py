"""What each release stored opens, whole, through the handles that it pickled."""

import asyncio
import dataclasses
import json
import marshal
import pickle
import sys

import numpy as np
import pytest

import oarlock
from oarlock._codec import stored
from oarlock._codec.pickler import Call
from oarlock._codec.values import Serialized
from oarlock._compat.marshalled_code import CODE_START
from oarlock._controller.saved.cuts import Cut, Layout
from tests.saved import stored_script
from tests.saved.stored import handle_of, in_script, parts_of, plant, save_bytes
from tests.support.processes import until
from tests.support.sessions import run, works


@pytest.fixture(scope="module")
def fleet():
    with oarlock.local_fleet(1, 6) as started:
        yield started


@pytest.fixture(scope="module")
def four(fleet):
    with oarlock.Session(4, hosts=fleet.hosts) as session:
        yield session


@pytest.fixture(params=range(1, stored.FORMAT + 1))
def number(request):
    return request.param


def test_a_stored_handle_describes_its_value(number):
    saved = pickle.loads(handle_of("arrays", number))
    assert (saved.ranks, saved.size_bytes) == ((0, 1), sum(map(len, parts_of("arrays", number))))
    assert len(saved.hosts) == 1 and pickle.loads(pickle.dumps(saved)) == saved


def test_stored_arrays_are_restored_renewed_and_released(four, number):
    for make in stored_script.many_arrays, stored_script.arrays:
        values = four.on([0, 1]).restore(saved := plant(four, make.__name__, number)).gather(60)
        assert repr(values) == repr([make(rank, 2) for rank in (0, 1)])
        assert saved.renew().result(60) and saved.release().result(60)
        with pytest.raises(oarlock.Unavailable):
            four.on([0, 1]).restore(saved)
    assert values[1]["again"] is values[1]["rows"] and values[1]["columns"].flags.f_contiguous


def test_stored_markers_errors_hints_and_modules_are_restored(four, number):
    marker, again, error, hint, module = four.on([0, 1]).restore(plant(four, "oddities", number)).get(1)
    assert type(marker) is object and marker is again and module is np
    assert (type(error), error.pos, hint.__supertype__) == (json.JSONDecodeError, 1, int)


@pytest.mark.parametrize("workers", [1, 2, 4])
def test_a_stored_value_is_cut_anew(four, workers, number):
    values = four.on(range(workers)).restore(plant(four, "cut_arrays", number)).gather(60)
    assert repr(values) == repr([stored_script.cut_arrays(rank, workers) for rank in range(workers)])


def test_views_of_format_2_still_overlap(four):
    whole, odd = four.on([0, 1]).restore(plant(four, "views", 2)).get(1)
    assert odd.tolist() == [2, 4, 6] and np.shares_memory(whole, odd)


def test_stored_objects_get_the_restoring_scripts_classes_and_keep_their_own_functions(fleet):
    program = """
        import sys
        from tests.saved.stored import plant

        def use(value):
            assert value["request"] == Request([5] * (oarlock.rank() + 1), Phase.DECODE)
            return value["request"].cost(), value["span"].stop, value["scale"](2)

        def call_each(own):
            return own[0].answer(), own[1](), own[2]()

        with oarlock.Session(2, hosts=sys.argv[1:]) as session:
            for function, *value in (use, "objects", 1), (use, "objects", 2), (call_each, "nameless", 1):
                try:
                    print(session.call(function, session.restore(plant(session, *value))).get(1))
                except ValueError as error:
                    print(error)
    """
    lines = in_script(program, *fleet.hosts).splitlines()
    if sys.version_info[:2] == (3, 11):
        assert lines == ["(6, 9, 6)", "(6, 9, 6)", "(3, 11, 3)"]
    else:
        assert [f"Python {stored.PYTHON} cannot run" in each for each in lines] == [True] * 3


@pytest.mark.parametrize(
    "name",
    ["script_markers", "held_markers", "sent_markers", "module_markers", "namesakes", "shared", "functions"],
)
def test_a_value_of_format_2_finds_what_it_needs_in_the_next_run(fleet, name):
    script = stored_script.__file__.replace("_script", "_program")
    program = f"""
        import runpy
        try:
            runpy.run_path({script!r}, run_name="__main__")
        except ValueError as error:
            print(error)
    """
    told = run(program, name, *fleet.hosts)
    if name in ("shared", "functions") and sys.version_info[:2] != (3, 11):
        assert f"Python {stored.PYTHON} cannot run" in told
    else:
        assert told == ""


def test_a_quantized_layer_of_format_1_is_not_cut_inside_a_block(four):
    layer = {"q_proj.weight": np.ones((128, 128), "int8"), "q_proj.weight_scale": np.ones((1, 1))}
    by_rows = [Cut(oarlock.Split(0), (((0, rows),), ((rows, 2 * rows),))) for rows in (128, 1)]
    saved = save_bytes(four, [Serialized(layer).whole()] * 2)
    saved = dataclasses.replace(saved, _contents=None, _layout=Layout(by_rows, (0, 1)))
    assert list(map(len, four.on(0).restore(saved).get().values())) == [256, 2]
    with pytest.raises(oarlock.CommandError, match="load_checkpoint"):
        four.restore(saved).get()
    works(four)


def test_a_layer_of_format_1_that_stays_in_step_is_cut_whatever_its_groups(four):
    layer = {"qweight": np.ones((8, 8), "int32"), "scales": np.ones((2, 8)), "g_idx": np.arange(64)}
    by_rows = [Cut(oarlock.Split(0), (((0, rows),), ((rows, 2 * rows),))) for rows in (8, 2, 64)]
    saved = save_bytes(four, [Serialized(layer).whole()] * 2)
    saved = dataclasses.replace(saved, _contents=None, _layout=Layout(by_rows, (0, 1, 2)))
    assert list(map(len, four.restore(saved).get().values())) == [4, 1, 32]


def test_awaiting_a_restore_of_format_1_holds_up_no_later_call(four, gate):
    async def main():
        await four.on(0).aio.send(gate.wait)
        restoring = asyncio.ensure_future(four.on([0, 1]).aio.restore(saved))
        try:
            await asyncio.to_thread(until, lambda: four._queue.sets.latest()[1] > latest)
            assert await asyncio.wait_for(four.on(1).aio.call(int), 10)
        finally:
            gate.open()
        await restoring

    saved, latest = plant(four, "arrays"), four._queue.sets.latest()[1]
    asyncio.run(main())


def test_unequal_copies_of_a_head_in_format_1_are_not_dropped(four):
    shared = Cut(oarlock.Split(0, heads=2, kv_heads=1, layout="k"), (((0, 1),),) * 2)
    saved = save_bytes(four, [Serialized(np.full(1, rank)).whole() for rank in (0, 1)])
    saved = dataclasses.replace(saved, _contents=None, _layout=Layout([shared], (0,)))
    assert four.on([0, 1]).restore(saved).gather() == [0, 1]
    with pytest.raises(oarlock.CommandError, match="share a key-value head"):
        four.on(0).restore(saved).get()


def test_another_pythons_code_in_format_1_is_refused_unread(four):
    code = marshal.dumps((lambda: len("")).__code__)
    at = CODE_START.match(code).end() + 4
    foreign = code[:at] + code[at - 2 : at] + code[at + 2 :]  # An instruction where this Python has a cache.
    saved = save_bytes(four, [Serialized(Call(marshal.loads, foreign)).whole()])
    with pytest.raises(ValueError, match=f"Python {stored.PYTHON} cannot run"):
        four.on(0).restore(dataclasses.replace(saved, _contents=None))
    works(four)


@pytest.mark.parametrize(
    ("field", "later", "text"), [("format", 99, "format 99"), ("python", "3.99", "code for Python 3.99")]
)
def test_an_unknown_format_or_python_is_refused_by_the_handle_and_by_the_part(
    four, monkeypatch, field, later, text
):
    with monkeypatch.context() as patch:
        patch.setattr(stored, field.upper(), later)
        part = stored.Writer().part(lambda: 1).whole()
    saved = save_bytes(four, [part] * 4)
    with pytest.raises(ValueError, match=text):
        four.restore(dataclasses.replace(saved, _contents=saved._contents._replace(**{field: later})))
    with pytest.raises(oarlock.CommandError, match=text):
        four.restore(saved).get()
    works(four)


def test_only_a_value_with_a_functions_code_is_bound_to_its_python(four):
    class Counter:
        def next(self):
            return 1

    saves = [four.save(four.put(value)).result(60) for value in ([Counter(), json.dumps], [lambda: 1])]
    assert [each._contents.python for each in saves] == ["", stored.PYTHON]
