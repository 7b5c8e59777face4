# A nested `exclusive` block excluded nothing

Found by an independent check of commands, values and streams, run by a model.

## How it showed

A swap in a block inside another ran in the middle of an earlier step. A task that opened a block inside its parent's lost it
when the parent's ended.

## Cause

There was one block at a time, and an inner one only noticed that it was inside.

## Fix

Open blocks form a stack, and only callers inside the last may issue. Every entry and exit sets a barrier, and each block
ends by itself.

## Test

The first three tests in tests/commands/test_ordering.py.

## What was rejected, and what remains

Counting the holders of one block would let two tasks' inner blocks interleave.
