"""`oarlock logs`."""

from __future__ import annotations

import time
from typing import Annotated

import typer

from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.reservation import ANSWER_S
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import Ending
from oarlock._protocol.output import LAST_OUTPUT
from oarlock.cli.status import TELLING_PART, Hosts, addresses_in, first_causes, printable
from oarlock.cli.survey import survey
from oarlock.errors import ChannelError, Refused


def _print_output(host: str, generation: str, secret: bytes) -> None:
    output = Connector(host, secret).query(Hello("logs", body=generation.encode()), LAST_OUTPUT, ANSWER_S)
    for rank, data in output.items():
        for line in data.decode(errors="replace").splitlines():
            print(printable(f"[rank {rank} on {host}] {line.expandtabs()}"))


def logs(
    name: Annotated[str, typer.Argument(help="A session's name, or 8 or more characters of a generation.")],
    hosts: Hosts = None,
    last: Annotated[int, typer.Option(min=1, help="How many of the latest generations to show.")] = 3,
) -> None:
    """Shows why a session's generations ended, and the last that each worker printed."""
    addresses, secret, problems = [*map(str, addresses_in(hosts))], load_secret(), dict[str, str]()
    agents, endings = set[str](), dict[str, list[Ending]]()
    for host, (agent, status) in zip(addresses, survey(addresses, secret, ANSWER_S), strict=True):
        if isinstance(status, str):
            problems[host] = status
        elif agent not in agents:
            agents.add(agent)
            endings[host] = [
                each
                for each in status.endings
                if each.name == name or (len(name) >= TELLING_PART and name in each.generation)
            ]
    shown = first_causes([each for own in endings.values() for each in own])[-last:]
    for ending in shown:
        when = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(ending.ended_at))
        print(printable(f"== generation {ending.generation} ended at {when}: {ending.error}: {ending.cause}"))
        for host, own in endings.items():
            try:
                if any(each.generation == ending.generation for each in own):
                    _print_output(host, ending.generation, secret)
            except (ChannelError, Refused) as error:
                problems[host] = str(error)
    complaints = [f"no host that answered remembers an ended generation of {name!r}"] * (not shown)
    if complaints := complaints + [f"{host} may have more: {why}" for host, why in problems.items()]:
        raise ValueError(printable("\n".join(complaints)))
