# Cutting anew rebuilt a value leaf by leaf

**Found by** independent checks of saved values and of restores, run by models.

**How it showed.** On another number of workers, tied weights came apart, and training went differently with no error. A `Parameter` lost its attributes. In a dict whose items are also its attributes, `state.weights` stayed the old first part.
Two suspicions proved true as well: a dict that pickles in another order got its neighbours' cuts, and a transposed tensor came back contiguous.

**Cause.** The restore walked the first part's containers, copied each, and put in a new leaf by position. That was a second, poorer pickle: it had no memo, and knew nothing of attributes.

**Fix.** A part holds its slices in one pickle, and the rest in another, which refers to them by number. A restore joins the slices, and unpickles the rest once around them. So all that `pickle` keeps is kept.
Two objects over the very same elements are one slice, since that is how `state_dict()` gives tied weights. Any other overlap with a slice is refused. A digest of the containers, attributes and ties must agree among the ranks.

**Rejected.** `copy.deepcopy` with a seeded memo is shorter, but fails on modules and copies `object()` markers. Swapping arrays after unpickling misses a container that copies its items as it is built.

**Tests.** `tests/saved/test_exact_cuts.py` and `conformance/test_saved_tensors.py`.

**Cost.** A save with `axis` pickles all but its arrays once more. One of 5,000 small arrays took 400 ms, against 250, on a busy machine. Parts of format 1 take the same path after one more pickling, but their saves compared no attributes.
