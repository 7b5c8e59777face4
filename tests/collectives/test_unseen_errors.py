"""No collective succeeds between workers that differ over an error which the program has not seen."""

import asyncio
import contextlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import oarlock
from oarlock._controller.commands.exclusive_and_busy import Change
from oarlock._health.ledger import KEPT_FAILURES
from tests.support.processes import until
from tests.support.sessions import open_session, seeds, works
from tests.support.steps import InSteps


@contextlib.contextmanager
def quiet(workers=3, layout="auto", on_error=lambda _: None):
    """A session whose close may raise what nobody has seen."""
    with open_session(workers, layout, on_error=on_error) as session:
        yield session
        with contextlib.suppress(oarlock.OarlockError):
            session.close()


def fail_on(ranks, *_):
    if oarlock.rank() in ranks:
        raise ValueError("a bad request")


def total(ranks=None):
    if ranks is None or oarlock.rank() in ranks:
        return oarlock.group(ranks or range(oarlock.size())).allreduce(1).item()


def see(ref, kind="ValueError"):
    with pytest.raises(oarlock.CommandError) as caught:
        ref.get()
    assert caught.value.type_name.endswith(kind), caught.value
    return str(caught.value)


def refused(ref):
    return see(ref, "CollectiveRefused")


def try_every_collective(ranks):
    """Whether each was refused."""
    group, outcomes = oarlock.group(ranks), []
    size, last = group.size, ranks[-1]
    calls = [(group.barrier,), (group.allgather_object, 1), (group.alltoall_object, ranks)]
    calls += [(group.broadcast_object, 1), (group.gather_object, 1), (group.scatter_object, ranks)]
    for count in (0, 1, 20_000, 600_000):
        x, rows = np.ones(count, np.float32), np.ones((size, count // size + bool(count)), np.float32)
        calls += [(group.allreduce, x), (group.reduce_scatter, rows), (group.reduce, x, "max", last)]
        calls += [(group.allgather, rows[0]), (group.alltoall, rows), (group.allgatherv, rows[0])]
        calls += [(group.alltoallv, rows, [1] * size), (group.scatterv, rows, [1] * size)]
        for root in (ranks[0], last):
            calls += [(group.broadcast, x, root), (group.scatter, rows, root)]
            calls += [(group.gather, rows[0], root), (group.gatherv, rows[0], root)]
    for collective, *args in calls:
        try:
            collective(*args)
            outcomes.append(False)
        except oarlock.CollectiveRefused:
            outcomes.append(True)
    return set(outcomes)


@pytest.mark.parametrize("layout", ["auto", "pipe", (2, 2), (1, 2, 1)])
def test_every_collective_is_refused_on_every_member_whichever_failed(layout):
    with quiet(4, layout) as session:
        for ranks in ([0, 1, 2, 3], [0, 2, 3]):
            for rank in ranks:
                failed = session.call(fail_on, [rank])
                assert session.on(ranks).call(try_every_collective, ranks).gather() == [{True}] * len(ranks)
                see(failed)
                assert session.call(total, ranks).get() == len(ranks)
            assert session.on(ranks).call(try_every_collective, ranks).gather() == [{False}] * len(ranks)


def test_a_step_that_was_issued_before_the_error_was_seen_is_refused_and_can_be_issued_again(gate):
    with quiet() as session:
        failed = session.call(fail_on, [1])
        future = failed.fetch()
        session.send(gate.wait)
        early = session.call(total)
        assert future.exception(60)
        late = session.call(total)
        gate.open()
        assert late.get() == 3
        assert f"command {failed.command} failed on rank 1, but not on rank 0" in refused(early)


def test_each_error_is_cleared_by_itself_and_not_by_on_error():
    errors = []
    with quiet(on_error=errors.append) as session:
        first, second = session.call(fail_on, [1]), session.call(fail_on, [2])
        until(lambda: len(errors) == 2)
        session.recover()
        see(second)
        assert f"command {first.command} failed" in refused(session.call(total))
        with pytest.raises(oarlock.CommandError, match="a bad request"):
            session.sync()
        works(session)


def test_one_error_clears_the_commands_that_needed_its_result_on_any_stream():
    with quiet() as session:
        stream, failed = session.stream(), InSteps(session).call(fail_on, [1])
        InSteps(stream).send(fail_on, [], failed)
        InSteps(stream).send(fail_on, [0], failed)
        assert "for want of the result" in refused(stream.call(total))
        see(InSteps(session).on(2).call(fail_on, [], failed))
        assert stream.call(total).get() == session.call(total).get() == 3


def test_a_refusal_on_only_a_group_is_itself_an_error_to_be_seen():
    with quiet() as session:
        failed = session.call(fail_on, [1])
        assert session.call(total, [0, 2]).get() == 2
        step = session.call(total, [0, 1])
        see(failed)
        assert f"command {step.command} failed" in refused(session.call(total))
        refused(step)
        works(session)


def test_a_failure_of_all_that_got_a_command_counts_only_against_ranks_with_commands_of_their_own():
    with quiet() as session:
        session.on(0).send(fail_on, [])
        session.on(1).put(1).get()
        failed = InSteps(session).on(0).call(fail_on, [0])
        works(session)
        session.on(1).send(fail_on, [])
        assert session.call(total, [0, 2]).get() == 2
        assert "rank 1 has run other commands" in refused(session.call(total))
        see(failed)
        works(session)


def test_outside_a_step_it_counts_against_all_once_its_rank_has_been_left_out_of_a_call():
    with quiet() as session:
        session.on(1).put(1).get()
        failed = session.on(0).call(fail_on, [0])
        works(session)
        session.on(1).send(fail_on, [])
        refused(session.call(total))
        see(failed)
        works(session)


def catching_total():
    with contextlib.suppress(oarlock.CollectiveRefused):
        return total()


def cancelled(future):
    future.cancel()
    return future


LOSSES = {
    "send": lambda session: session.send(fail_on, [2]),
    "dropped ref": lambda session: session.call(fail_on, [2]) and None,
    "dropped future": lambda session: session.call(fail_on, [2]).fetch() and None,
    "cancelled future": lambda session: cancelled(session.call(fail_on, [2]).fetch()),
}


@pytest.mark.parametrize(
    ("loss", "step", "layout"),
    [*((loss, total, "auto") for loss in LOSSES), ("send", catching_total, "auto"), ("send", total, "hosts")],
)
def test_a_refusal_for_an_error_that_nobody_can_fetch_ends_the_generation(loss, step, layout):
    with quiet(3, layout) as session:
        _kept = LOSSES[loss](session)
        session.call(int).fetch().result(60)  # Futures are settled in order.
        with pytest.raises(oarlock.CollectiveMismatch, match=r"(?s)nobody can fetch.*a bad request"):
            session.call(step).get()
        assert session.ending.rank == 2


def test_an_error_can_still_be_fetched_through_a_future_or_a_later_result():
    with quiet() as session:
        future = session.call(fail_on, [1]).fetch()
        refused(session.call(total))
        assert future.exception(60)
        later = session.on(0).call(fail_on, [], session.call(fail_on, [1]))
        for _ in range(2):
            refused(session.call(total))
        see(later)
        works(session)


def test_a_failure_that_is_too_old_to_be_named_still_counts():
    with quiet(2) as session:
        session.send(fail_on, [1])
        for _ in range(KEPT_FAILURES):
            session.send(int, "")
        with pytest.raises(oarlock.CollectiveMismatch, match="unseen errors ago"):
            session.call(total).get()


def serve(request):
    if request < 0:
        raise ValueError("a bad request")
    return oarlock.allreduce(request).item()


class Unloadable:
    def __reduce__(self):
        return int, ("a bad request",)


class UnloadableOn:
    """The other ranks load it only once `wait` returns."""

    def __init__(self, ranks, wait=bool):
        self.arguments = list(ranks), wait

    def __reduce__(self):
        return fail_or_wait, self.arguments


def fail_or_wait(ranks, wait):
    return fail_on(ranks) or wait()


@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_bad_requests_and_clients_that_leave_stop_no_queued_step(gate, layout):
    async def client(stream, request):
        return await (await stream.aio.call(serve, request)).aio.get()

    async def main(streams):
        good, leaving, bad = [], [], []
        for number in range(20):
            stream = streams[number % 2]
            stream.send(serve, -1)
            InSteps(stream).on(0).send(serve, -1)
            leaving += [asyncio.create_task(client(stream, each)) for each in (-1, 1, Unloadable())]
            bad.append(asyncio.create_task(client(stream, -1)))
            good.append(asyncio.create_task(client(stream, number)))
            await asyncio.sleep(0.001)
        for task in leaving:
            task.cancel()
        gate.open()
        assert await asyncio.gather(*good) == [3 * number for number in range(20)]
        assert {*map(type, await asyncio.gather(*bad, return_exceptions=True))} == {oarlock.CommandError}

    with quiet(3, layout) as session:
        for stream in (streams := [session, session.stream()]):
            stream.send(gate.wait)
        asyncio.run(main(streams))
        works(session)


def test_other_threads_commands_never_put_a_step_ahead_of_the_news_that_its_error_was_seen():
    def retry():
        for _ in range(200):
            see(session.call(fail_on, [1]))
            assert session.call(total).get() == 2

    with quiet(2) as session, ThreadPoolExecutor() as pool:
        retrying = pool.submit(retry)
        while not retrying.done():
            session.call(int).get()
        retrying.result()


# Changes that are all or nothing.


async def fail_in_async_block(session):
    async with session.aio.exclusive():
        return await session.aio.call(fail_on, [1])


def fail_in(block, session):
    with block:
        return session.call(fail_on, [1])


def fail_one_of_separate_commands(session, order):
    with session.exclusive():
        return [session.on(rank).call(fail_on, [1]) for rank in order][order.index(1)]


BLOCKS = {
    "exclusive": lambda session: fail_in(session.exclusive(), session),
    "aio": lambda session: asyncio.run(fail_in_async_block(session)),
    "update": lambda session: fail_in(
        Change(session._streams.exclusive.make_one_change, covers_all=True), session
    ),
    "first of several": lambda session: fail_one_of_separate_commands(session, [1, 0, 2]),
    "last of several": lambda session: fail_one_of_separate_commands(session, [0, 2, 1]),
}


@pytest.mark.parametrize(("block", "layout"), [*((each, "auto") for each in BLOCKS), ("exclusive", "hosts")])
def test_a_partial_failure_in_a_block_ends_the_generation_even_if_it_is_seen(block, layout):
    with quiet(3, layout) as session:
        stream = session.stream()
        with pytest.raises(oarlock.CollectiveMismatch, match=r"(?s)rank 1 .*exclusive.*a bad request"):
            with contextlib.suppress(oarlock.CommandError):
                BLOCKS[block](session).get()
            stream.call(int).gather()


def test_a_block_has_not_failed_alike_if_some_workers_only_waited_for_the_one_that_failed():
    with quiet() as session, pytest.raises(oarlock.CollectiveMismatch, match="inside `exclusive`"):
        with session.exclusive():
            session.send(lambda: (fail_on([1]), oarlock.recv(1)))
        session.call(total).get()


def test_a_block_that_none_of_its_workers_can_load_ends_nothing():
    with quiet() as session:
        stream = session.stream()
        for ranks in ([0, 1, 2], [0], [0, 1]):
            with session.exclusive():
                failed = session.on(ranks).call(id, Unloadable())
            see(failed)
            assert stream.call(total).get() == 3
        see(InSteps(session).call(fail_on, [1]))
        works(session)


def test_no_result_comes_from_a_worker_that_missed_a_change_while_another_may_yet_make_it(gate):
    with quiet(2) as session:
        stream = session.stream()
        with session.exclusive():
            session.send(id, UnloadableOn([1], gate.wait))
        later = stream.on(1).call(int).fetch()
        with pytest.raises(TimeoutError):
            later.result(0.3)
        gate.open()
        assert isinstance(later.exception(60), oarlock.CollectiveMismatch)


def relay(path, route):
    """Leaves a file if a value gets all the way, or with no route, if a sum succeeds."""
    if not route:
        total()
    for sender, receiver in itertools.pairwise(route):
        if oarlock.rank() == sender:
            oarlock.send(1, receiver)
        elif oarlock.rank() == receiver:
            oarlock.recv(sender)
    if not route or oarlock.rank() == route[-1]:
        path.touch()


@pytest.mark.parametrize("on_another_stream", [False, True])
@pytest.mark.parametrize("route", [(), (0, 1), (1, 0), (1, 2, 0)])
def test_workers_mix_nothing_while_the_controller_has_yet_to_hear(gate, tmp_path, route, on_another_stream):
    with quiet() as session:
        stream = session.stream() if on_another_stream else session
        stream.call(relay, tmp_path / "warm-up", route).gather()
        session.send(gate.wait)
        for name, ranks in (("alike", [0, 1]), ("mixed", [1])):
            with session.exclusive(), session.step():
                session.on([0, 1]).send(id, UnloadableOn(ranks))
            step = InSteps(stream).call(relay, tmp_path / name, route).fetch()
        until(lambda: gate.reached)
        with session._streams.generation.results.lock:
            gate.open()
            until((tmp_path / "alike").exists)
            time.sleep(0.2)
        assert isinstance(step.exception(60), oarlock.CollectiveMismatch)
    assert not (tmp_path / "mixed").exists()


@pytest.mark.parametrize("value", [np.ones(3), "pickled"])
def test_a_message_arrives_behind_many_commands_that_nobody_could_load(gate, value):
    with quiet(2) as session:
        session.send(gate.wait)
        for _ in range(50):
            session.send(len, Unloadable())
        received = InSteps(session).call(
            lambda: oarlock.send(value, 0) if oarlock.rank() else oarlock.recv(1)
        )
        gate.open()
        assert np.array_equal(received.get(), value)


class Model:
    """A session, as the manual describes it."""

    def __init__(self):
        self.unseen, self.successes, self.left_out = {}, set(), set()

    def ran(self, ref, stream, is_plain, targets, failing):
        self.successes |= {(stream, rank, frozenset(targets)) for rank in targets - failing}
        self.left_out |= {0, 1, 2, 3} - targets
        if failing:
            self.unseen[ref] = stream, is_plain, targets, failing

    def refuses(self, stream, members):
        def counts(is_plain, targets, failing, one, other):
            if is_plain:
                return other in targets or one in self.left_out or members & failing != targets
            apart = ((stream, other) == each[:2] and one not in each[2] for each in self.successes)
            return other in targets or any(apart)

        return any(
            counts(is_plain, targets, failing, one, other)
            for its_stream, is_plain, targets, failing in self.unseen.values()
            if its_stream is stream
            for one in members & failing
            for other in members - failing
        )


@pytest.mark.parametrize("seed", seeds(6))
@pytest.mark.parametrize("odds_of_plain", [0, 0.5])
def test_random_failures_on_several_streams_refuse_just_what_the_model_does(odds_of_plain, seed):
    chance, everyone, model = random.Random(seed), {0, 1, 2, 3}, Model()

    def some(ranks, odds_of_all):
        count = len(ranks) if chance.random() < odds_of_all else chance.randint(1, len(ranks))
        return set(chance.sample(sorted(ranks), count))

    with quiet(4, ["auto", (2, 2), "tcp"][seed % 3]) as session:
        another = (lambda: session) if odds_of_plain else session.stream  # Or a bare failure would end it.
        streams = [(session, 1), (another(), 0.9), (another(), 0.5)]
        kinds, sums = {}, []
        for _ in range(400):
            stream, odds_of_all = chance.choice(streams)
            targets, action = some(everyone, odds_of_all), chance.random()
            is_plain = bool(odds_of_plain) and chance.random() < odds_of_plain
            workers = (stream if is_plain else InSteps(stream)).on(sorted(targets))
            if action < 0.2:
                failing = some(targets, 0.3) if chance.random() < 0.8 else set()
                is_change = failing == targets and chance.random() < 0.5
                call = (id, Unloadable()) if is_change else (fail_on, failing)
                with session.exclusive() if is_change else contextlib.nullcontext():
                    kinds[ref := workers.call(*call)] = "ValueError"
                model.ran(ref, stream, is_plain, targets, failing)
            elif action < 0.6:
                members = some(targets, 0.5)
                kinds[ref := workers.call(total, members)] = "CollectiveRefused"
                if not (is_refused := model.refuses(stream, members)):
                    sums.append((ref, members))
                model.ran(ref, stream, is_plain, targets, members if is_refused else set())
            elif own := [ref for ref, each in model.unseen.items() if each[0] is stream]:
                del model.unseen[ref := chance.choice(own)]
                see(ref, kinds[ref])
        assert [ref.get(min(members)) for ref, members in sums] == [len(members) for _, members in sums]
        assert 0 < len(sums) < list(kinds.values()).count("CollectiveRefused")
        for ref in model.unseen:
            see(ref, kinds[ref])
