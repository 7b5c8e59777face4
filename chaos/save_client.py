"""The program of a `save` run. If it is killed, its successor has only the `Saved`s that it had written down.

Workers keep one array each and overwrite it between saves, so a late or stale copy has other bytes.
"""

import contextlib
import pickle
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np

import oarlock
from chaos.census import label
from chaos.conductor_client import tell
from chaos.record import Recorder, digest
from oarlock._controller.saved.restore import Restore
from oarlock._io.callers import Callers
from oarlock._protocol import holds

BUGS = {"older_value": "exactness", "single_copy": "durability", "release_forgotten": "leaks"}
"""Each with the check that must catch it."""
LONG_LIFE_S, KEPT_LIFE_S, PATIENCE_S = 3600, 6, 60


def content(version, size_bytes, rank):
    noise = np.random.default_rng([version, rank]).bytes(size_bytes)
    return np.frombuffer(label(version, rank) + noise, np.uint8, size_bytes)


def overwrite(array, version):
    array[:] = content(version, array.size, oarlock.rank())


class Program:
    def __init__(self, folder, number, plan, hosts, hosts_file=None):
        self.hosts_file = hosts_file
        self.plan, self.hosts, self.recorder = plan, hosts, Recorder(folder, f"saver{number}")
        self.files, self.version = folder / "files", 1000 * number
        self.files.mkdir(exist_ok=True)
        self.sessions, self.staged, self.holders = {}, None, []

    def reach(self, stage, *hosts):
        """Lets the conductor strike, if the call under way is the one that is to meet faults."""
        if members := self.staged:
            hosts = hosts or [*self.holders, *self.holders, *(each.host for each in members[:1])]
            tell("stage", stage=stage, hosts=hosts, workers=[each.pid for each in members])

    def watch_stages(self):
        """The public API does not show them."""
        ask, adopt, confirmed = Callers.ask, Restore.adopt, set()

        def ask_at(stages, callers, host, *rest):
            for stage in stages:
                self.reach(stage, host)
            return ask(callers, host, *rest)

        def asking(callers, host, secret, request, on_answer):
            arguments = callers, host, secret, request, on_answer
            if isinstance(request, holds.Keep):
                return ask_at(["spread", "copy"] if request.source else ["keep"], *arguments)
            if not isinstance(request, holds.Confirm):
                return ask(*arguments)
            if request.id in confirmed:
                return callers._loop.after(0.05, partial(ask_at, ["half-confirmed"], *arguments))
            confirmed.add(request.id)
            return ask_at(["confirm"], *arguments)

        Callers.ask, Restore.adopt = asking, lambda restore: self.reach("adopt") or adopt(restore)

    def session(self, role, avoided=()):
        hosts = self.hosts_file or [host for host in self.hosts if host not in avoided]
        overdue_s = time.monotonic() + PATIENCE_S
        while role not in self.sessions or self.sessions[role].ending:
            self.close(role)
            try:
                self.sessions[role] = oarlock.Session(self.plan["workers"], hosts=hosts)
            except oarlock.OarlockError:
                if time.monotonic() > overdue_s:
                    raise
                time.sleep(0.5)
        return self.sessions[role]

    def close(self, *roles):
        for role in self.sessions.keys() & roles:
            with contextlib.suppress(oarlock.SessionEnded):
                self.sessions.pop(role).close()

    @contextlib.contextmanager
    def call(self, name, session, is_staged, **fields):
        members = session.members
        fields |= dict(hosts=[each.host for each in members], pids=[each.pid for each in members])
        self.staged = members if is_staged else None
        with contextlib.suppress(Exception), self.recorder.call(name, **fields) as outcome:
            yield outcome
        self.staged, self.holders = None, []
        tell("census")

    def save(self, array, ttl_s, is_staged=False):
        session, plan = self.sessions["saver"], self.plan
        self.version = version = self.version + 2
        digests = [digest(content(version, plan["size_bytes"], rank)) for rank in range(plan["workers"])]
        with self.call("save", session, is_staged, version=version, ttl_s=ttl_s, digests=digests) as outcome:
            session.send(overwrite, array, version)
            future = session.save(array, 1 if plan["bug"] == "single_copy" else plan["copies"], ttl_s=ttl_s)
            self.reach("offer")
            session.send(overwrite, array, version + 1)
            saved = future.result(PATIENCE_S)
            outcome["holders"] = saved.hosts
            (draft := self.files / "draft").write_bytes(pickle.dumps(saved))
            draft.rename(self.files / f"{version}.saved")
        return version

    def handles(self):
        return {
            int(path.stem): pickle.loads(path.read_bytes()) for path in sorted(self.files.glob("*.saved"))
        }

    def restore(self, version, is_staged=False):
        """Returns whether its session has lived to see the outcome."""
        session, handles = self.session("reader"), self.handles()
        saved = handles[min(handles) if self.plan["bug"] == "older_value" else version]
        with self.call("restore", session, is_staged, version=version) as outcome:
            self.holders = saved.hosts
            self.reach("search")
            self.reach("read")
            ref = session.restore(saved)
            outcome["digests"] = session.call(digest, ref).gather(PATIENCE_S)
        return not session.ending

    def release(self, version, is_staged=False):
        saved = self.handles()[version]
        with self.call("release", self.session("reader"), is_staged, version=version) as outcome:
            tell("census")
            self.reach("release", *saved.hosts)
            if self.plan["bug"] != "release_forgotten":
                outcome["was_whole"] = saved.release().result(PATIENCE_S)

    def restore_all(self):
        for version in self.handles():
            if not any(self.restore(version) for _ in range(4)):
                raise RuntimeError("one session after another has ended")
        self.close("saver", "reader")

    def play_round(self):
        # A reader that had a copy on its own host would map it, and so have no stage of reading.
        saver = self.session("saver", avoided=[each.host for each in self.session("reader").members])
        array = saver.call(np.zeros, self.plan["size_bytes"], np.uint8)
        _, released = self.save(array, LONG_LIFE_S), self.save(array, LONG_LIFE_S)
        version = self.save(array, self.plan["ttl_s"], is_staged=True)
        if saved := self.handles().get(version):
            tell("stage", stage="confirmed", hosts=saved.hosts, workers=[each.pid for each in saver.members])
            self.restore(version, is_staged=True)
        if released in self.handles():
            self.release(released, is_staged=True)
        self.close("saver")

    @contextlib.contextmanager
    def keeping(self):
        """A supervisor keeps a value that nobody else restores, and that its saver has released."""
        with oarlock.Supervisor(
            lambda each: each, self.plan["workers"], hosts=self.hosts_file, on_failure=bool
        ) as supervisor:
            with supervisor.use():
                pass
            array = self.session("saver").call(np.zeros, self.plan["size_bytes"], np.uint8)
            version = self.save(array, KEPT_LIFE_S)
            saved = self.handles()[version]
            (self.files / f"{version}.saved").unlink()
            supervisor.update(lambda session: session.restore(saved))
            saved.release()
            with self.recorder.call("keep", version=version):
                yield

    def run(self):
        self.restore_all()
        with self.keeping() if self.hosts_file else contextlib.nullcontext():
            while tell("next_round"):
                self.play_round()
                self.restore_all()
            self.restore_all()
        for version, saved in self.handles().items():
            if saved._terms.ttl_s == LONG_LIFE_S:  # The others are left to expire.
                self.release(version)
        self.close("reader")


if __name__ == "__main__":
    program = Program(Path(sys.argv[1]), int(sys.argv[2]), **tell("plan"))
    program.watch_stages()
    program.run()
