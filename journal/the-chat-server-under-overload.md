# The chat server under overload

## The problem

The server had a queue with no limit of time, one replica, and one line for all prompts. At twice its capacity, 0% and 6% of that capacity was answered within 10 s, in
two runs. A short prompt's first token took 5.7 s beside eight prompts of 1,871 tokens, and 0.12 s alone.

All figures are for SmolLM2-135M on 3 workers, on 32 cores that other jobs kept at a load of 30 to 160. Capacity drifted between 1.1 and 6.4 requests a second. The first
form of the benchmark measured it once, and credited the old server with 180% of it. It is now measured before and after each run.

## The design

A text is a task inside one `use` block. It issues its own prefill steps to a stream with `depth=1`, which is the only queue. Short and long prompts have a stream each.
That alone took the short prompt's wait from 5.7 s to 0.12 s (at most 0.37). It costs a third thread on each worker.

| Admission, at twice capacity, with no retries | Limit | On time, of capacity | Late, of all |
|---|---|---|---|
| A step for each prompt. Refuse while the backlog is 2 s old. | 10 s | 65% | 11% |
| Waiting prompts share a step | 10 s | 55% | 24% |
| And after a refusal, only two steps may wait, for 2 s. At a load of 160: | 10 s; 15 s | 2%; 58% | 60%; 25% |
| The same on one worker | 10 s | 80% | 10% |
| The same on three, at a load near 90 | 19.6 s | 134% | 0% |
| The same, with a capacity of 5.8 to 6.4 a second | 10 s | 105% | 0% |

The machine's load differed more between these rows than the designs did, so they do not rank the designs. A fixed limit mostly measured the machine, so for the last two the
benchmark's limit became half of the p90 at capacity, and 10 s at least. The old server's 0% was at that limit.
With the client's default retries, the last design's five runs gave 0%, 23%, 35%, 168% and 132%. Shares over 100% show how much the machine's speed still drifted.

- **A step for each prompt** was the simplest. But its capacity was 1.5 and 2.0 requests a second, while the old server's beside it was 3.8 and 2.8: a step makes 61 sums, however
  short it is. A prompt now cancels the last waiting step and issues it again with its own row, so there is still no list of waiting prompts. Side by side, capacity was then
  2.0 and 2.1 against 2.3 and 2.0. These cancellations count in `oarlock_withdrawals_total`.
- **A backlog's age lags its length.** At twice capacity, when the oldest step is 2 s old the newest will wait for 4. A limit on length alone would refuse a burst that the server can
  clear. So age turns on the limit on length. Its gain by itself was not measured.
- **Not built:** lowering `--max-texts` when clients leave. The server does not know their limits, and a user who presses "stop" looks the same.

## What replicas exposed

- **A block could not tell that its replica had been left.** The old server polled `current()`, which with replicas says nothing about the others. A text on a frozen worker would wait 5 s
  for the verdict, and one on a slow host until it ended. With `Supervisor.is_serving`, three texts on a frozen replica paused for 1.6 to 2.9 s, and the other replica's for 0.64 s at most.
- **Seeded answers depended on the batch.** The fault test failed once its texts were batched in another order. Logits differed by 2e-6, which reorders the sorted chances and shifts a draw from
  their running total: 24 of 2,000 draws changed at `top_p=0.9`. Giving each token its own exponential time changed none, for 0.4 to 0.8 ms more a token.
- **A restart read the weights anew,** so two replicas could have served two models. Changed files are now refused, and SIGHUP runs an `update`. The first load is an update too. Otherwise
  each restart would load the first weights before the latest, and fail once their folder was deleted.

## What is left

`use` counts blocks and not pages, so a replica with a few huge texts can refuse a request that another has room for. With one replica, an update takes no new request until the
open answers have ended.

## An independent check, run by a model

It drove two and three replicas under TLS with the `openai` client, through overload, kills, pauses, cut links, drains and rolling updates. Every whole answer equalled that of a quiet run:
344 of SmolLM2, and over 15,000 of a small random model.

- **A client that left just as its body arrived was answered all the same.** In Python 3.11, `wait_for` returns a result that is ready and drops the cancellation. Of 1,000 clients that left
  within 2 ms, 64 got whole answers of 300 tokens, which filled the server, and 653 left a traceback. It is the likely reason that the test of a client that leaves failed after minutes in 2 of 10 runs.
  With `asyncio.timeout`, all 1,000 count as abandoned, with no token and no traceback.
- **A request that waited too long for a replica counted as `failed`,** though the manual said `full`. An update of a single replica causes that, so the code changed.

At a load of over 100 on 32 cores, one run of the overload benchmark gave 157% without retries and 2% with them, while capacity fell from 2.4 to 1.4 answers a second. That confirms nothing.
