# Workers lost a preload's signal handlers

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** Under `oarlock run --preload`, none of 8 ranks saved on SIGTERM. A change of directory at import was lost too.
- **Cause.** Each fork resets the handlers, and the script's own `import` then did nothing.
- **Fix.** The template takes the modules' handlers and directory away from itself, and each worker gets them.
- **Test.** `test_workers_have_the_signal_handlers_and_the_directory_that_a_module_chose` in tests/host/test_preload.py.
