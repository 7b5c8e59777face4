# A handler's `print` lost its save

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** A script that printed constantly lost 8 of 12 saves: its SIGTERM handler died of "reentrant call". 0.7.0 lost 2 of 6, and torchrun none.

**Cause.** A buffered file runs handlers while it holds its lock.

**Fix.** A script's output goes through a raw file that writes all of its bytes, and has no lock. Each write is copied once.

**Test.** `test_a_handler_may_print_during_a_print`.
