# One rank's use of a ref held up every rank

Found by an independent check of commands, values and streams, run by a model.

## How it showed

`on(0).send(f, ref)`, with a ref from another stream, made rank 1's stream wait too. An unrelated sum then ended the session
with `WorkerStuck`.

## Cause

The wait for the other stream went to all of the ref's holders.

## Fix

It goes only to the ranks that get the command. The other stream is asked for an acknowledgement, since the others' outcome
still decides the result. A definition still waits on every holder.

## Test

`test_a_subsets_use_of_another_streams_ref_holds_up_no_other_rank` in tests/commands/test_sync_and_polls.py.
