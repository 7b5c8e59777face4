"""The insides of `pickle` and cloudpickle, and objects that must not be pickled."""

from __future__ import annotations

import dataclasses
import pickle
import types
from collections.abc import Callable, Sequence
from typing import Any

SINGLETONS: dict[tuple[str, str], tuple[str, ...]] = {
    ("os", "_Environ"): ("os:environ", "os:environb"),
    ("random", "Random"): ("random:_inst",),
    ("numpy.random.mtrand", "RandomState"): ("numpy.random.mtrand:_rand",),
    ("dataclasses", type(dataclasses.MISSING).__name__): ("dataclasses:MISSING",),
    ("dataclasses", "_HAS_DEFAULT_FACTORY_CLASS"): ("dataclasses:_HAS_DEFAULT_FACTORY",),
}
"""By the module and name of their class, objects of which each process must use its own."""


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


def write_ahead(pickler: pickle.Pickler, text: list[Any], value: Any) -> None:
    """Adds to the pickle in `text` a value that the receiver loads and drops. The pickle goes on."""
    pickler.dump(value)
    drop_last(text)


def drop_last(text: list[Any]) -> None:
    """Has the receiver drop the value that the pickle in `text` ends with, and go on."""
    text[-1] = text[-1].removesuffix(pickle.STOP) + pickle.POP


def write_stand_ins(pickler: pickle.Pickler, text: list[Any], pairs: Sequence[tuple[Any, Any]]) -> None:
    """Begins a pickle in `text`. In the rest of it, the first of each pair arrives as the second does."""
    write_ahead(pickler, text, [stand_in for _, stand_in in pairs])
    memo = pickled(pickler)
    for value, stand_in in pairs:
        memo[id(value)] = memo.pop(id(stand_in))[0], value
    pickler.memo = memo


def modules_sent_by_value() -> set[str]:
    """The live registry behind `cloudpickle.register_pickle_by_value`, since a copy at each call is slow."""
    import cloudpickle

    registry: set[str] = cloudpickle.cloudpickle._PICKLE_BY_VALUE_MODULES
    return registry


def cloudpickle_reducers() -> dict[type, Callable[[Any], Any]]:
    """For properties, loggers, type variables, dict views and the like, which pickle alone refuses."""
    import cloudpickle

    return dict(cloudpickle.Pickler.dispatch_table.maps[0])
