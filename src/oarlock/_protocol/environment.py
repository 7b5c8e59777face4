"""The Python environment that a session asks for, and how it asks.

Before a generation starts, the controller sends each agent its `Environment` on the route "prepare". The
agent answers with `Preparing` several times a second, until a template for it is ready or has failed.

Paths and variables are bytes, because Linux does not promise that they are UTF-8.
"""

from __future__ import annotations

import hmac
import itertools
import logging
import os
import site
import sys
from collections.abc import Mapping
from typing import NamedTuple

from msgspec import Struct

from oarlock._io.frames import decoder_for

SHARED_LIBRARIES = "numpy", "torch", "transformers"
"""What a template may import for its workers. conformance/test_preload.py tests each."""
_THREAD_VARIABLES = (b"OMP_NUM_THREADS", b"OPENBLAS_NUM_THREADS", b"MKL_NUM_THREADS")
SHARERS_VARIABLE = "_OARLOCK_SHARERS"
"""Tells an agent that its thread counts are no user's, but the share of one among so many workers."""


class LogLevels(Struct, frozen=True):
    by_logger: dict[str, int] = {}
    """For the loggers that have a level of their own. The root's name is empty."""
    disabled: int = 0


def set_log_levels(by_logger: dict[str, int], disabled: int) -> None:
    """Runs in a worker: as it starts, and as a command whenever the controller's levels have changed."""
    for name, level in by_logger.items():
        logging.getLogger(name).setLevel(level)
    logging.disable(disabled)


def is_shared(module: str) -> bool:
    return module.partition(".")[0] in SHARED_LIBRARIES


class Environment(Struct, frozen=True):
    python: bytes = b""
    """Empty for the agent's own interpreter."""
    variables: dict[bytes, bytes] = {}
    """Added to the agent's. They may be secrets, so nothing logs or shows them."""
    preload: tuple[str, ...] = ()
    py_modules: tuple[tuple[str, bytes], ...] = ()
    """The modules that travel as files, with their paths on the controller."""
    directory: bytes = b""
    path_before: tuple[bytes, ...] = ()
    path_after: tuple[bytes, ...] = ()
    """The entries of `sys.path` that go before the standard library, and after it."""
    files: tuple[tuple[str, bytes], ...] = ()
    """The controller's modules for which this path would find another file, with their own."""
    site_folders: tuple[bytes, ...] = ()
    """The controller's folders of installed packages, whose `.pth` files may add import hooks."""
    logging: LogLevels = LogLevels()

    @property
    def libraries(self) -> tuple[str, ...]:
        """The part of `preload` for a template. Any other module may set what later ones read."""
        return tuple(itertools.takewhile(is_shared, self.preload))

    def __repr__(self) -> str:
        return f"<Environment of {self.python or 'the agent'!r}, preloading {self.preload}>"


class Place(NamedTuple):
    """The controller's directory and path, when they have changed since the `Environment` was sent."""

    version: int
    directory: bytes
    path_before: tuple[bytes, ...]
    path_after: tuple[bytes, ...]
    dropped: tuple[bytes, ...] = ()
    """What the path had earlier."""
    files: tuple[tuple[str, bytes], ...] = ()
    """As in the `Environment`."""
    identity: tuple[int, ...] = ()
    """Tells apart directories that have had one name. Empty for the first."""
    may_overtake: bool = False
    """Whether other streams may be running older commands."""


class Preparing(Struct):
    ready: bool = False
    refusal: str = ""
    """Why this environment cannot be had here. Trying again will not help."""
    failure: str = ""
    """What went wrong with the host."""
    exhausted: str = ""
    """The limit that the host has reached."""
    unshared: str = ""
    """With `ready`: why the template lacks the libraries."""


ENVIRONMENT, PREPARING = decoder_for(Environment), decoder_for(Preparing)


def site_folders() -> tuple[bytes, ...]:
    """Those whose `.pth` files ran as this interpreter started, in that order."""
    folders = {*site.getsitepackages(), site.getusersitepackages()}
    return tuple(
        dict.fromkeys(os.fsencode(each) for each in sys.path if isinstance(each, str) and each in folders)
    )


def hash_seed(variables: Mapping[bytes, bytes], secret: bytes) -> dict[bytes, bytes]:
    """The seed in `variables`, or else the fleet's own.

    A new seed for each session would need a new template. One made from the secret is the same on every
    host, and is still unknown to somebody who would craft keys that collide.
    """
    seed = variables.get(b"PYTHONHASHSEED", b"")
    if not seed.isdigit():
        seed = b"%d" % int.from_bytes(hmac.digest(secret, b"hash seed", "sha256")[:4])
    return {b"PYTHONHASHSEED": seed}


def thread_counts(variables: Mapping[bytes, bytes], default: int = 0) -> dict[bytes, bytes]:
    """Values for the thread variables that `variables` lacks: the count in one that it has, or `default`."""
    counts = (variables.get(name, b"").partition(b",")[0].strip() for name in _THREAD_VARIABLES)
    count = next((int(each) for each in counts if each.isdigit() and int(each)), default)
    return {name: b"%d" % count for name in _THREAD_VARIABLES if count and not variables.get(name)}
