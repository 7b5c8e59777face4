# A closure kept the cells of the stream that made it

**Found by.** An independent check of commands, values and streams, run by a model. The project's records already suspected the part about unpickling.

**How it showed.** In one command, a method read 2 from a variable while a lambda that `__init__` had made on another stream read 1. With a second stream open,
`__setstate__` also read the old value through such a lambda.

**Cause.** Methods forwarded to a copy with their stream's cells, but a closure held one stream's cell itself, which only that stream's commits filled.

**Fix.** A closure that outlives its command now forwards as methods do, so it reads the cells of whichever command calls it. A cell's reference count shows that one was made,
and it is looked for among the young objects before the whole heap. A commit also fills the cells of idle streams, which generators hold (`_codec/variables.py`).

Filling other streams' cells is not enough by itself: a stream that is busy must keep its old value, and then so would the lambda. One cell for each command was rejected, since a thread
in the middle of a method would never see a later `nonlocal` assignment. The young objects are listed in C, because a second reference to a tuple that another thread is building makes that thread fail.

The count first missed a closure that a method made while its cell was becoming a variable, since the frame's own reference went as the closure's came. Such a command now always looks.

A generator's frame cannot forward. One that is resumed on another stream, while its own is running a command, reads that command's value. That is open. Moving the busy stream to a new cell, and filling
the old one for its generators, was tried, and changed nothing: a suspended generator's hold on the cell counts as the running command's. Telling them apart would not do either, since the running command
may resume the same generator and must read the old value. The frame has one cell, and Python runs nothing of ours when it resumes.

A second attempt gave each generator cells of its own, inside another generator that fills them from the resuming command before each step. The expected failure passed, but it was not kept. A lambda that the generator had
made kept the old value for ever, where it is right today. A generator made before the second stream opened still read the old value, so every program would have to pay. A step took 1,660 ns in place of 80, and `inspect` showed the
wrapper's locals. A refusal needs the same wrapper, since nothing else knows that a generator is being resumed.

**Tests.** tests/codec/test_overlap.py, from `test_a_running_command_keeps_its_variables_in_methods_closures_and_threads` on.
