"""`oarlock status`. What hosts say is printed as plain text, never as markup."""

from __future__ import annotations

import itertools
import os
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Annotated, Any

import msgspec
import typer
from rich.cells import cell_len, set_cell_size
from rich.filesize import decimal

from oarlock._controller.placement.connectors import Connector
from oarlock._controller.placement.host_list import hosts_from_env, hosts_in_setting, parse_host
from oarlock._controller.placement.reservation import ANSWER_S
from oarlock._io.addresses import listen_on_loopback
from oarlock._io.frames import decoder_for
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from oarlock._protocol.agent import Ending, SavedStatus, SavedValue
from oarlock._protocol.health import STATUS, MemberStatus, spans
from oarlock._protocol.records import RecordStatus
from oarlock.cli.survey import survey
from oarlock.errors import ControllerLost

_STACK_S = 10
_ENDINGS_SHOWN = 10
TELLING_PART = 8
"""Characters of an id. Fewer may be, by chance, the name of a session whose hosts do not answer."""
_TEXT = decoder_for(str)
Hosts = Annotated[
    str | None,
    typer.Option(help="host:port,host:port or a hosts file. Default: OARLOCK_HOSTS, else this machine."),
]


class HostRow(msgspec.Struct):
    host: str
    state: str
    problem: str = ""
    slots: int = 0
    leased: int = 0
    free: int = 0
    kept_bytes: int = 0
    version: str = ""
    saved: SavedStatus = msgspec.field(default_factory=SavedStatus)
    domain: str = ""


class SessionRow(msgspec.Struct):
    """`generation` is empty for slots that a controller holds between generations."""

    generation: str
    controller: str
    workers: int
    store: str = ""
    slots: int = 0
    ranks: dict[str, list[int]] = {}
    """By host."""
    name: str = ""
    role: str = ""
    version: str = ""
    """These two are from its supervisor, if it has one."""


class Fleet(msgspec.Struct):
    hosts: list[HostRow]
    sessions: list[SessionRow]
    endings: list[Ending]
    """Oldest first, and each generation once."""
    records: list[RecordStatus] = []
    """The latest that any host knows of each, with what all keep for it."""


def addresses_in(hosts: str | None) -> Sequence[str]:
    if hosts is not None:
        return hosts_in_setting(hosts, "--hosts")
    if os.environ.get("OARLOCK_HOSTS"):
        return hosts_from_env()
    with listen_on_loopback() as loopback:
        return [parse_host(loopback.getsockname()[0])]


def merged(lists: Iterable[list[SavedValue]]) -> dict[str, SavedValue]:
    """By id. A supervisor is silent only if it is to all the hosts."""
    values: dict[str, SavedValue] = {}
    for each in itertools.chain(*lists):
        whole = values.setdefault(each.id, SavedValue(each.id, each.owner))
        whole.size_bytes += each.size_bytes
        whole.supervisors = sorted(heard := {*whole.supervisors, *each.supervisors})
        whole.silent_supervisors = sorted({*whole.silent_supervisors, *each.silent_supervisors} - heard)
    return values


def query_fleet(hosts: Sequence[str], secret: bytes) -> Fleet:
    agents = set[str]()
    rows: list[HostRow] = []
    sessions: dict[tuple[str, str], SessionRow] = {}
    endings: list[Ending] = []
    records: list[RecordStatus] = []
    for host, (agent, status) in zip(map(str, hosts), survey(hosts, secret, ANSWER_S), strict=True):
        if agent in agents:
            continue
        agents.add(agent)
        if isinstance(status, str):
            rows.append(HostRow(host, "unreachable", status))
            continue
        state = "unhealthy" if status.problem else "draining" if status.draining else "up"
        counts = status.slots, status.leased, status.free, status.kept_bytes
        rows.append(
            HostRow(host, state, status.problem, *counts, status.version, status.saved, status.domain)
        )
        endings += status.endings
        records += status.records
        for reservation in status.leases:
            new = SessionRow(
                reservation.generation, reservation.controller, reservation.workers, name=reservation.name
            )
            session = sessions.setdefault((reservation.generation, reservation.controller), new)
            session.store = session.store or reservation.store
            if not session.role:
                session.role, session.version = reservation.label.role, reservation.label.version
            session.slots += reservation.slots
            session.ranks.setdefault(host, []).extend(reservation.ranks)
    return Fleet(rows, list(sessions.values()), first_causes(endings), _joined(records))


def _joined(records: list[RecordStatus]) -> list[RecordStatus]:
    whole: dict[str, RecordStatus] = {}
    for each in sorted(records, key=lambda each: (each.name, each.age_s)):
        total = whole.setdefault(each.name, RecordStatus(each.name, each.age_s, each.version))
        total.kept_bytes += each.kept_bytes
        total.kept_slots += each.kept_slots
    return [*whole.values()]


def first_causes(endings: Iterable[Ending]) -> list[Ending]:
    """Oldest first, and each generation once."""
    # A host that was cut off blames the controller. It learns of an ending last, but its clock may be behind.
    first: dict[str, Ending] = {}
    for ending in sorted(endings, key=lambda each: (each.error == ControllerLost.__name__, each.ended_at)):
        first.setdefault(ending.generation, ending)
    return sorted(first.values(), key=lambda each: each.ended_at)


def printable(text: str) -> str:
    return "".join(c if c.isprintable() or c == "\n" else ascii(c)[1:-1] for c in text)


def _print_table(headings: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    """A row is a line, so that addresses can be copied. Rich's tables take seconds over a large fleet."""
    table = [headings, *([printable(str(cell)).replace("\n", "\\n") for cell in row] for row in rows)]
    widths = [max(map(cell_len, column)) for column in zip(*table, strict=True)]
    print("\n".join("  ".join(map(set_cell_size, row, widths)) for row in table))


def _print_endings(endings: list[Ending]) -> None:
    def when(ending: Ending) -> str:
        return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(ending.ended_at))

    _print_table(
        ("ended", "session", "name", "ending", "cause"),
        ((when(e), e.generation, e.name, e.error, e.cause.partition("\n")[0]) for e in endings),
    )


def print_values(values: Iterable[SavedValue]) -> None:
    def keepers(value: SavedValue) -> str:
        return ", ".join([*value.supervisors, *(f"{each} (silent)" for each in value.silent_supervisors)])

    _print_table(
        ("value", "owner", "in all copies", "kept by the supervisor in"),
        ((each.id, each.owner, decimal(each.size_bytes), keepers(each)) for each in values),
    )


def _print_records(records: list[RecordStatus]) -> None:
    _print_table(
        ("record", "recorded version", "shards kept", "slots kept"),
        ((each.name, each.version or "-", decimal(each.kept_bytes), each.kept_slots) for each in records),
    )


def _print_fleet(fleet: Fleet) -> None:
    hosts, sessions, has_domains = fleet.hosts, fleet.sessions, any(each.domain for each in fleet.hosts)
    _print_table(
        ("host", "state", "slots", "leased", "free", "kept", "saved", "version", *["domain"] * has_domains),
        (
            (
                h.host,
                h.state,
                h.slots,
                h.leased,
                h.free,
                decimal(h.kept_bytes),
                decimal(h.saved.size_bytes),
                h.version,
                *[h.domain] * has_domains,
            )
            for h in hosts
        ),
    )
    if sessions:
        print()
        _print_table(
            ("session", "controller", "slots", "hosts", "role", "name"),
            (
                (s.generation or "(between generations)", s.controller, s.slots, len(s.ranks), s.role, s.name)
                for s in sessions
            ),
        )
    if fleet.records:
        print()
        _print_records(fleet.records)
    if owners := sum((Counter(host.saved.owners_bytes) for host in hosts), Counter[str]()):
        print()
        _print_table(
            ("owner", "saved, in all copies"), ((n, decimal(size)) for n, size in owners.most_common())
        )
    values = merged(host.saved.listed or [] for host in hosts).values()
    if stranded := [each for each in values if each.silent_supervisors]:
        print()
        print_values(stranded)
        print("If a silent supervisor has gone for good, `oarlock release VALUE` frees what it kept.")
    if fleet.endings:
        print()
        _print_endings(fleet.endings[-_ENDINGS_SHOWN:])
    print(
        f"\nhosts up: {sum(host.state == 'up' for host in hosts)} of {len(hosts)}, "
        f"slots free: {sum(host.free for host in hosts)} of {sum(host.slots for host in hosts)}, "
        f"sessions: {len(sessions)}"
    )
    for host in hosts:
        if host.problem:
            print(printable(f"{host.host}: {host.problem}"))
        if host.saved.disk_problem:
            print(printable(f"{host.host}: durable saves fail, since {host.saved.disk_problem}"))
        if count := host.saved.short_values:
            print(printable(f"{host.host}: {count} saved values lack a copy. {host.saved.problem}"))
        if count := host.saved.broken_values:
            text = "saved values lack a copy of one part on any host that it can reach, and may be lost"
            print(printable(f"{host.host}: {count} {text}"))


def _print_members(members: list[MemberStatus]) -> None:
    _print_table(
        ("rank", "host", "state", "command", "quiet", "computed", "waited", "waiting in", "waiting for"),
        (
            (
                m.rank,
                m.host,
                m.state,
                m.command,
                *(f"{seconds:.1f} s" for seconds in (m.quiet_s, m.computing_s, m.waiting_s)),
                m.waiting_in,
                spans(m.waiting_for, ","),
            )
            for m in members
        ),
    )
    for text in dict.fromkeys(m.slow_host for m in members if m.slow_host):
        print(printable(f"\n{text}"))
    for m in members:
        if m.slowdown:
            print(printable(f"\nrank {m.rank} on {m.host} is {m.slowdown:.0%} slower than the others"))


def _print_service(sessions: list[SessionRow], fleet: Fleet) -> None:
    _print_table(
        ("session", "controller", "role", "version", "workers", "hosts"),
        ((s.generation, s.controller, s.role, s.version, s.workers, ",".join(s.ranks)) for s in sessions),
    )
    for host in fleet.hosts:
        if host.state == "unreachable":
            print(printable(f"{host.host} may have more, but could not be reached: {host.problem}"))


def _find(fleet: Fleet, wanted: str) -> list[SessionRow]:
    """A name, even an ended session's, comes before a part of an id, which a short name may well be."""
    running = [session for session in fleet.sessions if session.generation]
    found = [each for each in running if each.name == wanted]
    ended = [each for each in fleet.endings if each.name == wanted]
    silent = [each for each in fleet.hosts if each.state == "unreachable"]
    if not found and not ended and (not silent or len(wanted) >= TELLING_PART):
        found = [each for each in running if wanted in each.generation]
        ended = [each for each in fleet.endings if wanted in each.generation]
    last = "".join(f"session {each.generation} ended with {each.error}: {each.cause}" for each in ended[-1:])
    if not found and silent:
        problems = "".join(f"\n  {each.host}: {each.problem}" for each in silent)
        earlier = f"\nThe others know only that {last}" if last else ""
        doubt = f"0 running sessions match {wanted!r}, but it may run on a host that could not be reached:"
        raise ValueError(printable(doubt + problems + earlier))
    if not found and last:
        raise ValueError(printable(last))
    if len(found) != 1 and not (found and found[0].name == wanted):
        ids = "".join(f"\n  {session.generation}" for session in found)
        raise ValueError(printable(f"{len(found)} running sessions match {wanted!r}{ids}"))
    return sorted(found, key=lambda each: (each.role != "serving", each.role, each.generation))


def _stack(session: SessionRow, rank: int, secret: bytes) -> str:
    host = next((host for host, ranks in session.ranks.items() if rank in ranks), None)
    if not host:
        raise ValueError(
            f"no host that answered runs rank {rank} of this session of {session.workers} workers"
        )
    return str(Connector(host, secret).query(Hello("stack", session.generation, rank), _TEXT, _STACK_S))


def status(
    session: Annotated[
        str | None, typer.Argument(help="A session's or service's name, or any unique part of a generation.")
    ] = None,
    hosts: Hosts = None,
    stack: Annotated[
        list[int] | None, typer.Option(min=0, metavar="RANK", help="Also show this worker's Python stack.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Shows a fleet's hosts, sessions and endings; a service's sessions; or what one's workers are doing."""
    if stack and session is None:
        raise typer.BadParameter("name the session whose worker you mean", param_hint="--stack")
    secret = load_secret()
    fleet = query_fleet(addresses_in(hosts), secret)
    answered = any(row.state != "unreachable" for row in fleet.hosts)
    if session is None or not answered:
        _print_json(**msgspec.structs.asdict(fleet)) if as_json else _print_fleet(fleet)
        raise typer.Exit(0 if answered else 1)
    record = next((each for each in fleet.records if each.name == session), None)
    if record and not as_json:
        _print_records([record])
        print()
    elif record and not any(each.generation and each.name == session for each in fleet.sessions):
        _print_json(name=session, sessions=[], record=record)
    found, *others = sessions = _find(fleet, session)
    service = {"sessions": sessions, "record": record}
    if others and stack:
        ids = "".join(f"\n  {each.generation}" for each in sessions)
        raise ValueError(printable(f"--stack needs one session: give one of these in place of the name{ids}"))
    if others:
        return _print_json(name=session, **service) if as_json else _print_service(sessions, fleet)
    if not found.store:
        raise ValueError("the session is still starting: try again")
    members = Connector(found.store, secret).query(Hello("status", found.generation), STATUS, ANSWER_S)
    stacks = {rank: _stack(found, rank, secret) for rank in stack or ()}
    if as_json:
        return _print_json(**msgspec.structs.asdict(found), members=members, stacks=stacks, **service)
    if found.role:
        _print_service(sessions, fleet)
        print()
    print(printable(f"session {found.generation}, controller {found.controller}, store {found.store}\n"))
    _print_members(members)
    for rank, text in stacks.items():
        print(f"\nrank {rank}:\n{printable(text.rstrip())}")


def _print_json(**fields: Any) -> None:
    typer.echo(msgspec.json.encode(fields))
