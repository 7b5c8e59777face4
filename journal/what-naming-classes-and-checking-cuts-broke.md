# What naming classes and checking cuts broke

**Found by** an independent check of the fixes to saved values, run by a model. 0.7.0 got all of these right, and none was released.

| How it showed | Cause | Fix |
|---|---|---|
| In a script's next run, a method's `is not EMPTY` counted every slot. | The class was the new program's, and the marker the old one's. This had been noticed, and dismissed because `pickle` does the same. | The handle has a route to each marker, from the script or a class. For format 1, its name is read from the stored class. |
| A named tuple of 0.7.0 got a class with reordered fields. | Format 1 was matched by name alone. | Its fields are read from the stored definition, which serves if they differ. |
| A base class was restored as its subclass of the same name. | Only the saving process knew that the name led elsewhere. | Such a class has a route too. |
| `shutil.disk_usage()` could not be saved. | Its module keeps the class under another name. | The part uses that name. |
| A cache with an integer table named `blocks` could not be cut, even if 0.7.0 had confirmed it. | The search for quantized layers errs towards finding one, which suits only checkpoints. | A layer needs a scale, and either a weight's name or cuts of different lengths. A layer of format 1 also passes if all its cuts stay in proportion. |
| FSDP's uneven shards of `q_proj` fitted no `axis`. | It now needed `heads=`, which fixed the saved lengths. | Only fused or shared heads fix them. |
| `dtype=` skipped `norm.scale` in a quantized model. | Any name with "scale" in it was protected. | The name must end as a quantizer's does, and not be a norm's. |
| Awaiting a restore of format 1 held up later calls. | It waited for the workers' survey on the stream's `aio` thread. | The coroutine awaits it. |
| A `torch.Generator` was refused under `axis=0`. | Its state is a tensor. | It stays whole, as NumPy's does. |

The check also saw that `test_cuts.py` had come to cover only format 1's join. It now covers both.

**Tests.** `tests/saved/test_classes.py`, `test_exact_cuts.py` and `test_formats.py`, `tests/transfer/test_unlisted_quantizers.py`, and `conformance/test_saved_tensors.py`.

**Cost.** A save that holds one of the controller's markers searches the script's globals for it.
