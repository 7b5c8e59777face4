# A compiled function failed with no remedy

**Found by.** An independent check of PyTorch, run by a model.

**How it showed.** Sending a script's `@torch.compile` function raised `cannot pickle 'DynamoTLS' object`.

**Cause.** The wrapper is a closure over the compiler's state.

**Fix.** That error now says to compile in a command. Rebuilding the wrapper was not attempted: its options would have to be read from torch's private objects, and one that was missed would change results silently.

**Test.** `test_a_compiled_function_is_refused_with_its_remedy`.
