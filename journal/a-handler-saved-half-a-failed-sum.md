# A handler saved half of a failed sum

**Found by.** An independent check of the manual's caveats, run by a model.

**How it showed.** A peer died in a sum. The fault sent SIGTERM, whose handler saved a mixture over a good save. torchrun with gloo does the same.

**Cause.** A sum in place has no other copy of what it overwrites.

**Fix.** While a script has a handler for SIGTERM, each of the backend's collectives first copies the tensors that it writes, and puts them back if it fails. A `wait` that hears of the fault first waits for that.

**Not chosen.** Dropping the handler would lose every save after a fault. Freeing the tensor's storage would make the save raise, perhaps after it had truncated the good file.

**Cost.** In such scripts, a copy of each result in time and memory, and small sums lose their shortcut. Other scripts pay one look at the handler.

**Later,** this was [widened to every call and handler](a-handler-can-save-half-an-array.md).

**Test.** `test_after_a_peers_death_a_handler_finds_the_tensor_as_it_was_or_whole`.
