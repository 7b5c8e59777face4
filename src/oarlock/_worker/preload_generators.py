"""Gives each worker its own state of the random generators that a preload took from the system.

One that was given a seed keeps it, and so does one that was given a state, as by unpickling or `jumped`.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import importlib
import random
import sys
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np

from oarlock._compat.classes import replace_methods
from oarlock._compat.imports import when_imported

_BLOCK = 1 << 16
_OWN_SEEDS_BLOCKS = 1 << 10
"""How far a generator is searched for in the output of its own seed. Other seeds get one block."""
_SKIPPED, _COMPARED = 624, 4
"""A Mersenne twister that was seeded again begins with words that no other start gives out."""
_TORCH_SEEDERS = "seed", "manual_seed", "set_state", "__setstate__", "clone_state"

_plain: weakref.WeakSet[random.Random] = weakref.WeakSet()
_sequences: list[Any] = []
_bits: list[Any] = []
_legacy: list[Any] = []
_torch: dict[bytes, list[Any]] = {}
"""By their state, since those that were made to draw alike must go on doing so."""


@contextlib.contextmanager
def noting_unseeded() -> Iterator[None]:
    seeding: Any = importlib.import_module("numpy.random.bit_generator")
    system_bits, entropies = seeding.randbits, []

    def randbits(count: int) -> int:
        entropies.append(entropy := int(system_bits(count)))
        return entropy

    seeding.randbits = randbits
    try:
        with _noting_plain_generators(), _noting_torch_generators():
            yield
    finally:
        seeding.randbits = system_bits
    objects = gc.get_objects() if entropies else []
    for each in objects:
        if issubclass(type(each), np.random.SeedSequence) and _is_among(each, entropies):
            _sequences.append(each)
        elif issubclass(type(each), np.random.BitGenerator) and _is_unseeded(each, entropies):
            _bits.append(each)
    legacy = [each for each in objects if issubclass(type(each), np.random.RandomState)]
    _legacy.extend(each for each in legacy if any(each._bit_generator is bits for bits in _bits))


@contextlib.contextmanager
def _noting_plain_generators() -> Iterator[None]:
    kind: Any = random.Random
    originals, unseeded_states = (kind.seed, kind.getstate, kind.setstate), set()

    def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        _plain.add(self) if a is None else _plain.discard(self)
        originals[0](self, a, version)

    def getstate(self: random.Random) -> Any:
        state = originals[1](self)
        if self in _plain:
            unseeded_states.add(state[1])
        return state

    def setstate(self: random.Random, state: Any) -> None:
        originals[2](self, state)
        _plain.add(self) if originals[1](self)[1] in unseeded_states else _plain.discard(self)

    kind.seed, kind.getstate, kind.setstate = seed, getstate, setstate
    try:
        yield
    finally:
        kind.seed, kind.getstate, kind.setstate = originals


@contextlib.contextmanager
def _noting_torch_generators() -> Iterator[None]:
    """The collector does not list them, and only the call of `seed` shows that a seed is the system's."""
    seeded: dict[int, Any] = {}
    system_seeds, undo, is_noting = set(), contextlib.ExitStack(), True

    def noting(method: Any) -> Any:
        @functools.wraps(method)
        def call(generator: Any, *args: Any) -> Any:
            result = method(generator, *args)
            if is_noting:
                if method.__name__ == "seed":
                    system_seeds.add(result)
                each = result if method.__name__ == "clone_state" else generator
                seeded[id(each)] = each
            return result

        return call

    def watch(torch: Any) -> None:
        if is_noting:
            system_seeds.add(torch.initial_seed())
            originals = {name: vars(torch.Generator)[name] for name in _TORCH_SEEDERS}
            replace_methods(torch.Generator, {name: noting(each) for name, each in originals.items()})
            undo.callback(replace_methods, torch.Generator, originals)

    with undo:
        when_imported(watch, "torch")
        yield
    is_noting = False
    for each in seeded.values():
        if each.initial_seed() in system_seeds:
            _torch.setdefault(bytes(each.get_state().tolist()), []).append(each)


def _is_among(seeds: Any, entropies: list[int]) -> bool:
    return isinstance(entropy := getattr(seeds, "entropy", None), int) and entropy in entropies


def _is_unseeded(bits: Any, entropies: list[int]) -> bool:
    """Nothing reports an assignment to its state, so the state itself must show where it came from."""
    if _is_among(seeds := bits.seed_seq, entropies):
        if _follows(bits, seeds, _OWN_SEEDS_BLOCKS):
            return True
    elif seeds is not None:
        return False
    return any(_follows(bits, np.random.SeedSequence(each), 1) for each in entropies)


def _follows(bits: Any, seeds: Any, blocks: int) -> bool:
    """Whether a generator with those seeds comes to the state of `bits`."""
    fresh, copy = type(bits)(seeds), type(bits)(0)
    copy.state = state = bits.state
    for constant in ("inc", "key") if not isinstance(bits, np.random.MT19937) else ():
        if constant in state.get("state", ()):
            return np.array_equal(state["state"][constant], fresh.state["state"][constant])
    wanted, tail = copy.random_raw(_SKIPPED + _COMPARED)[_SKIPPED:].tobytes(), b""
    for _ in range(blocks):
        if wanted in (output := tail + fresh.random_raw(_BLOCK).tobytes()):
            return True
        tail = output[-len(wanted) :]
    return False


def reseed() -> None:
    """For a newly forked worker. The `random` module reseeds its own generator after every fork."""
    for generator in _plain:
        generator.seed()
    for seeds in _sequences:
        type(seeds).__init__(seeds, **seeds.state | {"entropy": None})
    for bits in _bits:
        type(bits).__init__(bits)  # Also replaces the seed from which it spawns others.
    for state in _legacy:  # It may hold a normal deviate that it drew in advance.
        state.set_state(state.get_state(legacy=False) | {"has_gauss": 0})
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()
    for first, *twins in _torch.values():
        seed = first.seed()
        for each in twins:
            each.manual_seed(seed)
