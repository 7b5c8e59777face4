# Chats resume from saved pages

## The problem

The manual gave 0.10 s from a kill to the next token with a standby, which was measured on one short prompt. Four chats of 2,000 tokens were silent for 18 s, because the standby
computed their 370 MB of keys and values again. A next turn waited about 4 s for the same reason. [The benchmarks](../docs/benchmarks.md#the-chat-server) have the figures now.

The floor is the time to notice the fault, to move the bytes, and to run one step. A silent host takes about 0.7 s to notice. Each of three hosts takes in 123 MB, which is about 0.1 s with TLS,
and a step takes 0.1 s. That makes 0.2 s for a worker and 0.9 s for a host. The medians are 0.6 s above both. A restore alone takes 0.3 s of that. The rest was not timed, but
the four unfinished pages are computed again, and decoding waits for them.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| What is one save? | The pages that one step fills for one text: up to 8 of a prompt, or 1 of an answer | One page each is simpler. See the table below. |
| When is a page copied? | Inside the step that fills it, before the step's last collective | A later command could read a page that another text has taken by then. Texts would have to hold their pages until it had run. Not built. |
| When is a restored page written? | Inside the text's first step | A command of its own would need the same care on cancellation. Now a late restore touches nothing, so a text can simply stop waiting. Not built. |
| Where does a next turn find pages? | Among the saved ones, as after a fault | Keeping them in the workers' cache would spare the restore, but needs counts of users, a second eviction order, and routing to one replica. Not built. |
| What names a page? | A hash of the tokens up to its end, and of a random version for each reading of the weights | File sizes and dates would let pages outlast a SIGHUP that changes nothing, but cannot prove that. |
| A restore fails | The text computes those pages, and their new save replaces the old | Releasing them at once would discard good pages when it is the reader that is cut off. |
| How long to wait for a restore? | While it, or one that was asked for before it, finishes each second | A fixed limit would send most of 64 long texts back to computing. Not built. |

248 pages of 1.5 MB, from three workers to three others, on the rack with TLS. Three runs each, on a machine that other jobs kept busy:

| Pages in a save | Restoring all, s | Processor time to save a page, ms: controller | Agents | Workers and the rest |
|---|---|---|---|---|
| 1 | 0.78 to 1.08 | 4.7 to 4.9 | 14 to 16 | 10 to 14 |
| 8 | 0.32 to 0.40 | 0.9 to 1.0 | 8 to 9 | 5 to 8 |

So a chat that is mostly answer, and not prompt, resumes about half a second later. Merging its pages into longer runs would save every byte twice, and is not done.

## What went wrong

- **Separate runs could not show what saving costs.** The first pair gave 39 tokens a second with it and 50 without, while the GPT-2 example, run just before each, gave 84 and 98.
  The benchmark now turns saving on and off while the same texts run.
- **`cancel()` returned `False` for a step that it had withdrawn,** if one of the step's commands needed another's result. A chat step now has such a second command, which picks out the tokens. That is fixed in Oarlock.
- **The benchmark took the first session in the log for the one that serves.** But an update loads standbys first, so that need not hold. It now strikes the session that uses the most processor time.

## What is left

The aim was for saving to cost under 5% of steady speed. From the workers' processor time we expected 2 to 3%. On the rack it cost 5.4% for four long chats and 9.0% for 32 short ones, in one run, and with
local workers 1 to 5%. [The last section](#where-the-time-goes) explains some of it. Saves share each worker's GIL with its steps, and a pause in one worker holds up all at the next sum. Saving an answer's pages two at a time
would halve the number of saves, and leave up to 63 tokens to compute after a fault. It was not tried.

Under load, the server gives as many tokens a second as 0.6.0's, within 2%. Its first token comes in half the time, but the gap between tokens is a fifth longer, and half of that rise is from saving.
The GPT-2 example has not slowed: 84 tokens a second (79-102), against 83 (76-96) in 0.6.0, in six runs each, by turns.

## A check under faults

Eight clients held three-turn conversations with two replicas and a standby, on the rack with TLS, with a small random model and room for 8,192 saved tokens. Workers were killed, hosts cut off and
drained, agents paused, and the weights reloaded. All 1,335 answers equalled those of a server that saves nothing, and the longest wait for a token was 1.2 s. After the server's exit, the agents held only the weights.

## Where the time goes

A later profile, on the rack with TLS and a busy machine, found about 4 ms of processor time for each page in a worker, 6 in each agent and 3 in the controller. About 1.3 ms of the worker's is in the interpreter, which steps share.

To see what a step loses, a 19 ms chain of small products and 30 sums ran on 3 hosts beside each of these in turn, 120 times. The table has the median delay.

| On another stream, with a page of 480 KiB | Delay, ms |
|---|---|
| Two trivial commands and a fetch, which is the floor | 0.56 |
| A save that maps its file, fills it and unmaps it | 2.62 |
| A save that writes its file, as parts under 2 MiB now do | 1.67 |
| … of an array in place of a tensor; not kept | 1.55 |

Issuing the save after the next step, or keeping one copy, made no clear difference. With 32 chats a page fills in each step of about 130 ms, so 1.67 ms would be 1.3%, and with 4 chats under 0.3%.
That leaves out the page's copy inside the step, and any cores or caches that workers share with agents. Even the old delay explains only 2 of the 9 points above, and almost none of the 5.4.

Those came from eight long turns, with no estimate of error. The benchmark now takes 64 short turns, and gives a standard error. Its one run so far, on an overloaded machine, settles nothing:
-28% ± 17% for four long chats, 14% ± 7% for 32 short ones, and 5% ± 4% for prompts.
