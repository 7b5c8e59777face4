"""A `torch.distributed` process group on Oarlock's collectives.

In a session, an operation uses the stream of the command that calls it, and making a group waits for nobody.
A script's groups have streams of their own (group_streams.py).

On every rank, a callback's collectives follow those that were started before the callback was added.
`destroy_process_group` waits for the group's collectives, and its messages never meet a later group's. A rank
that waits in a default group that another has destroyed and made again gets `CollectiveMismatch`.

The methods' names and arguments are torch's: besides lists of tensors and an options object, most also take
bare tensors, and a root or an operation in place of the options.
"""

from __future__ import annotations

import itertools
import os
import resource
import sys
import threading
import traceback
from collections import Counter
from datetime import timedelta
from typing import Any, NoReturn
from urllib.parse import parse_qsl, urlparse

import torch
import torch.distributed as dist

from oarlock._codec.tensors import plain_elements
from oarlock._collectives.buffers import new_array
from oarlock._collectives.communicator import Communicator
from oarlock._collectives.context import Context, current
from oarlock._collectives.fills import Fills, fill
from oarlock._collectives.group import Group
from oarlock._collectives.handles import communicating_for_torch
from oarlock._collectives.nonblocking import Request
from oarlock._collectives.plan import Plan
from oarlock._compat.signals import saving_signals
from oarlock._compat.torch_compiler import hide_from_compiler
from oarlock._compat.torch_distributed import (
    C10D_MODULE,
    coalescing_groups,
    replace_body,
    replace_native_fp16_hook,
    unbatch_messages,
)
from oarlock._native import is_in_command, recv_at, send_array, send_at
from oarlock._os.process_control import move_heap_to_huge_pages
from oarlock._torch import operations
from oarlock._torch.arrays import as_bits_if_opaque, copied, memory_of, readable, target
from oarlock._torch.call_forms import is_in_mode, is_profiling, operation
from oarlock._torch.group_streams import GroupStreams
from oarlock._torch.operations import Collective, Members, Read
from oarlock._torch.reduce_ops import SUMS
from oarlock._torch.work import BlockWork, CollectiveWork, Finished, TransferWork
from oarlock._torch.work_registry import show_to_graphs, unfinished_results
from oarlock.errors import SessionEnded
from oarlock.store.torch import TorchStore

_AllreduceOptions, _SUM, _AVG = dist.AllreduceOptions, dist.ReduceOp.SUM, dist.ReduceOp.AVG
_rendezvous_counts = Counter[str]()
_faults_at_last_move = 0


def rendezvous(url: str) -> tuple[Any, int, int]:
    """The store, rank and world size. Each `init_process_group` gets its own keys. Other callers share."""
    health, asked = current().health, dict(parse_qsl(urlparse(url).query))
    rank = int(asked.get("rank") or os.environ.get("RANK") or health.rank)
    size = int(asked.get("world_size") or os.environ.get("WORLD_SIZE") or health.size)
    if size == 1 != health.size:
        return dist.HashStore(), rank, size
    # Worlds of only some of the workers tell each other apart by their port, as they must with torch's store.
    world = "" if size == health.size else f"{size} at {os.environ.get('MASTER_PORT')}/"
    callers = (
        frame.f_code.co_name for frame, _ in traceback.walk_stack(sys._getframe()) if _is_torchs(frame)
    )
    _rendezvous_counts[world] += (is_for_group := "init_process_group" in callers)
    prefix = f"torch.distributed/{world}{_rendezvous_counts[world] if is_for_group else 'shared'}"
    return dist.PrefixStore(prefix, TorchStore(current().store)), rank, size


def _is_torchs(frame: Any) -> bool:
    return bool(frame.f_globals.get("__name__") == C10D_MODULE)


class ProcessGroup(dist.ProcessGroup):  # type: ignore[misc]
    def __init__(
        self,
        store: Any,
        members: Members,
        name: str,
        label: str,
        is_default: bool,
        streams: GroupStreams | None,
    ) -> None:
        """No other group of these members ever has this `label`, so no operation can meet another group's."""
        super().__init__(members.rank, members.size)
        self._store, self._members, self._label = store, members, label
        self._name, self._description, self._scope = name, "", label or "the default group"
        self._groups: dict[Context, Group] = {}
        self._last_started: dict[Context, Request] = {}
        self._blocks: dict[int, list[TransferWork]] = {}
        """The messages of each thread's open coalescing block."""
        self._streams, self._live_ranks = streams, set(members.ranks)
        self._context = streams and streams.take(label, members, is_default)

    def shutdown(self) -> None:
        """As with gloo, it waits for the group's asynchronous collectives."""
        for context, request in list(self._last_started.items()):
            if not request.done:
                context.queue.wait(request)
                context.health.check()
        if self._streams and self._context:
            self._streams.give_back(self._context)
        self._streams, self._live_ranks = None, set()

    def getBackendName(self) -> str:
        return "oarlock"

    def getGroupName(self) -> str:
        return self._name

    def setGroupName(self, name: str) -> None:
        self._name = name

    def getGroupDesc(self) -> str:
        return self._description

    def setGroupDesc(self, description: str) -> None:
        self._description = description

    def get_group_store(self) -> Any:
        return self._store

    def get_backend(self, device: Any) -> ProcessGroup:
        """Torch's own groups have one for each type of device, and it asks that for what it supports."""
        return self

    def set_timeout(self, timeout: timedelta) -> None:
        if self._streams:
            self._streams.allow_stall(timeout)

    def split_group(self, *args: Any, **named: Any) -> NoReturn:
        """Torch's own would crash, for want of a native backend."""
        raise RuntimeError("the oarlock backend cannot split or merge groups: use dist.new_group")

    merge_remote_group = split_group
    _get_backend_name, _get_backend = getBackendName, get_backend
    supports_coalescing = supports_splitting = False
    _device_types = (torch.device("cpu"),)

    def _group(self, context: Context) -> Group:
        if (group := self._groups.get(context)) is None:
            group = self._groups[context] = context.group(self._members.ranks, self._label)
        return group

    def _root(self, options: Any) -> int:
        return self._members.session_rank(getattr(options, "rootRank", options))

    def _launch(self, options: Any, results: list[Any], *collectives: Collective) -> Any:
        group = self._group(context := self._context or current())

        def run() -> None:
            fills: Fills = []
            for collective in collectives:
                fills += collective(group) or ()
            if fills:
                fill(fills, context.health)

        if getattr(options, "asyncOp", True):
            group._comm.check_targets("an asynchronous collective")
            work = CollectiveWork(context, run, results)
            if not work.request.done:  # A callback's has run at once, ahead of any that are queued.
                self._last_started[context] = work.request
            return show_to_graphs(work, results)
        run()
        return Finished(results)

    def _overwrite(self, options: Any, results: list[Any], *collectives: Collective) -> Any:
        """Also tells autograd, which may have saved a result. Only for the operations in which gloo does."""
        torch.autograd.graph.increment_version(results)
        return self._launch(options, results, *collectives)

    # Reductions

    def _plain_sum(self, tensor: Any) -> tuple[Communicator, Plan, int] | None:
        """How to sum a contiguous tensor at its address. Tensor parallelism does that twice a layer.

        Between a model's layers NumPy's code is out of the caches, and making an array would double the cost.
        """
        if (found := plain_elements(tensor, True)) and (known := SUMS.get(dtype := tensor.dtype)):
            group = self._groups.get(context := self._context or current()) or self._group(context)
            if (call := group._reductions.get(key := (dtype, found[2][0]))) is None:
                if self._context:
                    _prepare_to_compute()
                call = group._reductions[key] = group._reduction("allreduce", known[1], known[0], key[1:])
            return group._comm, call[0], found[0]
        return None

    @operation
    def allreduce(self, tensors: Any, opts: Any = None, op: Any = dist.ReduceOp.SUM) -> Any:
        tensor = _only(tensors)
        is_plain = type(opts) is _AllreduceOptions and opts.reduceOp == _SUM and not saving_signals
        if is_plain and (found := self._plain_sum(tensor)):

            def run(group: Group, kept_alive: Any = tensor.untyped_storage()) -> None:  # noqa: B008
                found[0].run_at(found[1], found[2])

            return self._launch(opts, [tensor], run)
        launch = self._overwrite if (reduce_op := _reduce_op(opts or op)) == _AVG else self._launch
        return launch(opts, [tensor], operations.all_reduce(tensor, reduce_op))

    @operation
    def allreduce_coalesced(self, tensors: list[Any], opts: Any = None) -> Any:
        return self._overwrite(opts, tensors, *operations.all_reduce_together(tensors, _reduce_op(opts)))

    @operation
    def reduce(self, tensors: Any, opts: Any = 0, op: Any = _SUM) -> Any:
        tensor, reduce_op = _only(tensors), getattr(opts, "reduceOp", op)
        launch = self._overwrite if reduce_op == _AVG else self._launch
        return launch(opts, [tensor], operations.reduce(tensor, reduce_op, self._root(opts)))

    @operation
    def reduce_scatter(self, outputs: Any, inputs: list[Any], opts: Any = None) -> Any:
        output, tensors = _only(outputs), _parts(inputs)
        collective = operations.reduce_scatter(
            self._members, output, tensors, _reduce_op(opts), _reader(opts)
        )
        return self._overwrite(opts, [output], collective)

    @operation
    def reduce_scatter_single_coalesced(self, outputs: list[Any], inputs: list[Any], opts: Any = None) -> Any:
        collectives = [
            operations.reduce_scatter_single(self._members, output, input, _reduce_op(opts), _reader(opts))
            for output, input in zip(outputs, inputs, strict=True)
        ]
        return self._overwrite(opts, outputs, *collectives)

    @operation
    def reduce_scatter_single(self, output: Any, input: Any, opts: Any = None) -> Any:
        return self.reduce_scatter_single_coalesced([output], [input], opts)

    # Data movement

    @operation
    def broadcast(self, tensors: Any, opts: Any = 0) -> Any:
        tensor = _only(tensors)
        return self._launch(opts, [tensor], operations.broadcast(self._members, tensor, self._root(opts)))

    @operation
    def allgather(self, outputs: list[Any], inputs: Any, opts: Any = None) -> Any:
        tensors = _parts(outputs)
        return self._overwrite(opts, tensors, operations.all_gather(self._members, tensors, _only(inputs)))

    @operation
    def allgather_coalesced(self, outputs: list[list[Any]], inputs: list[Any], opts: Any = None) -> Any:
        """`outputs[rank][i]` gets that rank's `inputs[i]`."""
        pairs = zip(zip(*outputs, strict=True), inputs, strict=True)
        collectives = [operations.all_gather(self._members, *pair) for pair in pairs]
        return self._overwrite(opts, list(itertools.chain(*outputs)), *collectives)

    @operation
    def all_gather_single_coalesced(self, outputs: list[Any], inputs: list[Any], opts: Any = None) -> Any:
        pairs = zip(outputs, inputs, strict=True)
        return self._overwrite(
            opts, outputs, *[operations.all_gather_single(self._members, *pair) for pair in pairs]
        )

    @operation
    def all_gather_single(self, output: Any, input: Any, opts: Any = None) -> Any:
        return self._overwrite(opts, [output], operations.all_gather_single(self._members, output, input))

    @operation
    def gather(self, outputs: list[Any], inputs: Any, opts: Any = 0) -> Any:
        tensors, root = _parts(outputs), self._root(opts)
        return self._overwrite(opts, tensors, operations.gather(self._members, tensors, _only(inputs), root))

    @operation
    def gather_single(self, output: Any, input: Any, opts: Any = 0) -> Any:
        launch = self._overwrite if (root := self._root(opts)) == self._members.me else self._launch
        return launch(opts, [output], operations.gather_single(self._members, output, input, root))

    @operation
    def scatter(self, outputs: Any, inputs: list[Any], opts: Any = 0) -> Any:
        output, root = _only(outputs), self._root(opts)
        return self._launch(opts, [output], operations.scatter(self._members, output, _parts(inputs), root))

    @operation
    def alltoall(self, outputs: list[Any], inputs: list[Any], opts: Any = None) -> Any:
        return self._overwrite(opts, outputs, operations.all_to_all(self._members, outputs, inputs))

    @operation
    def all_to_all_single(
        self, output: Any, input: Any, output_rows: list[int], input_rows: list[int], opts: Any = None
    ) -> Any:
        collective = operations.all_to_all_single(self._members, output, input, output_rows, input_rows)
        return self._launch(opts, [output], collective)

    @operation
    def barrier(self, opts: Any = None) -> Any:
        return self._launch(opts, [], Group.barrier)

    def monitored_barrier(self, timeout: timedelta | None = None, wait_all_ranks: bool = False) -> None:
        """Every barrier is monitored: the session names a rank that does not come."""
        work, health = self.barrier(), (self._context or current()).health
        try:
            work.wait(timeout)
        except SessionEnded:
            raise
        except RuntimeError as error:
            if late := sorted({peer for wait in health.row.report(0).waits for peer in wait.peers}):
                raise RuntimeError(f"monitored_barrier still waited for ranks {late}. {error}") from None
            raise

    def _start_coalescing(self, device: Any) -> None:
        """Nothing is held back, since operations start in order anyway."""
        self._blocks[threading.get_ident()] = []

    @communicating_for_torch
    def _end_coalescing(self, device: Any) -> Any:
        messages, collectives = self._blocks.pop(threading.get_ident(), []), self._launch(None, [])
        return BlockWork([*messages, collectives]) if messages else collectives

    def _message(self, work: TransferWork) -> TransferWork:
        if self._blocks:
            self._blocks.get(threading.get_ident(), []).append(work)
        return work

    # Messages

    @operation
    def send(self, tensors: list[Any], destination: int, tag: int = 0) -> Any:
        p2p, peer = current().p2p, self._members.session_rank(destination)
        tensor = as_bits_if_opaque(_only(tensors))
        if (elements := plain_elements(tensor, True)) and send_at(peer, elements, tag, self._scope, "array"):
            return Finished([])
        if send_array(peer, array := readable(tensor), tag, self._scope, "array"):
            return Finished([])
        transfer = p2p.isend(array, peer, self._scope, tag)
        if self._streams:
            self._streams.sends[id(transfer)] = transfer
        return self._message(TransferWork(p2p, transfer, self._members.ranks, None))

    @operation
    def recv(self, tensors: list[Any], source: int, tag: int = 0) -> Any:
        return self._receive(_only(tensors), [self._members.session_rank(source)], tag)

    @operation
    def recv_anysource(self, tensors: list[Any], tag: int = 0) -> Any:
        if not (others := [rank for rank in self._members.ranks if rank != self._members.me]):
            raise ValueError("a group of one has no other rank to receive from")
        return self._receive(_only(tensors), others, tag)

    def _receive(self, tensor: Any, peers: list[int], tag: int) -> Any:
        p2p, array = current().p2p, target(as_bits_if_opaque(tensor))
        into = None if array.flags.c_contiguous and not saving_signals else array
        buffer = array.ravel() if into is None else new_array(array.size, array.dtype)
        transfer = p2p.irecv(buffer, peers, self._scope, tag)
        work = TransferWork(p2p, transfer, self._members.ranks, into)
        return show_to_graphs(self._message(work), [tensor])

    # Torch's older names for the same methods.
    _allgather_base = all_gather_single
    allgather_into_tensor_coalesced = all_gather_single_coalesced
    gather_into_tensor = gather_single
    _reduce_scatter_base = reduce_scatter_single
    reduce_scatter_tensor_coalesced = reduce_scatter_single_coalesced
    alltoall_base = all_to_all_single


def _prepare_to_compute() -> None:
    """At a script's first sums, its model is loaded. On huge pages, the Python between layers runs faster.

    That copies the heap, so it is repeated only after much new memory. A session's steps never pay for it.
    """
    global _faults_at_last_move
    if (faults := resource.getrusage(resource.RUSAGE_SELF).ru_minflt) > 1.25 * _faults_at_last_move:
        _faults_at_last_move = faults
        move_heap_to_huge_pages()


def _all_reduce(tensor: Any, op: Any = _SUM, group: Any = None, async_op: bool = False) -> Any:
    """The body of `dist.all_reduce`. Between a model's layers, torch's own costs more than a small sum."""
    if (
        op is _SUM
        and not async_op
        and is_in_command()
        and type(chosen := dist.group.WORLD if group is None else group) is ProcessGroup
        and not _coalescing
        and not (is_profiling() or is_in_mode() or saving_signals)
        and not _has_torch_function(tensor)
        and (found := chosen._plain_sum(tensor))
    ):
        return _run_at(*found)
    return _torch_all_reduce(tensor, op, group, async_op)


def _send(tensor: Any, dst: Any = None, group: Any = None, tag: int = 0, group_dst: Any = None) -> None:
    """The body of `dist.send`, likewise."""
    found = _plain_message(tensor, dst, group, group_dst, tag)
    if not (found and _send_at(*found, "array")):
        _torch_send(tensor, dst, group, tag, group_dst)


def _recv(tensor: Any, src: Any = None, group: Any = None, tag: int = 0, group_src: Any = None) -> Any:
    found = None if saving_signals else _plain_message(tensor, src, group, group_src, tag)
    if found and _recv_at(*found) is tensor:
        return found[0]
    return _torch_recv(tensor, src, group, tag, group_src)


def _plain_message(
    tensor: Any, rank: Any, group: Any, group_rank: Any, tag: int
) -> tuple[int, Any, int, str] | None:
    """The peer, memory, tag and scope of a message that a route may move."""
    if type(group := dist.group.WORLD if group is None else group) is not ProcessGroup:
        return None
    if rank is None and type(group_rank) is int and 0 <= group_rank < group._members.size:
        rank, group_rank = group._members.ranks[group_rank], None
    if (
        group_rank is None
        and type(rank) is int
        and rank in group._live_ranks
        and is_in_command()
        and not (is_profiling() or is_in_mode())
        and not _has_torch_function(tensor)
        and (elements := plain_elements(tensor, True))
    ):
        return rank, elements, tag, group._scope
    return None


_send_at, _recv_at = communicating_for_torch(send_at), communicating_for_torch(recv_at)
_run_at = communicating_for_torch(Communicator.run_at)
_has_torch_function = torch.overrides.has_torch_function_unary
hide_from_compiler(ProcessGroup, _all_reduce, _send, _recv)
replace_native_fp16_hook(ProcessGroup)
unbatch_messages(ProcessGroup)
_torch_all_reduce, _coalescing = replace_body("all_reduce", _all_reduce), coalescing_groups()
_torch_send, _torch_recv = replace_body("send", _send), replace_body("recv", _recv)


def _only(tensors: Any) -> Any:
    """Torch wraps a rank's argument in a list, from when a rank could have several devices."""
    if isinstance(tensors, torch.Tensor):
        return tensors
    if len(tensors) != 1:
        raise ValueError(f"the oarlock backend takes one tensor from each rank, not {len(tensors)}")
    return tensors[0]


def _parts(tensors: list[Any]) -> list[Any]:
    """A list of tensors, whether or not it is wrapped in another."""
    return list(_only(tensors)) if tensors and not isinstance(tensors[0], torch.Tensor) else tensors


def _reader(options: Any) -> Read:
    """gloo copies a reduce-scatter's input in the call, so scripts change it before they wait.

    One that an earlier collective is still filling is read in its turn.
    """
    if not getattr(options, "asyncOp", True):
        return readable
    unfinished = memory_of(unfinished_results())
    return lambda tensor: copied(tensor, unless_in=unfinished)


def _reduce_op(options: Any) -> Any:
    return _SUM if options is None else getattr(options, "reduceOp", options)
