"""Each assumption that `_compat` makes about the interpreter and cloudpickle."""

import _thread
import abc
import collections
import copy
import dataclasses
import enum
import functools
import io
import logging
import pickle
import queue
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import numpy as np

from oarlock._codec.names import look_up
from oarlock._compat.bytecode import is_generated, variables_of
from oarlock._compat.classes import CLASS_CACHES, annotations_of, is_heap_type, virtual_subclasses
from oarlock._compat.enums import enum_member_state, enum_members, enum_value_aliases
from oarlock._compat.finalizers import is_only_in, native_method
from oarlock._compat.log_levels import log_level_cache
from oarlock._compat.pickling import SINGLETONS, cloudpickle_reducers, modules_sent_by_value, seeded_memo
from oarlock._compat.threads import holding, is_foreign_thread
from tests.support import sessions as rig


def compiled(source):
    exec(compile(source, "script.py", "exec", dont_inherit=True), script := {"__name__": "__main__"})
    return script


def test_variables_are_found_in_nested_code_and_class_bodies():
    outer = compiled(
        "def outer(cell, read_only):\n"
        " def f():\n"
        "  global written, deleted\n"
        "  nonlocal cell\n"
        "  written = cell = [nested for _ in read_only]\n"
        "  del deleted\n"
        "  class C:\n"
        "   local = in_body\n"
        "   other = local\n"
        " return f"
    )["outer"]
    mentioned, assigned = variables_of(outer(1, 2).__code__)
    assert set(mentioned) == {"written", "deleted", "nested", "in_body"}
    assert assigned == {"written", "deleted", "cell"}


def test_generated_methods_are_told_from_written_ones():
    @dataclasses.dataclass
    class Data:
        x: int

        def written(self):
            pass

    methods = Data.__init__, Data.__eq__, collections.namedtuple("Pair", "a b").__new__, Data.written
    assert list(map(is_generated, methods)) == [True, True, True, False]


def test_using_a_class_adds_only_known_entries_to_it():
    cls = compiled("import abc\nclass C(abc.ABC):\n x: int")["C"]
    before = set(vars(cls))
    copy.copy(cls())
    assert annotations_of(cls) == {"x": int}
    assert set(vars(cls)) - before <= CLASS_CACHES
    assert is_heap_type(cls) and not is_heap_type(int)


def test_an_annotation_that_names_something_undefined_is_text():
    quote = "" if sys.version_info >= (3, 14) else "'"
    assert annotations_of(compiled(f"def f(x: {quote}Later{quote}): pass")["f"]) == {"x": "Later"}


def test_virtual_subclasses_are_listed():
    cls = abc.ABCMeta("Base", (), {})
    cls.register(range)
    assert virtual_subclasses(cls) == [range]


def test_an_enums_tables_leave_out_cached_combinations():
    mode = enum.Flag("Mode", {"R": 1, "READ": 1, "W": 2, "X": 4})
    assert ~mode.R == mode.W | mode.X
    assert enum_members(mode) == dict(mode.__members__)
    assert mode(-1 & ~6) is mode.R and enum_value_aliases(mode) == []
    assert not any(isinstance(value, mode) for value in enum_member_state(mode.R).values())


def test_singletons_are_where_they_are_said_to_be():
    found = [(kind, look_up(name)) for kind, names in SINGLETONS.items() for name in names]
    assert all((type(value).__module__, type(value).__name__) == kind for kind, value in found)
    assert {id(random.gauss.__self__), id(np.random.rand.__self__)} <= {id(value) for _, value in found}


def test_a_table_knows_when_it_alone_holds_a_value():
    table = {"held": (held := object()), "alone": object()}
    assert is_only_in(table, "alone") and not is_only_in(table, "held")
    assert held is table["held"]


def test_a_seeded_memo_lets_the_receiver_supply_objects():
    memo, prefix = seeded_memo([first := object(), second := functools.partial(id)])
    pickler = pickle.Pickler(file := io.BytesIO(), 5)
    for _ in range(2):
        pickler.memo = memo
        pickler.dump([second, shared := [], first, shared])
        got = pickle.loads(prefix + file.getvalue(), buffers=["first", "second"])
        assert got == ["second", [], "first", []] and got[1] is got[3]
        file.seek(0)
        file.truncate()


def test_cloudpickles_registry_and_reducers_are_found():
    registry = modules_sent_by_value()
    cloudpickle.register_pickle_by_value(module := sys.modules[__name__])
    try:
        assert __name__ in registry
    finally:
        cloudpickle.unregister_pickle_by_value(module)
    assert {property, classmethod, type({}.keys())} <= cloudpickle_reducers().keys()


def test_a_lock_knows_whether_this_thread_holds_it():
    is_held = holding(lock := threading.RLock())
    with lock, ThreadPoolExecutor(1) as other:
        assert is_held() and not other.submit(is_held).result()
    assert not is_held()


def test_a_thread_that_threading_did_not_start_is_known():
    def look():
        is_foreign = is_foreign_thread()
        del threading._active[threading.get_ident()]  # Or later tests would find it listed, though dead.
        seen.put(is_foreign)

    seen = queue.Queue()
    _thread.start_new_thread(look, ())
    assert (seen.get(), is_foreign_thread()) == (True, False)


def test_a_native_finalizer_runs():
    class Owner:
        __del__ = native_method("release")

    owner, released = Owner(), []
    owner.release = functools.partial(released.append, 1)
    del owner
    assert released == [1]


def test_exit_functions_run_after_other_threads_have_ended():
    script = (
        "import atexit, os, threading\n"
        "from oarlock._compat.program import join_threads, run_exit_functions\n"
        "atexit.register(os.write, 1, b'b')\n"
        "threading.Timer(0.1, os.write, [1, b'a']).start()\n"
        "join_threads()\n"
        "run_exit_functions()\n"
        "os._exit(0)"
    )
    assert subprocess.check_output([sys.executable, "-c", script], timeout=60) == b"ab"


def test_changing_any_log_level_empties_the_cache():
    (cache := log_level_cache())["mark"] = True
    logging.getLogger(__name__).setLevel(logging.DEBUG)
    assert "mark" not in cache


def test_our_finalizers_stay_out_of_what_python_runs_at_exit():
    source = """
        import os, weakref
        from oarlock._compat.finalizers import Finalizer
        kept = set()
        Finalizer(kept, os.write, 1, b"never")
        Finalizer(set(), os.write, 1, b"collected ")
        assert not weakref.finalize._registry
        weakref.finalize(kept, os.write, 1, b"the user's")
    """
    assert rig.run(source) == "collected the user's"


def test_a_markers_source_is_read_though_every_collection_parses_too():
    code = """if True:
        import ast, contextlib, dataclasses, gc
        from oarlock._compat import syntax
        from oarlock._controller.saved.markers import assigned_in

        gc.callbacks.append(lambda *_: ast.parse("1"))
        gc.set_threshold(50)
        assert assigned_in(dataclasses)["", "MISSING"] is False and gc.isenabled()
        for switch, is_enabled in (gc.enable, True), (gc.disable, False):
            switch()
            with contextlib.suppress(SyntaxError):
                syntax.parse("(")
            assert gc.isenabled() is is_enabled
            assert syntax.parse("1").body and gc.isenabled() is is_enabled
    """
    subprocess.run([sys.executable, "-c", code], check=True)
