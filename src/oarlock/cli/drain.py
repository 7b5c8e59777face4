"""`oarlock drain`."""

from __future__ import annotations

import sys
import time
from typing import Annotated

import typer

from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.host_list import hosts_in_setting, parse_host
from oarlock._controller.placement.reservation import ANSWER_S
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HOST_STATUS, HostStatus
from oarlock.errors import ChannelError, ChannelTimeout

_POLL_S, _FIRST_REMINDER_S, _REMINDER_S = 0.2, 5.0, 60.0
_REFUSED_S = 10.0
_MOST_FURTHER_HOSTS = 64


def _poll(connector: Connector, overdue: float) -> HostStatus:
    """A host that is paused or cut off goes on draining. One that keeps refusing has no agent."""
    silent_at, remind_at = time.monotonic(), time.monotonic() + _FIRST_REMINDER_S
    while True:
        time.sleep(_POLL_S)
        try:
            status: HostStatus = connector.query(Hello("status"), HOST_STATUS, ANSWER_S)
            return status
        except ChannelError as error:
            now_s, trouble = (
                time.monotonic(),
                f"could not reach {connector.host} to see if it is empty: {error}",
            )
            silent_at = now_s if isinstance(error, ChannelTimeout) else silent_at
            if now_s >= min(overdue, silent_at + _REFUSED_S):
                raise TimeoutError(trouble) from None
            if now_s > remind_at:
                remind_at = now_s + _REMINDER_S
                print(trouble, file=sys.stderr)


def drain(
    host: Annotated[str, typer.Argument(help="The agent, as host or host:port.")],
    undo: Annotated[bool, typer.Option("--undo", help="Give out slots again.")] = False,
    wait: Annotated[bool, typer.Option("--wait", help="Return only when the host is empty.")] = False,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds after which --wait fails.")] = 3600,
    to: Annotated[
        str | None,
        typer.Option(help="Further hosts for its saved values: host:port,host:port or a hosts file."),
    ] = None,
) -> None:
    """Stops a host from giving out slots, and has saved values and supervised sessions move off it."""
    if undo and wait:
        raise typer.BadParameter("there is nothing to wait for after --undo", param_hint="--wait")
    further = hosts_in_setting(to, "--to") if to is not None else []
    if len(further) > _MOST_FURTHER_HOSTS or (further and undo):
        raise typer.BadParameter(
            f"name at most {_MOST_FURTHER_HOSTS} hosts, and none with --undo", param_hint="--to"
        )
    hello = Hello("undrain" if undo else "drain", body=" ".join(further).encode())
    connector, overdue = Connector(parse_host(host), load_secret()), time.monotonic() + timeout
    now: HostStatus = connector.query(hello, HOST_STATUS, ANSWER_S)
    remind_at = time.monotonic() + _FIRST_REMINDER_S
    while wait and (now.leased or now.saved.values):
        if not now.draining:
            raise ValueError(f"{connector.host} is no longer draining")
        left = f"{now.saved.values} saved values of {now.saved.size_bytes} bytes"
        problem = ascii(now.saved.problem)[1:-1]
        if now.saved.is_stuck and not now.leased:
            raise ValueError(
                f"there is no room on other hosts for {connector.host}'s {left}: release them, or name "
                f"further hosts with --to. {problem}"
            )
        if time.monotonic() >= overdue:
            if not now.leased:
                raise TimeoutError(f"{connector.host} has yet to move {left}. {problem}".strip())
            holders = [each.name or each.controller for each in now.leases]
            raise TimeoutError(
                f"{connector.host} still runs {holders!a}: a session moves only if it has a supervisor, "
                "and its host list has room elsewhere, and it may stay for its retire_timeout_s"
            )
        if problem and time.monotonic() > remind_at:
            remind_at = time.monotonic() + _REMINDER_S
            print(f"{connector.host} is still trying to move {left}. {problem}", file=sys.stderr)
        now = _poll(connector, overdue)
    state = "is draining" if now.draining else "takes sessions"
    saved = f", and it holds {now.saved.values} saved values" * bool(now.saved.values)
    print(f"{connector.host} {state}; {now.leased} of its {now.slots} slots are leased{saved}")
