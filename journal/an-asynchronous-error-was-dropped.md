# A failed asynchronous collective was reported as success

**Found by.** An independent check of the clients and collectives, run by a model.

**How it showed.** A command that went to two workers of three started `all_reduce(async_op=True)`, and returned its own unreduced
input.

**Cause.** The error was kept for a `wait` that never came. The rank's next collective could also have met the others' previous
one.

**Fix.** The call checks at once that every member has the command, as the blocking form does. Any error that comes later ends the
generation.

**Test.** `test_an_asynchronous_collective_needs_every_member` and
`test_an_asynchronous_error_that_nobody_sees_ends_the_generation` in conformance/test_backend_order.py.
