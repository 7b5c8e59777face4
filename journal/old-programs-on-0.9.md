# Old programs on 0.9.0

Programs that earlier versions got wrong must go on passing, unless a new rule refuses what they do. 158 of them ran on 3ab103b2, with their supervisors converted to `use()`. One that takes minutes, on changing a TLS link's key, was left out.
No failure was a regression.

| Outcome | First set | Second set | Guards of steps | Wrong in 0.8.0 |
|---|---|---|---|---|
| Passed | 69 | 49 | 10 | 4 |
| Passed in a second run | 3 | 2 | | |
| Refused by a new rule, which names the remedy | 4 | 5 | 1 | 1 |
| Refused as in 0.8.0 | 1 | | | |
| A listed known issue | 3 | 3 | | |
| Not run, for lack of vLLM | 1 | 2 | | |
| All | 81 | 61 | 11 | 5 |

## Refused

| What the program does | The error's remedy |
|---|---|
| Five change a script's class or its variables beside a second stream or a depth: a new stream after a change, a withdrawn call's change, a deadline behind a change, a lasting loop that reads a dict, and a change inside `busy`. | Pass the value as an argument, or keep it in an instance. |
| Two pass untagged values between calls in no block: a pipeline after a broken step, and a thread's `recv` that outlives its command. The first retries each refusal, so it ends with `RecursionError`. | Use one `step()`. The first is also offered a rising `tag`. |
| One lets a call in no block fail on one rank, beside a second stream. | Use `step()`. |
| Two make a call in no block while another thread's step is half issued. In one, the thread is the step's own pool, which failed on 0.8.0 too. | Give the thread the step's context, or wait outside the step. |
| One swaps inside `exclusive` on a supervisor's session. Its five other cases pass without that one. | Use `supervisor.update`. |
| One keeps state on a function of a module that is sent by value. It expects `TypeError`, and gets that inside a `CommandError`, as on 0.8.0. | Use `py_modules`. |

## Known issues

All six fail on 0.8.0 too.

- [What no runtime can see](../README.md#what-no-runtime-can-see): a busy survivor's compressed file lacks its end, though its plain file is now kept. A lost host's last output is uncounted, though standard error now says so. Scales that were reordered for a kernel are cut as if in order.
- [Late answers and hangs](../docs/known-issues.md#hangs): an expiry waits for another's `exclusive` block, a finished answer waits behind pushes, and a stage outside a step takes its partner's room.

## The second runs

Two lacked uvloop and a second Python, and passed once they had those.

The other three start many processes: a rolling restart of 18 agents, two holders that stop together, and 45 jobs under TLS. They first ran beside up to nine others on six shared cores, with no cached bytecode.
Two reached their own limits of under two minutes. So did a repeat of the rolling restart, which spent most of that starting agents, at about 6 s each.
The holders' program got a reset connection during a save. Its timer kills all agents at 110 s, which is the likely cause, but the time was not recorded.
With bytecode and less load, all three passed.

## Again on 818f445c

All ran once more, with bytecode, uvloop and the second Python. 22 failed: the 18 refusals and known issues above, the three that need vLLM, and the 45 jobs under TLS, which again reached their limit of 110 s beside the others.
That is the load. Side by side on two cores each, this commit and 0.8.0 both passed that program in 74 to 75 s, with 71 to 72 s of CPU time.
