"""A generation's first commands, which bring the files of `py_modules` and import the modules of `preload`.

So such a module is like any that a command imports. Those that the template has imported cost nothing.
"""

from __future__ import annotations

import contextlib
import signal
from collections.abc import Iterator

from oarlock._codec import sent_modules
from oarlock._controller.commands.all_streams import SessionCommands
from oarlock._controller.commands.refs import Ref
from oarlock._controller.environment import POLL_S, ImportTimer, refusal, start_failure
from oarlock._controller.generation import Generation
from oarlock._controller.py_modules import edited_sources
from oarlock._os.limits import error_quoted_in
from oarlock._protocol.environment import Environment
from oarlock._protocol.module_commands import check_imports, import_modules, receive_files, use_files
from oarlock._protocol.spec import Spec
from oarlock._protocol.timing import END_S
from oarlock.errors import CommandError, OutOfResources, Refused, WorkerLost

_LONGEST_S = 1e6


def load_modules(
    session: SessionCommands, generation: Generation, wanted: Environment, archive: bytes, timer: ImportTimer
) -> None:
    """Blocks until every worker has them. Raises `Refused` or `SessionEnded`."""
    spec = generation.spec
    with session.busy(min(spec.command_timeout_s + END_S, _LONGEST_S)):  # The timer gives up first.
        if names := [name for name, _ in wanted.py_modules]:
            with _refusing("sending py_modules", spec):
                leaders = session.on([node.first for node in spec.nodes])
                _wait(generation, leaders.call(receive_files, archive, spec.generation), timer)
                _wait(generation, session.call(use_files, names, spec.generation), timer)
            # Only now. This lasts as long as the process, and a refused name may be a library's.
            sent_modules.sent.update(names)
            if any(edited_sources(wanted.py_modules)):  # Each may have taken values from another.
                sent_modules.edited.update(module for module, _ in wanted.py_modules)
        if wanted.preload:
            with _refusing("preloading", spec):
                _wait(generation, session.call(import_modules, wanted.preload), timer)
            try:
                with _refusing("preloading", spec):
                    _wait(generation, session.call(check_imports), timer)
            except Refused as error:
                vars(error)["is_passing"] = True  # An upgrade, of which the ranks may have different parts.
                raise


@contextlib.contextmanager
def _refusing(what: str, spec: Spec) -> Iterator[None]:
    try:
        yield
    except CommandError as error:
        node, text = spec.node_of(error.rank), f"{what} failed on rank {error.rank}:\n{error.traceback}"
        if error_quoted_in(error.traceback):
            raise start_failure(spec.generation, node, text, OutOfResources) from None
        raise refusal(node, f"{node.host} cannot start workers: {text}") from None
    except WorkerLost as error:
        if error.returncode == -signal.SIGKILL:  # From outside, so another try may well work.
            raise
        raise refusal(spec.node_of(error.rank or 0), f"{what} failed: {error.cause}") from None


def _wait(generation: Generation, ref: Ref, timer: ImportTimer) -> None:
    outcome = ref.fetch()  # It fails as soon as any rank has, and keeps that error from `on_error`.
    while True:
        with contextlib.suppress(TimeoutError):
            outcome.result(POLL_S)
            return
        late = (rank for rank, done in enumerate(generation.results.done[0]) if done < ref.command)
        timer.check(list(dict.fromkeys(map(generation.spec.node_of, late))))
