# Workers ran another file than the controller's module

**Found by.** An independent check of public bug reports and a newcomer's use, run by a model.

**How it showed.** The controller called `config.scale`, and workers silently ran the function of that name from another
`config.py`. It took an import by path, a change of `sys.path` after the start, or `..` after a symbolic link.

**Cause.** A module travelled by name, and nothing checked what that name meant on a worker. `..` was also collapsed as text,
which is not what the kernel does.

**Fix.** Where any path that a session has had would find another file, the name carries the controller's. A worker imports that
file, or raises `ImportError` if the name is already taken. Entries with `..` are resolved.

A module that only another one imports has no name in any command. So the files of those that were imported by path, or from a
passing path since the start, are sent ahead of the next command. Those that the path hid before the start go with the environment,
so that a preload finds them too. These were first left out, as a program may mean to replace old code by changing the path and restarting.
What tells the two apart is whether an earlier generation's path led to the controller's file: only then is a module left to the new path.

**Test.** `tests/host/test_places.py`: from `test_a_module_that_the_path_would_not_find_is_still_the_controllers` to
`test_a_name_that_a_worker_has_given_to_another_file_raises`.

A host that has the module at another path runs it, unless the controller's own path finds another file. Then nothing says which of the host's is meant, and it raises `ImportError`.

**Other attempts and costs.** Sending such a module by value was not built, since its globals would no longer last. Refusing in
the controller was not either: it cannot tell which of two sessions a name is for, or what a worker has imported.
