"""A command is unfinished from when it is numbered until each of its own ranks has finished it."""

import random
import time

from oarlock._controller.commands.ranks import RankSets
from oarlock._native import LATENCY_BOUNDS_S, Numbering, Timeline


def timeline_and_issue(size):
    numbering, sets = Numbering(), RankSets(0, size)
    numbering.timeline = Timeline()
    return numbering.timeline, lambda ranks: numbering.post(len, 0, 0, b"", ranks and sets.of(ranks), 1 << 60)


def test_commands_for_any_ranks_finish_once_in_any_order():
    size, draw = 11, random.Random(0)
    (timeline, issue), done, unfinished, issued = timeline_and_issue(size), [0] * size, {}, 0
    for _ in range(300):
        for _ in range(draw.choice([0, 1, 5, 100])):
            ranks = draw.sample(range(size), draw.choice([1, 3, size]))
            unfinished[issue(ranks)], issued = ranks, issued + 1
        last = issue(None)
        assert timeline.take_peak() == len(unfinished)
        done = [draw.choice([each, draw.randint(each, last), last]) for each in done]
        for _ in range(2):
            timeline.acknowledge(done)
        unfinished = {n: ranks for n, ranks in unfinished.items() if any(done[rank] < n for rank in ranks)}
        assert timeline.unfinished == len(unfinished) == issued - sum(timeline.histogram()[0])
        timeline.take_peak()


def test_a_command_that_waited_is_timed_from_when_it_began_to():
    timeline, issue = timeline_and_issue(2)
    timeline.backdate(issue([0, 1]), time.monotonic() - 1000)
    assert timeline.oldest_s() >= 1000
    timeline.acknowledge([1, 1])
    counts, total_s = timeline.histogram()
    assert (counts, timeline.oldest_s()) == ([0] * len(LATENCY_BOUNDS_S) + [1], 0)
    assert total_s >= 1000
