"""What earlier releases stored, and a way to give it to today's agents.

`format1/` has what 0.7.0 stored under Python 3.11: for each function of `stored_script.py`, the pickled
`Saved` and the parts of two ranks. `format2/` has those of 0.8.0, also for `stored_program.py`.
Those files must never change. To record another format, run
`python -m tests.saved.stored FOLDER NAME...` with its release.
"""

import itertools
import pickle
import re
import sys
import textwrap
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import oarlock
from oarlock._protocol.shard_cache import digest_of
from tests.saved.values import files_of
from tests.support.sessions import run

_HERE = Path(__file__).parent
_HOST, _ID = re.compile(rb"127\.0\.0\.1:\d{5}"), re.compile(rb"(?<=\x8c\x20)[0-9a-f]{32}")


def in_script(program, *arguments):
    """Runs a program below the definitions of `stored_script.py`."""
    return run((_HERE / "stored_script.py").read_text() + textwrap.dedent(program), *arguments)


def handle_of(name, number=1):
    return (_HERE / f"format{number}" / f"{name}.handle").read_bytes()


def parts_of(name, number=1):
    return [(_HERE / f"format{number}" / f"{name}.{rank}").read_bytes() for rank in (0, 1)]


def _verbatim(writer, data):
    return SimpleNamespace(size_bytes=len(data), whole=lambda: data)


def _store_verbatim():
    (patch := mock.patch("oarlock._codec.stored.Writer.part", _verbatim)).start()
    return patch


def save_bytes(session, parts):
    """A save whose parts are exactly those bytes."""
    savers = session.on(range(len(parts)))
    patch = savers.call(_store_verbatim)
    saved = savers.save(savers.scatter(parts), copies=1).result(60)
    savers.call(lambda each: each.stop(), patch).gather(60)
    return saved


def plant(session, name, number=1):
    """Has the session's one host hold a stored value. Its handle gets only a new id and a new port."""
    saved = save_bytes(session, parts_of(name, number))
    handle = _HOST.sub(saved.hosts[0].encode(), handle_of(name, number))
    return pickle.loads(_ID.sub(saved._terms.id.encode(), handle, count=1))


def record(folder, make, axis):
    with oarlock.local_fleet(1, 2) as fleet, oarlock.Session(2, hosts=fleet.hosts, name="stored") as session:
        value = session.call(lambda: make(oarlock.rank(), 2))
        saved = session.save(value, copies=1, axis=axis).result(120)
        Path(folder, f"{make.__name__}.handle").write_bytes(pickle.dumps(saved))
        with open(files_of(fleet.pids[0])[0], "rb") as file:
            held = file.read(1 << 20)
        for (rank, part), at in itertools.product(enumerate(saved._parts), range(0, len(held), 4096)):
            if digest_of([data := held[at : at + part.size_bytes]]) == part.digests:
                Path(folder, f"{make.__name__}.{rank}").write_bytes(data)


if __name__ == "__main__":
    recorder = """
        import sys
        from tests.saved.stored import record
        for name in sys.argv[2:]:
            record(sys.argv[1], globals()[name], AXES.get(name))
    """
    in_script(recorder, *sys.argv[1:])
