# Saves came between a step's stages

**Found by** an independent check of clients' records, run by a model.

**How it showed.** One thread served a pipeline. Another issued a save, a sum and a save on its own stream. Within a few requests, a cycle of waits ended the generation.

**Cause.** Each save made the serving stream wait in the middle of a step, so one rank waited in `send`, and the other for a sum with it.

**Fix.** A blocking save takes a turn among that stream's steps, as `recover` does, and waits up to 2 s for it.
An independent check of this fix, run by a model, found that the turn also told `recover()` that the saver's plain stages were whole, so another thread could discard their value, and a request got the next one's. It no longer does.
A save inside a step also stalled both streams for 2 s beside a client that nested the two steps the other way. It now gives up its wait at once there.

**Still open.** An `aio` save cannot wait, since later `aio` calls would then overtake it, and change what it saves. If it held those back too, the step that it waits for could not issue its rest.
The two orders contradict each other, and the result is a prompt error, so it is left.

**Cost.** A save can wait for 2 s.

**Test.** `test_saves_around_a_sum_wait_for_a_half_issued_step`.
