# Installing 0.7.0, and upgrading to it

## As a new user

We installed into empty environments from a clone, a wheel and a git URL on Python 3.11, and from an sdist on 3.14. Each ran the README's program, the tutorial with and without TLS,
and `oarlock run` on a script that prints its rank. `make demo` worked in a fresh clone.

So did `pip install .` in a clone that had installed 0.6.0, though it also installs 22 deleted modules from the old `build/` folder.

## A rolling upgrade

One server, written from 0.6.0's manual, ran on both versions and never retried. It had 8 workers, on hosts of 4 slots in network namespaces, with TLS. Requests came at random, about 50 a second,
while we followed [the manual's steps](../docs/fleet.md#maintenance-with-no-outage). Each had four sums, and each answer was checked.

| Hosts | Standbys | Version of `drain` | Requests | Lost, failed or wrong | Longest wait |
|---|---|---|---|---|---|
| 4 | 0 | 0.6.0 | 2,526 | 0 | 0.5 s |
| 6 | 1 | 0.7.0 | 2,908 | 0 | 2.1 s |
| 4 | 1 | 0.7.0 | 3,278 | 0 | 12.4 s |

The machine was busy with builds. Each longest wait was at the 0.6.0 controller.

## The old examples, and the upgrade steps

The Python examples in 0.6.0's README and manual run unchanged, PyTorch's included. For about half of the upgrade steps, we ran a small program on 0.6.0, on 0.7.0, and on 0.7.0 with the step. Four steps fell short, and are rewritten:

| The step said | What happened |
|---|---|
| Keep a generated module's text the same | A worker imported the file while another was rewriting it. A file for each rank works. |
| Give each name its own copy | A shallow copy of a dict of lists is still refused. |
| Pass the module in `py_modules` | It is refused for as long as it is also registered by value. |
| Call `recover()` | Where one rank of a stage receives, it must also catch the refusal. |

## A test that had lost its subject

[One pass over a slot](one-pass-over-a-slot.md) was limited to four pieces or more, while its test of damaged bytes still used three. It now has both counts.
