# A preload's redirection of its output was undone

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** A module set `sys.stdout` to its log file, which stayed empty.
- **Cause.** Each new worker gets standard streams that lead to the controller.
- **Fix.** The worker then takes the objects and descriptors that the modules had put in their place. A stream that was only wrapped again, for its encoding, is left out: a check, run by a model, found it holding back lines.
  It must still be kept: another such check saw one that had been dropped close descriptor 1.
- **Tests.** `test_workers_print_where_a_module_has_redirected_its_output` and the one after it, in tests/host/test_preload.py.
