"""The controller's side of one generation: several threads of traffic, with every call recorded.

A command takes its number and is issued under one lock, so the numbers give the order of issue.
"""

import collections
import contextlib
import itertools
import operator
import os
import random
import threading
import time
import traceback

import cloudpickle
import numpy as np
from numpy.random import default_rng  # Now, because NumPy's lazy import of it is not safe among threads.

import chaos
import oarlock
from chaos import chains, work
from chaos.member import Member, dispatch_aside
from chaos.record import Hoard, digest

cloudpickle.register_pickle_by_value(chaos)  # Other hosts need no copy of the checker.

STEP_S = 0.04
BURST_S = 0.01
STRAY_FRAMES = 8
KEPT_BYTES = (1 << 20) + 13
CHAIN_BYTES = 6 << 20
FLOOD_BYTES = 1 << 18
SALTS = 509  # Steps repeat after this many, so that a long run needs few references.
# Each thread, and the gap between its turns.
MIX = [
    ("step", STEP_S),
    ("burst", BURST_S),
    ("aside", 0.1),
    ("push", 0.2),
    ("keep", 0.3),
    ("large", 0.25),
    ("exchange", 0.05),
    ("store_in_workers", 0.1),
    ("store_in_session", 0.02),
    ("store_wait", 0),
    ("store_client", 0.01),
    ("store_client", 0.01),
    ("chain", 0.1),
]
FLOOD = [("flood", BURST_S)]  # With no collectives, only a full queue makes anybody wait for a worker.


def start(recorder, begin, transport, layout=None):
    """Records a call to `begin`, which returns a session. Gives None if that fails.

    A restart must keep its `layout`, which is each rank's host before, wherever the ranks now are.
    """
    with (
        contextlib.suppress(Exception),
        recorder.call("start", transport=transport, pid=os.getpid()) as outcome,
    ):
        session = begin()
        outcome.update(
            generation=session.generation,
            hosts=[member.host for member in session.members],
            layout=layout or [member.host for member in session.members],
        )
        return session
    return None


class Traffic:
    """`load` has `rounds` (sums in a step), `commands_per_s` and `large_bytes`."""

    def __init__(self, session, recorder, load, seed, layout=None, before_push=lambda: None):
        self.session, self.recorder, self.load, self.seed = session, recorder, load, seed
        self.before_push = before_push
        self.size = len(session.members)
        self.layout = layout or [member.host for member in session.members]
        self.client = oarlock.Store(session.store.address, generation=session.generation)
        self.stop = threading.Event()
        self.failed = False
        self.member = None
        self._lock = threading.Lock()
        self._number = 0
        self._threads = []
        self._fetched = collections.defaultdict(lambda: Hoard(recorder, "fetched array", 2))

    @contextlib.contextmanager
    def attempt(self):
        """Any error stops the traffic. One from outside a recorded call says nothing of the session."""
        try:
            yield
        except Exception as error:
            if hasattr(error, "recorded"):
                self.failed = True
            else:
                thread = threading.current_thread().name
                self.recorder.write("stray", thread=thread, traceback=traceback.format_exc(-STRAY_FRAMES))
            self.stop.set()

    def begin(self, *member_args, flood=False):
        with self.attempt():
            with self.recorder.call("setup"):
                self.member = self.session.call(Member, *member_args)
                self.session.sync()
            for name, gap_s in FLOOD if flood else MIX:
                label = f"{name}{len(self._threads)}"
                thread = threading.Thread(target=self._repeat, args=(name, label, gap_s), name=label)
                thread.daemon = True
                thread.start()
                self._threads.append(thread)

    def finish(self):
        """Waits for calls in progress, and closes the session if it lives."""
        self.stop.set()
        for thread in self._threads:
            if self.failed and thread.name.startswith("store_client"):
                self.client.close()
            thread.join()
        self.client.close()
        if not self.failed:
            with self.attempt():
                self._step(random.Random(self.seed), 0, "")

    def probe(self):
        """Tries each way into a generation that is over."""
        session = self.session
        for what, call in {
            "call": lambda: session.call(abs, 1),
            "send": lambda: session.send(abs, 1),
            "put": lambda: session.put(np.zeros(1 << 19)),
            "store": lambda: session.store.set("chaos/late", b""),
        }.items():
            with contextlib.suppress(Exception), self.recorder.call("probe", what=what):
                call()

    def probe_from(self, successor):
        """Tries to join this generation's store, and to use its refs in the next generation."""
        address, generation = self.session.store.address, self.session.generation
        with (
            contextlib.suppress(Exception),
            oarlock.Store(address, generation=generation, timeout_s=0.2) as client,
            self.recorder.call("probe", what="join"),
        ):
            client.add("chaos/late", 1)
        if self.member is not None:
            with contextlib.suppress(Exception), self.recorder.call("probe", what="ref"):
                successor.send(id, self.member)

    def close(self):
        with contextlib.suppress(Exception), self.recorder.call("close"):
            self.session.close()

    def _repeat(self, name, label, gap_s):
        rng = random.Random(f"{self.seed}/{label}")
        due = time.monotonic()
        with self.attempt():
            for serial in itertools.count():
                try:
                    getattr(self, f"_{name}")(rng, serial, label)
                except oarlock.OarlockError as error:
                    # What this client learns, the session has yet to tell.
                    if name == "store_client" and hasattr(error, "recorded"):
                        return
                    raise
                due = max(due + gap_s, time.monotonic() - gap_s)
                if self.stop.wait(max(due - time.monotonic(), 0)):
                    return

    def _issue(self, method, *args, **fields):
        with self._lock:
            self._number += 1
            with self.recorder.call("issue", number=self._number, method=method, **fields):
                return self._number, self.session.call(self.member, method, self._number, *args)

    def _reduce(self, rng, job):
        number, ref = self._issue("reduce", job, opening := work.opening(job), job=job)
        opening[:] = 0  # It was captured at the call.
        self._fetch("result", number, ref, rng.randrange(self.size))

    def _fetch(self, call, number, ref, rank):
        with self.recorder.call(call, number=number, rank=rank) as outcome:
            array = ref.get(rank) if number % 4 else ref.fetch(rank).result()
            outcome["digest"] = digest(array)
        self._fetched[threading.get_ident()].hold(array)

    def _step(self, rng, serial, label):
        salt = self.seed * SALTS + serial % SALTS
        batch = random.Random(salt).choices(range(1, 33), [1 / b for b in range(1, 33)])[0]
        job = dict(scale="small", salt=salt, dtype="bfloat16", op="sum", rounds=self.load["rounds"])
        self._reduce(rng, dict(job, batch=batch, length=batch * 4096))

    def _large(self, rng, serial, label):
        rng = random.Random(f"{self.seed}/{serial % SALTS}")
        dtype = rng.choice(list(work.DTYPES))
        exact_average = dtype != "int64" and self.size.bit_count() == 1
        op = rng.choice(["sum", "sum", "max", "min", "avg" if exact_average else "sum"])
        length = int(self.load["large_bytes"] * rng.uniform(0.5, 1)) // np.dtype(work.DTYPES[dtype]).itemsize
        job = dict(scale="large", salt=rng.getrandbits(40), dtype=dtype, op=op, rounds=1)
        self._reduce(rng, dict(job, batch=1, length=length))

    def _chain(self, rng, serial, label):
        most_bytes = CHAIN_BYTES if self.size <= 16 else self.load["large_bytes"]
        turns = chains.draw(random.Random(f"{self.seed}/{label}/{serial % SALTS}"), self.size, most_bytes)
        self._fetch("result", *self._issue("chain", turns, job=turns), rng.randrange(self.size))

    def _exchange(self, rng, serial, label):
        rng = random.Random(f"{self.seed}/{serial % SALTS}")
        count = rng.choice([self.size, rng.randint(1, self.size)])
        ranks = sorted(rng.sample(range(self.size), count))
        length = int(2 ** rng.uniform(8, 20)) // count**2 + 1
        job = dict(verb=rng.choice(work.VERBS), ranks=ranks, root=rng.choice(ranks), length=length)
        job.update(salt=rng.getrandbits(32), rounds=0)
        number, ref = self._issue("exchange", job, job=job)
        with self.recorder.call("exchanged", number=number):
            ref.get()

    def _burst(self, rng, serial, label):
        with self._lock, self.recorder.call("burst"):
            for _ in range(int(self.load["commands_per_s"] * BURST_S)):
                self._number += 1
                self.session.send(operator.call, self.member, "small", self._number)

    def _flood(self, rng, serial, label):
        with self._lock, self.recorder.call("flood"):
            self._number += 1
            self.session.send(operator.call, self.member, "small", self._number, bytes(FLOOD_BYTES))

    def _aside(self, rng, serial, label):
        ranks = rng.sample(range(self.size), rng.randint(1, min(self.size, 3)))
        with self._lock, self.recorder.call("aside", serial=serial, ranks=ranks, after=self._number):
            self.session.on(ranks).send(dispatch_aside, self.member, serial)

    def _push(self, rng, serial, label):
        large = serial % 2 == 0
        size_bytes = (
            self.load["large_bytes"] + rng.randrange(9) if large else rng.choice([0, 1, 65535, 65537])
        )
        self._deliver(rng, rng.getrandbits(40), size_bytes, announce=large)

    def _keep(self, rng, serial, label):
        """Few values, the same in every generation, so most come from the cache."""
        self._deliver(rng, serial % 2, KEPT_BYTES, keep=True)

    def _deliver(self, rng, salt, size_bytes, announce=False, keep=False):
        each = self.size <= 8 and salt % 2
        source = default_rng(salt).bit_generator
        arrays = [
            source.random_raw(size_bytes // 8 + 1).view(np.uint8)[:size_bytes]
            for _ in range(self.size if each else 1)
        ]
        digests = [digest(array) for array in arrays]
        if announce:
            self.before_push()
        hold = announce and salt % 3 != 0
        if not each and not keep and salt % 5 == 0:  # As an argument, which is pushed if it is large.
            number, ref = self._issue("receive", arrays[0], keep, hold, digests=digests)
            arrays[0][:] = 0
        else:
            with self.recorder.call("push", keep=keep):
                push, value = (self.session.scatter, arrays) if each else (self.session.put, arrays[0])
                pushed = push(value, keep=keep)
            for array in arrays:
                array[:] = 0  # The buffer is ours again.
            number, ref = self._issue("receive", pushed, keep, hold, digests=digests)
        self._fetch("fetch", number, ref, rng.randrange(self.size))

    def _store_in_workers(self, rng, serial, label):
        ranks = rng.sample(range(self.size), min(self.size, 8))
        number, ref = self._issue("ask_store", ranks, ranks=ranks)
        with self.recorder.call("asked", number=number):
            ref.get()

    def _store_in_session(self, rng, serial, label):
        work.ask_store(self.recorder, self.session.store, f"{label}/{serial}")

    def _store_client(self, rng, serial, label):
        work.ask_store(self.recorder, self.client, f"{label}/{serial}", apart=True)

    def _store_wait(self, rng, serial, label):
        with self.recorder.call("wait") as outcome, contextlib.suppress(TimeoutError):
            self.session.store.wait(["chaos/never"], 0.3)
            outcome["woke"] = True
