"""`torch.compile` traces between a script's modules and its functions, and sees their globals change."""

import textwrap
import time

import pytest
import torch

import oarlock
from tests.support.held_back import held_back
from tests.support.processes import until
from tests.support.work import Gate

SCRIPT = """
    import torch
    SCALE, SHIFT, GAIN = 1, 0, 1
    def act(x): return x.relu() * SCALE
    class Net(torch.nn.Module):
        def forward(self, x): return act(x) + SHIFT
    def step(net, x): return net(x) * GAIN
    def compiled(target): return torch.compile(target, backend="eager", fullgraph=True)
    def eager(): return step(Net(), torch.ones(1)).item()
    def from_method(): return compiled(Net())(torch.ones(1)).item() * GAIN
    def from_function(): return compiled(step)(Net(), torch.ones(1)).item()
    def alone(): return (compiled(act)(torch.ones(1)).item() + SHIFT) * GAIN
    def inner(): return compiled(lambda x: (act(x) + SHIFT) * GAIN)(torch.ones(1)).item()
    def act_beside(cls): return alone()
    def compilations(): return torch._dynamo.utils.counters["stats"]["unique_graphs"]
    def build(): return compiled(Net())
    def use(net, cls): return net(torch.ones(1)).item() * GAIN
    def act_after(wait, cls):
        wait()
        return act(torch.ones(1)).item() * GAIN
    class Reader:
        def gain(self): return GAIN
    class Plain:
        def run(self, x): return (act(x) + SHIFT) * GAIN
    class Leaf:
        def __call__(self, x): return x * SCALE + SHIFT
    def from_plain_class(): return compiled(Plain().run)(torch.ones(1)).item()
    def into_plain_class(): return torch.compile(step, backend="eager")(Leaf(), torch.ones(1)).item()
    def compile_run(plain): return compiled(plain.run)
    def use_run(run, cls): return run(torch.ones(1)).item()
"""
LOCAL = """
    def make(scale=1):
        class Local(torch.nn.Module):
            def forward(self, x): return self.scaled(act(x))
            def scaled(self, x): return x * scale
        def set_scale(value):
            nonlocal scale
            scale = value
        return Local, set_scale
"""


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2, stall_timeout_s=120) as session:
        yield session


@pytest.fixture
def script():
    namespace = {"__name__": "__main__"}
    exec(textwrap.dedent(SCRIPT), namespace)
    return namespace


def changes(script):
    """Yields the right answer after each change of the globals."""
    for scale, shift, gain in ((1, 0, 1), (2, 0, 1), (2, 5, 1), (2, 5, 3), (1, 0, 1)):
        script.update(SCALE=scale, SHIFT=shift, GAIN=gain)
        yield (scale + shift) * gain


@pytest.mark.parametrize(
    "name",
    ["eager", "from_method", "from_function", "alone", "inner", "from_plain_class", "into_plain_class"],
)
def test_each_command_computes_with_its_own_globals(session, script, name):
    for expected in changes(script):
        assert session.call(script[name]).gather() == [expected] * 2


def test_a_kept_compiled_module_sees_changes(session, script):
    net = session.call(script["build"])
    for _ in range(2):
        for expected in changes(script):
            assert session.call(script["use"], net, script["Net"]).gather() == [expected] * 2


def test_an_object_that_is_only_a_ref_is_compiled_and_sees_changes(session, script):
    run = session.call(script["compile_run"], session.call(script["Plain"]))
    for expected in changes(script):
        assert session.call(script["use_run"], run, script["Plain"]).gather() == [expected] * 2


def test_a_compiled_local_module_sees_its_closure_change(session, script):
    exec(textwrap.dedent(LOCAL), script)
    cls, set_scale = script["make"]()
    net = session.call(lambda cls: __import__("torch").compile(cls(), backend="eager"), cls)
    for scale in range(6):
        set_scale(scale)
        assert session.call(script["use"], net, cls).gather() == [scale] * 2


def test_a_later_call_does_not_replace_a_running_functions_globals(session, script, tmp_path):
    started, resume = tmp_path / "started", tmp_path / "resume"

    def wait():
        started.touch()
        while not resume.exists():
            time.sleep(0.01)

    slow = session.on(0).call(script["act_after"], wait, script["Net"])
    until(started.exists)
    script.update(SCALE=2, GAIN=3)
    later = session.call(script["act_after"], int, script["Net"])
    with pytest.raises(TimeoutError):
        later.get(timeout_s=0.2)
    resume.touch()
    assert (slow.get(), later.gather()) == (1, [6, 6])


def test_a_command_on_a_subset_leaves_all_workers_with_the_same_globals(session, script):
    reader = session.call(script["Reader"])
    for script["GAIN"] in (2, 3):
        assert session.on(0).call(script["eager"]).get() == script["GAIN"]
        assert session.call(lambda reader: reader.gain(), reader).gather() == [script["GAIN"]] * 2


def test_a_function_is_compiled_both_with_and_without_a_class(session, script):
    for expected in changes(script):
        assert session.call(script["act_beside"], script["Net"]).get() == expected
        assert session.call(script["alone"]).get() == expected


def test_a_function_beside_a_module_is_compiled_once(session, script):
    counts = []
    for _ in range(3):
        session.send(script["from_function"])
        counts.append(session.call(script["compilations"]).get())
    assert counts[0] == counts[-1] > 0


FORWARDING = """
    def make(gains):
        class Local(torch.nn.Module):
            def forward(self, x, shifts=gains): return self.scaled(x) + shifts[1]
            def scaled(self, x): return x * gains[0] * gains[2]
        return Local
    def run_around(net, cls, wait=int):
        before = net(torch.ones(1)).item()
        wait()
        return before, net(torch.ones(1)).item()
"""


@pytest.mark.parametrize("target", ["cls()", "cls().forward", "lambda x, net=cls(): net(x)"])
def test_a_method_with_a_closure_compiles_to_one_graph(script, tmp_path, target):
    exec(textwrap.dedent(FORWARDING) + f"def build(cls): return compiled({target})", script)
    gate = Gate(tmp_path / "gate")
    cls, run = script["make"](gains := [1, 0, torch.ones(1)]), script["run_around"]
    with oarlock.Session(1, stall_timeout_s=120) as session:
        net = session.call(script["build"], cls)
        for index in range(4):
            gains[:] = index % 2 + 1, index // 2, torch.full((1,), index + 1.0)
            assert session.call(run, net, cls).get() == run(cls(), cls)
        graphs = session.call(script["compilations"]).get()
        slow, old = session.call(run, net, cls, gate.wait), run(cls(), cls)
        until(lambda: gate.reached)
        gains[2] = torch.full((1,), 100.0)
        later = held_back(session.call, run, net, cls)
        gate.open()
        assert (slow.get(), *later.result()) == (old, run(cls(), cls))
        assert session.call(script["compilations"]).get() == graphs
        twin = script["make"]([3, 4, torch.ones(1)])
        assert session.call(run, session.call(script["build"], twin), twin).get() == (7, 7)


def test_a_compiled_method_assigns_its_closure(script):
    def make(total):
        class Adder(torch.nn.Module):
            def forward(self, x):
                nonlocal total
                total = total + x
                return total

            def read(self):
                return total.item()

        return Adder

    def add_twice(net, _cls):
        return [net(torch.ones(1)).item() for _ in range(2)], net.read()

    cls = make(torch.ones(1))
    with oarlock.Session(1, stall_timeout_s=120) as session:
        net = session.call(script["compiled"], session.call(cls))
        for _ in range(3):
            assert session.call(add_twice, net, cls).get() == ([2, 3], 3)


def assert_each_slope_is_seen(call, body, calls):
    source = f"""
        import torch
        def helper(x): return x * SLOPE
        def scaled(x): return {body}
        def apply(fn, x): return fn(x)
        def use(kept, fn, x): return {call}.item()
    """
    exec(textwrap.dedent(source), own := {"__name__": "__main__"})
    with oarlock.Session(1, preload=["torch"]) as session:
        kept = session.call(torch.compile, own["apply"], backend="eager", fullgraph=True)
        for slope in range(calls):
            own["SLOPE"] = torch.tensor(float(slope))
            assert session.call(own["use"], kept, own["scaled"], torch.ones(1)).get() == slope


@pytest.mark.parametrize(
    ("call", "body", "calls"),
    [
        ("kept(fn, x)", "x * SLOPE", 12),  # More than torch would compile anew.
        ("kept(fn, x)", "(lambda: x * SLOPE)()", 12),
        ("torch.cond(x.sum() > 0, fn, fn, (x,))", "x * SLOPE", 12),
        ("kept(lambda x: fn(x), x)", "helper(x)", 3),
    ],
)
def test_compiled_code_that_a_worker_keeps_sees_the_globals_of_each_calls_argument(call, body, calls):
    assert_each_slope_is_seen(call, body, calls)


@pytest.mark.xfail(strict=True, raises=oarlock.CommandError, reason="an earlier copy still holds the code")
def test_an_argument_that_calls_a_helper_is_not_compiled_anew_for_each_call():
    assert_each_slope_is_seen("kept(fn, x)", "helper(x)", 40)


@pytest.mark.parametrize(
    ("argument", "use", "calls"),
    [("return lambda: x * SLOPE", "fn(x)()", 4), ("yield x * SLOPE", "next(fn(x))", 12)],
    ids=["a factory", "a generator"],
)
def test_compiled_code_sees_the_globals_of_what_its_argument_makes(argument, use, calls):
    exec(f"def fn(x): {argument}\ndef apply(fn, x): return {use}", own := {"__name__": "__main__"})
    with oarlock.Session(1, preload=["torch"]) as session:
        kept = session.call(torch.compile, own["apply"], backend="eager", fullgraph=True)
        for slope in range(calls):
            own["SLOPE"] = torch.tensor(float(slope))
            assert session.call(kept, own["fn"], torch.ones(1)).get().item() == slope


def test_a_compiled_function_is_refused_with_its_remedy():
    def double(x):
        return 2 * x

    with oarlock.Session(1) as session, pytest.raises(TypeError, match=r"call torch\.compile in a command"):
        session.call(torch.compile(double, backend="eager"), 1)


def test_kept_compiled_code_may_vmap_an_argument_whose_global_changes():
    script = {"__name__": "__main__"}
    scaled = eval("lambda x: x * factor", script)
    with oarlock.Session(1) as session:
        kept = session.call(lambda: torch.compile(lambda fn, x: torch.vmap(fn)(x), backend="eager"))
        for factor in (2, 3):
            script["factor"] = factor
            assert session.call(kept, scaled, torch.ones(1)).get().item() == factor
