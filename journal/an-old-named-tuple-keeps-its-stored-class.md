# A named tuple that 0.7.0 saved kept its stored class

**Found by** an independent check of the later fixes, run by a model.

**How it showed.** In a later run, `isinstance` with the script's unchanged class was false, as in 0.7.0. The fields were right.

**Cause.** The order of fields was read from a flat list of the pickle's strings. `_replace` captures the same tuple earlier, so `_fields` is only a reference to the memo, and looked empty.

**Fix.** The reader follows the pickle's stack, by `pickletools`' own table, and so has real tuples. It still runs nothing.
It also reads a class's bases, since a subclass of a named tuple with reordered fields had passed for unchanged, and gave `y` for `x`.

**A wrong step.** With only inherited orders compared, a named tuple got its subclass of the same name. A class's own attributes are compared too.

**Cost.** The scan of a part of format 1 that holds classes or code does a little more for each opcode.

**Tests.** `test_a_named_tuple_of_format_1_gets_the_next_runs_class` and `test_a_subclass_of_format_1_is_judged_by_its_bases_order_of_fields`.
