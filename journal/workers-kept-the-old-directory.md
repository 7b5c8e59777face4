# Workers kept the old directory and path

**Found by.** An independent check of suspected wrong answers, run by a model.

**How it showed.** After `os.chdir`, a command's relative path named the old folder's file, and after `restart()` the new one's.
Modules that a command imported itself came from the old `sys.path`.

**Cause.** Both were read only as a generation started, while logging levels, promised in the same sentence, followed.

**Fix.** Each command looks at both, and a change travels ahead of it. With it go the files of loaded modules that the new path
hides, so that a worker's own imports still match the controller's.

**Test.** `tests/host/test_places.py`: `test_each_command_runs_in_the_directory_that_it_was_issued_in` and the tests of the path
beside it.

**Other attempts and costs.** It costs every command a system call, one or two microseconds. An audit hook was not built: it runs
before the change, misses native calls, and slows the whole program.

The first version had two faults. A stream missed a change that another had carried, once the controller was back where it had
been. And one stream's change moved another's earlier commands. So with several streams, each takes a directory of its own at its
first change, by `unshare(CLONE_FS)`. Threads that were started earlier then stay behind, and where a container forbids that call,
the streams still share one directory.

A check of the fix, run by a model, found a third: directories were compared by name, so workers stayed in a folder that another had
replaced. They are compared by inode and time of birth: `test_workers_enter_a_folder_that_has_taken_the_old_ones_name`.

Threads that stayed behind read the old folder's files for new commands. A job in one of Python's pools now takes the directory of the thread that
submits it: `test_a_pools_job_runs_in_the_directory_of_the_command_that_submits_it`.

Any other lasting thread still stays, which is open (tests/host/test_open_hosts.py). It shares its directory with streams that must stay, and nothing of ours runs in it. Giving each stream a directory as it opens
was rejected: a command's own `os.chdir` or `os.umask` would silently miss the other streams.

**An attempt that was undone.** A real-time signal had such a thread unshare and move itself. A check of it, run by a model, saw a thread move in the middle of its stream's backlog, move under another stream's earlier
command, and miss its own command's `os.chdir`. A second version mended those three, by moving it only when no stream had work in an older directory. But the signal still ended native calls of `sleep` and `poll` early.

No version can be right for all programs. A thread that serves commands from before and after the change takes its requests from the program's own queue, which does not say whose they are.
