# Telling a bad step from half a swap

**Problem.** A swap outside `exclusive` raised on one stage, and nobody had got the error. A pipeline whose step is one command then answered 101 from weights of 1 and 100.
Its messages must cross a failure, or each bad request would stop it, and the two cases had been thought to look alike.

**They do not.** In a bad step the failed worker sends, is sent or waits for a value, or a peer waits for it. A swap does none of that. So a value that one command both sends and receives is now
judged like a collective of its two ends, leaving out the bad steps.

## Options

The first four were weighed on paper.

| Option | Outcome |
|---|---|
| Extend revocation's test of a link's first value to every value | A stamp has only the first and latest failure, so a bad request after the swap hides it. And `recover()` would clear it, so the manual's own retry loop would get the mixture. |
| Replace that test by the new one | It also counts errors that were seen. Without it, a program that gets the error of a failed head start and goes on is shifted. So both stay, and the source grew by some 200 lines. |
| A digest in each stamp | It cannot name the command, which the controller needs in order to end a session that would refuse for ever. |
| Raise `MessageRefused` | Its remedy is `recover()`, and a supervisor would replace a session after three queued steps, though the error was then got. |
| **Each value lists the sender's failures since its last, and the receiver judges** | Chosen. Every worker hears of each seen error, so nothing need be withdrawn. |

The first version failed existing tests twice:

- It counted a stage's own failed command even after `recover()`, so a dropped error ended the next shared step. `recover()` now forgives a command that only one end got.
- It asked for evidence on the same link. But a step need not use every link of the failed worker. Any of them now shows that the command was a step.

## Cost

The three calls that a value adds take 0.28 µs together, timed alone. A round trip of 32 bytes took 16.1, 14.2, 27.2 and 20.1 µs before, and 15.7, 23.3, 21.2 and 17.8 µs with the first version,
alternating at a load average of over 100, which shows only noise. Two stages of two ranks served 14,750 good requests among 2,718 bad ones and 7,291 departed clients, and none failed.

An unseen error on only part of a later stage now ends the generation, since the refused rank skips its stage's sum. That sum used to be refused on all its members. Handing over the value, and failing
the command at its end, would keep the session. But the mixture could by then be in a cache, or on its way to a client.

## What stays open

- A swap that itself sends or receives makes the calls of a bad step. So does one with a command for each stage, once `recover()` follows. Values that pass between commands are not judged at all.
- Of stages that run a step apart, a sender's failed head start on a level link is now refused while its error is unseen. A receiver's is not: a value was sent and dropped, as in a bad request.

## A change to a class between a step's stages

One thread served steps of two commands, and another made 50 changes.

| The change | Mixed answers |
|---|---|
| Assign a class's attribute, and send the class | 32 of 230 |
| A plain command that sets an object's attribute, with no barrier | 32 of 225 |
| Only assign the attribute, where the stages name the class | 24 of 171 |
| The first inside `exclusive`, with stages that name the class or not | 0 of 137, and 0 of 207 |

So the runtime's own barrier is not the cause, and making it wait for steps would mend only the first row. An `aio` call that waited would also hold up the rest of the step, which queues behind it. It was left, and the manual says to use `exclusive`.

## Long queues of refusals

Each refusal gathered every failure to name the first that differs, and is itself a failure. It now tries the oldest 64 first. 3,000 queued refusals took 24.2 and 21.3 s before, and 13.5 and 8.7 s after,
alternating at a load average of 140. Queues of commands that nobody can load still take quadratic time: each message lists every unsettled one.

## An independent check, run by a model

It found three kinds of bad request that the rule took for a swap. Each refused good steps, and ended the generation if its client had left.

- **A later command needs the bad step's result,** as one that decodes does. It is skipped on only some ranks, and moves no value. It now counts as part of that step, just as if the two were one command.
  The price is that a swap whose weights came by `send` in an earlier command can mix again, like one that sends them itself.
- **The request fails where branches fork or join.** Of 120 cases over eight layouts of four ranks, 23 stopped good requests, and none did with the verdict switched off. No straight line was among them, a ring only if its stages catch `MessageRefused`, and no answer was wrong.
  The failed worker had made no call, so only the branch in use knows that this was a step. Its word would race with the steps that are queued, so this was left. 0.6.0 ended in such forks and joins too.
- **The request fails in a command ahead of its step.** Left, since a step may as well take a swap's result. 0.6.0 ended there too.
