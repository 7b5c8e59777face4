"""Generated scripts give on workers what they give in plain Python, at every use and from any thread.

The model of a call is the documented one: the script runs up to the call in a new interpreter state, and
the call runs there. Only class data and objects behind refs persist, and the generated calls leave those be.
Half of the scripts are the body of a function, so that their variables are cells and their classes local.
"""

import random
import textwrap
from concurrent.futures import ThreadPoolExecutor

import pytest

import oarlock
from tests.support import sessions as rig

USES = 10
NUMBERS, LISTS = ["a", "b", "c"], ["xs", "ys"]


class Generator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.functions, self.classes = [], []
        self.is_local = seed % 2 == 1
        self.rebind = "nonlocal" if self.is_local else "global"
        self.is_slow = seed % 4 > 1

    def number(self, *extra):
        pick = self.random.choice
        terms = [pick(NUMBERS), f"sum({pick(LISTS)})", "table['k']", str(self.random.randrange(9)), *extra]
        terms += [f"({pick(LISTS)} is {pick(LISTS)})", f"(lambda: {pick(NUMBERS)})()", "abs(-2)"]
        if self.functions:
            terms += [f"{pick(self.functions)}({pick(LISTS)})"] * 2
        if self.classes:
            terms += [f"{pick(self.classes)}().m({pick(LISTS)})", f"{pick(self.classes)}.n"]
        return f"({pick(terms)} + 3 * {pick(terms)}) % 1009"

    def body(self, indent, *extra):
        """Takes `x`, which may be one of the global lists, and `d`, a default."""
        name, extra = self.random.choice(NUMBERS), (*extra, f"(x is {self.random.choice(LISTS)})", "len(d)")
        effects = [
            [f"{self.rebind} {name}", f"{name} = {self.number(*extra)}"],
            [f"{self.random.choice([*LISTS, 'x', 'd'])}.append({self.number(*extra)})"],
            [f"table['k'] = {self.number(*extra)}"],
            [],
            [],
        ]
        pause = ["sleep(1e-4)"] * self.is_slow
        lines = [*self.random.choice(effects), *pause, f"return {self.number(*extra)}"]
        return "".join(f"{' ' * indent}{line}\n" for line in lines)

    def parameters(self):
        return f"x, {self.random.choice(['', '*, '])}d={self.random.choice([*LISTS, '[]'])}"

    def function(self):
        name = f"f{len(self.functions)}"
        source = f"def {name}({self.parameters()}):\n{self.body(4)}"
        self.functions.append(name)
        return source

    def closure(self):
        first, second = (f"f{len(self.functions) + index}" for index in range(2))
        source = (
            f"def make(v):\n    def read({self.parameters()}):\n{self.body(8, 'v', 'v')}"
            "    def add(x):\n        nonlocal v\n        v += 1\n        return read(x)\n"
            f"    return read, add\n{first}, {second} = make({self.random.randrange(9)})\n"
        )
        self.functions += [first, second]
        return source

    def cls(self):
        name, base = f"C{len(self.classes)}", self.random.choice(["", *self.classes])
        extra = ["self.n", "len(self.data)", "self.p", *["super().m(x)"] * 2 * bool(base)]
        source = self.random.choice(["", "@dataclass\n"]) + f"class {name}({base}):\n"
        source += self.random.choice(["", "    __slots__ = ()\n"])
        if not base or self.random.random() < 0.5:
            source += f"    n, data = {self.random.randrange(9)}, [0]\n"
        source += f"    @property\n    def p(self): return {self.random.choice(NUMBERS)}\n"
        source += f"    def m(self, {self.parameters()}):\n{self.body(8, *extra)}"
        self.classes.append(name)
        return source

    def change(self):
        pick, value = self.random.choice, self.random.randrange(100)
        cls = pick(self.classes)
        return pick(
            [
                f"{pick(NUMBERS)} = {value}",
                f"{pick(LISTS)}.append({value})",
                f"{pick(LISTS)} = {pick([*LISTS, [value]])}",
                f"table['k'] = {value}",
                f"{cls}.n = {value}",
                f"{cls}.data.append({value})",
                f"if {cls}.__base__ is not object and 'n' in vars({cls}): del {cls}.n",
                f"{cls}.p = property(lambda self: {pick(NUMBERS)} + {value})",
                f"def {pick(self.functions)}(x): return {pick(NUMBERS)} + {value}",
                f"if not globals().pop('abs', None): globals()['abs'] = lambda _: {value}",
            ]
        )

    def call(self):
        """A function and its arguments. `live` is an instance of each class, made before any change."""
        pick = self.random.choice
        cls, argument = pick(self.classes), pick([*LISTS, "[1]"])
        return pick(
            [
                f"{pick(self.functions)}, {argument}",
                f"{cls}.m, live['{cls}'], {argument}",
                f"{cls}().m, {argument}",
                f"lambda o, x: (o.m(x), {self.number()}, a, b, c, xs, ys), {cls}(), {argument}",
                f"lambda f, x: (f(x), {self.number()}, a, b, c, table), {pick(self.functions)}, {argument}",
            ]
        )

    def program(self):
        """A script that lists its `classes`, and its `steps`: each a change, and a call to make after it."""
        setup = "a, b, c, xs, ys, table = 1, 2, 3, [4], [5], {'k': 6}\n"
        makers = [self.function, self.closure, self.cls] * 2
        self.random.shuffle(makers)
        setup += "".join(make() for make in makers)
        setup += f"classes.extend([{', '.join(self.classes)}])\n"
        names = ", ".join([*NUMBERS, *LISTS, *self.functions])
        for _ in range(8):
            setup += f"def change():\n    {self.rebind} {names}\n    {self.change()}\n"
            setup += f"steps.append((change, lambda live: ({self.call()})))\n"
        if self.is_local:
            setup = f"def main():\n{textwrap.indent(setup, '    ')}main()\n"
        return f"from dataclasses import dataclass\nfrom time import sleep\n{setup}"


def start(program, make):
    script = {"__name__": "__main__", "classes": [], "steps": []}
    exec(program, script)
    return script["steps"], {cls.__name__: make(cls) for cls in script["classes"]}


def in_plain_python(program, step):
    steps, live = start(program, lambda cls: cls())
    for change, _ in steps[: step + 1]:
        change()
    function, *args = steps[step][1](live)
    return function(*args)


@pytest.fixture(scope="module", params=[1, 2], ids=["one host", "two hosts"])
def session(request):
    hosts = request.param
    with oarlock.local_fleet(hosts, 2 // hosts) as fleet, oarlock.Session(2, hosts=fleet.hosts) as opened:
        yield opened


def check(session, seed):
    generator = Generator(seed)
    program, pick = generator.program(), generator.random.choice
    steps, live = start(program, session.call)
    session.sync()
    for step, (change, call) in enumerate(steps):
        change()
        targets = [pick([session, session.on(0), session.on(1)]) for _ in range(USES)]
        with ThreadPoolExecutor(pick([1, 3])) as threads:
            refs = threads.map(lambda to, call=call: to.call(*call(live)), targets)
        got = [each for ref in refs for each in ref.gather()]
        assert got == [in_plain_python(program, step)] * len(got), f"seed {seed}, step {step}:\n{program}"
        session.sync()  # A subset's command also changes the other rank, which its reply does not await.


def test_generated_scripts_mean_what_they_do_in_plain_python(session):
    with ThreadPoolExecutor(3) as threads:
        list(threads.map(lambda seed: check(session, seed), rig.seeds(40)))
