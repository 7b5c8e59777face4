"""A value or an exception arrives with all of its state and no other, or the caller gets an error."""

import copyreg
import pickle

import numpy as np
import pytest

import oarlock
from oarlock._codec.values import Serialized, load


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1) as session:
        yield session


class Meanwhile:
    """Acts when it is pickled, after what precedes it, as another thread might."""

    def __init__(self, action):
        self.action = action

    def __reduce__(self):
        self.action()
        return int, ()


@pytest.mark.parametrize("later", [b"", b"x" * 70_000, b"x" * 100_000 + b"...", b"y" * (3 << 20)], ids=len)
def test_a_bytearray_that_is_resized_during_a_fetch_arrives_as_it_once_was(session, later):
    def make():
        log = bytearray(b"x" * 100_000)
        return {"log": log, "then": Meanwhile(lambda: log.__init__(later)), "end": np.arange(3)}

    got = session.call(make).get(timeout_s=60)
    assert type(got["log"]) is bytearray and got["log"] in (b"x" * 100_000, later)
    assert (got["then"], got["end"].tolist()) == (0, [0, 1, 2])


def test_a_bytearray_that_is_resized_after_its_length_was_written_still_arrives():
    log = bytearray(100_000)
    assert load(Serialized([log, "end"], on_progress=lambda: log.append(46)).whole())[1] == "end"


@pytest.mark.parametrize(("before", "after"), [(100, 200), (100, 50), (1 << 20, 10), (1 << 20, 1 << 21)])
def test_an_array_that_is_resized_during_a_fetch_fails_it(session, before, after):
    def make():
        array = np.ones(before)
        return [array, Meanwhile(lambda: array.resize(after, refcheck=False)), np.ones(5)]

    with pytest.raises(oarlock.CommandError, match="resized while it was being sent"):
        session.call(make).get(timeout_s=60)
    assert session.call(abs, -1).get() == 1


class Slotted(np.ndarray):
    __slots__ = ("__scale", "unset")

    def scale(self, *new):
        if new:
            (self.__scale,) = new
        return self.__scale


class Registered(np.ndarray):
    pass


copyreg.pickle(Registered, lambda array: (str, ("as its author wishes",)))


def test_an_array_keeps_its_slots_and_obeys_its_registered_reducer(session):
    (slotted := np.ones(2).view(Slotted)).scale(0.5)
    got, registered = session.put([slotted, np.ones(2).view(Registered)]).get()
    assert (got.scale(), hasattr(got, "unset"), str(registered)) == (0.5, False, "as its author wishes")


class ShardMissing(FileNotFoundError):
    def __init__(self, name):
        super().__init__(f"shard {name} is missing")


class Denied(PermissionError):
    def __init__(self, path):
        super().__init__(13, "Denied", path)
        self.strerror = "Denied again"


class NoPlugin(ImportError):
    def __init__(self, name):
        super().__init__(f"no plugin {name}", name=name)


class Fields(Exception):
    def __getattr__(self, name):
        raise KeyError(name)


@pytest.mark.parametrize(
    ("kind", "arguments"),
    [
        (np.exceptions.AxisError, (3, 1)),
        (ShardMissing, ("a",)),
        (Denied, ("/models",)),
        (NoPlugin, ("fast",)),
        (FileNotFoundError, (["a.bin"], "are missing")),
        (Fields, ("odd",)),
    ],
)
def test_an_exception_arrives_as_it_was_raised_and_the_session_lives(session, kind, arguments):
    def fail():
        raise kind(*arguments)

    def traits(error):
        names = {ImportError: ["name"], OSError: ["errno", "filename"]}
        fields = [getattr(error, n) for base in names if isinstance(error, base) for n in names[base]]
        return type(error), str(error), error.args, fields

    failure = session.call(fail).fetch().exception(60)
    assert type(failure) is oarlock.CommandError and str(kind(*arguments)) in failure.traceback
    assert traits(failure.exception) == traits(kind(*arguments))
    assert session.call(abs, -1).get() == 1


def test_a_kept_value_has_each_tuple_once_and_mixes_none_up(session):
    tree = ()
    for _ in range(12):
        tree = tree, tree
    first, second = [], []
    value = [tree, (1,), (True,), (1.0,), (0.0,), (-0.0,), (first,), (second,), first]
    check = session.call(
        lambda v: (v[0][0] is v[0][1], repr(v[1:]), v[6][0] is v[8], v[7][0] is v[8]),
        session.put(value, keep=True),
    )
    assert check.get() == (True, repr(value[1:]), True, False)


def test_an_array_that_came_from_a_pickle_has_the_same_name():
    array = np.arange(9.0)
    assert Serialized(pickle.loads(pickle.dumps(array)), True).whole() == Serialized(array, True).whole()


def test_an_exception_group_with_its_own_constructor_travels():
    class Errors(ExceptionGroup):
        def __new__(cls, errors, exit_code):
            self = super().__new__(cls, f"exit code: {exit_code}", errors)
            self.exit_code = exit_code
            return self

    with oarlock.Session(1) as session:
        got = session.put(sent := Errors([ValueError(1)], 3)).get()
    assert (type(got), repr(got), str(got), got.exit_code) == (Errors, repr(sent), str(sent), 3)
    assert got.exceptions == tuple(got.args[0])


def test_a_kept_value_may_be_nested_as_deeply_as_any_other(session):
    nested = ()
    for _ in range(400):
        nested = nested, 1
    assert session.put(nested, keep=True).get() == nested
