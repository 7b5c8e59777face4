# A request in flight undid a change

**Found by** an independent check of clients' records, run by a model.

**How it showed.** A class and a global that its method reads were changed inside `exclusive`. Another thread's call had been captured just before, and was pushing its argument. It ran after the block with the new attribute
and the old global, and left the old global on every rank.

**Cause.** Attributes have versions, and variables do not. Older values looked like any other change.

**Fix.** A call notes when it began to capture. If a block or an update has brought the same variables from a later capture, and they may differ, the call gets no place. A blocking call has not returned, so it is simply captured again.
An `aio` call's arguments may have changed since, so it goes on only if its variables still pickle the same, and otherwise raises `Refused`. Refusing it always was simpler, but a global dict always "may differ", so every swap
of such a class would have refused the requests that it kept out.

Outside blocks nothing changes: calls on different streams may each mean their own value.

**Cost.** An overtaken call pushes its arguments again. An `aio` call that cannot go at once pickles its classes' variables twice.

**Tests.** `test_a_call_that_a_swap_overtakes_does_not_put_the_old_variables_back` and `test_such_an_aio_call_is_refused_unless_they_are_unchanged`.
