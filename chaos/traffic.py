"""The controller's load on one generation: a thread for each client, which records its calls."""

import collections
import contextlib
import ctypes
import itertools
import math
import random
import threading
import time

import numpy as np

import oarlock
from chaos import work, worker
from chaos.conductor_client import tell
from chaos.record import Recorder, Retainer, digest

KEPT_BYTES = 6 << 20
KEPT_SALTS = range(4)
CHECKPOINT = "/proc/self/cwd/model.safetensors"
"""Each host's workers have a directory of their own, so this one path names each host's own copy."""


class Client:
    def __init__(self, traffic, index, stream):
        self.index, self.stream_index, self.stream = index, stream, traffic.streams[stream]
        self.rng = random.Random(f"{traffic.plan['seed']}/{traffic.epoch}/{index}")
        self.number, self.fetches = 0, collections.deque()

    def tag(self):
        self.number += 1
        return self.index, self.stream_index, self.number


class Traffic:
    def __init__(self, folder, epoch, plan):
        self.folder, self.epoch, self.plan = folder, epoch, plan
        self.faults = [fault for fault in plan["faults"] if epoch == 0]
        self._has_queue_hang = any(fault["how"] == "queue" for fault in self.faults)
        self._has_raise = any(fault["kind"] == "raise" for fault in self.faults)
        self.recorder = Recorder(folder, f"{epoch}-controller")
        self.stop, self.failed = threading.Event(), threading.Event()
        self.session, self._threads, self._old_ref = None, [], None
        self._fetched, self._versions = Retainer(self.recorder, "fetched array"), itertools.count(1)
        self._requests = itertools.count()

    def start(self, make_session, **fields):
        """Raises what starting the session or its workers' first command does."""
        with self.recorder.call("start", **fields) as outcome:
            self.session = session = make_session()
            outcome["hosts"] = hosts = [member.host for member in session.members]
        tell("started", epoch=self.epoch, pids=[member.pid for member in session.members], hosts=hosts)
        self.size = len(hosts)
        if self.plan["listen"]:
            threading.Thread(
                target=work.await_ending, args=[self.recorder, session.store], daemon=True
            ).start()
        with self.recorder.call("set-up"):
            self.streams = [session, *(session.stream() for _ in range(self.plan["streams"] - 1))]
            self._old_ref = session.call(worker.begin, self.folder, self.epoch, self.plan, self.faults)
            self._old_ref.gather()

    def run(self):
        """Starts the clients, which go on until `stop` is set or a call fails."""
        rng, streams = random.Random(self.plan["seed"]), range(len(self.streams))
        periods_s = {self._small_commands: 0.005, self._large_sum: 0.3, self._exchange: 0.1, self._push: 0.2}
        periods_s |= {
            self._swap: 0.25,
            self._ask_workers: 0.05,
            self._ask_store: 0.01,
            self._store_client: 0.01,
        }
        clients = [(self._step, 1 / self.plan["steps_per_s"], stream) for stream in streams]
        if self.plan["sparse"]:  # Steps alone, so that no other traffic can expose a fault for the runtime.
            periods_s = {}
        if self._has_queue_hang:
            clients, periods_s = [], {self._small_commands: 0.005}
        clients += [(action, period_s, rng.choice(streams)) for action, period_s in periods_s.items()]
        if periods_s and self.plan["depth"]:
            self._burst_stream = self.session.stream(depth=self.plan["depth"])
            clients.append((self._burst, 0.1, 0))
        if any(fault["how"] in ("unwaited", "session-busy") for fault in self.faults):
            self._extra_stream = self.session.stream()
            clients.append((self._visit, 0.1, 0))
        if any(fault["how"] == "gil" and fault["target"] == "controller" for fault in self.faults):
            clients.append((self._hold_gil, 0.5, 0))
        if self.plan["sparse"] and any(fault["kind"] == "restart" for fault in self.faults):
            self.streams.append(self.session.stream())
            clients.append((self._queue_up, 60, len(self.streams) - 1))
        self._began = time.monotonic()
        self._own_store = None
        for index, (action, period_s, stream) in enumerate(clients):
            arguments = action, period_s, Client(self, index, stream)
            self._threads.append(threading.Thread(target=self._repeat, args=arguments, name=action.__name__))
            self._threads[-1].start()
        tell("running", epoch=self.epoch)

    def _repeat(self, action, period_s, client):
        least = 7 if self.plan["donor"] and self.faults and action == self._push else 0  # Each source, twice.
        try:
            while True:
                due = time.monotonic() + period_s
                action(client)
                if self.stop.wait(due - time.monotonic()) and client.number >= least:
                    break
            with self.recorder.call("sync", client=client.index, number=client.number):
                client.stream.sync()
        except Exception as error:
            if not isinstance(error, oarlock.OarlockError):
                self.recorder.write("unexpected", text=f"{action.__name__}: {error!r}")
            self.failed.set()
            self.stop.set()

    @property
    def is_running(self):
        return any(thread.is_alive() for thread in self._threads)

    def finish(self):
        self.stop.set()
        for thread in self._threads:
            thread.join()
        if self._threads and self._own_store:
            self._own_store.close()

    def close(self):
        with contextlib.suppress(oarlock.OarlockError), self.recorder.call("close"):
            self.session.close()

    def await_ending(self):
        """After a command's error, the ending that it leads to may be yet to come."""
        with contextlib.suppress(oarlock.OarlockError):
            work.await_ending(self.recorder, self.session.store)

    def probe(self):
        """Tries each thing that an ended generation must refuse."""
        session = self.session

        def join():
            address, generation = session.store.address, session.generation
            with oarlock.Store(address, generation=generation, timeout_s=0.3) as store:
                store.add("chaos/late", 1)

        for what, attempt in {
            "a command": lambda: session.send(abs, 0),
            "a command on another stream": lambda: getattr(self, "streams", [session])[-1].send(abs, 0),
            "a push": lambda: session.put(np.zeros(1 << 20)),
            "a store write": lambda: session.store.set("chaos/late", b""),
        }.items():
            self._probe(what, attempt)
        self._join = join

    def probe_from(self, successor):
        if self._old_ref:
            self._probe("an old ref", lambda: successor.session.call(id, self._old_ref).get())
            self._probe("a new store client", self._join)

    def _probe(self, what, attempt):
        try:
            attempt()
        except (oarlock.OarlockError, ValueError):
            self.recorder.write("probe", what=what, refused=True)
        else:
            self.recorder.write("probe", what=what, refused=False)

    # The clients.

    def _small_commands(self, client):
        """Holds the rate, with at most a second's worth unfinished, and slips in commands for a few ranks."""
        rate, stream = self.plan["commands_per_s"], client.stream
        owed = min(int((time.monotonic() - self._began) * rate) - client.number, rate // 10)
        with self.recorder.call("send", client=client.index) as outcome:
            before = client.number
            for _ in range(owed):
                stream.send(worker.count, *client.tag())
            outcome["number"] = client.number
            if before * 10 // rate != client.number * 10 // rate:
                ranks = client.rng.sample(range(self.size), client.rng.randint(1, min(self.size, 3)))
                self.recorder.write("aside", after=client.number, ranks=ranks)
                stream.on(ranks).send(worker.aside, client.index, client.number)
                if self._has_queue_hang:
                    stream.send(worker.visit, "queue")
                client.fetches.append(stream.call(abs, 0).fetch())
            if len(client.fetches) > 10:
                client.fetches.popleft().result()

    def _step(self, client):
        job = dict(large=False, dtype="bfloat16", op="sum", rounds=4, batch=client.rng.choice([1, 1, 2, 8]))
        self._reduce(client, job | dict(length=job["batch"] * 4096))

    def _large_sum(self, client):
        dtype = client.rng.choice(sorted(work.DTYPES))
        op = client.rng.choice(["sum", "max", "min"] + ["avg"] * (dtype != "int64"))
        size_bytes = int(2 ** client.rng.uniform(19, 24 if self.size <= 8 else 21))
        length = size_bytes // np.dtype(work.DTYPES[dtype]).itemsize
        self._reduce(client, dict(large=True, dtype=dtype, op=op, rounds=1, batch=1, length=length))

    def _reduce(self, client, job):
        tag, job["salt"] = client.tag(), client.rng.getrandbits(31)
        planted = {fault["how"]: fault["rank"] for fault in self.faults}
        rank = planted.get("pickling", client.rng.randrange(self.size))
        extra = [worker.Pickled(client.stream_index)] if "unpickling" in planted else []
        with self.recorder.call("reduce", tag=tag, job=job) as outcome:
            ref = client.stream.call(worker.reduce, tag, job, work.opening(job), *extra)
            self.recorder.write("issued", tag=tag)
            if "pickling" in planted and not self.plan["sparse"]:
                # Every other client of this stream may be blocked, and then no worker would wait.
                reply = ref.fetch(rank)
                client.stream.send(oarlock.barrier)
                result = reply.result()
            else:
                result = ref.get(rank)
            outcome["digest"] = digest(result)
        if not job["large"] and client.index == 0:
            self._fetched.hold(result)

    def _exchange(self, client):
        rng, tag = client.rng, client.tag()
        ranks = sorted(rng.sample(range(self.size), rng.randint(2, min(self.size, 8))))
        job = dict(verb=rng.choice(work.VERBS), ranks=ranks, root=rng.choice(ranks), rounds=0)
        job.update(length=int(2 ** rng.uniform(0, 15)), salt=rng.getrandbits(31))
        with self.recorder.call("exchange", tag=tag, job=job):
            # After a command has raised, only a step's messages are allowed without `recover`.
            needs_step = self._has_raise and job["verb"] == "pipeline"
            with client.stream.step() if needs_step else contextlib.nullcontext():
                ref = client.stream.call(worker.exchange, tag, job)
            ref.get()

    def _push(self, client):
        """Pushes on any stream, uses the ref on this client's, and fetches one worker's value back."""
        rng, tag, source = client.rng, client.tag(), client.rng.choice(self.streams)
        forms = ["checkpoint", "kept", "kept", "spread"] if self.plan["donor"] else []
        form = forms[tag[2] % 4 - 1] if forms else rng.choice(["put", "scatter", "argument", "kept"])
        size_bytes = int(2 ** rng.uniform(0, 24 if self.size <= 8 else 21)) - 1
        if form == "scatter":
            values = [work.shard(rng.random(), size_bytes // 4) for _ in range(self.size)]
        elif form == "checkpoint":
            parts = {name: np.array_split(x, self.size) for name, x in work.checkpoint("current").items()}
            values = [{name: parts[name][rank] for name in parts} for rank in range(self.size)]
        elif form == "kept":
            values = [work.shard(rng.choice(KEPT_SALTS), KEPT_BYTES if self.size <= 16 else 1 << 20)]
        elif form == "spread":  # New bytes, which hosts pass on.
            form = "kept" if self.size < 8 else "put"
            values = [work.shard(rng.random(), KEPT_BYTES if self.size < 8 else (264 << 20) // self.size)]
        else:
            values = [work.shard(rng.random(), size_bytes)]
        digests, rank = list(map(digest, values)), rng.randrange(self.size)
        with self.recorder.call("push", tag=tag, form=form, digests=digests, rank=rank) as outcome:
            if form == "scatter":
                value = source.scatter(values, keep=rng.random() < 0.3)
            elif form == "checkpoint":
                value = source.load_checkpoint(CHECKPOINT, {"*": 0}, keep=rng.random() < 0.3)
            else:
                value = values[0] if form == "argument" else source.put(values[0], keep=form == "kept")
            ref = client.stream.call(worker.receive, tag, value)
            if form != "checkpoint":
                values[0][:] = 0  # The caller may reuse its buffers at once.
            outcome["digest"] = digest(ref.get(rank))

    def _swap(self, client):
        version, first, second = next(self._versions), client.tag(), client.tag()
        weights = work.shard(version, int(2 ** client.rng.uniform(10, 21)))
        with self.recorder.call("swap", tag=second, version=version, digests=[digest(weights)]):
            ref = client.stream.put(weights)
            with self.session.exclusive():
                client.stream.send(worker.unload, first)
                done = client.stream.call(worker.load, second, version, ref)
            self.recorder.write("swapped", version=version)
            done.get()

    def _burst(self, client):
        """More steps than fit at once. Each has a part for a few ranks, and then one for all."""
        rng, stream, futures = client.rng, self._burst_stream, {}
        with self.recorder.call("burst"):
            for number in itertools.islice(self._requests, 12):
                ranks = rng.sample(range(self.size), rng.randint(1, min(self.size, 3)))
                self.recorder.write("request", number=number, ranks=ranks)
                with stream.step(), stream.deadline(rng.choice([0, 0.005, 0.02, math.inf])):
                    stream.on(ranks).send(worker.serve, number, 0)
                    futures[number] = stream.call(worker.serve, number, 1).fetch()
            for number in rng.sample(sorted(futures), 4):
                if futures[number].cancel():
                    self.recorder.write("withdrawn", number=number)
                    del futures[number]
                time.sleep(rng.random() / 500)
            for number, future in futures.items():
                try:
                    future.result()
                except oarlock.Expired:
                    self.recorder.write("withdrawn", number=number)
                else:
                    self.recorder.write("answered", number=number)

    def _ask_workers(self, client):
        tag, ranks = client.tag(), client.rng.sample(range(self.size), min(self.size, 4))
        with self.recorder.call("ask", tag=tag, ranks=ranks):
            client.stream.call(worker.ask_store, tag, ranks).get()

    def _ask_store(self, client):
        work.ask_store(self.recorder, self.session.store, f"session/{client.rng.random()}")

    def _store_client(self, client):
        """A client of its own, which is no member, so the proxy can treat its connections badly."""
        if any(fault["kind"] == "flaky" for fault in self.faults):
            address, generation = self.session.store.address, self.session.generation
            self._own_store = self._own_store or oarlock.Store(address, generation=generation)
            work.ask_store(self.recorder, self._own_store, f"client/{client.rng.random()}")

    def _queue_up(self, client):
        """Ten seconds of work, which old workers could go on with after a restart."""
        with self.recorder.call("queue"):
            for _ in range(1000):
                client.stream.send(worker.nap, client.tag())

    def _hold_gil(self, client):
        fault = self.faults[0]
        if time.monotonic() - self._began > fault["after_s"] and tell("point", index=0, delay_s=0):
            ctypes.PyDLL(None).sleep(fault["length_s"])

    def _visit(self, client):
        for fault in self.faults:
            with self.recorder.call("visit"):
                if fault["how"] == "unwaited":
                    self._extra_stream.on(fault["rank"]).call(worker.visit, "unwaited").get()
                elif fault["how"] == "session-busy":
                    with self.session.busy(fault["length_s"] + 5):
                        ref = client.stream.call(worker.visit, "session-busy")
                    ref.get()
