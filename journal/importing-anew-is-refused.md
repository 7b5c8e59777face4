# Importing an edited module anew was refused

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** All ranks dropped a module from `sys.modules` and imported it again, and got `ImportError`. A command also cannot return the result of `find_spec` for the program's own module. 0.7.0 allowed both.

**Cause.** [The record of its version](a-deploy-gave-ranks-different-imports.md) is never replaced, and the hook that makes it sits in the loader.

**Fix.** A rank's second import of a file counts as a reload, which asks for whatever is there now. The hook pickles as the loader's own method.
Comparing the ranks' second imports with each other was rejected: one that a single rank made would put their counts out of step for good.

**Cost.** None.

**Tests.** `test_all_ranks_may_drop_an_edited_module_and_import_it_again` and `test_a_command_may_return_a_modules_spec`.
