# Three rules for bare calls

**Problem.** A *bare* call is in no block. It may be a request, a stage or half a swap, and 0.8.0 guessed which. Five of its listed wrong answers were guesses that had permitted:
a sum on another stream gave 101 from weights of 1 and 100, a deadline withdrew half a swap, a skipped `send` shifted later values, and a call or an update came between two stages.
Each had an expected failure among the tests. Four earlier rounds of fixes had added `splits.py`, `issuers.py` and two more kinds of ledger entry, and each round left the row in place.

## The rules

1. With several streams, a bare call that does not fail alike on all workers ends the generation. One for only some workers is never withdrawn.
2. Outside a step, a value goes only to the command that sent it, unless its tag is higher than all before it on that link.
3. A bare call waits while another's step on its stream is half issued.

This builds on a trial by a model, which had all three in a stricter form. `splits.py`, `issuers.py`, the revocation after a withdrawal, and `recover()`'s refusals are gone.

## The first rule

| Option | Outcome |
|---|---|
| Tell other streams of the failure, as 0.8.0 did | It cannot reach a command that is already queued there. |
| End every session, as the trial did | It broke about 600 tests. `session.on(0).call(f)` could then never raise, which is the first thing that a new user tries. |
| **End only a session with several streams** | Chosen. With one, the stream's own order and the ledger already refuse every later sum until the program has the error. |

The difficulty is the moment at which the second stream opens. These were weighed on paper:

| Option | Why not |
|---|---|
| `stream()` waits for earlier commands | A program that starts a loop, and then opens a stream to stop it, would hang. |
| Each worker is strict from when it hears of the stream | Workers hear at different commands. A mistake that fails on all would look partial, and end a healthy session. |
| `stream()` raises `Refused` while an error is unread | It covers only failures that the controller has heard of, so the outcome would depend on timing. |
| Only the controller judges earlier calls | A sum that a result orders after the swap could run first, and write its mixture to a file. |
| **Both sides keep such failures aside** | Chosen. |

Workers always report a bare failure. With one stream they keep it aside until the controller has settled it, and the controller keeps it until the program has the error.
A further stream's first command carries what the controller knew to be finished. The controller judges up to there, and workers judge the rest, so every rank draws the line at the same command.
A rank that has yet to run that first command shows only one stream to its peers, and they do not hold its silence against it.

An error is raised after 0.75 s even if other ranks are still in the call. A program could then have asked another stream for a sum before the verdict. Holding back the error would hide a failed load for as long as the slowest rank takes.
So the error comes as before, and from when the program has it, other streams' results wait for the verdict.

*Alike* at first meant one type of error. But one rank can raise `KeyError` before a swap and another after it, and their tracebacks show that. So the lines of the program count too, also in the ledger of a session with one stream.
Lines in libraries do not, since hosts may have different builds of those.

The runtime's own calls cannot end a generation in this way. Pushes, restores, saves and `recover()` are marked as loads or reads, and a fetch is no call. The chat example's one bare call for a request, which copies pages for a save, is now a step.

The rule about withdrawals holds with one stream too. There the program need never get an error: a deadline could take rank 1's half of a swap, and the next sum would succeed.

## The second rule

The trial ended the generation, and compared a tag only with the previous value that had passed between two commands. By reading, two programs get through that:

- Requests of one command each use tag 7. One skips its `recv`. The next takes its value, since 7 is higher than the 0 with which the link began. So values within one command now count.
- Under `torch.distributed` a tag is a filter. A command receives tags 0 to 2 of its own, and then tag 3 of the command before. So the mark is the highest tag, and not the last.

A route calls Python only for a command's first value, so it raises the mark itself, in one comparison. The refusal is the same `MessageRefused` as for another step's value, and the session lives.

A tag names a request, but not a version: a swap between two tagged stages still gave 101. Every worker sees a stream's blocks and barriers at the same commands, so a bare value now carries the latest, in the field that a step's value uses for its step.

`recover()` used to refuse if another thread might be between two bare stages, for which every command's issuer was recorded. Now the rest of such a request is refused by itself. The mark survives `recover()`, or a program with a constant tag would pass once after each.

At first, another thread's `recover()` between two tagged stages discarded their value, and the `recv` waited until `WorkerStuck`, or met the next tag and ended the generation. An independent check, run by a model, found that.
Workers now exchange, in `recover()`, the tags of what was dropped or refused, and refuse one later `recv` for each. Another request's tag is a refusal too. They keep exact tags and not the highest, since links may count differently.
A stage that raises before its `send` never shows its tag, so that case is open. Refusing the next `recv` from any such sender would also refuse a good request that is issued last stage first.

## The third rule

| Option | Outcome |
|---|---|
| Refuse the rest of the step | A health check on the stream would fail good requests. |
| Raise out of the call and try again, as the trial did | Each attempt pushes large arguments again, and a coroutine's fetch passes its earlier call. |
| **Wait where the call gets its place** | Chosen. New steps wait behind it. |

A coroutine's call waits on its stream's thread, where the step's next call may be behind it. So it lets the calls of that step pass, and all else keeps its order.
A step may be waiting for the very call that waits for it, so that gives up after 5 s, not counting time in which the stream has no room.

## Cost

None was timed. A usual call does less, since it no longer notes its issuer. Programs change where they passed untagged values between bare calls, or let a bare call for some workers fail beside a second stream: over 100 tests did.

[What these rules cannot close](state-that-no-runtime-can-see.md) has its own entry.
