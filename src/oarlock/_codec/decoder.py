"""Runs the calls that one stream's `Encoder` wrote, and keeps the definitions that they name.

A definition that cannot be loaded, as when an import fails, is an error of each call that needs it.
"""

from __future__ import annotations

import contextlib
import pickle
import weakref
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, NoReturn

from xxhash import xxh3_64_hexdigest

import oarlock._codec.flat  # noqa: F401  It tells the native code about arrays.
from oarlock._codec import classes, functions, methods
from oarlock._codec.arrays import view_array
from oarlock._codec.blocks import Progress, load
from oarlock._codec.classes import ClassRecord
from oarlock._codec.copied_modules import checked, watched
from oarlock._codec.names import known_places, look_up
from oarlock._codec.namespaces import kept, load_or_undo, watch_for_cycles
from oarlock._codec.pickler import enum_member
from oarlock._native import call_positional

POSITIONAL, PICKLE, BLOCK = range(3)
"""The forms of a call. POSITIONAL is for simple arguments to a function that captures nothing: a head, as
`head_of` makes it, and the arguments as `flat` describes them, with a ref as a tuple of its key, and any
keywords last. The others are one pickle, alone or with its buffers."""
HEAD_BYTES = 4096
"""Far more than any name takes."""

_SMALL_BYTES = 64 << 10
"""What a call of this size has captured, but for refs, can wait for Python's collector."""
_IMPORT_REMEDY = (
    "Each host must be able to import that module. Install it there, or send it along with "
    "Session(..., py_modules=[module]).\n"
)
_SCRIPT_REMEDY = (
    "That object travels only by name, as a function under functools.cache does, and workers do not run the "
    "controller's script. Move it to a module that they can import.\n"
)
_STALE_NOTE = (
    "This worker could not load the changes to a class that a command for other ranks, or a scatter, names."
)


def seeds(definitions: object, class_for: object, resolve: object) -> tuple[object, ...]:
    """What every call's pickle can refer to without naming it."""
    fixed = look_up, functions.build, functions.fill, methods.bind, methods.method_of, view_array, enum_member
    return definitions, class_for, resolve, kept, *fixed


class _Definitions(dict[int, functions.Definition]):
    """By number. Each is loaded at its first use."""

    def __init__(self) -> None:
        self.blocks: dict[int, bytes] = {}

    def __missing__(self, number: int) -> functions.Definition:
        definition = self[number] = functions.Definition(*load(self.blocks[number]))
        return definition


class _Classes(dict[bytes, type]):
    """By uid, those that are up to date. This keeps them, and the state in them, while their owner does."""

    def __init__(self) -> None:
        self.records: dict[bytes, tuple[ClassRecord, type | None]] = {}
        self.sends = Counter[bytes]()
        """How many more times each has come whole than it has been dropped."""

    def __missing__(self, uid: bytes) -> type:
        cls = self[uid] = self.refresh(uid)
        self.records[uid][0].use()
        return cls

    def refresh(self, uid: bytes) -> type:
        """The class, for a command that need not be one of this worker's."""
        record, _ = self.records[uid]
        for needed in record.family():
            needed.materialize()
        self.records[uid] = record, (cls := record.materialize())
        return cls


_Users = dict[bytes, list[int]]
"""By a class's uid, the ranks of the commands that have named it."""


class Stale(NamedTuple):
    """This worker could not load a change to classes that it uses."""

    error: BaseException
    users: set[int] | None
    """The ranks that use those classes. None if any may."""
    state: str
    """A digest of how far the change got."""
    is_final: bool
    """Whether no later command will report the error."""

    @classmethod
    def of(cls, records: list[ClassRecord], users: _Users, error: BaseException, is_final: bool) -> Stale:
        ranks = {rank for each in records for rank in users.get(each.uid, ())}
        state = xxh3_64_hexdigest(repr([each.applied() for each in records]).encode())
        return cls(error, None if any(each.has_crossed for each in records) else ranks, state, is_final)


class Unavailable:
    """In a method's variable, stands for a ref to a result that this worker does not hold."""

    def _refuse(self, *_: object) -> NoReturn:
        raise ValueError(
            "a method used a Ref whose result this worker does not hold, "
            "or whose command failed or was withdrawn"
        )

    __repr__ = __format__ = __bool__ = __eq__ = __call__ = __len__ = __getitem__ = _refuse
    __hash__ = object.__hash__

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("__"):
            raise AttributeError(name)
        self._refuse()


_decoders: list[weakref.ref[Decoder]] = []


def release_classes() -> None:
    """For a worker that is exiting, so that what the classes and their methods' globals hold is finalized."""
    for record in list(classes.registry.by_uid.values()):
        record.remembered.clear()
    for decoder in filter(None, [each() for each in _decoders]):
        for table in (decoder._definitions, decoder._classes, decoder._classes.records):
            table.clear()


class Decoder:
    """`before_call` runs once a call has been decoded, and may raise to keep its function from running."""

    def __init__(
        self,
        resolve: Callable[[int], Any],
        is_unloaded: Callable[[Exception], bool],
        on_progress: Progress | None = None,
        before_call: Callable[[], object] = bool,
    ) -> None:
        self._resolve, self._on_progress, self._before_call = resolve, on_progress, before_call
        self._is_unloaded = is_unloaded
        self.on_call: Callable[[Any], object] | None = None
        """Gets each function just before it runs."""
        self._definitions, self._classes = _Definitions(), _Classes()
        self._seeds = seeds(self._definitions, self._classes.__getitem__, self._resolve_and_watch)
        _decoders.append(weakref.ref(self))
        self.tables = known_places, look_up, self._definitions, resolve, before_call
        self._call_positional = partial(call_positional, *self.tables)

    def define(self, block: Any) -> list[Stale]:
        definitions, exports, first_values, joining, variables, users, dropped = load(block)
        for number in dropped:
            for table in (self._definitions, self._definitions.blocks):
                table.pop(number, None)
        self._definitions.blocks.update(definitions)
        stale = self._update(exports, first_values, users) if exports else []
        for join in joining:
            with classes.registry.lock:
                join()
        return stale + (self._bind(users, *variables) if variables else [])

    def drop_class(self, uid: bytes) -> None:
        """A reply may have brought the class back to the controller, which has then sent it again."""
        self._classes.sends[uid] -= 1
        if not self._classes.sends[uid]:
            if record := classes.registry.by_uid.get(uid):
                record.remembered.clear()  # They may lead to the class.
            for table in (self._classes, self._classes.records, self._classes.sends):
                table.pop(uid, None)

    def _update(self, exports: list[classes.Export], first_values: list[bytes], users: _Users) -> list[Stale]:
        """Now and not at the first use, because existing objects must see the changes.

        After an error, the command that follows tries again and reports it, as `_bind` does where that
        command does not go.
        """
        with classes.registry.lock:
            records = classes.receive(exports)
            for record in records:
                self._classes.records[record.uid] = record, record.existing()
                record.is_controllers = True
            self._classes.sends.update(uid for uid, updates in exports if updates[0][0] == 0)
            self._classes.clear()
            built = []  # Nothing else holds the new methods yet.
            with classes.held_back(records):
                for each in first_values:
                    with contextlib.suppress(Exception):
                        built.append(load(each, self._on_progress))
            errors = {}
            for record in records:
                try:
                    self._classes.refresh(record.uid)
                except Exception as error:
                    if record.is_used:
                        errors[record] = error
            return [Stale.of([record], users, error, False) for record, error in errors.items()]

    def _bind(self, users: _Users, uids: dict[bytes, bool], block: bytes, is_final: bool) -> list[Stale]:
        """`uids` tells which classes have variables. `is_final` unless all ranks will get them again.

        A worker need not be able to load a class that it never uses.
        """
        records, failure = [self._classes.records[uid][0] for uid in uids], ""
        resolve = partial(self._resolve_variable, is_final)
        try:
            load_or_undo(
                load, block, self._on_progress, seeds(self._definitions, self._classes.refresh, resolve)
            )
        except BaseException as error:
            if used := [each for record in records for each in record.family() if each.is_used]:
                if is_final:
                    error.add_note(_STALE_NOTE)
                return [Stale.of(used, users, error, is_final)]
            failure = f"{type(error).__name__}: {error}"
        for record in records:
            record.failure = failure if uids[record.uid] else ""
        return []

    def _resolve_variable(self, is_final: bool, key: int) -> Any:
        """Raises only for a value that could not be loaded. A failed request must not split a change."""
        try:
            return self._resolve(key)
        except Exception as error:
            if is_final or not self._is_unloaded(error):
                return Unavailable()
            raise

    def _resolve_and_watch(self, key: int) -> Any:
        watch_for_cycles()
        return self._resolve(key)

    def _load_block(self, block: Any) -> Any:
        if len(block) > _SMALL_BYTES:
            watch_for_cycles()
        return load(block, self._on_progress, self._seeds)

    def load(self, block: Any) -> Any:
        """A value that `Encoder.serialize` wrote."""
        return load(block, self._on_progress)

    def call(self, form: int, payload: Any) -> Any:
        if form == POSITIONAL:
            return self._call_positional(payload, self.on_call)
        if form == PICKLE:
            function, args, kwargs = load_or_undo(pickle.loads, payload, buffers=self._seeds)
        else:
            function, args, kwargs = load_or_undo(self._load_block, payload)
        self._before_call()
        if self.on_call:
            self.on_call(function)
        result = function(*args, **kwargs)
        return checked(result) if watched else result


def remedy_for(error: BaseException) -> str:
    """Advice for an error that came from decoding a command, and not from running it."""
    frames = error.__traceback__
    while frames and frames.tb_next and not _is_codec(frames.tb_frame.f_globals):
        frames = frames.tb_next
    if not frames or not _is_codec(frames.tb_frame.f_globals):
        return ""
    while frames and frames.tb_frame.f_code is Decoder.call.__code__:
        frames = frames.tb_next
    if (
        frames
        and not _is_codec((callee := frames.tb_frame).f_globals)
        and not callee.f_code.co_filename.startswith("<frozen importlib")
    ):
        return ""
    if isinstance(error, ImportError):
        return _IMPORT_REMEDY
    return _SCRIPT_REMEDY if isinstance(error, AttributeError) and "'__main__'" in str(error) else ""


def _is_codec(namespace: dict[str, Any]) -> bool:
    return namespace.get("__package__") == __package__
