"""`oarlock run`: starts a script that was written for `torchrun` on every worker of a session."""

from __future__ import annotations

import math
import os
import uuid
from typing import Annotated

import typer

from oarlock._controller.console import CONSOLES
from oarlock._controller.placement.host_list import hosts_in_setting
from oarlock._controller.session import MAX_WORKERS, Session
from oarlock._worker.script_input import offer_input
from oarlock._worker.torchrun_script import Script
from oarlock.cli.script_attempt import Attempt, StopRequest, report, say
from oarlock.errors import Refused, SessionEnded

SETTINGS = {"allow_interspersed_args": False}
"""Whatever follows the script's name is the script's."""
SCRIPT_STALL_S = 1800
"""gloo's default timeout, which such scripts already live with."""
START_PATIENCE_S, RESTART_PATIENCE_S = 5, 120
"""How long to wait for hosts. The failure before a restart may have been a reboot."""


def run(
    script: Annotated[str, typer.Argument(help="The script. Every host needs it at the same path.")],
    arguments: Annotated[list[str] | None, typer.Argument(help="The script's own arguments.")] = None,
    workers: Annotated[
        int, typer.Option("--workers", "-n", min=1, max=MAX_WORKERS, help="Ranks, on all hosts together.")
    ] = 1,
    hosts: Annotated[
        str | None,
        typer.Option(help="Agents' addresses between commas, or a hosts file. Default: this machine."),
    ] = None,
    module: Annotated[bool, typer.Option("--module", "-m", help="Run a module, as python -m does.")] = False,
    max_restarts: Annotated[int, typer.Option(min=0, help="How often to start again after a failure.")] = 0,
    stall_timeout_s: Annotated[
        float | None,
        typer.Option(
            help="How long a live rank may keep the others waiting. "
            f"Default: {SCRIPT_STALL_S}, or a process group's timeout if that is longer."
        ),
    ] = None,
    gloo: Annotated[bool, typer.Option("--gloo", help="Keep gloo where the script asks for it.")] = False,
    preload: Annotated[
        list[str] | None,
        typer.Option(help="A module to import before the script. With torch, restarts are much quicker."),
    ] = None,
) -> None:
    """Runs a script that was written for torchrun, and exits with its status."""
    if not module and not os.path.exists(script):
        raise FileNotFoundError(f"there is no script {script!r}")
    run_id, offer = str(uuid.uuid4()), offer_input(is_local=hosts is None)
    job = Script(script, arguments or [], module, gloo, stall_timeout_s is None, max_restarts, run_id, offer)
    stop, sessions = StopRequest(), []
    for restart_count in range(max_restarts + 1):
        errors: list[BaseException] = []
        try:
            session = Session(
                workers,
                hosts=None if hosts is None else hosts_in_setting(hosts, "--hosts"),
                name=os.path.basename(script),
                preload=preload or [],
                stall_timeout_s=SCRIPT_STALL_S if stall_timeout_s is None else stall_timeout_s,
                command_timeout_s=math.inf,
                on_error=errors.append,
                placement_timeout_s=RESTART_PATIENCE_S if restart_count else START_PATIENCE_S,
            )
        except SessionEnded as error:
            status = report(error)
        except Refused as error:
            if not restart_count:
                raise
            say(str(error))
            status = 1
        else:
            sessions.append(session)
            status = Attempt(session, errors, stop).run(job, restart_count)
        if stop.number or not status:
            break
        if restart_count < max_restarts:
            say(f"restart {restart_count + 1} of {max_restarts}")
    for console in CONSOLES.values():
        console.wait_written(math.inf if not stop.number else 0)
    if not status and (names := ", ".join(sessions[-1]._generation.output.programs.values())):
        say(f"what the scripts left running was killed: {names}. Wait for it, or end it, in the script")
        status = 1
    if lost_bytes := sum(session.dropped_output_bytes for session in sessions):
        say(f"{lost_bytes} bytes of the scripts' output were lost")
        # The fault that ends an earlier attempt may cut its output short.
        status = status or int(sessions[-1].dropped_output_bytes > 0)
    if status := 128 + stop.number if stop.number else status:
        raise typer.Exit(status)
