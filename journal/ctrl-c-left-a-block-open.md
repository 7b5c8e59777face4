# Ctrl-C left an `exclusive` block open, or a stream half opened

Found by a sweep that interrupts each public call at every place in turn.

## How it showed

After an interrupt as a block ended, other threads waited for ever. After one in `stream()`, the commands after the next
block never ran, or the interrupt became "release unlocked lock". After one in `fetch`, or in a call that used a ref, the
session never counted as idle again.

## Cause

A block was ended by Python code. A new stream was added to two lists in two steps, and a thread's start waited on an
`Event`. A request could be registered and never looked at.

## Fix

Leaving a block only releases a lock, natively; the next caller takes the block away and sets its barrier. Both lists change
in one step, and a thread's start waits on a bare lock. An interrupted request is withdrawn.

## Test

`test_an_interrupted_call_holds_up_no_other_thread_and_leaves_no_request` in tests/commands/test_interrupt_sweeps.py.
