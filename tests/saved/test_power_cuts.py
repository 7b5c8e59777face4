"""An agent loses power at each of its writes and syncs in turn, and another starts on what is left."""

import json
import math
import os
import shutil
import time
from dataclasses import dataclass

import pytest

import oarlock
from tests.saved.agents import PATIENCE_S, faulty_disk
from tests.saved.values import SMALL, save
from tests.support.fleet import cli
from tests.support.sessions import run

# It needs no sessions, and so judges a cut in a few milliseconds.
JUDGE = """
import json, os, sys
from oarlock._host.hold_server import HoldServer
from oarlock._host.state import catch_up
from oarlock._host.state.folder import Folder, Location
from oarlock._io.loop import Loop
from oarlock._protocol.shard_cache import CHUNK_BYTES, digest_of, name_of

def name(entry):
    data = os.pread(entry.fd, entry.size_bytes, entry.start)
    return name_of([digest_of([data[at : at + CHUNK_BYTES]]) for at in range(0, len(data), CHUNK_BYTES)])

catch_up.ALONE_S = 0
for cut in sys.argv[1:]:
    if not os.fork():
        server = HoldServer(loop := Loop(), b"", 1 << 30, set, folder=Folder(loop, Location(cut), bool))
        assert not server.folder.open_now(True)
        loop.every(0.002, lambda: server.catch_up.count or loop.stop())
        loop.run()
        assert not server.folder.problem
        holds = server.holds.by_id.items()
        held = {save: [name(each.entry) for each in hold.parts.values()] for save, hold in holds}
        print(json.dumps([held, [*server.holds.lasting_releases]]), flush=True)
        os._exit(0)
    assert not os.wait()[1]
"""


@dataclass
class Life:
    saved: oarlock.Saved
    confirmed_ns: int
    releasing_ns: float = math.inf
    released_ns: float = math.inf

    def release(self):
        self.releasing_ns = time.monotonic_ns()
        assert self.saved.release().result(PATIENCE_S)
        self.released_ns = time.monotonic_ns()


@pytest.mark.parametrize("role", ["saver", "copier"])
def test_no_loss_of_power_undoes_a_save_or_a_release(agents, tmp_path, role):
    (tmp_path / "cuts").mkdir()
    seed = os.environ.get("OARLOCK_SEEDS", role)
    (faulty,), (other,), lives = agents.add(1, **faulty_disk(tmp_path), DISK_SEED=seed), agents.add(1), []
    with oarlock.Session(1, hosts=[faulty, other] if role == "saver" else [other, faulty]) as session:
        assert (session.members[0].host == faulty) == (role == "saver")
        for number, size_bytes in [
            (1, SMALL),
            (2, (2 << 20) + 5000),
            (1, SMALL),
            (3, 70_000),
            (2, (2 << 20) + 5000),
        ]:
            lives.append(Life(save(session, number, size_bytes), time.monotonic_ns()))
            if len(lives) > 2:
                lives[-3].release()
    cli("drain", faulty, "--undo", check=True)  # Its writes give a cut that follows all those.
    agents.kill(faulty, other)
    cuts = sorted((tmp_path / "cuts").iterdir())[:-1]
    assert len(cuts) > 60 and int(cuts[-1].name.split("-")[0]) > lives[-3].released_ns
    for cut, line in zip(cuts, run(JUDGE, *cuts).splitlines(), strict=True):
        (held, released), cut_ns = json.loads(line), int(cut.name.split("-")[0])
        for life in lives:
            save_id, names = life.saved._terms.id, [*life.saved._places]
            assert held.get(save_id, names) == names, f"{cut.name} has wrong bytes"
            assert save_id in held or not life.confirmed_ns < cut_ns < life.releasing_ns, (
                f"{cut.name} lost a save"
            )
            assert cut_ns < life.released_ns or save_id in {*released} - {*held}, f"{cut.name} lost a release"
    shutil.rmtree(tmp_path / "cuts")
