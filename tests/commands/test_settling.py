"""native/settling.c, against a model: a request succeeds just when all that it waits for has come."""

import gc
import random
import weakref
from array import array
from functools import partial
from types import SimpleNamespace

import pytest

from oarlock._controller.commands.ranks import RankSets
from oarlock._controller.commands.results import Request, Results
from oarlock._protocol.commands import FLAT_VALUE

SIZE = 6


def new_results():
    return Results(SimpleNamespace(size=SIZE))


@pytest.mark.parametrize("seed", range(20))
def test_requests_settle_once_and_as_soon_as_they_may(seed):
    chance, results, sets = random.Random(seed), new_results(), [RankSets(each, SIZE) for each in range(2)]
    done, requests, settled, owed = [[0] * SIZE for _ in sets], [], [], {}

    def is_due(request, inputs):
        has_run = all(done[ranks.stream][r] >= number for number, ranks in request.needs for r in ranks.order)
        return has_run and not owed[request.id] and all(each.id in settled for each in inputs)

    def new_need():
        ranks = chance.choice(sets).of(chance.sample(range(SIZE), chance.randint(1, SIZE)))
        return min(done[ranks.stream]) + chance.randrange(6), ranks

    for _ in range(300):
        if (event := chance.randrange(3)) == 0:
            inputs = [each for each, _ in chance.sample(requests, min(len(requests), chance.randrange(2)))]
            request = Request([new_need() for _ in range(chance.randrange(3))], inputs, chance.randrange(3))
            request.on_settled = partial(lambda own: settled.append(own.id), request)
            results.add(request)
            owed[request.id] = list(range(request.count))
            requests.append((request, inputs))
        elif event == 1 and (numbers := [number for number, ranks in owed.items() if ranks]):
            results.hear((FLAT_VALUE, owed[number := chance.choice(numbers)].pop(), number, b""))
        else:
            first, words = chance.choice([0, 3]), array("q")
            for stream in chance.sample(range(2), chance.randrange(3)):
                own = done[stream][first : first + 3] = [
                    n + chance.randrange(3) for n in done[stream][first:][:3]
                ]
                words.extend([stream, *own])
            results.hear_ack(words.tobytes(), first, 3)
        assert sorted(settled) == [each.id for each, inputs in requests if is_due(each, inputs)]
        assert results.requests.keys() == owed.keys() - set(settled)
    assert len(settled) > 20


def test_a_request_whose_callback_is_interrupted_is_settled_again():
    results, calls = new_results(), []

    def on_settled():
        calls.append(None)
        if len(calls) == 1:
            raise KeyboardInterrupt

    results.add(request := Request([(1, RankSets(0, SIZE).everyone)], on_settled=on_settled))
    with pytest.raises(KeyboardInterrupt):
        results.acknowledge(0, 0, [1] * SIZE)
    results.advance_all()
    assert (len(calls), request.on_settled, results.requests) == (2, None, {})


@pytest.mark.parametrize(
    ("words", "first", "count"), [([0, 1], 0, 2), ([16, 1], 0, 1), ([-1, 1], 0, 1), ([0, 1, 1], 5, 2)]
)
def test_an_acknowledgement_that_does_not_fit_changes_nothing(words, first, count):
    with pytest.raises((ValueError, IndexError)):
        (results := new_results()).hear_ack(array("q", words).tobytes(), first, count)
    assert results.done == new_results().done


def test_a_request_in_a_cycle_is_collected():
    request = Request(())
    request.on_settled, alive = request.is_flat, weakref.ref(request)
    del request
    gc.collect()
    assert alive() is None
