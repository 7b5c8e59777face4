"""What 0.7.0 stored opens, whole, through the handles that it pickled."""

import json
import pickle
import sys

import numpy as np
import pytest

import oarlock
from tests.saved import stored_script
from tests.saved.stored import handle_of, in_script, parts_of, plant


@pytest.fixture(scope="module")
def fleet():
    with oarlock.local_fleet(1, 6) as started:
        yield started


@pytest.fixture(scope="module")
def four(fleet):
    with oarlock.Session(4, hosts=fleet.hosts) as session:
        yield session


def test_a_handle_of_format_1_describes_its_value():
    saved = pickle.loads(handle_of("arrays"))
    assert (saved.ranks, saved.size_bytes) == ((0, 1), sum(map(len, parts_of("arrays"))))
    assert len(saved.hosts) == 1 and pickle.loads(pickle.dumps(saved)) == saved


def test_arrays_of_format_1_are_restored_renewed_and_released(four):
    for make in stored_script.many_arrays, stored_script.arrays:
        values = four.on([0, 1]).restore(saved := plant(four, make.__name__)).gather(60)
        assert repr(values) == repr([make(rank, 2) for rank in (0, 1)])
        assert saved.renew().result(60) and saved.release().result(60)
        with pytest.raises(oarlock.Unavailable):
            four.on([0, 1]).restore(saved)
    assert values[1]["again"] is values[1]["rows"] and values[1]["columns"].flags.f_contiguous


def test_markers_errors_hints_and_modules_of_format_1_are_restored(four):
    marker, again, error, hint, module = four.on([0, 1]).restore(plant(four, "oddities")).get(1)
    assert type(marker) is object and marker is again and module is np
    assert (type(error), error.pos, hint.__supertype__) == (json.JSONDecodeError, 1, int)


@pytest.mark.parametrize("workers", [1, 2, 4])
def test_a_value_of_format_1_is_cut_anew(four, workers):
    values = four.on(range(workers)).restore(plant(four, "cut_arrays")).gather(60)
    assert repr(values) == repr([stored_script.cut_arrays(rank, workers) for rank in range(workers)])


@pytest.mark.skipif(sys.version_info[:2] != (3, 11), reason="the parts hold the bytecode of Python 3.11")
def test_a_scripts_objects_of_format_1_are_restored(fleet):
    program = """
        import sys
        from tests.saved.stored import plant

        def use(value):
            return value["request"].cost(), value["request"].phase.name, value["span"].stop, value["scale"](2)

        with oarlock.Session(2, hosts=sys.argv[1:]) as session:
            assert session.call(use, session.restore(plant(session, "objects"))).get(1) == (6, "DECODE", 9, 6)
            ref = session.restore(plant(session, "nameless"))
            assert session.call(lambda own: (own[0].answer(), own[1](), own[2]()), ref).get(1) == (3, 11, 3)
    """
    in_script(program, *fleet.hosts)
