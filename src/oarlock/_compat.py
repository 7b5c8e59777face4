"""Everything that rests on undocumented behaviour of CPython, cloudpickle or PyTorch.

The one exception is the method names that PyTorch calls on our subclasses in `_torch`. tests/test_compat.py
and, for PyTorch, conformance/ check each assumption, so run them first on a new version. Libraries are
imported late, because the agent imports this module and must not load what user code uses.
"""

from __future__ import annotations

import abc
import atexit
import contextlib
import dataclasses
import dis
import enum
import functools
import gc
import inspect
import itertools
import logging
import operator
import pickle
import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any

# Bytecode

_GLOBAL_READS = frozenset({"LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS"})
_GLOBAL_WRITES = frozenset({"STORE_GLOBAL", "DELETE_GLOBAL"})
_CELL_WRITES = frozenset({"STORE_DEREF", "DELETE_DEREF"})
_RESUMABLE = sum(flag for flag, name in dis.COMPILER_FLAG_NAMES.items() if name.endswith(("ATOR", "ROUTINE")))


def nested_code(code: types.CodeType) -> Iterator[types.CodeType]:
    """`code`, and that of every function, class body and comprehension inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from nested_code(constant)


def variables_of(code: types.CodeType) -> tuple[tuple[str, ...], frozenset[str]]:
    """The globals that `code` mentions, and the globals and free variables that it assigns or deletes."""
    mentioned: dict[str, None] = {}
    assigned = set()
    for each in nested_code(code):
        class_locals = {"__name__", "__annotations__"}
        for instruction in dis.get_instructions(each):
            action, name = instruction.opname, instruction.argval
            if action == "STORE_NAME":
                class_locals.add(name)
            elif action in _GLOBAL_READS and (action == "LOAD_GLOBAL" or name not in class_locals):
                mentioned[name] = None
            elif action in _GLOBAL_WRITES:
                mentioned[name] = None
                assigned.add(name)
            elif action in _CELL_WRITES and name in code.co_freevars:
                assigned.add(name)
    return tuple(mentioned), frozenset(assigned)


def attributes_of(code: types.CodeType) -> set[tuple[str, str]]:
    """The attributes that `code` reads, each after the global that it is read from, or else after ""."""
    found = set()
    for each in nested_code(code):
        owner = ""
        for instruction in dis.get_instructions(each):
            if instruction.is_jump_target:
                owner = ""
            if instruction.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                found.add((owner, instruction.argval))
            if instruction.opname != "EXTENDED_ARG":
                owner = instruction.argval if instruction.opname == "LOAD_GLOBAL" else ""
    return found


def results_assigned(module: types.CodeType) -> list[str]:
    """The globals that a module's code sets to a function or a call's result, unless declared `global`."""
    return [
        store.argval
        for before, store in itertools.pairwise(
            each for each in dis.get_instructions(module) if each.opname != "EXTENDED_ARG"
        )
        if store.opname == "STORE_NAME"
        and before.opname.startswith(("CALL", "MAKE_FUNCTION", "SET_FUNCTION"))
    ]


@functools.lru_cache(256)
def forwarding_code(code: types.CodeType, keyword: str) -> types.CodeType:
    """Code that can replace `code` in a function, and passes its arguments to the result of `keyword()`.

    For `inspect`, it has the same place and the flags of a generator or coroutine. The `try` keeps
    `torch.compile` from tracing on into the result, whose cells it would take for this function's.
    """
    free, scope = ", ".join(code.co_freevars), dict[str, Any]()
    source = f"""def outer({free}):
        def forward(*_oarlock_args, {keyword}, **_oarlock_kwargs):
            try: return {keyword}()(*_oarlock_args, **_oarlock_kwargs)
            finally:
                if False: [{free}]
        return forward.__code__"""
    exec(compile(source, code.co_filename, "exec"), scope)
    forward: types.CodeType = scope["outer"](*code.co_freevars)
    flags = forward.co_flags | code.co_flags & _RESUMABLE
    return forward.replace(co_flags=flags, co_name=code.co_name, co_firstlineno=code.co_firstlineno)


def is_generated(function: types.FunctionType) -> bool:
    """Whether `dataclass` or `namedtuple` wrote the function."""
    module = str(function.__globals__.get("__name__"))
    return function.__code__.co_qualname.startswith("__create_fn__.") or module.startswith("namedtuple_")


# Classes and annotations

CLASS_CACHES = frozenset({"__slotnames__", "_abc_impl", "__annotate_func__", "__annotations_cache__"})
"""Entries of a class's `__dict__` that the interpreter makes by itself."""
CLASS_TABLES = frozenset(
    {"__annotations__", "__dataclass_fields__", "__protocol_attrs__", "__slots__", "_field_defaults"}
)
"""Entries that the standard library fills as it makes a class. One that is not listed only costs time."""
CLOSURE_CACHES = frozenset({"repr_running"})
"""Variables in which the standard library's methods keep what they are doing just now."""
ENUM_TABLES = frozenset(
    {"_member_map_", "_member_names_", "_value2member_map_", "_hashable_values_", "_unhashable_values_"}
    | {
        "_unhashable_values_map_",
        "_flag_mask_",
        "_singles_mask_",
        "_all_bits_",
        "_inverted_",
        "_iter_member_",
    }
)
"""Entries that `enum` works out from the members. They differ even between patch releases."""


def is_heap_type(cls: type) -> bool:
    return bool(cls.__flags__ & 1 << 9)


def reorder_attributes(cls: type, names: Sequence[str]) -> None:
    """Puts `names` first in the class's `__dict__`, in one step, so that no thread finds one missing."""
    (own,) = gc.get_referents(vars(cls))
    order = [name for name in dict.fromkeys([*names, *own]) if name in own]
    if order != list(own):
        with contextlib.suppress(KeyError):  # Another thread has just deleted one.
            own.update(zip(order, map(own.pop, order), strict=True))


def annotations_of(owner: Any) -> dict[str, Any]:
    """Of a function, or a class's own. From 3.14 they are evaluated late, and become text if that fails."""
    if sys.version_info >= (3, 14):
        import annotationlib

        try:
            return annotationlib.get_annotations(owner)
        except Exception:
            return annotationlib.get_annotations(owner, format=annotationlib.Format.STRING)
    else:
        found = vars(owner).get("__annotations__") if isinstance(owner, type) else owner.__annotations__
        return found if isinstance(found, dict) else {}


function_annotations: Callable[[types.FunctionType], dict[str, Any]] = (
    annotations_of if sys.version_info >= (3, 14) else operator.attrgetter("__annotations__")
)


def virtual_subclasses(cls: abc.ABCMeta) -> list[type]:
    """What has been passed to `cls.register`."""
    references = abc._get_dump(cls)[0]  # type: ignore[attr-defined]
    return sorted(filter(None, (reference() for reference in references)), key=id)


def enum_members(cls: type) -> dict[str, Any]:
    """The enum's own table from names to members, aliases included."""
    members: dict[str, Any] = vars(cls)["_member_map_"]
    return members


def enum_value_tables(cls: type) -> tuple[dict[Any, Any], dict[str, list[Any]]]:
    """The enum's table from values to members, and from 3.13 its table from names to unhashable values."""
    return vars(cls)["_value2member_map_"], vars(cls).get("_unhashable_values_map_", {})


def enum_value_aliases(cls: type) -> list[tuple[Any, Any]]:
    """Further values that name a member, without the combinations of flags that the enum has cached."""
    members, (by_value, unhashable) = enum_members(cls), enum_value_tables(cls)
    named = set(map(id, members.values()))
    pairs = [(value, each) for value, each in list(by_value.items()) if id(each) in named]
    if issubclass(cls, enum.Flag):
        pairs = [(value, each) for value, each in pairs if type(value) is not int]
    pairs += [(value, members[name]) for name, values in unhashable.items() for value in values]
    return [(value, each) for value, each in pairs if value is not each._value_]


def add_enum_value(member: Any, value: Any) -> None:
    """Has the enum find `member` by `value`."""
    own, (by_value, unhashable) = vars(type(member)), enum_value_tables(type(member))
    try:
        by_value.setdefault(value, member)
        own.get("_hashable_values_", []).append(value)
    except TypeError:
        own["_unhashable_values_"].append(value)
        unhashable.setdefault(member._name_, []).append(value)


def replace_enum_value(member: Any, value: Any) -> None:
    own, (by_value, unhashable), old = vars(type(member)), enum_value_tables(type(member)), member._value_
    with contextlib.suppress(TypeError):
        by_value.pop(old, None)
    for values in (own.get("_hashable_values_"), own["_unhashable_values_"], unhashable.get(member._name_)):
        if values:
            values[:] = [each for each in values if each is not old]
    vars(member)["_value_"] = value
    add_enum_value(member, value)


def enum_member_state(member: Any) -> dict[str, Any]:
    """Without what `enum` sets or caches by itself."""
    made = "_name_", "__objclass__", "_sort_order_", "_inverted_"
    return {name: value for name, value in vars(member).items() if name not in made}


SINGLETONS: dict[tuple[str, str], tuple[str, ...]] = {
    ("os", "_Environ"): ("os:environ", "os:environb"),
    ("random", "Random"): ("random:_inst",),
    ("numpy.random.mtrand", "RandomState"): ("numpy.random.mtrand:_rand",),
    ("dataclasses", type(dataclasses.MISSING).__name__): ("dataclasses:MISSING",),
    ("dataclasses", "_HAS_DEFAULT_FACTORY_CLASS"): ("dataclasses:_HAS_DEFAULT_FACTORY",),
}
"""By the module and name of their class, objects of which each process must use its own."""


def is_only_in(table: dict[Any, Any], key: Any) -> bool:
    """Whether nothing but the table refers to that entry's value."""
    return sys.getrefcount(table[key]) <= 2


# Threads, signals, exit and logging


class _Started(threading.Event):
    """What `Thread.start` waits for. The wait also ends once the new thread has dropped its `function`."""

    function: Callable[[], object]

    def __init__(self) -> None:
        super().__init__()
        # Bare, because Ctrl-C can leave an event's own lock held, or become a `RuntimeError` in it.
        self._gate, self._flag = threading.Lock(), False
        self._gate.acquire()

    def set(self) -> None:
        self._flag = True
        self._gate.release()

    def wait(self, timeout: float | None = None) -> bool:
        while not (self._flag or self._gate.acquire(True, 0.01)) and self.function():
            pass
        return self._flag


class CheckedThread(threading.Thread):
    """Its `start` raises `MemoryError` whenever the system has no room for it.

    Python's own waits for ever for a thread that was created but cannot allocate its first frame. Such a
    thread runs no Python, but as it exits it drops the function that it was given.
    """

    @property
    def _bootstrap(self) -> Any:
        function = super()._bootstrap  # type: ignore[misc]
        self._started.function = weakref.ref(function)
        return function

    def start(self) -> None:
        self._started, table_lock = _Started(), threading._active_limbo_lock  # type: ignore[attr-defined]
        was_held = table_lock._is_owned()
        try:
            super().start()
        except RuntimeError as error:
            if str(error) not in ("can't start new thread", "can't allocate lock"):
                raise
            raise MemoryError(str(error)) from None
        finally:
            # In Python 3.14, Ctrl-C can leave it held, and then no thread could start or end.
            if table_lock._is_owned() and not was_held:
                table_lock.release()
        if not self._started.is_set():
            threading._limbo.pop(self, None)  # type: ignore[attr-defined]
            raise MemoryError("the thread exited before it could run Python")


def is_foreign_thread() -> bool:
    """Whether the calling thread was started by native code or `_thread`, and not by `threading`."""
    return isinstance(threading.current_thread(), threading._DummyThread)


def runs_awaited_job() -> bool:
    """Whether the calling thread runs a `ThreadPoolExecutor`'s job, for whose future somebody is waiting."""
    pools, frame = sys.modules.get("concurrent.futures.thread"), inspect.currentframe()
    while pools and frame and frame.f_code is not pools._WorkItem.run.__code__:
        frame = frame.f_back
    if not (pools and frame and (job := frame.f_locals.get("self"))):
        return False
    if (future := job.future)._condition._waiters or future._waiters:
        return True
    # asyncio passes the result on from a callback, which holds the loop.
    chained = [
        each for each in future._done_callbacks if getattr(each, "__module__", "") == "asyncio.futures"
    ]
    return any(
        each.__closure__[each.__code__.co_freevars.index("dest_loop")].cell_contents.is_running()
        for each in chained
    )


def holding(lock: Any) -> Callable[[], bool]:
    """Tells whether the calling thread holds an `RLock`, as it may in a signal handler or a finalizer."""
    is_held: Callable[[], bool] = lock._is_owned
    return is_held


def native_method(attribute: str) -> Any:
    """For a special method such as `__del__`, which then calls the native function in that attribute.

    No Python frame starts, so no signal handler can run first and raise.
    """
    return _NativeMethod(operator.attrgetter(attribute))


class _NativeMethod(property):
    def __call__(self, owner: object, *arguments: object) -> Any:
        """For those who take the method from the class, as `ExitStack` does."""
        return self.__get__(owner)(*arguments)


class Finalizer(weakref.finalize):  # type: ignore[type-arg]
    """One that does not run at exit, and has a registry of its own.

    At exit Python iterates over the usual registry. If one of our threads changed that meanwhile, it would
    print an error and skip the user's finalizers.
    """

    __slots__ = ()
    _registry: dict[object, object] = {}  # noqa: RUF012
    _exitfunc = weakref.finalize._exitfunc  # type: ignore[attr-defined]


def join_threads() -> None:
    """Waits for non-daemon threads, as the interpreter does first when it exits. It then does not again."""
    join, threading._shutdown = threading._shutdown, lambda: None  # type: ignore[attr-defined]
    join()


def waits_for_a_thread(innermost: types.FrameType) -> bool:
    """Whether the thread with that frame waits, with no timeout, for a thread, an event or a pool's work."""
    place = innermost.f_globals.get("__name__"), innermost.f_code.co_name
    if place[0] == "threading" and place[1] in ("wait", "join", "_wait_for_tstate_lock", "_shutdown"):
        return innermost.f_locals.get("timeout") in (None, -1)
    return place == ("concurrent.futures.thread", "_worker")


run_exit_functions = atexit._run_exitfuncs


def run_as_main(module: str, *, sets_argv: bool) -> None:
    """What `python -m` calls. Unlike `runpy.run_module`, it uses the real `__main__`, and leaves it there."""
    import runpy

    runpy._run_module_as_main(module, sets_argv)  # type: ignore[attr-defined]


def asyncio_copy_made_by(callback: object) -> Any:
    """The future that `asyncio.wrap_future` returns, if this is the callback that settles it. Else None."""
    if type(callback) is types.FunctionType and callback.__qualname__.startswith("_chain_future.<locals>."):
        cells = dict(zip(callback.__code__.co_freevars, callback.__closure__ or (), strict=True))
        return cells["destination"].cell_contents
    return None


def is_awaited_in_vain(future: Any) -> bool:
    """Whether tasks await a finished asyncio future, and each was cancelled before it could wake up."""
    tasks = sys.modules["asyncio"].all_tasks(future.get_loop())
    waiters = [task for task in tasks if getattr(task, "_fut_waiter", None) is future]
    return bool(waiters) and all(task._must_cancel for task in waiters)


def log_level_cache() -> dict[object, bool]:
    """A dict that `logging` empties whenever any level changes."""
    cache: dict[object, bool] = logging.root._cache  # type: ignore[attr-defined]
    return cache


# Pickle


def seeded_memo(objects: Sequence[object]) -> tuple[Any, bytes]:
    """Lets pickles refer to objects that they do not hold, at no cost in `persistent_id` or in imports.

    Returns a value for `Pickler.memo`, and a prefix for what that pickler writes. The receiver passes its
    own `objects` as the first `buffers` of `pickle.loads`, which never checks that they are buffers.
    """
    holder = pickle.Pickler(types.SimpleNamespace(write=len), 5)
    holder.memo = {id(each): (index, each) for index, each in enumerate(objects)}
    return holder.memo, (pickle.NEXT_BUFFER + pickle.MEMOIZE) * len(objects)


def pickled(pickler: pickle.Pickler) -> dict[int, tuple[int, Any]]:
    """By id, the objects that it has written, each after its index."""
    return pickler.memo.copy()


def modules_sent_by_value() -> set[str]:
    """The live registry behind `cloudpickle.register_pickle_by_value`, since a copy at each call is slow."""
    import cloudpickle

    registry: set[str] = cloudpickle.cloudpickle._PICKLE_BY_VALUE_MODULES
    return registry


def cloudpickle_reducers() -> dict[type, Callable[[Any], Any]]:
    """For properties, loggers, type variables, dict views and the like, which pickle alone refuses."""
    import cloudpickle

    return dict(cloudpickle.Pickler.dispatch_table.maps[0])


# PyTorch


def as_plain_tensor(tensor: Any) -> Any:
    """The same memory outside autograd, without running a subclass's `__torch_function__`."""
    import torch

    with torch._C.DisableTorchFunctionSubclass():
        return torch.Tensor.detach(tensor)


def as_tensor_subclass(cls: type, tensor: Any, requires_grad: bool) -> Any:
    """A leaf of class `cls` over the same memory, made without running its `__new__`."""
    import torch

    return torch.Tensor._make_subclass(cls, tensor, requires_grad)


C10D_MODULE = "torch.distributed.distributed_c10d"
"""Defines the process groups. The two functions below work as soon as its code has run."""


def rendezvous_handlers() -> Any:
    """Maps a URL's scheme to its handler. Torch's public function cannot replace one."""
    return sys.modules["torch.distributed.rendezvous"]._rendezvous_handlers


def override_device_backends(choose: Callable[[dict[str, str]], dict[str, str]]) -> None:
    """From now on, a new process group gets `choose(asked_for)` as its backend for each type of device."""
    config = sys.modules[C10D_MODULE].BackendConfig
    asked_for = config.get_device_backend_map
    config.get_device_backend_map = lambda self: choose(dict(asked_for(self)))


def replace_all_reduce(body: Callable[..., Any]) -> tuple[Callable[..., Any], dict[Any, Any]]:
    """Has `dist.all_reduce` call `body`, and keeps its identity, by which `torch.compile` knows it.

    Returns torch's own body, and the groups that are coalescing. A torch whose function is not the expected
    logging wrapper, around the same parameters, is left as it is.
    """
    c10d = sys.modules[C10D_MODULE]
    original = inspect.unwrap(c10d.all_reduce)
    if list(inspect.signature(original).parameters) == list(inspect.signature(body).parameters):
        for cell in getattr(c10d.all_reduce, "__closure__", None) or ():
            if cell.cell_contents is original:
                cell.cell_contents = functools.wraps(original)(body)
    return original, c10d._world.pg_coalesce_state


def wrap_futures(attach: Callable[..., Any], wait: Callable[[Any], Any]) -> list[Callable[..., Any]]:
    """Has every future's `then` and `add_done_callback` call `attach(torchs_own, future, callback)`.

    `wait` replaces that method. Returns torch's own three. A subclass would not do, since `then` returns the
    native class.
    """
    import torch

    cls = torch._C.Future
    own = [cls.then, cls.add_done_callback, cls.wait]
    cls.then = lambda future, callback: attach(own[0], future, callback)
    cls.add_done_callback = lambda future, callback: attach(own[1], future, callback)
    cls.wait = wait
    hide_from_compiler(cls.then, cls.add_done_callback)
    return own


def hide_from_compiler(*functions_and_classes: Any) -> None:
    """`torch.compile` breaks its graph at a call of these, and compiles neither them nor what they call.

    As `torch.compiler.disable` does, but with no wrapper, and without importing the compiler.
    """
    import torch

    native = torch._C._dynamo.eval_frame
    strategy = native._FrameExecStrategy(native._FrameAction.SKIP, native._FrameAction.SKIP)
    for each in functions_and_classes:
        for function in vars(each).values() if isinstance(each, type) else [each]:
            if isinstance(function, types.FunctionType):
                native.set_code_exec_strategy(function.__code__, strategy)
                vars(function)["_torchdynamo_disable"] = True


def work_registry() -> tuple[Callable[[], bool], Callable[[Any, Any], None], Callable[[Any], Any]]:
    """Whether `wait_tensor` must know of eager operations, how to tell it of one, and `wait_tensor` itself.

    Torch's native groups tell it themselves. From Python, only a wait takes a tensor's entries out again.
    """
    import torch

    native = torch._C._distributed_c10d
    wait_tensor = torch.ops._c10d_functional.wait_tensor
    return native._allow_inflight_collective_as_graph_input, native._register_work, wait_tensor


TRACER_MODULE = "torch._dynamo.symbolic_convert"


def guard_copied_globals(tracer: Any) -> None:
    """Lets `torch.compile` trace into a function whose globals are a copy, and so have no `__spec__`.

    It takes any globals but the outermost frame's for those of the module that they name. This gives them
    the guards that it uses for globals with no name. A torch that lacks what this needs is left as it is.
    """
    with contextlib.suppress(AttributeError):
        cls, build = tracer.InliningInstructionTranslator, tracer.VariableBuilder
        original, of_global, of_item = (
            cls.get_globals_source_and_value,
            tracer.GlobalSource,
            tracer.DictGetItemSource,
        )

        def source_and_value(self: Any, name: str) -> Any:
            if "__spec__" in (own := self.f_globals) or "__name__" not in own:
                return original(self, name)
            source = of_global(self.output.install_global_by_id("___unnamed_scope", own))
            return own, build(self, source)(own), of_item(source, name)

        cls.get_globals_source_and_value = source_and_value


@functools.cache
def restore_interrupts_in_backward() -> None:
    """Has `backward` raise a signal handler's `KeyboardInterrupt` or `SystemExit` as itself.

    DDP's native reducer reads our futures with Python, which lets handlers run. It keeps only their text.
    """
    autograd: Any = sys.modules["torch.autograd"]
    run = autograd._engine_run_backward

    @functools.wraps(run)
    def run_backward(*args: Any, **kwargs: Any) -> Any:
        try:
            return run(*args, **kwargs)
        except RuntimeError as error:
            what = str(error).partition("\n\nAt:\n")[0].removeprefix("Cannot extract tensors from value: ")
            kind, _, text = what.partition(": ")
            if kind == "KeyboardInterrupt":
                raise KeyboardInterrupt from None
            if kind != "SystemExit":
                raise
            if text in ("<EMPTY MESSAGE>", "None"):
                raise SystemExit from None
            raise SystemExit(int(text) if text.removeprefix("-").isdecimal() else text) from None

    autograd._engine_run_backward = autograd.graph._engine_run_backward = run_backward
