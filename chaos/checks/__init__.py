"""Checks a history against each promise. A check yields one sentence for each violation.

They pass when:

- `arrays`: Every pushed, kept, loaded or fetched array has the digest of what was sent, and never changes
  afterwards.
- `store`: The history of `set`, `get` and `add` is linearizable. An unanswered request may count once or
  never.
- `order`: Each worker ran each thread's commands in order, with no gap or repeat, and none meant for other
  ranks.
- `withdrawals`: A step that expired or was cancelled ran on no worker. Each worker ran the rest whole and in
  order, and skipped none that another ran.
- `reductions`, `collectives`: Every success has exactly the promised bits. Success at the controller means
  success on every worker.
- `swaps`: A step on any stream saw one version of the weights, on all ranks: the one that was current when it
  was issued.
- `bound`: No survivor is still in a call 10 s after the first fatal fault. With no such fault, no call takes
  10 s longer than the planned delays.
- `promptness`: When the only faults are deaths, no call waits 4 s for its error, as it would for a silence.
- `survivors`: A survivor that was in a call got the error. Being killed does not count, unless it was stopped
  at the time, or the program had called `restart` or `close`.
- `alarms`: No error comes before a fatal fault, so pauses, slow links and bad sources of shards cause none.
- `cause`: Every error is a `SessionEnded`. After a single fault in a process, all name its kind and rank.
- `agreement`: After any faults in workers, command links or links between workers, all errors have one text.
- `refusal`: After the end, commands, pushes, store writes, new store clients and old refs are refused.
- `fence`: No old worker starts a command after `restart()` has returned. One that was stopped may finish
  starting one on each stream.
- `leases`: No worker goes on starting commands 5.5 s after the controller, the store or a relay froze.
- `standby`: A standby serves within 3 s of a single fault, and none has old weights after `replace()`.
- `recovery`: The program neither hangs nor crashes, and a later generation does real work.
- `leftovers`: Only agents, templates and kept shards outlive the controller, and nothing outlives the agents.
- `secrecy`: With TLS, the proxy sees no greeting or store key.

The 10 s are on the wall clock, and no later fault or pause extends them. They start at the fault; for a hang
or a frozen agent, when somebody first waits; and for a silent link, when it first holds a byte.
"""

import itertools
from collections import Counter

from chaos.checks import data, endings, run, store

FOR_EACH_GENERATION = [
    data.arrays, store.store, data.order, data.reductions, data.collectives, data.swaps,
    endings.bound, endings.survivors, endings.alarms, endings.cause, endings.refusal, endings.fence,
    endings.promptness, endings.agreement, endings.leases, data.withdrawals,
]  # fmt: skip
FOR_THE_RUN = [run.recovery, run.standby, run.leftovers, run.secrecy]
NAMES = [check.__name__ for check in FOR_EACH_GENERATION + FOR_THE_RUN]
MAX_SHOWN = 4


def verdict(history):
    violations, checked = {}, Counter()
    for check, generation in itertools.product(FOR_EACH_GENERATION, history.generations):
        for text in itertools.islice(check(history, generation), MAX_SHOWN):
            violations.setdefault(check.__name__, []).append(f"generation {generation.epoch}: {text}")
    for check in FOR_THE_RUN:
        if texts := list(itertools.islice(check(history), MAX_SHOWN)):
            violations[check.__name__] = texts
    for log in (log for generation in history.generations for log in generation.workers.values()):
        checked["commands"] += int(log.last_numbers.sum())
        checked["reductions"] += sum(call.get("turns", 0) for call in log.calls("reduce"))
        checked["other collectives"] += len(log.calls("exchange"))
        checked["pushed values"] += len(log.events("received"))
        checked["store requests"] += len(log.calls("store"))
    for generation in history.generations:
        checked["withdrawn steps"] += len(generation.controller.events("withdrawn"))
    return summary(history, violations, checked)


def summary(history, violations, checked):
    return dict(
        violations=violations,
        checked=checked,
        struck=[fault["index"] for fault in history.faults],
        endings=[ending for each in history.generations if (ending := endings.summary(history, each))],
        commands_per_s=run.commands_per_s(history),
        lag_s=max((event["lag_s"] for event in history.conductor.events("finished")), default=0),
    )
