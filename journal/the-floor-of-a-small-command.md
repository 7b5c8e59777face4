# The floor of a small command

The plainest command took the controller over three times as long as in 0.5.0. We wanted 85% of 0.5.0's rate in every form, and a round trip within 1.25 times, with no rule made weaker.
**The pickled forms reach that. The plain ones reach 43 to 67%, and one system call keeps them there.**

## What each change gains

CPU time for a command, in µs, on 2 workers. Each figure is the median of 15 bursts of 2,000, with the versions taking turns on a busy 32-core EPYC virtual machine. Differences under a tenth are noise.

| The controller | 0.5.0 | Before | The look at the directory and path in C | And issuing in C |
|---|---|---|---|---|
| `send` of a module's function | 1.7 | 5.9 | 4.6 | 3.8 |
| To some ranks | 2.5 | 6.7 | 5.4 | 4.4 |
| `call`, which frees the last result | 4.0 | 11.4 | 9.9 | 6.7 |
| A method that uses `super()` | 12.5 | 30.9 | 28.5 | 28.0 |

`native/issuing.c` frees dropped results, addresses a subset, numbers the command and notes its issuer. It hands anything unusual to `Sequencer.issue`, which keeps the rules.
The last row needed [a design of its own](a-repeated-call-keeps-its-start.md).

A worker now checks its lease after decoding in C. A plain command there went from 2.2 to 1.8 µs in one run, but only from 2.4 to 2.3 in another.
Keeping `send`'s three native functions in local variables gained nothing (2.47 against 2.45 µs), and was dropped.

## The result

`oarlock bench commands --duration 0.7` on 8 workers, on such a machine that ran nothing else. 77c5e31 (0.5.0) and c296225 took four turns each, and every answer was right.
The last column is an experiment that never looks at the directory or path.

| Thousands a second | 0.5.0 | Now | Share | Without the look |
|---|---|---|---|---|
| `send` | 560 (542-751) | 242 (180-337) | 43% | 503 (333-541) |
| Chained calls | 240 (207-288) | 148 (124-196) | 62% | 194 (177-282) |
| To half the ranks | 372 (302-485) | 247 (217-303) | 66% | 314 (225-386) |
| A script's function | 439 (366-549) | 295 (222-324) | 67% | 447 (348-510) |
| A closure | 103 (93-130) | 129 (89-135) | 125% | 152 (106-195) |
| With a dict global | 99 (83-114) | 121 (86-146) | 122% | 142 (82-190) |
| With a dataclass | 88 (63-111) | 109 (82-152) | 124% | 122 (88-175) |
| With an enum | 87 (68-107) | 117 (104-169) | 135% | 143 (105-178) |
| A method that uses `super()` | 78 (65-87) | 71 (63-83) | 91% | 82 (74-103) |
| Round trip, µs | 16.0 (10.5-23.1) | 19.4 (14.6-22.2) | 1.21 times | 19.4 (11.2-21.7) |
| p99 of a script's step, ms | 4.0 (3.4-6.7) | 4.6 (3.5-5.7) | | 4.6 (3.8-5.3) |

The round trips vary too much to show on which side of 1.25 they are. On the busy machine, where neither was preempted, one run gave 1.3.

## The floor

The look costs 0.95 µs, nearly all of it in `statx`. We had blamed ctypes, but that was only half. 85% of 0.5.0's rate leaves 0.3 µs for everything that has been added since.
At best a `send` takes 2.55 µs: 0.95 to look, 0.24 to marshal, 0.23 to number and write, 0.26 for the rest of issuing, and what remains in the Python method.

To see what a `send` wholly in C could give, we called only the first three, with no method and no checks. That took 2.4 to 3.2 µs on the busy machine, beside 1.75 for 0.5.0. So it would miss the target too, and we did not build it.

| Instead of `statx`, at 0.83 µs from C | Why not |
|---|---|
| `fstatat`, 0.94; `name_to_handle_at`, 0.97; `statx` with a null path, 1.06 | No faster. The emptiest system call takes 0.23. |
| `getcwd`, 0.55 | It misses [a folder that has taken the old one's name](workers-kept-the-old-directory.md). |
| An audit hook, or a wrapper around `os.chdir` | It misses native code's `chdir`, so a command would silently read another folder's file. A test now covers that. |
| A look every millisecond, or for each batch | The commands in between would run in the wrong folder. |

Only a narrower promise would remove the call. At 20,000 commands a second it takes 2% of one core, so we kept the promise.

## A rule that the native path skipped

An independent check, run by a model, found that one request could get another's value. `Sequencer.issue` sends calls to their stream's line once the session has a depth anywhere, and `issuing.c` did not see that condition.
A lowered `numbering.limit` was meant to stand for it. But the limit is the stream's, and misses two things on a stream with no depth:

- **The caller's step.** Its plain commands were never counted as part of it, so a command that needed a waiting result was withdrawn alone. A `send` stayed, and every later `recv` got the value before its own:
  1,132 wrong answers in 1,800 steps, and none now.
- **A command that is withdrawn at its own call** leaves no entry, so the limit stayed up. The next calls passed its refusal of messages, in five runs of five.

The native code now asks `Gate.needs_line`. In a session with a depth, a plain `send` inside a step costs 54 µs of CPU time (52-59) in place of 7.6. Outside steps it went from 9.4 to 10.5, and with no depth from 4.8 to 4.9.
Sending every call of such a session to its line would be simpler, but floods of small commands would pay the 54 too.

A comment had not prevented this. So a test now reads each condition in `Sequencer.issue`, and fails unless the native code sees what it depends on. It fails on the old code.

Nothing else differed from b664555 in 60 seeded programs of warm pipelines, failures, steps, blocks, threads, tasks and changes of directory.
