# An update took a raised error for a caught one

**Found by.** Two independent checks, of clients' records and of the operator's tools, each run by a model.

**How it showed.** A pool's job died of a layer's `CommandError`, nobody read it, and half a swap was served. So it was if `fn` caught the error of its own `exclusive` block. The other way round, an error that `fn` caught from a pool's future failed the update, and every restart.

**Cause.** [An earlier fix](a-caught-error-stopped-every-restart.md) looked at where an error was first raised. And workers leave a block inside an update to the supervisor, which no longer failed for every error.

**Fix.** The update keeps the exceptions that callers get, and reads their tracebacks afterwards. One is caught if it reached a function of `fn`'s that then returned. The standard library's pools and loops do not count. A command between a block's barriers is never forgiven. Nor is a block that an exception broke off, after which `update` used to return just before the generation ended.

**Too strict at first.** A further check found three ordinary forms refused: a helper that raises its own error instead, `except*` round a task group, and a generator that is not exhausted. So the proof also follows a function's callers, and on the update's own loop an error is caught if it has ended no task outside a group.
Counting any generator as a catcher was undone: a context manager that raised its own error was then forgiven. A generator must run to its end.
The rule for the loop was undone too, since a cancellation can replace a task's error. [A stricter one](an-async-update-failed-for-a-caught-error.md) has taken its place.

**Not chosen.** Failing for every error is simpler, but a program that tries a cache and falls back then cannot restart.

**Cost.** An error that is only read, as from `gather(return_exceptions=True)`, fails the update, since nothing shows that anybody looked. With a depth, so does a caught one after a block. A pool of another library counts as catching what its job raises in `fn`'s context.

**Tests.** `test_an_update_fails_with_its_command_though_another_has_seen_the_error` and `test_an_error_that_fn_catches_fails_neither_the_update_nor_a_later_session`.
