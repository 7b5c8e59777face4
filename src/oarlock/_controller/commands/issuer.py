"""What one stream needs to issue a command that is already encoded: room for its pushes, and its inputs.

A command waits on each worker for the refs that it uses from other streams, and its ref fails if any of its
inputs does, on any rank.
"""

from __future__ import annotations

import contextlib
import itertools
import marshal
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

from oarlock._codec.values import Serialized
from oarlock._controller.commands.async_bridge import AsyncBridge
from oarlock._controller.commands.deadlines import callers_timeout_s
from oarlock._controller.commands.exclusive_and_busy import Busy, Exclusive, from_line
from oarlock._controller.commands.fetches import Fetches
from oarlock._controller.commands.lines import Entry
from oarlock._controller.commands.ranks import Ranks, RankSets
from oarlock._controller.commands.refs import HeldRef, LineOwner, Ref
from oarlock._controller.commands.results import Need, Request
from oarlock._controller.commands.sequencer import Post, Sequencer
from oarlock._controller.commands.shared_state import SharedState
from oarlock._controller.commands.tickets import WouldBlock, may_block
from oarlock._controller.exhaustion import naming_limits
from oarlock._controller.transfer.push import Pusher
from oarlock._protocol import commands
from oarlock._protocol.commands import DEFINE, SEND, STAGED_WINDOW_BYTES
from oarlock.errors import SessionEnded


class Common(NamedTuple):
    """What a generation's streams share."""

    pusher: Pusher
    fetches: Fetches
    exclusive: Exclusive
    busy: Busy
    shared: SharedState
    open_transfers: set[int]
    scope: object
    """Stands for all streams in a `deadline` block, which contexts keep for longer than a session."""


class Staged(NamedTuple):
    transfer: int
    bytes_by_rank: dict[int, int]


class Prepared(NamedTuple):
    """A command or a definition that lacks only its number."""

    kind: int
    detail: int
    payload: bytes | list[Any] | Serialized
    ranks: Ranks
    refs: Sequence[Ref]
    admit: Callable[[], Sequence[Ref] | None] | None
    """Readies `refs`, and returns those that `Issuer.ref` needs. None stands for `Issuer.admit`."""
    pins: object
    staged: Staged | None = None
    waiting_since_s: float = 0
    """Set if it has had to wait before it could join its line."""
    post: Post | None = None
    """For `Sequencer.issue`, if it brings nothing."""
    after: Sequence[Entry] = ()
    """Entries of other lines that must go first."""

    def issue(self, queue: Issuer) -> Any:
        """Returns the ref, if it has a result."""
        remote = self.admit() if self.admit else queue.admit(self.refs, self.ranks)
        issue: Any = queue.sequencer.issue
        issue = partial(issue, post=self.post) if self.post else issue
        number = queue.using(self.refs, issue, self.kind, self.detail, self.payload, self.ranks)
        if self.staged:
            queue.note_staged(number, self.staged.bytes_by_rank)
        return None if self.kind in (SEND, DEFINE) else queue.ref(number, self.ranks, remote or ())

    def pushed(self, queue: Issuer, transfer: int) -> Prepared:
        """Sends its payload ahead, and returns the command that only names that."""
        assert isinstance(self.payload, Serialized)
        staged = Staged(transfer, queue.stage(transfer, self.payload, self.ranks, self.detail))
        return self._replace(
            detail=self.detail | commands.STAGED, payload=marshal.dumps(transfer), staged=staged
        )


class Issuer:
    gate: LineOwner | None
    """None until one of the session's streams has a depth."""
    refuse_to_wait: Callable[[], None]
    hold_fetch: Callable[[Ref, Request], None]

    def __init__(self, common: Common, index: int) -> None:
        self._pusher, self.fetches, self.exclusive, self.busy, self.shared, self.open_transfers, _ = common
        self.generation, self.index = self._pusher.generation, index
        self._results, self.gate = self.generation.results, None
        self.sequencer: Sequencer = Sequencer(self.generation, index, self.exclusive, self.busy)
        self.sets: RankSets = self.sequencer.sets
        self.bridge: AsyncBridge = AsyncBridge(self.generation, self.exclusive)
        self.scope = object()
        self.timeout_s = partial(callers_timeout_s, self.scope, common.scope)
        """That of the caller's deadline."""
        self.aliases = itertools.count(commands.FIRST_ALIAS)
        self._staged: deque[tuple[int, dict[int, int]]] = deque()
        """Commands that may be unfinished, with the bytes that were staged for them, by rank."""

    def using(self, refs: Sequence[Ref], issue: Callable[..., int], *arguments: Any) -> int:
        try:
            number = issue(*arguments)
            self.note_uses(refs)
        except BaseException:
            self.note_uses(refs)
            raise
        return number

    def note_uses(self, refs: Iterable[Ref]) -> None:
        """After a command, so that workers do not free these ahead of it."""
        uses, numbering = self.sequencer.last_uses, self.sequencer.numbering
        for ref in refs:
            key = ref.result_key  # First, or another thread could note a later number meanwhile.
            uses[key] = numbering.number

    def stage(self, transfer: int, payload: Serialized, ranks: Ranks, detail: int) -> dict[int, int]:
        """Returns how many bytes each rank has got."""
        self.await_staging_room(ranks.order)
        self._pusher.push(transfer, ranks, [(payload, ranks.order)], is_call=not detail & commands.PUT)
        return dict.fromkeys(ranks.order, payload.size_bytes)

    @contextlib.contextmanager
    def transfer(self) -> Iterator[int]:
        """Gives a new transfer's id. If the block raises, the workers discard what it has staged."""
        self.generation.refuse_if_forked()
        self.generation.check()
        if not may_block.get():
            raise WouldBlock
        transfer = next(self._pusher.transfers)
        try:
            self.open_transfers.add(transfer)
            with naming_limits():
                yield transfer
        except BaseException as error:
            if isinstance(error, SessionEnded):
                self.generation.note_raised()
            self.sequencer.discard(transfer)
            raise
        finally:
            self.open_transfers.discard(transfer)

    def note_staged(self, number: int, bytes_by_rank: dict[int, int]) -> None:
        reached = self.sets.everyone.lowest(self._results.done)
        with self._results.lock:
            while self._staged and self._staged[0][0] <= reached:
                self._staged.popleft()
            self._staged.append((number, bytes_by_rank))

    def await_staging_room(self, ranks: Iterable[int]) -> None:
        """Waits until each of `ranks` has at most one staged value waiting, or less than a window of them."""
        if self.gate and not from_line.get():
            self.gate.await_push_room()
        done = self._results.done[self.index]
        for rank in ranks:
            while len(self._staged) > 1:
                staged = [
                    (n, sizes[rank]) for n, sizes in self._staged.copy() if n > done[rank] and rank in sizes
                ]
                if len(staged) < 2 or sum(size for _, size in staged) < STAGED_WINDOW_BYTES:
                    break
                self.sequencer.window.await_command(min(staged)[0], self.sets.of([rank]))

    def check(self, refs: Iterable[Ref], ranks: Ranks) -> None:
        for ref in refs:
            self.check_owner(ref)
            if type(ref) is HeldRef:
                ref.held_in.check_use(self)
            if ref.holders.mask and (lacking := sorted(ranks.members - ref.holders.members)):
                raise ValueError(f"ranks {lacking} do not hold {ref.describe()}")

    def admit(self, refs: Iterable[Ref], ranks: Ranks) -> list[Ref]:
        """Readies `refs` for a command to `ranks`. Returns those that could fail unnoticed by `ranks`."""
        remote = []
        for ref in refs:
            if type(ref) is HeldRef:  # Its step sees to it.
                continue
            if ref.holders is not ranks:
                self.check((ref,), ranks)
                if ref.queue is not self:
                    self.order_after(ref, ranks)
                if len(ref.holders.order) > len(ranks.order):
                    self.check_load(ref)
                    remote.append(ref)
                    continue
            if ref.inputs:
                remote.append(ref)
        return remote

    def check_load(self, ref: Ref) -> None:
        """A command for some of a value's ranks does not show whether the others could load it."""
        if ref.is_unchecked_load:
            if self._may_have_failed(ref):
                with self._results.lock:
                    self._results.check_load(ref.command, ref.holders)
            ref.is_unchecked_load = False

    def _may_have_failed(self, ref: Ref) -> bool:
        """`done` is read before the failures, which are written first."""
        return (
            ref.holders.lowest(self._results.done) < ref.command
            or ref.result_key in self._results.failures.by_key
        )

    def check_owner(self, ref: Ref) -> None:
        if ref.queue.fetches is not self.fetches:
            raise ValueError(f"{ref!r} belongs to another session or an earlier generation")

    def order_after(self, ref: Ref, ranks: Ranks) -> None:
        """Has `ranks` wait for another stream's command. Keeps the result until this stream is past it."""
        ref.queue.sequencer.shared.setdefault(ref.result_key, set()).add(self.sequencer)
        stream, waiters = ref.holders.stream, self.sets.of(ref.involved.members & ranks.members)
        if ref.command > self.sequencer.passed[stream]:
            done = self._results.done
            if min(done[stream][rank] for rank in waiters.order) < ref.command:
                self.sequencer.issue(commands.AFTER, 0, marshal.dumps([(stream, ref.command)]), waiters)
            if len(waiters.order) < len(ref.involved.order) and ref.holders.lowest(done) < ref.command:
                with contextlib.suppress(WouldBlock):  # The others' outcome counts too, and should come soon.
                    ref.queue.sequencer.sync(0)
            if not waiters.mask:
                self.sequencer.passed[stream] = ref.command

    def ref(self, number: int, ranks: Ranks, remote: Sequence[Ref]) -> Ref:
        """The ref of a command that used `remote`. Its cost does not depend on what those used in turn."""
        made = Ref(self, number, ranks)
        made.inputs, made.involved = self.inputs_of(ranks, remote)
        return made

    def inputs_of(self, ranks: Ranks, remote: Sequence[Ref]) -> tuple[Request | None, Ranks]:
        """For such a ref's `inputs` and `involved`."""
        needs: list[Need] = []
        inputs: dict[Request, None] = {}
        involved = ranks.members
        for ref in remote:
            ref.forget_confirmed_inputs()
            if is_open := self._may_have_failed(ref):
                needs.append((ref.command, ref.holders))
            if earlier := ref.inputs:
                inputs[earlier] = None
            if (is_open or earlier) and not involved >= ref.involved.members:
                involved |= ref.involved.members
        if not (needs or inputs):
            return None, ranks
        with self._results.lock:
            self._results.add(request := Request(needs, tuple(inputs)))
        return request, self.sets.of(involved)
