# A new stream overtook a change that waited

**Found by** an independent check of commands, depths and `aio`, run by a model.

**How it showed.** On `Session(depth=1)`, a call that changed a method's constant waited in the line. A second stream was opened, and its command answered with the old value.

**Cause.** A change began an epoch only if the session had other streams. Opening one set a barrier for the changes that had been numbered, and a waiting one had not.

**Fix.** A change always ends an epoch. An only stream does that without a block, so that it keeps no other thread out. A new constant goes as a definition of its own there too, or a later stream would wait for
the whole command, which may be a loop.

**A wrong guess.** The first test expected the new stream's call to return at once, and failed with `Refused` after 30 s. A definition needs no room, so it had been numbered, and a call waits for a numbered change, as the manual says.

**Cost.** A lock and a barrier for each change on an only stream with a depth.

**Tests.** `test_a_new_stream_follows_a_change_that_waits`, and for the other side `test_a_new_stream_can_stop_a_loop_that_brought_a_constant`.
