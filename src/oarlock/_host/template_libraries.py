"""Imports the tested libraries in a template, so that workers of many generations can share them.

Sharing only saves time: each worker imports whatever its template lacks. So the template gives up at any
sign that this installation is not like the tested ones. journal/only-tested-libraries-are-shared.md has what
those read and leave as they are imported.
"""

from __future__ import annotations

import contextlib
import importlib
import os
import sys
import time
from collections.abc import Iterator, Sequence
from importlib.abc import Loader
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from oarlock._host import processes
from oarlock._host.import_snapshot import is_installed
from oarlock._host.template_boot import refuse
from oarlock._os.process_control import flush_c_streams
from oarlock._protocol.spec import RANK_VARIABLES
from oarlock._worker.shutdown import survey

_THREAD_EXIT_S, _POLL_S = 1.0, 0.01


def import_libraries(modules: Sequence[str]) -> None:
    """Exits with the reason if workers must import them for themselves. No library can catch that."""
    descriptors, threads = _own("fd"), _own("task")
    # Otherwise Intel's OpenMP, which some builds of PyTorch load, pins every forked child to the first core.
    os.environ.setdefault("KMP_INIT_AT_FORK", "FALSE")
    survey.begin()
    try:
        with _only_installed_code(), _without_ranks():
            for name in modules:
                importlib.import_module(name)
        for stream in filter(None, (sys.stdout, sys.stderr)):
            stream.flush()  # Or every child would write it again.
        flush_c_streams()
    except BaseException as error:
        refuse(f"importing them raised {error!r}")
    if _own("fd") - descriptors:
        refuse("importing them leaves a file or a connection open")
    if _has_lasting_threads(threads):
        refuse("importing them leaves a thread running")
    survey.needs_teardown()  # A worker cannot list what it inherits.


def _own(kind: str) -> set[str]:
    return set(os.listdir(f"/proc/self/{kind}"))


def _has_lasting_threads(before: set[str]) -> bool:
    if _own("task") - before:  # OpenBLAS stops its own as a fork begins, and starts them again when needed.
        os.waitpid(processes.fork("oarlock-trial", [], lambda: None), 0)
    expiry_s = time.monotonic() + _THREAD_EXIT_S
    while (left := _own("task") - before) and time.monotonic() < expiry_s:
        time.sleep(_POLL_S)
    return bool(left)


class _UsersCodeBar(Loader):
    """An import hook. A library may look for a module that is not installed, but must not run it."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        others = sys.meta_path[sys.meta_path.index(self) + 1 :]
        specs = (each.find_spec(name, path, target) for each in others if hasattr(each, "find_spec"))
        if (spec := next(filter(None, specs), None)) and spec.has_location and not is_installed(spec.origin):
            spec.loader = self
        return spec

    def exec_module(self, module: ModuleType) -> None:
        refuse(f"they import {module.__file__}, which is not among the installed packages")


@contextlib.contextmanager
def _only_installed_code() -> Iterator[None]:
    sys.meta_path.insert(1, bar := _UsersCodeBar())  # After the one that notes every search.
    yield
    sys.meta_path.remove(bar)


@contextlib.contextmanager
def _without_ranks() -> Iterator[None]:
    usual: Any = type(os.environ)

    def read(variables: object, name: str) -> Any:
        if name in RANK_VARIABLES:
            refuse(f"importing them reads {name}")
        return usual.__getitem__(variables, name)

    for name in RANK_VARIABLES:  # The agent may have some. Then listing the variables would read them.
        os.environ.pop(name, None)
    os.environ.__class__ = type(usual.__name__, (usual,), {"__getitem__": read})
    yield
    os.environ.__class__ = usual
