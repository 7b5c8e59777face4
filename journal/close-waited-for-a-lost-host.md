# `close` waited for a lost host, and not for a slow link

**Found by.** An independent check of clients' records, run by a model. The slow link was a lead from reading, and then reproduced.

**How it showed.** A host lost power while its workers ran exit handlers, and `close(math.inf)` raised only after 127 s. With a stopped
worker it never returned. The other way round, with 1.5 MB of output on a link of 100 kB/s, a default `close` dropped half of it and said
that a healthy worker had been killed.

**Cause.** Heartbeats end with the generation. After that the controller had only a deadline, which says nothing of whether a host lives.

**Fix.** A relay sends something on its output link four times a second, and kills a worker that stays stopped for 5 s. The controller gives up
on an output link that brings no byte for 6.5 s. While bytes come it tells the relay to stay, and a default `close` has no deadline of its
own. The relay still kills workers when their time is up.

**Test.** The tests of `close` in tests/commands/test_exits_after_faults.py.

**While the session runs.** The same check dropped large packets from one host. Commands went on, and all that the host printed was lost with
no error. The same silence now ends the generation with `LinkFailed`. It is longer than the limit for a host, so a lost host is still named
first. The test is `test_a_silent_link_for_output_ends_the_generation` in tests/host/test_output_losses.py.

**What remains.** A `close` with a `timeout_s` keeps to it, and raises if output was still on its way.

A later check lost output behind a queue of 3 s. The relay stayed for only 2 s without word from the controller, and now stays for 6.5 s. It
also found that a GIL held for 9 s during `close` stops the renewals, so that the agent kills exiting workers. That is in
lost-controller-kept-slots-while-closing.md.

A default `close` had also been seen to raise on such a link with output undelivered. Of 13 runs on shaped links with queues of 3 to 4 s, one did so: the link slowed the command that printed, `close` gave up on
that, and then allowed the output only the workers' second. It now waits for output that is still arriving in that case too. No other way to the loss was found.
The test is `test_a_close_that_gives_up_on_a_command_still_waits_for_output_on_a_slow_link`.
