"""A script's class is refused if a module's hook takes part in making it."""

import importlib
import sys
import textwrap

import pytest

import oarlock
from tests.codec.scripts import run

LIBRARY = """
    import enum, pathlib
    TABLE, HERE = {}, pathlib.Path(__file__).parent
    class Keyed:
        def __init_subclass__(cls, tag="plain"):
            if tag: TABLE[tag] = cls.__name__
    class Filed:
        def __init_subclass__(cls, tag="plain"): (HERE / tag).write_text(cls.__name__)
    class Plain(Keyed): pass
    class Packed(Keyed, tag="packed"): pass
    class OnDisk(Filed): pass
    class Listing(type):
        def __init__(cls, *parts): TABLE[cls.__name__] = cls.__name__
    class Watching(type):
        def __setattr__(cls, name, value): TABLE[name] = value
    class Choices(enum.EnumType):
        def __new__(meta, *parts): return super().__new__(meta, *parts)
    class Calling(type):
        def __call__(cls): return cls.__name__
    def make_base():
        class Base:
            def __init_subclass__(cls): TABLE["made"] = cls.__name__
        return Base
    def listed(): return TABLE, (HERE / "plain").read_text()
"""
REFUSED = {
    "a keyword": "class Own(library.Keyed, tag='own'): pass",
    "opting out": "class Own(library.Keyed, tag=None): pass",
    "a grandparent's hook": "class Own(library.Plain, tag='own'): pass",
    "a record in a file": "class Own(library.Filed, tag='own'): pass",
    "a metaclass": "class Own(metaclass=library.Listing): pass",
    "a metaclass that sees assignments": "class Own(metaclass=library.Watching): pass",
    "a metaclass's base": "class Meta(library.Listing): pass\nclass Own(metaclass=Meta): pass",
    "an enum's metaclass": "class Own(enum.Enum, metaclass=library.Choices): A = 1",
    "a base that a function made": "class Own(library.make_base()): pass",
}


@pytest.fixture(scope="module")
def library(tmp_path_factory):
    (folder := tmp_path_factory.mktemp("hooks")).joinpath("hooked.py").write_text(textwrap.dedent(LIBRARY))
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(folder)
        yield importlib.import_module("hooked")
    del sys.modules["hooked"]


@pytest.fixture(scope="module")
def session(library):
    with oarlock.Session(1) as opened:
        yield opened


@pytest.mark.parametrize("case", REFUSED)
def test_a_class_that_a_modules_hook_made_is_refused_and_changes_no_record(session, library, case):
    script = run(REFUSED[case] + "\nclass Holder: own = Own\ndef use(): return Own", library=library)
    for name in ("Own", "Holder", "use") * 2:
        for send in (session.call, session.put, lambda value: session.scatter([value])):
            with pytest.raises(TypeError, match=r"class Own cannot be sent.*module hooked.*Move the class"):
                send(script[name])
    assert session.call(library.listed).get() == ({"plain": "Plain", "packed": "Packed"}, "OnDisk")


def test_such_a_class_works_on_the_worker_that_made_it_but_does_not_leave(session, library):
    made = session.call(lambda: library.Watching("Own", (), {"size": 3}))
    with pytest.raises(oarlock.CommandError, match="class Own cannot be sent"):
        made.get()
    assert session.call(getattr, made, "size").get() == 3


def test_a_modules_metaclass_that_takes_no_part_in_making_a_class_is_allowed(session, library):
    own = run("class Own(metaclass=library.Calling): pass", library=library)["Own"]
    assert session.call(own).get() == "Own"


def test_the_standard_librarys_hooks_are_allowed(session):
    f = run("""
        import random, string, unittest
        T = typing.TypeVar("T")
        class Percent(string.Template):
            delimiter = "%"
        class Fixed(random.Random):
            def random(self): return 0.5
        class Case(unittest.TestCase): pass
        class Row(typing.TypedDict, typing.Generic[T], total=False):
            item: T
        class Pair(typing.NamedTuple, typing.Generic[T]):
            item: T
        def f():
            typed = Row[int](item=1), Row.__optional_keys__, Pair[int](1)
            return Percent("%a $a").substitute(a=1), Fixed().randrange(99), Case._class_cleanups, typed
    """)["f"]
    assert session.call(f).get() == f()
