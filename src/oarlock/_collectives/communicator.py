"""Runs the plans of one group of workers, and decides what to do when a step waits or fails.

Every frame and round of a collective carries a tag made from its generation, group, command, index within
the command and description. A worker that meets a wrong tag goes no further: it shows what it passed and
waits for the monitor, which can see what everybody passed.

A worker may forget a communicator, and make it again, at any time. The other members cannot tell, because
what must last is in `Resources`.
"""

from __future__ import annotations

import enum
import errno
import marshal
import os
import time
import traceback
import weakref
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, NoReturn

import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from oarlock._codec.values import allocate
from oarlock._collectives import agreement
from oarlock._collectives.data_movement import ALLGATHER, move_steps
from oarlock._collectives.links import Links, LinkTable
from oarlock._collectives.node_memory import NodeMemory
from oarlock._collectives.plan import Plan, Planner, Schedule
from oarlock._collectives.topology import Topology, fewest_shared_cores
from oarlock._health.status_table import ENTERED
from oarlock._health.stream_health import StreamHealth
from oarlock._io.byte_stream import SLICE_S, broken
from oarlock._io.frames import hangup
from oarlock._native import COLLECTIVE_SPIN_NS, Runner, Step
from oarlock._protocol.health import Wait
from oarlock._protocol.timing import now_ns
from oarlock.errors import ChannelError, CollectiveMismatch, CollectiveRefused, CorruptFrame, SessionEnded

_MIX = 0x9E3779B97F4A7C15
_MASK = (1 << 62) - 1
_SHORT_BYTES = 256
"""Members' failures nearly always fit this, and so take one exchange to compare."""
_STEPS_A_MOVE = 256
"""Planning so many steps is progress."""
_MEASURE_EVERY_NS = 2_000_000_000
"""A link that was made beside bulk traffic seems longer at first than it is."""
_NETWORK_SPINS_NS = 5_000_000, 0
"""Alone, and beside another stream's collective. Sleeping adds three wake-ups in a row to each hop, but
streams that spin together delay each other. journal/waiting-for-a-network.md has the measurements."""


class _Outcome(enum.IntEnum):
    """As in native/plan.h."""

    MOVED = 1
    WAITING = enum.auto()
    MISMATCH = enum.auto()
    CORRUPT = enum.auto()
    LINK_WAITING = enum.auto()
    LINK_MISMATCH = enum.auto()
    LINK_CORRUPT = enum.auto()
    LINK_CLOSED = enum.auto()
    LINK_BROKEN = enum.auto()


def break_off(health: StreamHealth, what: str, error: BaseException) -> NoReturn:
    """Ends the generation: the others are part-way through, and this worker's links are out of step."""
    if isinstance(error, SessionEnded):
        raise error
    health.worker.end_if_exhausted(error, f"finish {what}")
    if any(isinstance(each, OSError) and each.errno == errno.EFAULT for each in (error, error.__context__)):
        text = f"broke off {what}: its array is at a bad address, as when a mapped file has been cut short"
        health.fail(text, CollectiveMismatch)
    if isinstance(error, ChannelError):
        how = "got damaged data" if isinstance(error, CorruptFrame) else "lost its link"
        health.fail(f"{how} in {what}: {error}")
    try:
        health.fail(f"broke off {what}:\n{''.join(traceback.format_exception(error))}", CollectiveMismatch)
    except SessionEnded:
        if isinstance(error, KeyboardInterrupt | SystemExit):  # A script may save its work on these.
            raise error from None
        raise


class Resources:
    """What the communicators of one stream share. Only the thread that set `in_collective` may run steps."""

    def __init__(self, health: StreamHealth, links: Links, memory: NodeMemory) -> None:
        self.health, self.memory, self.links = health, memory, LinkTable(health, links)
        self.in_collective = bytearray(1)
        self.conditions = np.array([fewest_shared_cores(health.spec), 0, 0], np.int64).data
        """What all last agreed on, as `Planner` takes it; this worker's distance; and when to measure it."""
        self.command = -1
        self.used: list[memoryview] = []
        """The cursors of the groups that `command` has used, which must outlast their communicators."""
        self._cursors = weakref.WeakValueDictionary[tuple[int, ...], memoryview]()
        self._scratch = allocate(0)

    def cursor(self, ranks: tuple[int, ...]) -> memoryview:
        """The last command in which these members had a collective, and how far their tags have got in it."""
        return self._cursors.setdefault(ranks, np.array([-1, 0], np.int64).data)

    def scratch(self, size_bytes: int) -> memoryview:
        """All plans use the same memory, because fresh pages cost more than the copy into them.

        A plan keeps its block. Blocks double, so the old ones add up to less than the newest.
        """
        if size_bytes > len(block := self._scratch):
            block = self._scratch = allocate(1 << (size_bytes - 1).bit_length())
        return block


class Communicator(Runner):
    """The base class runs a plan, and calls the private methods here for whatever is not routine."""

    def __init__(self, resources: Resources, ranks: tuple[int, ...], label: str = "") -> None:
        """Collectives match only if their groups have the same `label`."""
        self._resources, self.ranks, self._suffix = resources, ranks, label and f" in {label}"
        self.health = health = resources.health
        self._identity = f"{health.spec.generation} {ranks}"
        self.topology = topology = Topology(health.spec, ranks, health.rank)
        self._node = resources.memory.node_group(topology.node) if len(topology.node) > 1 else None
        self._borrower = self._node if self._node and self._node.borrows_slots else None
        self._members = [] if len(ranks) == health.size else list(ranks)
        self._cursor, self._looked_ns = resources.cursor(ranks), 0
        spins_ns = _NETWORK_SPINS_NS if topology.is_far else (COLLECTIVE_SPIN_NS, COLLECTIVE_SPIN_NS)
        counts = health.row.pairs_entered if self._members else health.words[ENTERED:]
        members = np.array(self._members or [0], np.int64)
        self._is_comparing, self._gathers = False, dict[tuple[str, int], Plan]()
        of_stream = resources.in_collective, resources.conditions, health.ledger.version
        shared = health.words, health.table.head, *of_stream, self._cursor
        super().__init__(health, health.worker, *shared, counts, members, *spins_ns, bool(self._borrower))

    def plan(
        self, what: str, make_steps: Callable[..., Iterable[Step]], *args: Any, recounts: bool = False
    ) -> Plan:
        """Calls `make_steps(planner, *args)`. It waits for nobody, and any thread may call it."""
        what += self._suffix
        plan = Plan(what, lambda planner: make_steps(planner, *args), {}, recounts and not self._members)
        self._schedule(plan)
        return plan

    def rename(self, plan: Plan, what: str, scratch_bytes: int = 0) -> Plan:
        """A plan with the very same steps, which must not depend on who leads."""
        ((steps, scratch, _, unlinked),), conditions = plan.schedules.values(), self._resources.conditions[0]
        if scratch_bytes:
            scratch = self._resources.scratch(scratch_bytes)

        def same_steps(planner: Planner) -> tuple[Step, ...]:
            planner.peers, planner.scratch_bytes = unlinked, len(scratch)
            return steps

        what += self._suffix
        schedule = Schedule(steps, scratch, self._fingerprint(what, conditions), unlinked)
        return Plan(what, same_steps, {conditions: schedule}, False)

    def _fingerprint(self, what: str, conditions: int) -> int:
        return xxh3_64_intdigest(f"{self._identity} {what} {conditions}".encode())

    def _schedule(self, plan: Plan) -> Schedule:
        resources, conditions = self._resources, self._resources.conditions[0]
        planner = Planner(self.topology, self._node, resources.links, conditions)
        steps: list[Step] = []
        for step in plan.make_steps(planner):
            steps.append(step)
            if not len(steps) % _STEPS_A_MOVE:
                self.health.moved()
        scratch = resources.scratch(planner.scratch_bytes)
        plan.schedules.clear()
        plan.schedules[conditions] = schedule = Schedule(
            tuple(steps), scratch, self._fingerprint(plan.what, conditions), planner.peers
        )
        return schedule

    def check_targets(self, what: str) -> None:
        health = self.health
        if health.targets is not None and (absent := sorted(set(self.ranks) - health.targets)):
            raise RuntimeError(f"{what} needs ranks {absent}, which did not get command {health.command}")

    def _first_in_command(self) -> None:
        health, resources, command = self.health, self._resources, self.health.command
        self.check_targets(self.running.what)
        if resources.command != command:
            resources.command, resources.used = command, []
        resources.used.append(cursor := self._cursor)
        health.show_entered_in(self._members, command)
        cursor[1], cursor[0] = command * _MIX & _MASK, command

    def _prepare(self, tag: int) -> None:
        """For a plan that needs new links, or borrowed slots."""
        if unlinked := self.running.schedules[self._resources.conditions[0]].unlinked:
            # Higher ranks first: dialling them never waits, so no two workers wait for each other's call.
            for peer in sorted(unlinked, reverse=True):
                self._resources.links.connect(peer, partial(self._show_wait, [peer]))
            unlinked.clear()
            self._measure_links()
        if self._borrower:
            self._resources.memory.enter(self._borrower, tag)

    def _measure_links(self) -> None:
        conditions = self._resources.conditions
        conditions[1], conditions[2] = self._resources.links.distance(), now_ns() + _MEASURE_EVERY_NS

    def _leave(self) -> None:
        """After borrowed slots or a wait, during a trace, without the lease, or off the command's thread."""
        if self._borrower:
            self._resources.memory.leave()
        self.health.leave_exchange(self.running.what, self.entered_ns)

    def _compare(self, what: str) -> None:
        """After a collective in which some member had failures that are new to the group."""
        if self._is_comparing:
            return
        try:
            self._is_comparing, version = True, self.health.ledger.version[0]
            if agreement.compare(self.health, what, self._gather):
                self.compared = version
        except CollectiveRefused:
            raise
        except BaseException as error:
            break_off(self.health, what, error)
        finally:
            self._is_comparing = False

    def share(self, value: Any) -> dict[int, Any]:
        """Gives every member's part of a `recover`, by rank, whatever has failed on them."""
        try:
            self._is_comparing = True
            return self._gather(value, "recover()")
        finally:
            self._is_comparing = False

    def _gather(
        self, value: Any, what: str = "comparison of failed commands", size_bytes: int = _SHORT_BYTES
    ) -> dict[int, Any]:
        if not (plan := self._gathers.get((what, size_bytes))):
            plan = self._gathers[what, size_bytes] = self.plan(what, move_steps, ALLGATHER, 0, size_bytes)
        data, rows = marshal.dumps(value), np.empty((len(self.ranks), size_bytes // 8), np.int64)
        self.run(plan, (len(data).to_bytes(8, "little") + data).ljust(size_bytes), rows)
        if (longest := 8 + int(rows[:, 0].max())) > size_bytes:
            return self._gather(value, what, 1 << longest.bit_length())
        return {rank: marshal.loads(row.data) for rank, row in zip(self.ranks, rows[:, 1:], strict=True)}

    def _break_off(self, error: BaseException) -> NoReturn:
        break_off(self.health, self.running.what, error)

    def _report(self, outcome: int, culprit: int, detail: int) -> None:
        """Called after each time slice of a plan, and on a fault. The plan goes on if this returns."""
        health = self.health
        if outcome == _Outcome.MOVED:
            health.moved()
        elif outcome == _Outcome.WAITING:
            if self._node and (late := self._node.late()):
                self._show_wait(late)
        elif outcome == _Outcome.LINK_WAITING:
            self._show_wait(*self._resources.links.awaited())
        elif outcome in (_Outcome.MISMATCH, _Outcome.LINK_MISMATCH):
            while True:
                self._show_wait([self.topology.node[culprit] if outcome == _Outcome.MISMATCH else culprit])
                time.sleep(SLICE_S)
        elif outcome == _Outcome.CORRUPT:
            writer = self.topology.node[culprit]
            raise CorruptFrame(f"bytes in shared memory from rank {writer} fail their checksum")
        elif outcome == _Outcome.LINK_BROKEN and detail == errno.EFAULT:
            raise OSError(detail, os.strerror(detail))
        else:
            why = (
                "a frame fails its checksum"
                if outcome == _Outcome.LINK_CORRUPT
                else hangup(detail)
                if outcome == _Outcome.LINK_CLOSED
                else broken(OSError(detail, os.strerror(detail)))
            )
            health.fail(f"lost its link with {health.spec.name(culprit)} in {self.running.what}: {why}")
        health.check()

    def _show_wait(self, peers: list[int], read_ns: dict[int, int] | None = None) -> None:
        command, what, entered = self._resources.command, self.running.what, self.health.row.entered()
        wait = Wait(
            command, what, peers, entered, self._members, read_ns=read_ns or {}, since_ns=self.entered_ns
        )
        polled_ns, self._looked_ns = self._looked_ns, now_ns()
        aside, is_dispensable = self.health.is_aside(), self.health.is_dispensable()
        self.health.stall(replace(wait, polled_ns=polled_ns, aside=aside, is_dispensable=is_dispensable))
