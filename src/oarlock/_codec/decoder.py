"""Runs the calls that one stream's `Encoder` wrote, and keeps the definitions that they name.

A definition that cannot be loaded, as when an import fails, is an error of each call that needs it.
"""

from __future__ import annotations

import contextlib
import marshal
import pickle
from collections.abc import Callable
from functools import partial
from types import CoroutineType
from typing import Any

from oarlock._codec import classes, functions, methods, namespaces, transactions
from oarlock._codec.arrays import view_array
from oarlock._codec.blocks import Progress, load
from oarlock._codec.classes import ClassRecord
from oarlock._codec.flat import unflatten
from oarlock._codec.names import known_places, look_up
from oarlock._codec.pickler import enum_member
from oarlock._codec.transactions import Bindings, bindings
from oarlock._native import call_in_turn, call_positional

POSITIONAL, FLAT, PICKLE, BLOCK = range(4)
"""The forms of a call. The first two are simple arguments to a function that captures nothing, with a ref as
a tuple of its key. POSITIONAL is a head, as `head_of` makes it, and the marshalled arguments. FLAT marshals a
name or a definition's number, arguments and keywords, with arrays after them. The others are one pickle,
alone or with its buffers."""

_IMPORT_REMEDY = (
    "Each host must be able to import that module. Install it there, or send it along with "
    "cloudpickle.register_pickle_by_value(module).\n"
)
_SCRIPT_REMEDY = (
    "That object travels only by name, as a function under functools.cache does, and workers do not run the "
    "controller's script. Move it to a module that they can import.\n"
)


def seeds(definitions: object, class_for: object, resolve: object) -> tuple[object, ...]:
    """What every call's pickle can refer to without naming it."""
    fixed = look_up, functions.build, functions.fill, methods.bind, methods.method_of, view_array, enum_member
    return definitions, class_for, resolve, *fixed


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

    def __missing__(self, uid: bytes) -> type:
        record, _ = self.records[uid]
        for needed in record.family():
            needed.materialize()
        cls = self[uid] = record.materialize()
        self.records[uid] = record, cls
        return cls


class Unavailable:
    """In a method's global, stands for a ref to a result that this worker does not hold."""


def release_classes() -> None:
    """For a worker that is exiting, so that what the classes and their methods' globals hold is finalized."""
    for decoder in filter(None, [each() for each in transactions.decoders]):
        for table in (decoder._definitions, decoder._classes, decoder._classes.records):
            table.clear()


class Decoder:
    """`before_call` runs once a call has been decoded, and may raise to keep its function from running."""

    def __init__(
        self,
        resolve: Callable[[int], Any],
        on_progress: Progress | None = None,
        before_call: Callable[[], object] = bool,
    ) -> None:
        self._resolve, self._on_progress, self._before_call = resolve, on_progress, before_call
        self.on_call: Callable[[Any], object] | None = None
        """Gets each function just before it runs."""
        self._definitions, self._classes = _Definitions(), _Classes()
        self._seeds = seeds(self._definitions, self._classes.__getitem__, resolve)
        transactions.add_stream(self)
        tables = known_places, look_up, self._definitions, resolve, before_call
        self._call_positional, self.call_in_turn = (
            partial(each, *tables) for each in (call_positional, call_in_turn)
        )

    def define(self, block: Any) -> None:
        definitions, exports, variables, dropped = load(block)
        for key in dropped:
            for table in (self._definitions, self._definitions.blocks, self._classes, self._classes.records):
                table.pop(key, None)
        self._definitions.blocks.update(definitions)
        records = classes.receive(exports)
        for record in records:
            self._classes.records[record.uid] = record, record.existing()
        if records:
            self._classes.clear()
        # Now and not at the first use, because existing objects must see the changes.
        for record in records:
            with contextlib.suppress(Exception):
                self._classes[record.uid]
        for each in variables:
            own: Bindings = {}
            token = bindings.set(own)
            try:
                load(each, None, seeds(self._definitions, self._classes.__getitem__, self._resolve_if_held))
                transactions.commit(own)
            except Exception:
                transactions.abort()
            bindings.reset(token)
            own.clear()

    def _resolve_if_held(self, key: int) -> Any:
        try:
            return self._resolve(key)
        except Exception:
            return Unavailable()

    def _function(self, name: str | int) -> Any:
        return functions.build(self._definitions, name, {}, 0, ()) if isinstance(name, int) else look_up(name)

    def call(self, form: int, payload: Any) -> Any:
        if form == POSITIONAL:
            return self._call_positional(payload, self.on_call)
        if form == FLAT:
            name, flat, kwargs = marshal.loads(payload)
            function, resolve = self._function(name), self._resolve
            args = [resolve(arg[0]) if type(arg) is tuple else unflatten(arg, payload) for arg in flat]
            self._before_call()
            if self.on_call:
                self.on_call(function)
            return function(*args, **kwargs)
        own: Bindings = {}
        token = bindings.set(own)
        try:
            if form == PICKLE:
                function, args, kwargs = pickle.loads(payload, buffers=self._seeds)
            else:
                function, args, kwargs = load(payload, self._on_progress, self._seeds)
            if own:
                transactions.commit(own)
            self._before_call()
            if self.on_call:
                self.on_call(function)
            result = function(*args, **kwargs)
            return (
                namespaces.run_with(own.copy(), result) if own and type(result) is CoroutineType else result
            )
        except BaseException:
            transactions.abort()
            raise
        finally:
            bindings.reset(token)
            own.clear()


def remedy_for(error: BaseException) -> str:
    """Advice for an error that came from decoding a command, and not from running it."""
    frames = error.__traceback__
    while frames and frames.tb_next and not _is_codec(frames.tb_frame.f_globals):
        frames = frames.tb_next
    if not frames or not _is_codec(frames.tb_frame.f_globals):
        return ""
    if frames.tb_frame.f_code is Decoder.call.__code__ and frames.tb_next:
        callee = frames.tb_next.tb_frame
        if not _is_codec(callee.f_globals) and not callee.f_code.co_filename.startswith("<frozen importlib"):
            return ""
    if isinstance(error, ImportError):
        return _IMPORT_REMEDY
    return _SCRIPT_REMEDY if isinstance(error, AttributeError) and "'__main__'" in str(error) else ""


def _is_codec(namespace: dict[str, Any]) -> bool:
    return namespace.get("__package__") == __package__
