# Cutting anew took anything for a slice

**Found by** independent checks of restores and of PyTorch's public reports, run by models.

**How it showed,** each time after a confirmed save:

| Value | On another number of workers |
|---|---|
| FSDP's DTensors | Half the weight, or an error at every use |
| `quantize_per_tensor` slices | 100 came back as 1. |
| FP8 in blocks | Weights were parted from their scales, and a scale that two heads shared was repeated. |
| A masked array that was equal on all ranks | It kept its old length. So did arrays inside any other object. |
| Unequal copies of a key-value head | All but the first were dropped. |

**Cause.** Any tensor counted as a plain slice, any other kind of array as no array, and each was cut alone.

**Fix.** Only exact arrays and dense, plain tensors are cut. If the rule would cut anything else that holds an array, the save is refused. Copies of a head are compared by digest.
The names, types and whole shapes go through `load_checkpoint`'s own checks, at the save and again for each new number of workers. The handle keeps one layer of each kind for that.

A save has no `config.json`, so it refuses what only that file could vouch for. A shared scale is one such case: four ranks with one scale each may stand for 1, 2 or 4 blocks. Choosing by which copies are equal was considered, but equal scales are common, so it would be a guess.

The seeded test found a gap in the first version, in 24 of 200 seeds. One saver cuts nothing, so a layer with unknown blocks was confirmed, and refused only at the restore.

A value of 0.7.0 is checked by the workers that restore it, for what is no plain slice, for unequal copies of a head and for quantized layers. A bare axis through its `q_proj` is cut just as it says, since refusing would strand a running service's weights.

**Tests.** `tests/saved/test_exact_cuts.py`, whose seeded test compares random structures with real loads, and `conformance/test_saved_tensors.py`.

**Cost.** `save(model.state_dict(), axis=0)` of a transformer now needs `heads=`. Some quantized layers that were cut rightly are refused.
