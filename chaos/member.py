"""The user code on each worker. It records what it is told and what it gets, and judges nothing."""

import functools
import os
import threading
import time

import oarlock
from chaos import chains, traps, work
from chaos.record import Hoard, Recorder, digest


class Member:
    """Every command for all workers carries the next number, from 1 up."""

    def __init__(self, folder, epoch, faults, ticks):
        self.rank, self.size = oarlock.rank(), oarlock.size()
        self.recorder = Recorder(folder, f"{epoch}-rank{self.rank}")
        self.recorder.write("hello", pid=os.getpid())
        self.born = self.written = time.monotonic()
        self.faults = [fault for fault in faults if fault["rank"] == self.rank]
        self.last = self.unwritten = self.verbose = 0
        self.results = Hoard(self.recorder, "result", chains.TURNS)
        self.arguments = Hoard(self.recorder, "argument", 2)
        self.shards = Hoard(self.recorder, "shard", 1)
        if ticks:
            threading.Thread(target=self.recorder.tick, daemon=True).start()

    def __call__(self, method, number, *args):
        self.count(number)
        return getattr(self, method)(number, *args)

    def count(self, number):
        """Consecutive numbers are run-length coded. Any other, and the first few after a gap, go at once."""
        now = time.monotonic()
        if now - self.written > 1:
            self.verbose = 3
        if self.verbose or number != self.last + 1 or now - self.written > 0.1:
            self.recorder.write("ran", number=number, consecutive_before=self.unwritten)
            self.written, self.unwritten, self.verbose = now, 0, max(self.verbose - 1, 0)
        else:
            self.unwritten += 1
        self.last = number

    def due(self, *places):
        for fault in self.faults:
            ripe = time.monotonic() - self.born > fault["after_s"]
            if ripe and fault["place"] in places and not fault.get("sprung"):
                return fault
        return None

    def stand_at(self, place):
        if self.faults and (fault := self.due(place)):
            traps.stand(fault)

    def small(self, number, ballast=b""):
        self.stand_at("command")

    def aside(self, serial):
        self.recorder.write("aside", serial=serial, after=self.last)

    def reduce(self, number, job, result):
        noises = work.noise(job, self.rank)
        self.arguments.hold(result)
        with self.recorder.call("reduce", number=number) as outcome:
            outcome.update(turns=0, trail=work.extend("", result))
            self.stand_at("before-sum")
            for turn in range(job["rounds"]):
                x = work.tile(work.contribution(result, noises, turn, self.size), job["length"])
                outcome["entered"] = time.monotonic()
                if fault := self.due(job["scale"]):
                    result = traps.reduce_with(fault, x, job["op"])
                else:
                    result = oarlock.allreduce(x, job["op"], out=x if job["salt"] % 2 else None)
                outcome.update(turns=turn + 1, trail=work.extend(outcome["trail"], result))
        self.stand_at("after-sum")
        return result

    def chain(self, number, turns):
        results = []
        with self.recorder.call("chain", number=number) as outcome:

            def allreduce(x, op, out):
                outcome["entered"] = time.monotonic()
                return oarlock.allreduce(x, op, out=out)

            try:
                chains.run(turns, self.rank, self.size, allreduce, results)
            finally:
                outcome.update(turns=len(results), trail=list(map(digest, results)))
        for result in results:
            self.results.hold(result)
        return results[-1]

    def exchange(self, number, job):
        if self.rank in job["ranks"]:
            with self.recorder.call("exchange", number=number) as outcome:
                call = functools.partial(work.exchange, job, self.rank)
                fault = self.due("exchange")
                outcome["entered"] = time.monotonic()
                outcome["digest"] = digest(traps.during(fault, call) if fault else call())

    def receive(self, number, value, kept, hold):
        self.recorder.write("received", number=number, digest=digest(value))
        if hold:
            self.shards.hold(value[1:])  # This view outlives the ref. Other shards are freed with theirs.
        if not kept:
            return value
        self.stand_at("kept")
        intact = value.copy()
        value[::4096] ^= 1  # What a worker does to its copy must never reach the cache.
        return intact

    def ask_store(self, number, ranks):
        if self.rank in ranks:
            work.ask_store(self.recorder, oarlock.store(), f"{number}/{self.rank}")


def dispatch_aside(member, serial):
    member.aside(serial)
