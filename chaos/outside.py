"""Traffic on real hosts, restarted after every ending, while someone else injects the faults.

Workers write their records on their own hosts, and a last session on each host reads them back. A host that
is gone by then has no records, and its workers' requests count as unanswered.
"""

import contextlib
import faulthandler
import functools
import itertools
import os
import secrets
import shutil
import tempfile
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

import oarlock
from chaos import processes, runs
from chaos.checks import facts, timing
from chaos.promises import verdict
from chaos.record import History, Recorder
from chaos.traffic import Traffic, start

LOAD = dict(rounds=4, commands_per_s=1000, large_bytes=1 << 20)
SHORT_HANDED_S = 15  # How soon a session that lacks hosts makes way for another try at all of them.
HUNG_S = 180


def _alone_on(host):
    return oarlock.Session(1, hosts=[host], placement_timeout_s=1)


def _reachable(hosts):
    def answers(host):
        with contextlib.suppress(oarlock.OarlockError), _alone_on(host):
            return True
        return False

    with ThreadPoolExecutor(len(hosts)) as pool:
        return list(itertools.compress(hosts, pool.map(answers, hosts)))


def _read_records(folder, ranks):
    """Runs on a host. Gives its record files, and the names of those whose writers still run."""
    running = {(process.pid, process.name) for process in processes.alive()}
    files, left = {}, []
    for path in Path(folder).glob("*.jsonl"):
        if path.stem in ranks and (data := path.read_bytes()):
            files[path.name] = zlib.compress(data, 1)
            pid = msgspec.json.decode(data.partition(b"\n")[0])["pid"]
            if (pid, f"oarlock-{path.stem.split('-')[1]}") in running and pid != os.getpid():
                left.append(path.stem)
    return files, left


def _collect(host, remote, folder, recorder, patience_s):
    generations = History(folder).generations
    ranks = {f"{g.epoch}-rank{rank}" for g in generations for rank, at in enumerate(g.hosts) if at == host}
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline:
        with contextlib.suppress(oarlock.OarlockError), _alone_on(host) as session:
            files, left = session.call(_read_records, remote, ranks).get()
            if left:
                time.sleep(timing.BOUND_S)
                files, left = session.call(_read_records, remote, ranks).get()
            for name, data in files.items():
                (folder / Path(name).name).write_bytes(zlib.decompress(data))
                session.send(os.remove, f"{remote}/{name}")
            for name in left:
                recorder.write("leftover", what=f"process {name} on {host}")
            return f"{host}: {len(files)} of {len(ranks)} records"
        time.sleep(1)
    return f"{host}: out of reach, so its {len(ranks)} records are absent"


def _drive(hosts, workers, transport, deadline, seed, folder, remote):
    began, usable, old = time.monotonic(), hosts, None
    for epoch in itertools.count():
        if time.monotonic() > deadline:
            break
        faulthandler.dump_traceback_later(max(deadline - time.monotonic(), 0) + HUNG_S, exit=True)
        recorder = Recorder(folder, f"{epoch}-controller")
        size = workers * len(usable) // len(hosts)
        begin = functools.partial(
            oarlock.Session, size, hosts=usable, transport=transport, placement_timeout_s=2
        )
        restart = old and old.failed and old.size == size == workers
        layout = old.layout if restart else None
        session = start(recorder, old.session.restart if restart else begin, transport, layout)
        if old and session:
            old.probe_from(session)
        elif old:
            old.close()
        old = None
        if session is None:
            usable = _reachable(hosts) or hosts
            print(f"{time.monotonic() - began:6.1f} s  no start; {len(usable)} hosts to try", flush=True)
            time.sleep(0.5)
            continue
        print(f"{time.monotonic() - began:6.1f} s  generation {epoch} has {size} workers", flush=True)
        old = Traffic(session, recorder, LOAD, seed + epoch, layout)
        old.begin(remote, epoch, [], True)
        remaining_s = deadline - time.monotonic()
        old.stop.wait(remaining_s if usable == hosts else min(remaining_s, SHORT_HANDED_S))
        old.finish()
        if not old.failed or usable != hosts:
            old.close()
            usable = hosts if time.monotonic() > deadline else _reachable(hosts) or hosts
        old.probe()
        errors = facts.errors(History(folder).generations[-1].controller)
        ending = "{type}: {text}".format(**errors[0]["error"]) if errors else "closed"
        print(f"{time.monotonic() - began:6.1f} s  generation {epoch} {ending}", flush=True)
    if old:
        old.close()
    faulthandler.cancel_dump_traceback_later()


def _show(history):
    print("\nSeconds from each process's last finished reduction to its error or exit, on its own clock:")
    for generation in history.generations:
        if delays := sorted(timing.delays(history, generation).values()):
            cause = facts.errors(generation.controller)[0]["error"]["type"]
            spread = f"{delays[0]:.2f} to {delays[-1]:.2f}"
            print(f"  generation {generation.epoch}: {cause}, {len(delays)} processes, {spread}")
    for generation in history.generations:
        jumps = {}
        for rank, log in generation.workers.items():
            offsets = [tick["wall"] - tick["t"] for tick in log.events("tick")]
            for before, after in itertools.pairwise(offsets):
                if abs(after - before) > 60:
                    jumps[generation.hosts[rank]] = after - before
        for host, jump_s in jumps.items():
            print(f"The wall clock of {host} jumped by {jump_s:+.0f} s in generation {generation.epoch}.")


def run(hosts, workers, transport, duration_s, patience_s, seed, records):
    """Blocks for `duration_s`, and then to collect and check. True if every promise held."""
    folder = records / "hosts"
    shutil.rmtree(folder, ignore_errors=True)
    remote = f"{tempfile.gettempdir()}/oarlock-chaos-{secrets.token_hex(8)}"
    recorder = Recorder(folder, "conductor")
    recorder.write("run", one_clock=False)
    threading.Thread(target=recorder.tick, daemon=True).start()
    print(f"TLS is {'on' if os.environ.get('OARLOCK_TLS') else 'off'}. Records: {folder}", flush=True)
    _drive(hosts, workers, transport, time.monotonic() + duration_s, seed, folder, remote)
    with ThreadPoolExecutor(len(hosts)) as pool:
        print(*pool.map(lambda host: _collect(host, remote, folder, recorder, patience_s), hosts), sep="\n")
    history = History(folder)
    found = verdict(history)
    _show(history)
    runs.show_checked(found["checked"])
    runs.show_violations(found)
    print("FAILED" if found["violations"] else "Every promise held.")
    return not found["violations"]
