"""What a script's code merely mentions, or has registered, does not keep it from travelling."""

import gc
import sys

import pytest

import oarlock
from tests.codec.scripts import run
from tests.support import work
from tests.support.processes import until

SOURCES = {
    "a new type": """
        Token = typing.NewType("Token", int)
        def f(x: Token = 1): return Token(x), f.__annotations__["x"] is Token, repr(Token)
    """,
    "parameters": """
        P, Ts = typing.ParamSpec("P"), typing.TypeVarTuple("Ts")
        class Hook(typing.Generic[P]):
            def call(self, *args: P.args, **kwargs: P.kwargs): return len(args)
        def f(*rest: *Ts): return Hook[[int]]().call(1), Hook.__parameters__ == (P,), repr(f.__annotations__)
    """,
    "a forward reference": """
        @dataclass
        class Node:
            next: typing.Optional["Node"] = None
        def f(): return repr(Node(Node())), typing.get_type_hints(Node, {"Node": Node})["next"] == Node | None
    """,
    "a dispatching function": """
        @functools.singledispatch
        def size(value): return 1
        @size.register
        def _(value: list): return sum(map(size, value))
        class Tools:
            size = staticmethod(size)
        def f(): return size([1, [2, 3]]), Tools.size([1])
    """,
    "a virtual base": """
        class Rows: pass
        collections.abc.Sequence.register(Rows)
        def f(): return isinstance(Rows(), collections.abc.Sequence)
    """,
}
if sys.version_info >= (3, 12):
    SOURCES["aliases"] = """
        type Json = int | list[Json]
        type Pair[T] = tuple[T, T]
        type Later = Undefined
        def g[T: int, *Ts, **P](x: T, hook: typing.Callable[P, T] = None, *rest: *Ts): return x
        class Box[T]:
            def get(self, x: T) -> Pair[T]: return x
        def f(x: Json = 1, y: Later = 2):
            return g(x), Box[int]().get(y), Json.__value__ == int | list[Json], Pair.__value__[int]
    """
if sys.version_info >= (3, 14):
    SOURCES["an unquoted forward reference"] = """
        @dataclass
        class Node:
            next: Node | None = None
            leaf: Leaf | None = None
        def make():
            @dataclass(slots=True)
            class Local:
                other: Local | None = None
            return Local
        class Leaf: pass
        Local = make()
        def f(): return repr(Node(Node())), [each.name for each in dataclasses.fields(Node)], repr(Local())
    """


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1) as opened:
        yield opened


@pytest.mark.parametrize("name", SOURCES)
def test_it_works_as_in_plain_python(session, name):
    f = run(SOURCES[name], session=session)["f"]
    assert [session.call(f).get() for _ in range(2)] == [f()] * 2


def test_a_class_that_is_registered_after_its_first_use_is_registered_on_the_workers(session):
    run(
        """
        class Base(abc.ABC): pass
        class Rows: pass
        def f(): return issubclass(Rows, Base), issubclass(Rows, collections.abc.Set)
        assert s.call(f).get() == (False, False)
        Base.register(collections.abc.Set.register(Rows))
        assert s.call(f).get() == (True, True)
        """,
        s=session,
    )


def test_a_class_that_only_its_statement_can_make_is_refused_with_the_remedy(session):
    request = run("import msgspec\nclass Request(msgspec.Struct):\n n: int = 1")["Request"]
    with pytest.raises(TypeError, match=r"Request cannot be sent.*Move the class to the top level"):
        session.call(request).get()


def living(session):
    """Only by named functions, since a new definition would also tell workers what has gone."""
    gc.collect()
    session.send(gc.collect)
    return session.call(work.Tracked.count).get()


@pytest.mark.parametrize("place", ["closure", "attribute"])
def test_a_dropped_class_lets_go_of_its_refs(session, place):
    def request():
        held = session.call(work.Tracked)

        class Job:
            kept = held if place == "attribute" else None

        if place == "closure":
            Job.run = lambda _: held
        session.call(id, Job).get()

    for _ in range(5):
        request()
    until(lambda: not living(session))


def test_a_shares_class_lasts_until_its_scatter_has_been_issued():
    def share(rank):
        class Share:
            def rank(self):
                return rank

        return Share()

    def shares():
        for rank in range(2):
            yield share(rank)
            gc.collect()

    with oarlock.Session(2) as session:
        session.send(gc.set_threshold, 1, 1, 1)
        assert session.call(lambda each: each.rank(), session.scatter(shares())).gather() == [0, 1]


def test_a_class_that_has_died_here_can_come_back_in_a_reply_and_go_out_again(session):
    def make(step):
        class Counter:
            def add(self, n):
                return n + step

        return session.call(Counter)

    counter = make(2)
    for _ in range(3):
        gc.collect()
        assert session.call(counter.get().add, 1).get() == 3
