"""`oarlock drain`."""

from __future__ import annotations

import time
from typing import Annotated

import typer

from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.host_list import parse_host
from oarlock._controller.placement.reservation import ANSWER_S
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import HOST_STATUS, HostStatus

_POLL_S = 0.2


def drain(
    host: Annotated[str, typer.Argument(help="The agent, as host or host:port.")],
    undo: Annotated[bool, typer.Option("--undo", help="Give out slots again.")] = False,
    wait: Annotated[bool, typer.Option("--wait", help="Return only when the host is empty.")] = False,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds after which --wait fails.")] = 3600,
) -> None:
    """Stops a host from giving out slots, and has supervised sessions move off it. Other sessions stay."""
    if undo and wait:
        raise typer.BadParameter("there is nothing to wait for after --undo", param_hint="--wait")
    connector, overdue = Connector(parse_host(host), load_secret()), time.monotonic() + timeout
    now: HostStatus = connector.query(Hello("undrain" if undo else "drain"), HOST_STATUS, ANSWER_S)
    while wait and now.leased:
        if not now.draining:
            raise ValueError(f"{connector.host} is no longer draining")
        if time.monotonic() >= overdue:
            holders = [each.name or each.controller for each in now.leases]
            raise TimeoutError(
                f"{connector.host} still runs {holders!a}: a session moves only if it has a supervisor, "
                "and its host list has room elsewhere, and it may stay for its retire_timeout_s"
            )
        time.sleep(_POLL_S)
        now = connector.query(Hello("status"), HOST_STATUS, ANSWER_S)
    state = "is draining" if now.draining else "takes sessions"
    print(f"{connector.host} {state}; {now.leased} of its {now.slots} slots are leased")
