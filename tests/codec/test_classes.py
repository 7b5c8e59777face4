"""One `class` statement is one class on every worker, whose data only the controller's changes replace."""

import gc
import os
import sys
import threading

import pytest

import oarlock
from oarlock._codec import definitions
from tests.codec.scripts import run
from tests.support.processes import Process


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as opened:
        yield opened


def test_data_belongs_to_the_worker_until_the_controller_changes_it(session):
    run(
        """
        class A:
            n, table, gone = 0, {}, 1
            def use(self):
                A.n += 1
                self.table[A.n] = oarlock.rank()
                return A.n, sorted(self.table), hasattr(self, "gone")
        a = s.call(A)
        use = lambda: s.call(A.use, a).gather()
        assert [use(), use()] == [[(1, [1], True)] * 2, [(2, [1, 2], True)] * 2]
        A.n = 10
        assert use() == [(11, [1, 2, 11], True)] * 2
        A.table[0] = 0
        assert use() == [(12, [0, 12], True)] * 2
        del A.gone
        A.table = {0: 0}
        assert use() == [(13, [0, 13], False)] * 2
        a.get()
        assert (A.n, A.table) == (10, {0: 0})
        """,
        s=session,
    )


@pytest.mark.parametrize("route", ["call(A)", "put(A())", "put(A(), keep=True)", "scatter([A()])", "put(B)"])
def test_changes_reach_every_worker_in_command_order(session, route):
    run(
        f"""
        class A:
            n = 1
            def read(self): return self.n, K, TABLE[0]
        class B(A): pass
        K, TABLE = 1, [1]
        a = s.call(A)
        read = lambda: s.call(lambda a: a.read(), a)
        before = read()
        A.n = K = TABLE[0] = 2
        s.on(0).{route}
        changed = read()
        A.read = lambda self: abs(-3)
        s.on(0).{route}
        patched = read()
        abs = lambda _: 4
        s.on(1).{route}
        shadowed = read()
        del abs
        s.on(0).{route}
        got = [each.gather() for each in (before, changed, patched, shadowed, read())]
        assert got == [[each] * 2 for each in ((1, 1, 1), (2, 2, 2), 3, 4, 3)]
        """,
        s=session,
    )


def test_a_methods_globals_are_fresh_in_each_command_that_names_it(session):
    run(
        """
        n, log = 0, []
        class A:
            def add(self):
                global n
                n += 1
                log.append(n)
                return log
        a = s.call(A)
        assert [s.call(A.add, a).get() for _ in range(3)] == [[1]] * 3
        """,
        s=session,
    )


def test_a_method_of_a_local_class_names_its_class(session):
    scale = 1

    class Model:
        def scaled(self):
            return scale

        def step(self):
            return self.scaled()

    model = session.call(Model)
    scale = 2
    assert session.call(Model.step, model).gather() == [2, 2]


def test_a_worker_passes_on_the_controllers_class_and_not_its_own_copy(session):
    script = run("""
        class A:
            offset = 0
        def send():
            A.offset = 100
            oarlock.send(A(), 1)
    """)
    with session.step():
        received = session.on(1).call(lambda: oarlock.recv(0).offset)
        session.on(0).send(script["send"])
    assert received.get() == 0
    assert session.call(lambda cls: cls.offset, script["A"]).gather() == [100, 0]


def test_a_redefined_class_is_another_class(session):
    run(
        """
        class A:
            def g(self): return 1
        old = s.call(A)
        class A:
            def g(self): return 2
        assert s.call(lambda old: (old.g(), A().g(), isinstance(old, A)), old).get() == (1, 2, False)
        """,
        s=session,
    )


def test_a_class_that_a_worker_made_comes_back_and_goes_out_as_itself(session):
    def make():
        class Made:
            n = 1

            def g(self):
                return self.n + step

        step = 1
        Made.n = 2
        return Made()

    ref = session.on(0).call(make)
    made = ref.get()
    assert made.g() == 3 and type(ref.get()) is type(made)
    assert session.on(0).call(lambda a, b: type(a) is type(b), ref, made).get()
    assert session.call(made.g).gather() == [3, 3]


def test_a_later_session_and_another_stream_get_the_class_as_it_is_now():
    with oarlock.Session(2) as session:
        run(
            """
            class A:
                n, gone, weights = 0, 1, s.put(5)
                @classmethod
                def add(cls):
                    cls.n += 1
                    return cls.n, hasattr(cls, "gone"), cls.weights
            assert s.call(A.add).get() == (1, True, 5)
            assert s.stream().call(A.add).get() == (2, True, 5)
            del A.gone
            with oarlock.Session(1) as later:
                A.weights = later.put(6)
                assert later.call(A.add).get() == (1, False, 6)
            """,
            s=session,
        )


def test_a_methods_global_may_be_a_ref_that_only_some_workers_hold(session):
    run(
        """
        class A:
            def weights(self): return WEIGHTS
            def k(self): return K
        K, WEIGHTS = 1, s.put(0)
        a = s.call(A)
        K, WEIGHTS = 2, s.on(0).put(7)
        assert s.on(0).call(A.weights, a).get() == 7
        assert s.call(lambda a: a.k(), a).gather() == [2, 2]
        """,
        s=session,
    )


def test_a_class_that_cannot_travel_is_refused_at_the_call_but_its_static_methods_can(session):
    class Server:
        lock = threading.Lock()

        @staticmethod
        def double(x):
            return 2 * x

    with pytest.raises(TypeError, match=r"Server cannot be sent.*'lock'.*move the class to a module"):
        session.call(Server)
    assert [session.call(Server.double, 2).get() for _ in range(2)] == [4, 4]


def test_a_class_whose_import_fails_on_workers_fails_only_its_commands(session, tmp_path, monkeypatch):
    (tmp_path / "only_here.py").write_text("class Base: pass")
    monkeypatch.delitem(sys.modules, "only_here", raising=False)
    with monkeypatch.context() as briefly:  # Workers would follow a path that lasted until the next command.
        briefly.syspath_prepend(tmp_path)
        cls = run("import only_here\nclass A(only_here.Base): n = 1")["A"]
    for _ in range(2):
        with pytest.raises(oarlock.CommandError, match="py_modules"):
            session.call(cls).get()
    session.send(lambda folder: __import__("sys").path.append(folder), str(tmp_path))
    assert session.call(cls).get().n == 1


def test_state_in_a_class_outlasts_the_cache(session):
    class Counter:
        n = 0

        @classmethod
        def add(cls):
            cls.n += 1
            return cls.n

    assert session.call(Counter.add).get() == 1
    for index in range(2 * definitions.MAX_ENTRIES + 2):
        session.send(eval(f"lambda: {index}", {"__name__": "__main__"}))
    session.send(gc.collect)
    assert session.call(Counter.add).get() == 2


def holding(blob):
    return type("Holder", (), {"first": lambda self: self.blob[0], "blob": blob})


def capturing(blob):
    return type("Holder", (), {"first": lambda self: blob[0]})


@pytest.mark.parametrize("make", [holding, capturing])
def test_classes_that_hold_large_values_do_not_pile_up(session, make):
    processes = [Process(os.getpid()), Process(session.members[0].pid)]
    before = [process.memory_bytes() for process in processes]
    for index in range(80):
        cls = make(bytes([index]) * (4 << 20))
        assert session.call(lambda cls: cls().first(), cls).get() == index
        if index % 4 == 0:
            gc.collect()
            session.send(gc.collect)
    grown = [process.memory_bytes() - start for process, start in zip(processes, before, strict=True)]
    assert max(grown) < 200 << 20


@pytest.mark.xfail(strict=True, raises=oarlock.CommandError, reason="a worker's `__main__` is not the script")
def test_plain_pickle_takes_a_scripts_class_on_workers():
    source = """
        import pickle
        @dataclass
        class Score:
            rank: int
        assert s.call(lambda: pickle.loads(pickle.dumps(Score(3)))).get() == Score(3)
    """
    with oarlock.Session(1) as session:
        run(source, s=session)


def test_a_reply_leaves_out_large_globals_of_a_class_that_the_controller_has():
    source = """
        from oarlock._codec.values import Serialized
        class Token:
            def embedding(self): return weights[0]
        weights = s.call(np.ones, 4 << 20, np.uint8)
        assert s.call(lambda: Serialized.of_shared(Token(), int).size_bytes).get() < 1 << 16
        assert type(s.call(Token).get()) is Token
    """
    with oarlock.Session(1) as session:
        run(source, s=session)
