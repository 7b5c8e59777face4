"""A pipeline whose step is one command outlives bad requests, and answers from no unseen half of a swap."""

import contextlib
import random

import pytest

import oarlock
from oarlock._health import ledger, pair_ledger
from tests.collectives.test_unseen_errors import fail_on, quiet, refused, see
from tests.support import sessions as rig
from tests.support.processes import until
from tests.support.steps import InSteps


def swap(model, weight, bad_ranks=()):
    fail_on(bad_ranks)
    model["weight"] = weight


def step(model, width=1, bad_stage=None, bad_at=None):
    """Gives each stage's weight. A stage is `width` ranks, which sum, and each of which has its own links."""
    rank = oarlock.rank()
    members = range(rank - rank % width, rank - rank % width + width)

    def perhaps_fail(place):
        fail_on(members if (rank // width, place) == (bad_stage, bad_at) else [])

    perhaps_fail(0)
    weights = oarlock.recv(rank - width) if rank >= width else []
    perhaps_fail(1)
    weights.append(oarlock.group(members).allreduce(model["weight"]).item() / width)
    perhaps_fail(2)
    if rank + width < oarlock.size():
        oarlock.send(weights, rank + width)
    perhaps_fail(3)
    return weights


@pytest.mark.parametrize("is_warm", [False, True])
def test_a_pipeline_in_one_command_mixes_nothing_after_a_plain_swap(is_warm):
    with quiet(2) as session:
        model = session.put({"weight": 1})
        if is_warm:
            session.send(step, model)
        failed = session.call(swap, model, 2, [1])
        for _ in range(2):
            text = refused(InSteps(session).call(step, model))
            assert f"command {failed.command} failed on rank 1, but not on rank 0" in text
            session.recover()
        see(failed)
        session.send(swap, model, 3)
        assert session.call(step, model).get(1) == [3, 3]


@pytest.mark.parametrize("bad_rank", [0, 1])
def test_a_stages_own_swap_whose_error_nobody_can_fetch_ends_the_generation(bad_rank):
    with quiet(2) as session:
        session.send(step, model := session.put({"weight": 1}))
        for rank in range(2):
            session.on(rank).send(swap, model, 2, [bad_rank])
        with pytest.raises(oarlock.CollectiveMismatch, match=rf"(?s)rank {bad_rank} .*nobody can fetch"):
            until(lambda: not refused(InSteps(session).call(step, model)))


@pytest.mark.parametrize("seed", rig.seeds(3))
@pytest.mark.parametrize("layout", ["auto", "hosts"])
def test_random_steps_are_refused_just_while_a_partial_swap_is_unseen(layout, seed):
    choices, (stages, width) = random.Random(f"{layout} {seed}"), [(2, 1), (4, 1), (2, 2)][seed % 3]
    with quiet(size := stages * width, layout) as session:
        stream = session
        (requests := InSteps(stream)).send(step, model := stream.put({"weight": 0}), width)
        answers, refusals, kept = [], [], []

        def bad_requests():
            for _ in range(choices.choice([0, 0, 1, 3])):
                bad = requests.call(step, model, width, choices.randrange(stages), choices.randrange(4))
                if (client := choices.choice(["leaves", "waits", "reads"])) == "reads":
                    assert bad.fetch().exception(rig.PROMISE_S)
                elif client == "waits":
                    kept.append(bad)

        for weight in range(1, 21):
            bad_stages = choices.sample(range(stages), choices.randint(1, stages))
            failed = stream.call(
                swap, model, -1, [each for each in range(size) if each // width in bad_stages]
            )
            if len(bad_stages) < stages:
                for _ in range(choices.randint(0, 2)):
                    bad_requests()
                    refusals.append(requests.call(step, model, width))
                    if choices.random() < 0.2:
                        stream.recover()
                bad_requests()
                see(failed)
            stream.send(swap, model, weight)
            for _ in range(choices.randint(0, 2)):
                bad_requests()
                answers.append((requests.call(step, model, width), weight))
        assert all(ref.get(size - 1) == [weight] * stages for ref, weight in answers)
        assert all(map(refused, refusals))


def test_a_bad_step_stops_no_value_that_goes_the_other_way():
    with quiet(2) as session:
        (requests := InSteps(session)).send(step, session.put({"weight": 1}), 1, 0, 3)
        assert requests.call(lambda: oarlock.send(7, 0) if oarlock.rank() else oarlock.recv(1)).get(0) == 7


def test_a_bad_request_on_one_branch_stops_no_other():
    def route(branch, bad_ranks):
        fail_on(bad_ranks)
        if oarlock.rank() == branch:
            oarlock.send(oarlock.recv(0), 0)
        return oarlock.rank() or oarlock.send(7, branch) or oarlock.recv(branch)

    with quiet(3) as session:
        InSteps(session).send(route, 2, [])
        InSteps(session).send(route, 1, [1])
        assert InSteps(session).call(route, 2, []).get(0) == 7


def test_a_stage_may_catch_the_refusal_of_a_bad_request():
    def catching(*arguments):
        with contextlib.suppress(oarlock.MessageRefused):
            return step(*arguments)

    with quiet(2) as session:
        InSteps(session).send(catching, model := session.put({"weight": 1}), 1, 0, 0)
        assert InSteps(session).call(catching, model).get(1) == [1, 1]


def test_an_error_on_all_stops_no_value_that_crosses_a_barrier():
    def cross():
        oarlock.rank() or oarlock.send(7, 1)
        oarlock.barrier()
        return oarlock.rank() and oarlock.recv(0)

    with quiet(2) as session:
        session.send(fail_on, [0, 1])
        assert InSteps(session).call(cross).get(1) == 7


@pytest.fixture
def forgetful():
    with quiet(3) as session:
        session.send(lambda: [setattr(each, "KEPT_FAILURES", 4) for each in (ledger, pair_ledger)])
        yield session


def pass_value():
    return oarlock.recv(0) if oarlock.rank() else oarlock.send(7, 1)


def test_an_error_that_was_got_long_ago_stops_no_link_that_has_been_idle(forgetful):
    (pair := InSteps(forgetful).on([0, 1])).send(pass_value)
    failed = forgetful.on([0, 1]).call(fail_on, [0])
    refused(pair.call(pass_value))
    see(failed)
    for _ in range(20):
        see(forgetful.on(2).call(fail_on, [2]))
    assert pair.call(pass_value).get(1) == 7


def test_a_swap_that_is_too_old_to_name_ends_the_generation(forgetful):
    forgetful.on([0, 1]).send(fail_on, [1])
    for _ in range(5):
        forgetful.on(1).send(fail_on, [1])
    with pytest.raises(oarlock.CollectiveMismatch, match="unseen errors ago"):
        InSteps(forgetful).on([0, 1]).call(pass_value).get(1)


def test_recover_forgives_the_dropped_error_of_a_stage_that_has_its_own_commands():
    with quiet(2) as session:
        model = session.put({"weight": 1})
        for bad_at in (None, 0):
            with session.step():
                for rank in range(2):
                    session.on(rank).send(step, model, 1, 0, bad_at)
        session.recover()
        assert session.call(step, model).get(1) == [1, 1]


def test_until_recover_such_an_error_refuses_a_step_of_one_command_and_ends_nothing():
    with quiet(2) as session:
        (requests := InSteps(session)).send(step, model := session.put({"weight": 1}))
        for rank in range(2):
            requests.on(rank).send(fail_on, [0])
        see(requests.call(step, model), "MessageRefused")
        session.recover()
        assert requests.call(step, model).get(1) == [1, 1]


@pytest.mark.xfail(strict=True, raises=oarlock.CollectiveMismatch, reason="the refused rank skips a sum")
def test_an_unseen_error_on_part_of_a_later_stage_ends_nothing():
    with quiet(4) as session:
        failed = session.call(swap, model := session.put({"weight": 1}), 2, [3])
        refused(InSteps(session).call(step, model, 2))
        see(failed)
        assert InSteps(session).call(step, model, 2).get(3)


@pytest.mark.parametrize("stages", [[[0, 1]], [[0], [1]]], ids=["one command", "a command for each stage"])
@pytest.mark.parametrize("recovers", [False, True])
@pytest.mark.parametrize("sends", ["itself", "earlier", None])
def test_a_plain_swap_that_looks_like_a_bad_request_mixes_nothing(sends, recovers, stages):
    with quiet(2) as session:
        model = session.put({"weight": 1})
        if sends == "itself":
            session.send(lambda: swap(model, pass_value() or 7, [1]))
        elif sends == "earlier":
            session.send(swap, model, session.call(lambda: (pass_value(), fail_on([1]), 7)[-1]))
        else:
            for rank in range(2):
                session.on(rank).send(swap, model, 7, [1])
        if recovers:
            session.recover()
        with contextlib.suppress(oarlock.CollectiveMismatch):  # Nobody can fetch the swap's error.
            with session.step():
                answer = [session.on(ranks).call(step, model) for ranks in stages][-1]
            see(answer, "Refused")


@pytest.mark.parametrize("client_leaves", [False, True])
def test_a_command_that_needs_a_bad_steps_result_stops_no_other_request(client_leaves):
    with quiet(3) as session:
        InSteps(session).send(step, model := session.put({"weight": 1}))
        kept = []
        for bad_stage in range(3):
            for bad_at in range(4):
                with session.step():
                    kept.append(session.call(len, session.call(step, model, 1, bad_stage, bad_at)))
                if client_leaves:
                    kept.clear()
                assert InSteps(session).call(step, model).get(2) == [1, 1, 1]


@pytest.mark.xfail(strict=True, raises=oarlock.OarlockError, reason="the idle branch takes it for a swap")
@pytest.mark.parametrize("routes", [[(0, 1), (0, 2)], [(1, 0), (2, 0)]], ids=["fork", "join"])
def test_a_bad_request_where_branches_meet_stops_no_other_branch(routes):
    def route(sender, receiver, bad_ranks=()):
        fail_on(bad_ranks)
        if oarlock.rank() == sender:
            oarlock.send(7, receiver)
        return oarlock.rank() == receiver and oarlock.recv(sender)

    with quiet(3) as session:
        for each in routes:
            InSteps(session).send(route, *each)
        InSteps(session).send(route, *routes[0], [0])
        assert InSteps(session).call(route, *routes[1]).get(routes[1][1]) == 7


@pytest.mark.xfail(strict=True, raises=oarlock.OarlockError, reason="it moves no value, like a swap")
def test_a_bad_request_that_fails_ahead_of_its_step_stops_no_other():
    with quiet(2) as session:
        for bad_ranks in ([], [0]):
            with session.step():
                session.send(lambda _: pass_value(), session.call(fail_on, bad_ranks))
        assert InSteps(session).call(pass_value).get(1) == 7
