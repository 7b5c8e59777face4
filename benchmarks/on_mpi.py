"""One process of a trial on MPI. Start one more process than there are workers."""

import os
import time

import peer
from mpi4py import MPI
from trials import read_spec

_OPS = {"sum": MPI.SUM, "max": MPI.MAX}


class Link:
    def __init__(self):
        self._all = MPI.COMM_WORLD
        self.rank = self._all.rank - 1
        self.workers = self._all.size - 1
        self._workers = self._all.Split(self.rank >= 0)
        self.root_pid = int(os.environ["BENCH_ROOT_PID"])
        self.expected = []
        self.broadcast = self.send_command = self.receive_command = self._all.Bcast
        self._streams, self._sums, self._requests = [], [], []

    def open_streams(self, count):
        """With several, commands become nonblocking too, so that a worker can wait for one or for a sum."""
        if count > 1:
            self._streams = [self._workers.Dup() for _ in range(count)]
            self._sums, self._requests = [None] * count, [MPI.REQUEST_NULL] * (count + 1)
            self.send_command = lambda command: self._all.Ibcast(command).Wait()
            self.receive_command = self._sum_until_command

    def overlap(self, stream, sums):
        """Starts the next of `sums`, if there is one."""
        self._sums[stream] = sums
        if pair := next(sums, None):
            self._requests[stream] = self._streams[stream].Iallreduce(*pair)

    def _sum_until_command(self, command):
        self._requests[-1] = self._all.Ibcast(command)
        while (stream := MPI.Request.Waitany(self._requests)) < len(self._streams):
            self.overlap(stream, self._sums[stream])

    def workers_per_host(self):
        """As MPI itself divides them. Only the controller gets the answer."""
        host = self._all.Split_type(MPI.COMM_TYPE_SHARED)
        leaders = self._all.gather(host.bcast(self.rank))
        return leaders and [leaders[1:].count(leader) for leader in sorted(set(leaders))]

    def reducer(self, op):
        allreduce, mpi_op, in_place = self._workers.Allreduce, _OPS[op], MPI.IN_PLACE
        return lambda x, out: allreduce(in_place if x is out else x, out, mpi_op)

    def collective(self, name):
        workers = self._workers
        return {
            "barrier": lambda x, out: workers.Barrier(),
            "broadcast": lambda x, out: workers.Bcast(x),
            "scatter": workers.Scatter,
            "gather": workers.Gather,
            "allgather": workers.Allgather,
            "alltoall": workers.Alltoall,
            "reduce_scatter": workers.Reduce_scatter_block,
            "ping_pong": self._ping_pong,
        }[name]

    def _ping_pong(self, x, out):
        if self.rank % 2:
            self._workers.Recv(out, self.rank - 1)
            self._workers.Send(x, self.rank - 1)
        elif self.rank + 1 < self.workers:
            self._workers.Send(x, self.rank + 1)
            self._workers.Recv(out, self.rank + 1)

    def max_at_controller(self, value):
        if self.rank < 0:
            self._all.Reduce(MPI.IN_PLACE, value, MPI.MAX)
        else:
            self._all.Reduce(value, None, MPI.MAX)

    def gather(self, value):
        # The controller sleeps through a long task, so that it takes no core from the workers.
        everyone = self._all.Ibarrier()
        while self.rank < 0 and not everyone.Test():
            time.sleep(0.0002)
        everyone.Wait()
        return self._all.gather(value)

    def send_each(self, shards, first):
        # As 8-byte words, since a count is a 32-bit integer.
        MPI.Request.Waitall([self._all.Isend(s.view("u8"), first + i) for i, s in enumerate(shards)])

    def receive(self, shard):
        self._all.Recv(shard.view("u8"), 0)

    def send_to_controller(self, stream, result):
        self._all.Send(result, 0, stream)

    def expect(self, stream, result, arrived):
        self.expected.append((self._all.Irecv(result, 1, stream), arrived))

    def poll(self):
        if not self.expected:
            self._all.Iprobe()  # MPI moves queued commands only while it is called.
        for index, (request, _) in enumerate(self.expected[: len(self._streams) or 1]):
            if request.Test():
                self.expected.pop(index)[1]()
                return True
        return False

    def wait(self, timeout_s):
        end = time.perf_counter() + timeout_s
        while not self.poll() and time.perf_counter() < end:
            os.sched_yield()


if __name__ == "__main__":
    spec, link = read_spec(), Link()
    split = link.workers_per_host()
    expected = [0] * bool(spec.rack) + [spec.workers // spec.hosts] * spec.hosts
    if split and (spec.rack or (spec.hosts > 1 and len(split) > 1)) and split != expected:
        raise RuntimeError(f"MPI put {split} workers on its hosts")
    peer.main(link, spec)
