# `restart()` killed survivors before they had the error

Found by the project's history check, and reproduced by an independent check of the store, fencing and failure detection, run
by a model.

## How it showed

With `restart()` straight after `WorkerLost`, 0 to 5 of 63 survivors saw an error.

## Cause

It waited only until each relay had stopped its workers' commands.

## Fix

After a fault it waits until the workers that were in a command have exited, for what is left of their 1 s. It does not wait
for the frozen or stuck rank, or for a silent host. Recovery takes that much longer.

## Test

`test_a_restart_straight_after_a_fault_lets_every_survivor_have_the_error` in tests/commands/test_closing.py.

## Idle survivors lost their files

A later independent check of the operator's tools, run by a model, killed one worker between requests. The supervisor restarted at once,
and the logs that the others had written were empty, because only workers in a command were waited for. Now all are. A restart
after a fault takes as long as the slowest survivor's exit, at most 1 s. The test is
`test_a_supervisors_restart_lets_idle_survivors_flush_their_files` in tests/commands/test_exits_after_faults.py.

## The controller guessed who was alive

An independent check of a record of requests, run by a model, found three more losses of files. After a relay's death, `close` and `restart()` killed its
workers at once, because the end of the link for output was taken for their exit. So it was for a host that `HostLost` named, and for the rank that `WorkerStuck` named.
And if only the controller had lost the store, the workers knew of no end when they were killed.

The controller no longer chooses whom to wait for. It asks each agent to stop the generation, and the agent, which sees the relay, passes the cause on. It kills
what is left when the relay has finished, a second after the end on that host, or 1.5 s after the relay's death. A relay that does not answer is killed first, alone, since
its workers see that for themselves. The controller waits by itself only for relays whose agent has gone.

A restart after a frozen worker takes 1 s longer, and one after a lost relay 1.5 s.
The tests follow `end_by` in tests/commands/test_exits_after_faults.py.

## An attempt that was undone

At first a healthy session's restart gave that second too, which saved its open files. But an exit handler that prepared for 0.3 s, and then rewrote a checkpoint for longer, now
tore a file that the immediate kill had left whole. An independent check, run by a model, gave the lead. Such a restart kills at once again, and
`test_a_restart_of_a_healthy_session_waits_for_no_exit_handler` shows it. As in earlier versions, only the speed of the kill keeps handlers from starting.

## A close that was cut short

Reading that change showed one more such kill. Ctrl-C, `restart()` or a supervisor could cut a long close short, and the controller then waited for a second of which the workers knew nothing.
One that was waiting for a thread, or was in an exit handler, lost its files. The agent now gives that second too, and the relay moves the time of the kill in shared memory, where the thread that flushes
follows it. The test is `test_a_long_close_that_is_cut_short_still_lets_files_be_flushed`. Exit handlers that had not begun are still lost there, and `close` raises.
