"""Every kind of class that a script can define travels, by every route."""

import pytest

import oarlock
from tests.codec.scripts import run


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as opened:
        yield opened


KINDS = {
    "slots": """
        class A:
            __slots__ = ("a", "__b", "__weakref__")
            def __init__(self): self.a, self.__b = 1, 2
            def b(self): return self.__b
        x = A()
        def f(x): return x.a, x.b(), hasattr(x, "__dict__")
    """,
    "dataclasses": """
        @dataclass(frozen=True, slots=True, order=True)
        class A:
            a: int = 1
            b: list = field(default_factory=list, metadata={"unit": "m"})
            c: typing.ClassVar[int] = 3
        x = A(2)
        def f(x):
            @dataclass(frozen=True)
            class B(A):
                d: int = 4
            missing = [each.default is dataclasses.MISSING for each in dataclasses.fields(x)]
            return repr(x), dataclasses.asdict(B()), dataclasses.replace(x, a=5), A() < x, missing
    """,
    "super and properties": """
        class A:
            def g(self): return 1
            @classmethod
            def make(cls): return cls()
            @staticmethod
            def s(): return K
        class B(A):
            def g(self): return super().g() + 1
            @property
            def p(self): return self.g() * K
            @functools.cached_property
            def c(self): return [K]
        K, x = 5, B()
        def f(x): return x.g(), x.p, x.c is x.c, type(B.make()) is B, x.s()
    """,
    "decorated methods": """
        def twice(method):
            @functools.wraps(method)
            def wrapper(self): return 2 * method(self)
            return wrapper
        class A:
            @twice
            def a(self): return K
            @functools.lru_cache(8)
            def b(self): return [K]
            @contextlib.contextmanager
            def c(self): yield K
            @functools.singledispatchmethod
            def d(self, value): return "any"
            @d.register
            def _(self, value: int): return "int"
            e = functools.partialmethod(d, 1)
        K, x = 3, A()
        def f(x):
            with x.c() as k: return x.a(), x.a.__name__, x.b() is x.b(), k, x.d(""), x.e()
    """,
    "enums": """
        class Color(enum.Enum):
            RED = 1
            CRIMSON = 1
            name_ = [2]
            value = object()
            def loud(self): return self.name + MARK
        class Mode(enum.IntFlag):
            R = 1
            W = 2
        class Planet(enum.Enum):
            EARTH = 6.0, 6.4
            def __init__(self, mass, radius): self.mass = mass
        class Word(enum.StrEnum):
            HI = enum.auto()
        MARK, x = "!", (Color.CRIMSON, Color.value, ~Mode.R, Mode.R | Mode.W, Planet.EARTH, Word.HI)
        def f(x):
            return x, x[0].loud(), Color(1), Color([2]), list(Color), Mode(3), x[4].mass, Word("hi").upper()
    """,
    "a metaclass that checks and records": """
        class Meta(type):
            made = []
            def __new__(meta, name, bases, body, *, tag):
                assert "g" in body
                cls = super().__new__(meta, name, bases, body)
                meta.made.append(tag)
                return cls
            def __setattr__(cls, name, value): raise TypeError("read-only")
            def __call__(cls): return super().__call__(), len(Meta.made)
            def __eq__(cls, other): return True
            def __hash__(cls): return 0
        class A(metaclass=Meta, tag="a"):
            def g(self): return 1
        class B(metaclass=Meta, tag="b"):
            def g(self): return 2
        x = A()[0]
        def f(x): return x.g(), B()[0].g(), A()[1], Meta.made
    """,
    "a base that lists its subclasses": """
        class Base:
            kinds = []
            def __init_subclass__(cls, *, name):
                cls.name = name
                Base.kinds.append(cls)
        class A(Base, name="a"): pass
        class B(A, name="b"): pass
        x = B()
        def f(x): return [kind.name for kind in Base.kinds], Base.kinds[1] is type(x)
    """,
    "abstract, generic and typed": """
        T = typing.TypeVar("T")
        class A(abc.ABC, typing.Generic[T]):
            @abc.abstractmethod
            def g(self) -> T: ...
        class B(A[int]):
            def g(self): return 1
        A.register(range)
        @typing.runtime_checkable
        class P(typing.Protocol):
            def g(self): ...
        class Point(typing.NamedTuple):
            a: int
            b: int = 2
        class Row(typing.TypedDict):
            a: Point
        Pair = collections.namedtuple("Pair", "a b")
        x = B()
        def f(x: Row):
            with contextlib.suppress(TypeError): return A()
            hints = typing.get_type_hints(f), typing.get_type_hints(Row)
            return issubclass(range, A), isinstance(x, P), Point(1)._replace(a=3), Pair(1, 2), Row(a=1), hints
    """,
    "sentinels and defaults": """
        MISSING, DEFAULT = object(), [1]
        class A:
            unset = MISSING
            def g(self, a=MISSING, *, b=DEFAULT): return a is MISSING, b is DEFAULT, self.unset is a
        x = A(), MISSING, DEFAULT
        def f(x): return x[0].g(), x[0].g(x[1], b=x[2])
    """,
    "instances of itself": """
        class A:
            def __init__(self, n): self.n = n
            def __hash__(self): return int(np.abs(self.n))
            def __eq__(self, other): return self.n == other.n
            def __reduce__(self): return A, (self.n,)
        A.ZERO = A(0)
        A.ALL = {A.ZERO: "zero"}
        x = A(0)
        def f(x): return A.ALL[x], next(iter(A.ALL)) is A.ZERO
    """,
    "descriptors, exceptions and built-in bases": """
        class Named:
            def __set_name__(self, owner, name): self.name = name
            def __get__(self, instance, owner): return self.name
        class Error(ValueError): pass
        class A(dict):
            a = Named()
            class Inner(int): pass
        x = A(k=A.Inner(3)), Error("e")
        def f(x): return x[0].a, x[0], type(x[0]["k"]), type(x[1]), x[1].args, A.Inner.__qualname__
    """,
    "an exception with its own arguments": """
        class Error(KeyError):
            def __init__(self, count, *, limit):
                super().__init__(f"{count} > {limit}")
                self.count = count
        x = Error(3, limit=2)
        def f(x): return str(x), x.count
    """,
    "a global that both rebind": """
        n = 0
        class A:
            def add(self):
                global n
                n += 1
                return n
        x = A()
        def f(x):
            global n
            before, n = n, n + 10
            got = x.add(), n
            n = before + 0 * len(got)
            return got
    """,
    "a cell that both rebind": """
        def make():
            n, log = 0, []
            class A:
                def add(self):
                    nonlocal n
                    n += 1
                    log.append(n)
            def f(x):
                nonlocal n
                n = 5
                x.add()
                return n, log.pop()
            return A(), f
        x, f = make()
    """,
    "methods as values": """
        def act(x): return x
        class A:
            hook = staticmethod(act)
            def g(self): return 1
        x = act, A.g, A().g
        def f(x): return x[0] is A.hook, x[1] is A.g, x[2].__func__ is A.g
    """,
}


@pytest.mark.parametrize("kind", KINDS)
def test_a_class_works_as_in_plain_python_by_every_route(session, kind):
    script = run(KINDS[kind])
    f, x = script["f"], script["x"]
    got = [each for _ in range(3) for each in session.call(f, x).gather()]
    assert got == [f(x)] * 6
    assert type(session.put(x).get()) is type(session.scatter([x, x], keep=True).get(1)) is type(x)


# Only a command sets its classes' variables, and so links them with the functions and values beside them.
LINKED = {
    "a global that both rebind",
    "a cell that both rebind",
    "methods as values",
    "sentinels and defaults",
}


@pytest.mark.parametrize("kind", [kind for kind in KINDS if kind not in LINKED])
def test_a_class_can_first_arrive_from_another_worker(session, kind):
    script = run(KINDS[kind])
    f, x = script["f"], script["x"]
    with session.step():
        received = session.on(1).call(lambda: (pair := oarlock.recv(0))[0](pair[1]))
        session.on(0).send(oarlock.send, (f, x), 1)
    assert received.get() == f(x)
