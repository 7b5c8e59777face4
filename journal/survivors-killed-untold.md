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
