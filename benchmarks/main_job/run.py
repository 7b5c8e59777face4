"""Runs the main job once: start, load, serve, lose a worker, lose a host. Prints each phase as JSON.

The agents are those of OARLOCK_HOSTS, with a host to spare, and with `--keep-mib` enough for their shards.
Run watch.py on every machine meanwhile, and give all the output to table.py.

    python benchmarks/main_job/run.py model.safetensors --workers 64 --shard-mib 2048 > job.jsonl
"""

import argparse
import itertools
import json
import os
import signal
import struct
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

import oarlock
from oarlock.bench import bare_tcp, meters, oarlock_tasks
from oarlock.bench.open_loop import WARM_UP_STEPS, Load, OpenLoop
from oarlock.bench.system import SessionSystem
from oarlock.bench.workload import MIB, check_ledgers, digest, require, shard, zipf_keys

TENSOR_BYTES = 64 * MIB
MARK_BYTES = 64 << 10
SEED = 0


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("checkpoint", type=Path, help="written if it is absent")
    add("--workers", type=int, default=64)
    add("--shard-mib", type=int, default=2048, help="a multiple of 64")
    add("--sparse", action="store_true", help="leave 99.9%% of the file as holes, if it would not fit")
    add("--duration", type=float, default=30, help="seconds of serving")
    add("--step-ms", type=float, default=Load.step_ms, help="raise it where the links cannot hold the load")
    add("--silence", action="store_true", help="end by stopping one host's processes, which stay stopped")
    return parser.parse_args()


def tensors(rank, args):
    """The name, size and seed of each of a rank's tensors. A seed of None stands for zeros."""
    for index in range(args.shard_mib * MIB // TENSOR_BYTES):
        seed = 2 * (rank * 1024 + index)
        yield f"{rank}.{index}.mark", MARK_BYTES, seed
        yield f"{rank}.{index}.bulk", TENSOR_BYTES - MARK_BYTES, None if args.sparse else seed + 1


def write_checkpoint(args):
    listed = [each for rank in range(args.workers) for each in tensors(rank, args)]
    ends = itertools.accumulate(size for _, size, _ in listed)
    header = {
        name: {"dtype": "U8", "shape": [size], "data_offsets": [end - size, end]}
        for (name, size, _), end in zip(listed, ends, strict=True)
    }
    text = json.dumps(header).encode()
    text += b" " * (-(len(text) + 8) % 4096)
    with args.checkpoint.open("wb") as file:
        file.write(struct.pack("<Q", len(text)) + text)
        for _, size, seed in listed:
            file.seek(size, os.SEEK_CUR) if seed is None else file.write(shard(size, seed).data)
        file.truncate()


def is_whole(weights, expected):
    """Compares every byte of this rank's tensors."""
    mine = expected[oarlock.rank()]
    return set(weights) == {name for name, _, _ in mine} and all(
        digest(weights[name]) == digest(np.zeros(size, "u1") if seed is None else shard(size, seed))
        for name, size, seed in mine
    )


def born_at():
    ticks = int(meters.process_tree(os.getpid())[os.getpid()][19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


def stop_host():
    others = set(meters.process_tree(meters.eldest_python())) - {os.getpid()}
    for pid in (*others, os.getpid()):
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGSTOP)


def timed_step(chain, spans, x):
    """Notes the step's rows, its length, and how long this thread ran in it."""
    start_s, ran_s = time.perf_counter(), time.thread_time()
    result = oarlock_tasks.step(chain, x)
    spans.append((len(x), time.perf_counter() - start_s, time.thread_time() - ran_s))
    return result


class Model(SessionSystem):
    def __init__(self, session, args):
        self.started_at = time.time()
        super().__init__(session, given_agents=True)
        rule = {f"{rank}.*": oarlock.Split(0, ranks=[rank]) for rank in range(args.workers)}
        self.weights = session.load_checkpoint(args.checkpoint, rule, keep=True)
        session.sync()
        self.loaded_at = time.time()
        self.chain, self.spans = session.call(oarlock_tasks.chain, True), session.call(list)
        self.hosts = [member.host for member in session.members]

    def step(self, stream, x, done):
        result = self.session.call(timed_step, self.chain, self.spans, x)
        result.fetch().add_done_callback(lambda future: self._finish(done, future))


def say(phase, start, end, **more):
    print(json.dumps({"phase": phase, "start": start, "end": end} | more), flush=True)


def next_model(supervisor, old, since, why, args):
    """Waits for a correct step from a session other than `old`, and reports the phases that led to it."""
    while True:
        with suppress(oarlock.SessionEnded), supervisor.use() as model:
            if model is not old:
                require(OpenLoop(model, Load(0, SEED)).back_to_back(0), "the first step failed")
                break
        time.sleep(0.001)
    served_at, session = time.time(), model.session
    born = dict(zip(model.hosts, session.call(born_at).gather(), strict=True))
    say(f"{why}: start", since, model.started_at, finished=born)
    say(f"{why}: load", model.started_at, model.loaded_at, hosts=list(born))
    say(f"{why}: first step", model.loaded_at, served_at, hosts=list(born))
    expected = [list(tensors(rank, args)) for rank in range(args.workers)]
    with session.busy(600):
        require(all(session.call(is_whole, model.weights, expected).gather()), "a shard was altered")
    return model


def serve(model, args):
    loop = OpenLoop(model, Load(args.duration, SEED, step_ms=args.step_ms))
    loop.back_to_back(0, WARM_UP_STEPS)
    model.session.send(list.clear, model.spans)
    start, waits_s, end = time.time(), loop.on_schedule(), time.time()
    keys = itertools.cycle(zipf_keys(SEED, 1 << 16))
    with model.session.busy(600):
        check_ledgers(model.ledgers(), itertools.islice(keys, loop.commands))
    spans = model.session.call(list, model.spans).gather()
    say("serve", start, end, hosts=model.hosts, waits_s=waits_s, spans=spans)


def main():
    args = parse()
    if not args.checkpoint.exists():
        write_checkpoint(args)
    hosts, since = os.environ["OARLOCK_HOSTS"].split(","), time.time()
    with oarlock.Supervisor(
        lambda s: Model(s, args), args.workers, hosts=hosts, patience_s=900
    ) as supervisor:
        model = next_model(supervisor, None, since, "cold", args)
        with model.session.busy(60):
            say("link", 0, 0, gb_per_s=bare_tcp.to_last_worker_gb_per_s(model.session))
        serve(model, args)
        faults = {"worker killed": (signal.raise_signal, signal.SIGKILL)}
        for why, call in (faults | ({"host silent": (stop_host,)} if args.silence else {})).items():
            since = time.time()
            model.session.on(args.workers - 1).send(*call)
            model = next_model(supervisor, model, since, why, args)


if __name__ == "__main__":
    main()
