"""Gives each worker its own state of the random generators that a preload took from the system.

One that was given a seed keeps it, and so does one that was given a state, as by unpickling or `jumped`.
"""

from __future__ import annotations

import contextlib
import gc
import importlib
import random
import sys
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np

_BLOCK = 1 << 16
_OWN_SEEDS_BLOCKS = 1 << 10
"""How far a generator is searched for in the output of its own seed. Other seeds get one block."""
_SKIPPED, _COMPARED = 624, 4
"""A Mersenne twister that was seeded again begins with words that no other start gives out."""

_plain: weakref.WeakSet[random.Random] = weakref.WeakSet()
_sequences: list[Any] = []
_bits: list[Any] = []
_legacy: list[Any] = []


@contextlib.contextmanager
def noting_unseeded() -> Iterator[None]:
    seeding: Any = importlib.import_module("numpy.random.bit_generator")
    system_bits, entropies = seeding.randbits, []

    def randbits(count: int) -> int:
        entropies.append(entropy := int(system_bits(count)))
        return entropy

    seeding.randbits = randbits
    try:
        with _noting_plain_generators():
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
