"""Times the step of `oarlock bench experts` on MPI or gloo. Only the way out exchanges counts.

`experts_beside_peers.py` starts a process of this for each worker.
"""

import argparse
import json
import statistics

import numpy as np
from bench.expert_layer import Layer, time_steps


class Mpi:
    def __init__(self):
        from mpi4py import MPI

        self._all = MPI.COMM_WORLD
        self.rank, self.workers = self._all.rank, self._all.size

    def exchange(self, rows, counts, due):
        counts, width = np.array(counts), rows.shape[1]
        if due is None:
            self._all.Alltoall(counts, due := np.empty_like(counts))
        got = np.empty((np.sum(due), width), rows.dtype)
        self._all.Alltoallv([rows, counts * width], [got, np.multiply(due, width)])
        return got, due

    def gather(self, value):
        return self._all.allgather(value)


class Gloo:
    def __init__(self):
        import torch
        import torch.distributed as dist

        torch.set_num_threads(1)
        dist.init_process_group("gloo")
        self._torch, self._dist = torch, dist
        self.rank, self.workers = dist.get_rank(), dist.get_world_size()

    def exchange(self, rows, counts, due):
        torch, dist = self._torch, self._dist
        if due is None:
            dist.all_to_all_single(due := torch.empty(self.workers, dtype=torch.int64), torch.tensor(counts))
            due = due.tolist()
        got = np.empty((sum(due), rows.shape[1]), rows.dtype)
        dist.all_to_all_single(torch.from_numpy(got), torch.from_numpy(rows), due, counts)
        return got, due

    def gather(self, value):
        self._dist.all_gather_object(values := [None] * self.workers, value)
        return values


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", choices=["mpi", "gloo"])
    for name, default in (Layer._field_defaults | {"seed": 0, "blocks": 10}).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    options = parser.parse_args()
    world = Mpi() if options.peer == "mpi" else Gloo()
    layer = Layer(*(getattr(options, name) for name in Layer._fields))
    times_s = world.gather(time_steps(world, layer, options.seed, options.blocks + 1)[1:])
    if not world.rank:
        print(json.dumps({"step_ms": statistics.median(np.max(times_s, axis=0)) * 1e3}))
