# Replicas are set up side by side

## The problem

A supervisor ran one `set_up` at a time. With one worker on each of 32 hosts, TLS, and a set-up of 1 s, all served after 42 s: 32 s of
set-ups, and 10 s of starts. Replicas that one rack took came back one after another too.

## The design

Only the search for slots takes turns. Once an attempt has its slots, the next begins, and is told to avoid those hosts and to keep that layout.
Preparing templates, launching, importing and `set_up` all overlap.

The rule is narrow on purpose: a job starts beside others only while more replicas are missing than are being set up. So a supervisor of one
replica still runs one thing at a time, and `replace()` still needs room for only one more session.

The decisions moved from `scheduler.py`, which had 501 lines, to `planner.py`. That does no I/O and takes the time as an argument.
`tests/fleet/test_planner_histories.py` runs 2,000 seeded histories through it and the roster.

## Options

| Option | Outcome |
|---|---|
| The first set-up alone, and then the rest | Not built. It would make the pins first, and fail once for a bad `set_up`. But every cold start would take two set-ups, and a controller that returns must serve within one. |
| All searches at once too | Not built. They would choose the same hosts, and a full fleet would call `on_failure` once for each missing replica at every try. |
| Searches take turns | Chosen. 6.4 and 7.6 s on 32 cores, and 6.1 to 7.4 s on three. |
| … and each first asks three hosts where the last saw room | Chosen. 195 dials in place of 484. On three cores of a crowded machine: 3.9, 3.9, 5.2 and 9.7 s. Not yet run on a quiet one. |

More cores gained nothing, because the searches were the controller's work: each dialled 16 hosts under TLS. A search whose three hosts leave any doubt, as of a
domain, still goes on to others. Recoveries began so too at first, and in the simulation of 1,000 sessions one then held more connections than its bound allows.

## What else had to change

- **Each attempt has its own `SupervisedHosts`.** They had shared one, which the next attempt would have overwritten during a retry. The first version
  forgot that a drain's search for room read its place in line from there. It waited behind its own supervisor for ever, and eight tests failed.
- **Failures that overlap count once.** Otherwise 32 that fail together would take the back-off straight to 5 s.
- **A replica that finds no room fails no request** while another is being set up.
- **`on_failure` still runs one call at a time,** so only `set_up` must now be thread-safe.
