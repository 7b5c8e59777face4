# Views of one buffer arrived apart

**Found by** an independent review of the manual's caveats, run by a model.

**How it showed.** `put({"all": cache, "keys": cache[0]})`, then a write to `"keys"` on the worker. `"all"` stayed zero, with no error. The manual said so in one line.

**Cause.** The pickler gave each array a body of its own.

**Fix.** After pickling, the bodies' addresses are compared. Those that overlap are sent as one piece of memory, with a table of where each lies. The pickle itself is unchanged, since `pickle.loads` passes on whatever
it is given as a buffer, so there is no second pass. Tensors get one storage.

| Option | Why not |
|---|---|
| Refuse overlapping views | `call(step, tokens[:, :-1], tokens[:, 1:])` is how every language model is trained. |
| Send the whole buffer, as `torch.save` does | Two windows of a memory-mapped data set would send all of it. |
| Join whatever has overlapping bounds | The q, k and v columns of a fused matrix share no element, and would stop arriving dense. |
| `np.shares_memory` on each pair | Quadratic for `list(matrix.T)`, and a tensor that another thread may resize has no safe array. |

So memory is cut into rows at the widest stride, and the question is asked again within a row. The same cut closes the gaps of what is sent.

**A trap.** pandas shares memory between frames that are separate by its rules, and keeps track of that outside the pickle. Keeping their overlap would have made a new wrong answer, so memory that a pandas object holds stays apart.
Another library that copies on write over NumPy arrays would need the same.

An independent check of this fix, run by a model, found that an `aio` call borrowed 16 KB of views because their envelope had 8 MB. Views of up to 1 MiB are now copied as they are pickled.

Quantized tensors were [mended later](quantized-views-arrived-apart.md).

**Refused instead:** overlapping arrays of objects, which are pickled item by item, and views whose envelope is far larger than they are, such as a row and a column of a huge matrix.

**Cost.** A block with overlaps has a new flag, which 0.7.0 cannot read; other blocks are the same bytes. Overlapping views arrive with gaps, where they were dense, and bytes between them may travel too.
A value with several views pays for reading their addresses.

**Tests.** tests/codec/test_views.py, whose random views are checked against the same writes made locally, and conformance/test_shared_memory.py.
