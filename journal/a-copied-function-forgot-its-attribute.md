# A copied module's function forgot its attribute

**Found by** an independent check of what the journal had left open, run by a model.

**How it showed.** Under `register_pickle_by_value`, a counter that `setattr` kept on a function gave 1, 1, 1.

**Cause.** [The check for state](a-copied-module-has-no-state.md) reads the code, and saw only `f.name`.

**Fix.** The worker looks at its copies of such a module's functions when the command returns, and fails the command if one has gained an attribute. Refusing code that names `setattr` or `vars` was weighed,
but `note(f)` with `owner.last = 1` inside passes that. The error comes after the command has run, and not at the call.

**Cost.** A test of one dict for each pickled command.

**Test.** `test_a_command_fails_if_it_leaves_state_on_one_of_the_modules_functions`.
