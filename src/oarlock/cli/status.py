"""`oarlock status` and `oarlock drain`. What hosts say is printed as plain text, never as markup."""

from __future__ import annotations

import os
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any

import msgspec
import typer
from rich.console import Console
from rich.filesize import decimal
from rich.table import Table
from rich.text import Text

from oarlock.controller.doors import Door
from oarlock.controller.hosts import hosts_from_env, hosts_in_setting, parse_host
from oarlock.controller.lease import ANSWER_S
from oarlock.errors import OarlockError
from oarlock.membership.leases import HOST_STATUS, HostStatus
from oarlock.membership.messages import STATUS, MemberStatus, spans
from oarlock.wire.frames import decoder_for
from oarlock.wire.handshake import Hello
from oarlock.wire.secret import load_secret

_MAX_AT_ONCE = 256
_STACK_S = 10
_TEXT = decoder_for(str)


class HostRow(msgspec.Struct):
    host: str
    state: str
    problem: str = ""
    slots: int = 0
    leased: int = 0
    free: int = 0
    kept_bytes: int = 0


class SessionRow(msgspec.Struct):
    """`generation` is empty for slots that a controller holds between generations."""

    generation: str
    controller: str
    workers: int
    store: str = ""
    slots: int = 0
    ranks: dict[str, list[int]] = {}
    """By host."""


def survey(hosts: Sequence[str], secret: bytes) -> tuple[list[HostRow], list[SessionRow]]:
    def ask(host: str) -> HostStatus | OarlockError:
        try:
            status: HostStatus = Door(host, secret).query(Hello("status"), HOST_STATUS, ANSWER_S)
        except OarlockError as error:
            return error
        return status

    rows: list[HostRow] = []
    sessions: dict[tuple[str, str], SessionRow] = {}
    with ThreadPoolExecutor(_MAX_AT_ONCE) as pool:
        for host, status in zip(hosts, pool.map(ask, hosts), strict=True):
            if isinstance(status, OarlockError):
                rows.append(HostRow(host, "unreachable", str(status)))
                continue
            state = "unhealthy" if status.problem else "draining" if status.draining else "up"
            rows.append(
                HostRow(
                    host, state, status.problem, status.slots, status.leased, status.free, status.kept_bytes
                )
            )
            for lease in status.leases:
                new = SessionRow(lease.generation, lease.controller, lease.workers)
                session = sessions.setdefault((lease.generation, lease.controller), new)
                session.store = session.store or lease.store
                session.slots += lease.slots
                session.ranks.setdefault(host, []).extend(lease.ranks)
    return rows, list(sessions.values())


def _printable(text: str) -> str:
    return "".join(c if c.isprintable() or c == "\n" else ascii(c)[1:-1] for c in text)


def _print_table(headings: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    table = Table(*headings, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(Text(_printable(str(cell))) for cell in row))
    Console(width=1 << 16).print(table, crop=False)  # A row is a line, so that addresses can be copied.


def _print_fleet(hosts: list[HostRow], sessions: list[SessionRow]) -> None:
    _print_table(
        ("host", "state", "slots", "leased", "free", "kept"),
        ((h.host, h.state, h.slots, h.leased, h.free, decimal(h.kept_bytes)) for h in hosts),
    )
    if sessions:
        print()
        _print_table(
            ("session", "controller", "slots", "hosts"),
            (
                (s.generation or "(between generations)", s.controller, s.slots, len(s.ranks))
                for s in sessions
            ),
        )
    print(
        f"\nhosts up: {sum(host.state == 'up' for host in hosts)} of {len(hosts)}, "
        f"slots free: {sum(host.free for host in hosts)} of {sum(host.slots for host in hosts)}, "
        f"sessions: {len(sessions)}"
    )
    for host in hosts:
        if host.problem:
            print(_printable(f"{host.host}: {host.problem}"))


def _print_members(members: list[MemberStatus]) -> None:
    _print_table(
        ("rank", "host", "state", "command", "quiet", "waiting in", "waiting for"),
        (
            (
                m.rank,
                m.host,
                m.state,
                m.command,
                f"{m.quiet_s:.1f} s",
                m.waiting_in,
                spans(m.waiting_for, ","),
            )
            for m in members
        ),
    )


def _find(sessions: list[SessionRow], part_of_id: str) -> SessionRow:
    found = [session for session in sessions if session.generation and part_of_id in session.generation]
    if len(found) != 1:
        ids = "".join(f"\n  {session.generation}" for session in found)
        raise ValueError(_printable(f"{len(found)} running sessions match {part_of_id!r}{ids}"))
    return found[0]


def _stack(session: SessionRow, rank: int, secret: bytes) -> str:
    host = next((host for host, ranks in session.ranks.items() if rank in ranks), None)
    if not host:
        raise ValueError(
            f"no host that answered runs rank {rank} of this session of {session.workers} workers"
        )
    return str(Door(host, secret).query(Hello("stack", session.generation, rank), _TEXT, _STACK_S))


def status(
    session: Annotated[
        str | None, typer.Argument(help="A session's generation, or any part of it that is unique.")
    ] = None,
    hosts: Annotated[
        str | None,
        typer.Option(help="host:port,host:port or a hosts file. Default: OARLOCK_HOSTS, else this machine."),
    ] = None,
    stack: Annotated[
        list[int] | None, typer.Option(min=0, metavar="RANK", help="Also show this worker's Python stack.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Shows a fleet's hosts and sessions, or what one session's workers are doing."""
    if stack and session is None:
        raise typer.BadParameter("name the session whose worker you mean", param_hint="--stack")
    if hosts is not None:
        addresses = hosts_in_setting(hosts, "--hosts")
    else:
        addresses = hosts_from_env() if os.environ.get("OARLOCK_HOSTS") else [parse_host("127.0.0.1")]
    secret = load_secret()
    rows, sessions = survey(addresses, secret)
    answered = any(row.state != "unreachable" for row in rows)
    if session is None or not answered:
        _print_json(hosts=rows, sessions=sessions) if as_json else _print_fleet(rows, sessions)
        raise typer.Exit(0 if answered else 1)
    found = _find(sessions, session)
    if not found.store:
        raise ValueError("the session is still starting: try again")
    members = Door(found.store, secret).query(Hello("status", found.generation), STATUS, ANSWER_S)
    stacks = {rank: _stack(found, rank, secret) for rank in stack or ()}
    if as_json:
        return _print_json(**msgspec.structs.asdict(found), members=members, stacks=stacks)
    print(_printable(f"session {found.generation}, controller {found.controller}, store {found.store}\n"))
    _print_members(members)
    for rank, text in stacks.items():
        print(f"\nrank {rank}:\n{_printable(text.rstrip())}")


def _print_json(**fields: Any) -> None:
    typer.echo(msgspec.json.encode(fields))


def drain(
    host: Annotated[str, typer.Argument(help="The agent, as host or host:port.")],
    undo: Annotated[bool, typer.Option("--undo", help="Allow new leases again.")] = False,
) -> None:
    """Stops a host from giving new leases. Sessions that are on it stay."""
    door = Door(parse_host(host), load_secret())
    now: HostStatus = door.query(Hello("undrain" if undo else "drain"), HOST_STATUS, ANSWER_S)
    state = "is draining" if now.draining else "gives leases"
    print(f"{door.host} {state}; {now.leased} of its {now.slots} slots are leased")
