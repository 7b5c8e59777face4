"""Makes `init_process_group("oarlock")` work in a worker, without importing torch before user code does.

Every change to torch is made in a worker only, and through a name that torch looks up at each call. So it
does not matter what was imported before, or how.
"""

from __future__ import annotations

import os
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from oarlock._codec.compiled import note_tied
from oarlock._collectives import api
from oarlock._collectives.context import current
from oarlock._collectives.handles import GroupHandle
from oarlock._collectives.held_signals import run_or_hold
from oarlock._compat.imports import when_imported
from oarlock._compat.torch_checkpoints import SAVER_MODULE, reroute_background_saves
from oarlock._compat.torch_compiler import TRACER_MODULE, guard_copied_globals, hide_from_compiler
from oarlock._compat.torch_distributed import (
    C10D_MODULE,
    override_device_backends,
    rendezvous_handlers,
    restore_errors_in_backward,
    set_object_pickler,
)
from oarlock._compat.torch_schedules import SCHEDULES_MODULE, forget_failed_steps
from oarlock._compat.torch_sharding import SHARDING_MODULE, note_backward_threads
from oarlock._compat.torch_tensors import LAZY_RESULTS_MODULE, complete_before_pickling
from oarlock._compat.transformers_outputs import register_unpickled_models
from oarlock._health.worker_store import WorkerStore
from oarlock._store.client import Store
from oarlock._torch.group_streams import GroupStreams
from oarlock._torch.object_pickler import ObjectPickler

BACKEND = "oarlock"
_streams: GroupStreams | None = None
_made = Counter[tuple[str, ...]]()
"""How many groups this worker has made with the same name and members."""


def install() -> None:
    """Registers the backend as soon as this process has imported torch, which may be now."""
    when_imported(_register, C10D_MODULE)
    when_imported(lambda saver: reroute_background_saves(saver, _route_for_save), SAVER_MODULE)
    when_imported(forget_failed_steps, SCHEDULES_MODULE)
    register_unpickled_models()
    when_imported(note_backward_threads, SHARDING_MODULE)
    when_imported(complete_before_pickling, LAZY_RESULTS_MODULE)
    when_imported(lambda tracer: guard_copied_globals(note_tied, tracer), TRACER_MODULE)
    when_imported(lambda _: hide_from_compiler(run_or_hold), TRACER_MODULE)


def ignore_master_address() -> None:
    """Makes `env://` use the session's store, whatever `MASTER_ADDR` says."""
    when_imported(lambda _: rendezvous_handlers().update(env=_session_rendezvous), C10D_MODULE)


def replace_gloo(on_first_use: Callable[[], None]) -> None:
    """Gives Oarlock's process groups to code that asks for gloo. `get_backend()` still says "gloo"."""
    first_use = [on_first_use]

    def choose(backends: dict[str, str]) -> dict[str, str]:
        if set(backends.values()) != {"gloo"}:
            return backends
        while first_use:
            first_use.pop()()
        return {"cpu": BACKEND}

    when_imported(lambda _: override_device_backends(choose), C10D_MODULE)


def separate_groups(follows_timeouts: bool) -> GroupStreams:
    """From now on, each new process group has a stream of its own. Only for a command that runs alone."""
    global _streams
    _streams = GroupStreams(follows_timeouts)
    return _streams


def _register(c10d: Any) -> None:
    c10d.Backend.register_backend(BACKEND, _create_group, extended_api=True, devices=["cpu"])
    set_object_pickler(ObjectPickler)
    # `rank` and `size` are plain reads, which a graph may hold.
    calls = [
        each
        for name, each in vars(api).items()
        if getattr(each, "__module__", None) == api.__name__ and name not in ("rank", "size")
    ]
    hide_from_compiler(*calls, GroupHandle, Store, WorkerStore)
    from_environment = rendezvous_handlers()["env"]

    def rendezvous(url: str, **options: Any) -> Iterator[tuple[Any, int, int]]:
        """`env://` is the default. Without `MASTER_ADDR` it would fail, so it uses the session's store."""
        return from_environment(url, **options) if "MASTER_ADDR" in os.environ else _session_rendezvous(url)

    rendezvous_handlers()["env"] = rendezvous


def _session_rendezvous(url: str, **options: Any) -> Iterator[tuple[Any, int, int]]:
    from oarlock._torch.process_group import rendezvous

    yield rendezvous(url)


def _route_for_save(group: Any) -> Any:
    """A script needs none, since it is one command."""
    from oarlock._torch.background_saves import open_route

    return None if _streams else open_route(group)


def _create_group(options: Any, backend_options: Any) -> Any:
    from oarlock._torch.backward import raise_refusal
    from oarlock._torch.operations import Members
    from oarlock._torch.process_group import ProcessGroup

    health, is_default = current().health, not options.global_ranks_in_group
    ranks = list(options.global_ranks_in_group) or list(range(health.size))
    world_size = options.group_size if is_default else sys.modules[C10D_MODULE].get_world_size()
    if _streams and world_size == 1:  # A script may give each rank a world of its own.
        ranks = [health.rank]
    if len(ranks) != options.group_size or ranks[options.group_rank] != health.rank:
        raise ValueError(
            f"the {BACKEND} backend uses the session's ranks: this is rank {health.rank} of {health.size}, "
            f"not {options.group_rank} of {options.group_size}. For some of the workers, use new_group"
            + ", or keep gloo with --gloo"
            * bool(_streams)
        )
    if _streams:
        _streams.allow_stall(options.timeout)
    restore_errors_in_backward(raise_refusal)
    members, name = Members(ranks, options.group_rank), options.group_id
    return ProcessGroup(options.store, members, name, _label(name, ranks, is_default), is_default, _streams)


def _label(name: str, ranks: list[int], is_default: bool) -> str:
    """The same on all members, and never used again, although torch reuses a destroyed group's name.

    The first default group's is empty, like that of `oarlock.allreduce`.
    """
    if is_default:
        _made[key := ("default", str(ranks))] += 1
        return f"default process group {_made[key]}" if _made[key] > 1 else ""
    world = _made["default", str(list(range(current().health.size)))]
    label = f"process group {name}" + (f" of default group {world}" if world > 1 else "")
    _made[key := (label, str(sorted(ranks)))] += 1
    return label + (f", made {_made[key]} times" if _made[key] > 1 else "")
