"""Threads and tasks issue pipelines and swaps at random. Every answer names its request and its weights.

A seed fixes the choices, but not the timing. An answer may be refused, but it is never another's, or mixed.
"""

import asyncio
import contextlib
import itertools
import random
import time
from concurrent.futures import CancelledError, ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from tests.support import sessions as rig

STAGES, REQUESTS = 3, 30
SHAPES = [[[0, 1, 2]], [[0], [1], [2]], [[2], [1], [0]], [[1], [0, 2]]]
"""The ranks of each of a request's commands."""


class ClientLeft(Exception):
    pass


def stage(model, request, batches, length, fault, _prompt=None):
    """Only the first and last stages have weights, in two layers."""
    rank, rows = oarlock.rank(), []
    for batch in range(batches + 1):
        if fault == ("raises", rank, batch):
            raise ValueError("a bad request")
        if fault == ("skips", rank, batch):
            return None
        if batch < batches:
            value = oarlock.recv(rank - 1) if rank else np.resize([request, batch, *model], length)
            if rank + 1 < STAGES:
                oarlock.send(value, rank + 1)
            rows.append([*value[-4:].tolist(), *model])
    return rows


def swap(model, version, bad_layers=None):
    for layer in range(2):
        if bad_layers and bad_layers.get(oarlock.rank()) == layer:
            raise KeyError(layer)
        model[layer] = version


class Request:
    def __init__(self, service, number, is_plain):
        self.pick = pick = random.Random(f"{service.seed} {number}")
        self.number, self.batches = number, pick.randint(1, 2)
        # Other callers' commands come between plain stages, so none may wait for a later one.
        self.shape = pick.choice(SHAPES[:2] if is_plain else SHAPES)
        length = 4 if is_plain or service.has_plain_caller else pick.choice([4] * 9 + [200_000])
        self.is_whole, fault = not is_plain or len(self.shape) == 1, None
        if pick.random() < 0.15:
            kind = "raises" if is_plain else pick.choice(["raises", "skips"])
            fault = kind, pick.randrange(STAGES), pick.randint(0, self.batches)
        self.call = stage, service.model, number, self.batches, length, fault
        self.leaves_after = pick.choice(self.shape) if not is_plain and pick.random() < 0.1 else None
        self.deadline_s = 60 if is_plain else pick.choice([60, 60, 60, 0, 0.002])


class Service:
    def __init__(self, session, seed, has_plain_caller=False):
        self.session, self.seed, self.has_plain_caller = session, seed, has_plain_caller
        self.model, self.numbers, self.answers = session.put([0, 0]), itertools.count(), []

    def note(self, request, futures):
        """Returns whether any stage failed."""
        has_failed = False
        for ranks, future in zip(request.shape, futures, strict=True):
            try:
                if (rows := future.result(60)) and STAGES - 1 in ranks:
                    self.answers.append((request, rows))
            except (oarlock.CommandError, oarlock.Expired, CancelledError):
                has_failed = True
        return has_failed

    def recover(self):
        with contextlib.suppress(oarlock.Refused):  # A plain caller may be between its stages.
            self.session.recover()

    def thread(self, numbers, is_plain):
        session = self.session
        for number in numbers:
            request, futures = Request(self, number, is_plain), []
            with contextlib.suppress(ClientLeft):
                with (
                    contextlib.nullcontext() if is_plain else session.step(),
                    session.deadline(request.deadline_s),
                ):
                    for ranks in request.shape:
                        futures.append(session.on(ranks).call(*request.call).fetch(ranks[-1]))
                        time.sleep(request.pick.choice([0, 0, 0.001]))
                        if ranks is request.leaves_after:
                            raise ClientLeft
                if not is_plain and request.pick.random() < 0.1:
                    futures[-1].cancel()
                if self.note(request, futures):
                    self.recover()

    async def answer(self, request):
        session, pick, futures = self.session, request.pick, []
        prompt = np.zeros(300_000) if pick.random() < 0.1 else None
        async with session.step(), session.deadline(request.deadline_s):
            for ranks in request.shape:
                if ranks is request.leaves_after:
                    asyncio.get_running_loop().call_later(pick.random() / 500, asyncio.current_task().cancel)
                if pick.random() < 0.3:
                    ref = await asyncio.to_thread(session.on(ranks).call, *request.call, prompt)
                else:
                    ref = await session.aio.on(ranks).call(*request.call, prompt)
                futures.append(await asyncio.to_thread(ref.fetch, ranks[-1]))
        if await asyncio.to_thread(self.note, request, futures):
            await asyncio.to_thread(self.recover)

    async def task(self, numbers):
        for number in numbers:
            answering = asyncio.create_task(self.answer(Request(self, number, False)))
            await asyncio.wait([answering])
            answering.cancelled() or answering.result()

    def swaps(self):
        pick, session = random.Random(self.seed), self.session
        for version in range(1, 9):
            time.sleep(pick.random() / 20)
            with session.exclusive():
                for ranks in pick.choice([[[0, 1, 2]], [[0], [2]]]):
                    session.on(ranks).send(swap, self.model, version)

    def serve(self, *others):
        async def tasks():
            await asyncio.gather(*map(self.task, shares[2:]))

        shares = [list(itertools.islice(self.numbers, REQUESTS)) for _ in range(5)]
        with ThreadPoolExecutor(5) as pool:
            jobs = [pool.submit(self.thread, shares[0], self.has_plain_caller), *map(pool.submit, others)]
            jobs += [pool.submit(self.thread, shares[1], False), pool.submit(lambda: asyncio.run(tasks()))]
            while not all(job.done() for job in jobs):  # A stage that skips a call leaves its peer waiting.
                time.sleep(0.2)
                self.recover()
            for job in jobs:
                job.result()

    def check(self):
        for request, rows in self.answers:
            assert [row[:2] for row in rows] == [[request.number, each] for each in range(request.batches)]
            assert all(row[2] == row[3] and row[4] == row[5] for row in rows), rows
            assert not request.is_whole or len({each for row in rows for each in row[2:]}) == 1, rows


@contextlib.contextmanager
def serving(seed, has_plain_caller=False):
    layout, depth = ["auto", "hosts"][seed % 2], [None, 3][seed // 2 % 2]
    with rig.open_session(
        STAGES, layout, depth=None if has_plain_caller else depth, on_error=bool
    ) as session:
        try:
            yield (service := Service(session, seed, has_plain_caller))
        finally:
            service.check()
            with contextlib.suppress(oarlock.OarlockError):
                session.close()


@pytest.mark.parametrize("seed", rig.seeds(4))
@pytest.mark.parametrize("has_plain_caller", [False, True])
def test_every_answer_is_its_own_requests_from_one_version_and_the_session_lives(has_plain_caller, seed):
    with serving(seed, has_plain_caller) as service:
        service.serve(service.swaps)
        service.session.recover()
        with service.session.step():
            last = service.session.call(stage, service.model, -1, 1, 4, None)
        assert last.get(STAGES - 1) == [[-1, 0, 8, 8, 8, 8]] and service.answers


@pytest.mark.parametrize("seed", rig.seeds(4))
def test_no_answer_comes_from_a_plain_swap_that_failed_unseen(seed):
    with serving(seed) as service:
        pick, session = random.Random(seed), service.session
        has_streams, shape = (seed + seed // 2) % 2, pick.choice([[[0, 2]], [[0], [2]]])
        stream = session.stream() if has_streams else session
        ending = pytest.raises(oarlock.CollectiveMismatch, match="failed alike")
        with ending if has_streams else contextlib.nullcontext():
            _unread = [stream.on(ranks).call(swap, service.model, 9, {2: 0}) for ranks in shape]
            stream.call(int).gather()
            service.serve()
        assert not service.answers


@pytest.mark.parametrize("seed", rig.seeds(4))
def test_no_answer_comes_from_a_change_that_was_cut_short(seed):
    def cut_short():
        service.swaps()
        bad_layers = [None, {0: 1, 1: 0, 2: 0}, {0: 1, 1: 1, 2: 1}, {2: 1}][(seed + seed // 4) % 4]
        with contextlib.suppress(ClientLeft), (session := service.session).exclusive():
            (session if bad_layers else session.on(0)).send(swap, service.model, 9, bad_layers)
            if not bad_layers:
                raise ClientLeft

    with serving(seed) as service, pytest.raises(oarlock.CollectiveMismatch, match="exclusive"):
        service.serve(cut_short)
        service.serve()
