# Four rare uses of torch

**Found by.** An independent check of the clients, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| Each `dist.rendezvous("env://")` gave an empty store, and one on a single rank split the next group's. | Every call took a new prefix from a count in its own process. | Only `init_process_group` does. All other callers share one. |
| `all_reduce_coalesced` summed a tied gradient twice. | It summed in place, one tensor after another. | If any overlap, all results are computed before any is written. |
| A hook that a worker added replaced one that came with the module. | Every process numbers its hooks from 0. | [A worker has its own range](a-new-hook-replaced-a-sent-one.md), which also keeps it apart from restored modules' hooks. |
| `split_group` crashed the rank. | Torch's method needs a native backend. | It raises, and names `new_group`. |

**Cost.** A coalesced sum of overlapping tensors needs room for its results. A script that calls `rendezvous` for each phase now sees its earlier keys, as under torchrun.

**Tests.** conformance/test_backend_as_torchrun.py.
