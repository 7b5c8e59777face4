# A preload's copy of standard output led to the agent's log

- **Found by** an independent check of 0.6.0's fixes, run by a model.
- **How it showed.** After a module's `sys.stdout = os.fdopen(os.dup(1), "w", 1)`, no worker's line reached the controller.
- **Cause.** The copy was of the template's output, which is the agent's. A worker replaced only descriptors 1 and 2.
- **Fix.** A worker also replaces each descriptor that the modules left open for writing to the same place. Where the agent's two streams share a place, a copy counts as standard error unless it is `sys.stdout`.
  Where they go to `/dev/null` it is left alone, since a module may have opened that to be silent.
- **A fix that failed.** At first that went for regular files too. Another such check ran `python serve.py >> app.log` with a module that logs to `app.log`, whose file became a pipe and could not seek or sync.
  A regular file is now replaced only if it is `sys.stdout` or `sys.stderr`, and was not opened by its name. Other copies of it are open.
- **Tests.** `test_a_modules_copy_of_its_output_leads_to_the_controller` and the two before it, in tests/host/test_preload.py.
