# A process that a preload detached outlived every generation

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** Each restart left one more behind.
- **Cause.** Only relays marked what they started. A template killed just its process group.
- **Fix.** A template bears a mark while it imports. It kills what has that mark as it exits, and so does the agent that reaps it. Making the template adopt orphans would not do,
  since relays must become the agent's children.
- **Test.** `test_a_detached_process_that_a_module_starts_ends_with_its_template` in tests/host/test_preload.py.
