# An old lambda brings a hidden constant to new code

**Found by** an independent check of [an earlier fix](a-configured-global-met-new-code.md), run by a model.

**How it shows.** After an edit and a `restart()`, a sent module's old lambda scales by the old constant, and the workers' new function divides by the new one. 7 comes back as 0.07.

**Cause.** `check_globals` compares only names that the worker's module already has, and `likeness` describes a function by its code alone.

**Fix, in 0.9.0.** Once a sent file has changed, all that a function of that module brings is compared with the worker's module.
A trial refused a global that the worker lacks, and described a function by its closure and defaults as well as its code. Reading the code then showed three more ways in:

| The old value is in | Compared with |
|---|---|
| The lambda's own closure or default, as after `by = SCALE` | The function that made it: its code, its defaults, and the globals of plain data that it reads. A maker that a reload has replaced is refused. |
| A lambda that the import made, as in a table | The worker's functions of that name |
| A closure that the module keeps, as `kept = scaler(SCALE)` | The worker's own. A difference used to pass for the program's assignment. |

**Options that were not built.** Refusing every closure of an edited module would stop a controller whose own code is sent, at its first deploy: its lambdas close over each request.
Matching a closure's values with the module's globals by identity would refuse a request only when it happens to be a small number that is also a constant.
Following the maker's calls would compare caches and counters, which differ in every process.

**What that leaves.** A value that the controller's old code computes elsewhere, and gives to the maker, is the controller's own, as an argument is. `scaler(old.scale())` and `scaler(2)` make the same closure.

**Cost.** Only after an edit: one search of the collector's objects for each module's functions, and a description of each compared value.

**Tests.** `test_a_lambda_of_older_code_brings_no_hidden_constant_to_new_code`, and the two after it.
