"""Joins an object that arrives in a class to the copy that workers already have under an earlier name.

That name is in another definition of the class, or is a global of earlier methods. If a worker cannot make
the two one, the earlier name raises from then on. So a class always starts with the controller's values,
and only a program that goes on using the earlier name is refused.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any, NoReturn

from oarlock._codec import aliases, cached, constants, methods, second_names, skeletons
from oarlock._codec.aliases import Place
from oarlock._codec.classes import NAMED, ClassRecord, registry
from oarlock._codec.second_names import objects_in, overlap, remembered_places
from oarlock._codec.snapshots import FingerprintPickler
from oarlock._compat.pickling import pickled

Join = Callable[[], None]
"""For every worker to call, once it has the class."""


class _Outdated:
    __slots__ = ("_name", "_remedy")

    def __init__(self, name: str, remedy: str) -> None:
        object.__setattr__(self, "_name", name)
        object.__setattr__(self, "_remedy", remedy)

    def _refuse(self, *_: object) -> NoReturn:
        raise TypeError(
            f"{self._name} shares an object with a class that came later, and this worker has them as "
            f"separate objects. {self._remedy}, or give each name its own copy."
        )

    __get__ = __setattr__ = __repr__ = __eq__ = __len__ = __getitem__ = __setitem__ = _refuse

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("__"):
            raise AttributeError(name)
        self._refuse()


def with_namesakes(arriving: Iterable[ClassRecord]) -> Iterator[Join]:
    for record in (each for each in arriving if each.objects):
        for other in second_names.namesakes(record):
            if shared := second_names.shared_attributes(record, other):
                own, theirs = remembered_places(record), remembered_places(other)
                both = (own.keys() & theirs.keys()) - record.simple
                pairs = [(place, theirs[key][0]) for key in both for place in own[key]]
                if second_names.shared_attributes(record, other, both):
                    pairs = []
                yield partial(_join_classes, record.uid, record.sharers, other.uid, shared, pairs)


def _join_classes(
    uid: bytes, names: list[str], other_uid: bytes, shared: set[str], pairs: list[tuple[Place, Place]]
) -> None:
    """With no `pairs`, the two share something that workers cannot find or replace."""
    record, other = registry.by_uid[uid], registry.by_uid.get(other_uid)
    if not other or (namesake := other.existing()) is None:
        return
    if any(type(each) is _Outdated for each in getattr(record.existing(), "__dict__", {}).values()):
        return  # This is the earlier one, which another stream is sending.
    copies = [(_remembered(own), old) for own, theirs in pairs if (old := _remembered(theirs)) is not None]
    if pairs and all(own is old for own, old in copies):
        return
    new, old = ([each[side] for each in copies] for side in (0, 1))
    if pairs and (twins := _twins(record, new, old)) is not None and (cls := record.existing()):
        for name in names:
            aliases.replace(cls, name, twins)
            for held in (record.remembered.get(key, []) for key in (name, NAMED + name)):
                held[:] = [cached.named(twins[id(each())]) if id(each()) in twins else each for each in held]
        return
    for name in shared & vars(namesake).keys():
        outdated = _Outdated(f"{namesake.__qualname__}.{name}", "Make that class's objects anew")
        if not pairs or overlap(objects_in(old), objects_in(vars(namesake)[name])):
            skeletons.set_attribute(namesake, name, outdated)
        held = other.remembered.get(NAMED + name, [])
        held[:] = [cached.held(outdated)] * len(held)  # For the variables of a call that names that class.


def with_global(namespace: bytes, name: str, place: Place) -> Join:
    return partial(_join_global, namespace, name, place)


def _join_global(uid: bytes, name: str, place: Place) -> None:
    if name in (namespace := methods.globals_for(uid) or {}) and (own := _remembered(place)) is not None:
        copy, record = namespace[name], registry.by_uid[place.uid]
        if not constants.is_as_sent(copy) and _twins(record, own, copy) is None:
            own = _Outdated(f"the variable {name!r}", "Name that class and this method's in one call")
        namespace[name] = own


def _remembered(place: Place) -> Any:
    held = registry.by_uid[place.uid].remembered.get(NAMED + place.attribute, [])
    return held[place.number]() if place.number is not None and place.number < len(held) else None


def _twins(record: ClassRecord, new: Any, old: Any) -> dict[int, Any] | None:
    """If the two are equal: by the id of each mutable object in `new`, the one in `old`."""
    own, theirs = FingerprintPickler(record), FingerprintPickler(record)
    try:
        if own.fingerprint(new) != theirs.fingerprint(old):
            return None
    except Exception:  # The worker has stored something in it that does not pickle.
        return None
    found, by_position = pickled(own), dict(pickled(theirs).values())
    return {key: by_position[found[key][0]] for key in found.keys() & objects_in(new).keys()}
