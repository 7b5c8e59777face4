# An imported logging function cost a script its save

**Found by** an independent check of the fixes to signal handlers, run by a model.

**How it showed.** A handler that set a flag and called `get_rank()`, after `from torch.distributed import get_rank`, lost its save behind a native call of 19 s.

**Cause.** A fix had begun to judge every global function by its code, so that a script's own `log` could not hide a save. A library's code calls much else.

**Fix.** A function from another module is judged by its name, as it is with a dot.

**Test.** `test_a_librarys_function_is_judged_by_its_name_however_it_was_imported`.
