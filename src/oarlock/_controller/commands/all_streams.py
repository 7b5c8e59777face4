"""The calls that concern all of a session's streams. `Session` adds the life cycle to them.

Whatever needs NumPy is imported late, so that it loads while a local session's agent does.
"""

from __future__ import annotations

from contextlib import AbstractContextManager
from typing import TYPE_CHECKING

from oarlock._controller.commands.aio import AsyncSession
from oarlock._controller.commands.api import Stream
from oarlock._controller.commands.backlog import Backlog, combined
from oarlock._controller.commands.deadlines import Deadline, check_depth
from oarlock._controller.commands.exclusive_and_busy import Change
from oarlock._controller.log_levels import LevelTracker
from oarlock._protocol.commands import key_of

if TYPE_CHECKING:
    from oarlock._controller.commands.fetches import ErrorHandler
    from oarlock._controller.commands.queue import CommandQueue
    from oarlock._controller.generation import Generation
    from oarlock._controller.places import PlaceTracker


class SessionCommands(Stream):
    """All of a session that concerns commands. The private methods are for its life cycle."""

    def stream(self, depth: int | None = None) -> Stream:
        """Another queue to the same workers, with a thread of its own in each. Raises `Refused` past 16.

        It has at most `depth` commands with the workers. The rest wait here, where they can be withdrawn.
        Calls, sends, puts and scatters count. A step counts as one, as does an `exclusive` block on each
        stream. A depth takes a further thread for each stream, and one for deadlines.

        A waiting command's arguments were captured at its call. Those over 1 MiB are pushed at once, wait on
        the workers, and count towards the stream's 64 MiB. Workers drop withdrawn ones when their running
        command ends, and while those come to another 64 MiB, further pushes wait. While over 64 commands
        wait and the stream is moving, `async with step()` first pauses for 20 µs for each further one.

        Among the withdrawals that expose a hung worker are those of other streams' commands, if they wait
        behind an `exclusive` block or a result that waits for that worker.

        With a second stream or a depth, a call that changes shared state raises `Refused`. The first use of a
        class or a variable is no change. These are changes:

        - Another working directory, or a class that the controller has altered. That class stays refused for
          the generation.
        - A new value of a constant: a number, text, tuple, module, class, type hint, enum, dtype, logger,
          `Ref` or frozen dataclass, or a function that uses only those. Until then, attributes that workers
          give such a function last.
        - Any further use of another variable, such as a dict, an array, or one that code assigns with
          `global` or `nonlocal`, since workers may have altered their copy.

        Importing a module whose name a new `sys.path` has given to another file is then refused too.

        With one stream and no depth, any call may make a change, but a step only with its first call. A call
        never puts back older variables than an `exclusive` block or an update has brought while it waited: it
        is captured again, up to four pushes in a row. An `aio` call raises `Refused` instead, unless they are
        unchanged constants.
        """
        return Stream(self._streams.open(check_depth(depth)))

    def deadline(self, timeout_s: float) -> Deadline:
        return Deadline(self._streams.scope, timeout_s)

    def backlog(self) -> Backlog:
        return combined([queue.backlog() for queue in self._streams.queues])

    def exclusive(self) -> AbstractContextManager[None]:
        """Commands issued inside run after all earlier commands of all streams, and before all later ones.

        Other threads wait to issue commands until the block ends. The block itself waits for no worker.
        It is all or nothing: once any of it has run, an error ends the generation. So does a task of its
        own that fails unread, or outlasts it. Under a supervisor, only `set_up` and updates may open one.

        Blocks may nest, and each orders its own commands. If one command, such as a lasting loop, keeps a
        block waiting on the workers for `command_timeout_s`, `WorkerStuck` names both. Neither progress nor
        `busy` puts that off.

        A call that cannot start ends the generation if the block runs a function on any worker, or has a call
        for other ranks. An exception that leaves the block does not if the first call is known to have
        started nowhere. Pushes, fetches and saves do not count as calls. Until a failure is known, a step can
        succeed only among workers that made the change. If a thread with a copy of the block's context makes
        a call after the block, that raises `Refused`, and the generation ends.

        A worker may be unable to load a value, a command or a change to a script's class. If none of its
        workers can, the commands that use it raise `CommandError`, and that stream's later results wait until
        all have got that far. If only some can, its first use on any rank ends the generation. If workers
        have passed a class's objects on, a failed change to it ends the generation unless every rank has one
        and fails alike.
        """
        exclusive, generation, steps = self._streams.exclusive, self._streams.generation, self._streams.steps

        def enter(block: Change) -> None:
            generation.refuse_if_forked()
            steps.refuse_exclusive()
            exclusive.check_may_open()
            exclusive.enter(block, float("inf"), generation.check)
            exclusive.make_one_change(block)

        return Change(enter)

    def busy(self, timeout_s: float) -> AbstractContextManager[None]:
        """Commands that this thread issues inside may each take that long, as with `oarlock.busy`."""
        return self._streams.busy.block(timeout_s)

    def sync(self, timeout_s: float | None = None) -> None:
        """Blocks until the earlier commands of all streams have finished. Raises the first unseen error."""
        for queue in self._streams.queues:
            queue.refuse_to_wait()
        self._streams.fetches.sync(self._streams.sequencers(), None, timeout_s)

    @property
    def aio(self) -> AsyncSession:
        """The same calls as coroutines, which never block the event loop.

        A call captures its arguments as it starts, and once cancelled reads its arrays no more. An error
        counts as seen only behind the calls that had begun by then, so also not for a blocking call that
        overtakes those. An `exclusive` block covers the tasks that it starts, until one opens a block of its
        own.
        """
        return AsyncSession(self, self._queue)

    def _queues(self) -> list[CommandQueue]:
        """Those to recover. A sound stream may be in a lasting command, or have values on their way."""
        refusals = self._streams.generation.results.failures.refusals
        return [
            each for each in self._streams.queues if each is self._queue or refusals.is_revoked(each.index)
        ]

    def _end_if_never_recovered(self) -> None:
        """For a supervisor to call regularly."""
        from oarlock._controller.commands import recovery

        for queue in self._queues():
            recovery.end_if_never_recovered(queue)

    @staticmethod
    def _import_commands() -> None:
        """Loads what commands need, while the caller has time, and a descriptor, to spare."""
        import oarlock._collectives.api
        import oarlock._controller.commands.recovery
        import oarlock._controller.transfer.put_and_scatter  # noqa: F401

    def _start_commands(
        self,
        generation: Generation,
        on_error: ErrorHandler | None,
        levels: LevelTracker,
        places: PlaceTracker,
    ) -> None:
        from oarlock._controller.commands.queue import Streams

        self._streams = Streams(generation, on_error, levels, places)
        Stream.__init__(self, self._streams.queues[0])

    def _latest_commands(self) -> list[list[int]]:
        """The user's, by stream and then by rank."""
        return [queue.sets.latest() for queue in self._streams.queues]

    def _unfinished_keys(self) -> set[int]:
        done = self._streams.generation.results.done
        return {
            key_of(stream, command)
            for stream, by_rank in enumerate(self._latest_commands())
            for command, finished in zip(by_rank, done[stream], strict=True)
            if finished < command
        }

    def _commands_issued(self) -> int:
        """A number that changes whenever the user issues or fetches anything, on any stream."""
        fetches = self._streams.fetches
        in_lines = fetches.admission.calls if fetches.admission else 0
        return sum(map(max, self._latest_commands())) + fetches.count + in_lines

    def _is_idle(self) -> bool:
        """Whether everything issued on any stream is known to have finished. Never blocks or raises."""
        streams = self._streams
        if streams.has_waiting_commands():
            return False
        return not (streams.open_transfers or self._unfinished_keys() or streams.generation.results.requests)

    def _has_unfinished_commands(self) -> bool:
        """One whose error ended the generation does not count, once that error has been seen."""
        if self._streams.has_waiting_commands():
            return True
        return not all(map(self._streams.fetches.is_seen_cause_of_ending, self._unfinished_keys()))

    def _drain_commands(self) -> None:
        """Takes no more commands, and waits for those of every stream, or for the end."""
        for sequencer in self._streams.sequencers():
            sequencer.try_postponed()
        self._streams.exclusive.shut()
        self._streams.fetches.drain(self._streams.sequencers())

    def _raise_unseen(self) -> None:
        """Raises the first command error that nobody has seen, if there is one."""
        self._streams.fetches.raise_unseen()

    def _is_interrupted(self) -> bool:
        """Whether this thread was interrupted while it holds something that a shutdown needs."""
        streams = self._streams
        return (
            streams.generation.is_interrupted() or streams.exclusive.is_held() or streams.pusher.is_pushing()
        )
