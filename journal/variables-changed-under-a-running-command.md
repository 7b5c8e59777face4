# Variables changed under a running command

**Found by.** An independent check of commands, values and streams, run by a model. The project's records already suspected the part about refs and modules.

**How it showed.** While a method ran, a command on another stream named its class with other globals. The method saw them half way if its command held only a `Ref`, if the
global was a module, or if it ran on a thread that the command had started.

**Cause.** Only the values that a command brought were kept for it, in a context variable, which threads do not inherit. Modules and deletions went straight into the shared dict.

**Fix.** Each stream shows the bindings of its running command, and any thread that works for the stream reads those. A commit pins the values that it replaces for
every command that is running. Modules and deletions are bound like other values. A command that has begun therefore no longer sees a global that a later one brings.

A snapshot at each command's start was rejected: it costs every command, and would hide an assignment that code makes through `exec`.

**Test.** `test_a_running_command_keeps_its_variables_in_methods_closures_and_threads`, in tests/codec/test_overlap.py.

The first version listed the running commands once for globals and again for cells. Under load, a command that began between the two read one commit's global and another's cell
(`test_under_load_each_command_reads_the_variables_of_just_one`).

While a command is unpickled, only the threads that it has started see its values. An older thread would meet them half filled (the last two tests in that file).
