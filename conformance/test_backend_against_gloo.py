"""Every operation of the backend gives what gloo gives, for every dtype and reduction, on seeded inputs.

Each operation is a function of a `Call`. It runs on every worker, once with each backend, and returns the
tensors that it filled. What gloo refuses is compared with plain torch in test_backend.py, or must be refused
here too.
"""

import functools
import itertools
import warnings

import pytest
import torch
import torch.distributed as dist

FLOATS = [torch.float16, torch.bfloat16, torch.float32, torch.float64]
INTEGERS = [torch.int8, torch.uint8, torch.int32, torch.int64, torch.bool]
COMPLEX = [torch.complex64, torch.complex128]
REDUCTIONS = [
    *itertools.product(FLOATS, ["SUM", "AVG", "PRODUCT", "MIN", "MAX"]),
    *itertools.product(INTEGERS, ["SUM", "PRODUCT", "MIN", "MAX", "BAND", "BOR", "BXOR"]),
]
MEMBERS = {"all": [0, 1, 2, 3], "some": [0, 2, 3], "shuffled": [3, 0, 2], "one": [1]}


@functools.cache
def groups():
    """Every worker must make every group, in the same order."""
    return {
        name: [dist.new_group(ranks, backend=backend, sort_ranks=False) for backend in ("oarlock", "gloo")]
        for name, ranks in MEMBERS.items()
    }


class Call:
    def __init__(self, group, dtype, op, rows, async_op):
        self.group, self.dtype, self.rows, self.async_op = group, dtype, rows, async_op
        self.op = op and getattr(dist.ReduceOp, op)
        self.rank, self.size = group.rank(), group.size()
        self.root = dist.get_global_rank(group, self.size - 1)
        self.is_root = self.rank == self.size - 1
        self._random = torch.Generator().manual_seed(1000 * rows + dist.get_rank())

    def tensor(self, rows=None):
        """Integers span their whole range, so that sums and products wrap around."""
        shape = self.rows if rows is None else rows, 3
        if self.dtype.is_floating_point or self.dtype.is_complex:
            return torch.randn(shape, dtype=self.dtype, generator=self._random)
        bits = torch.randint(-(2**63), 2**63 - 1, shape, generator=self._random)
        return (bits & 1 if self.dtype is torch.bool else bits).to(self.dtype)

    def tensors(self):
        return [self.tensor() for _ in range(self.size)]

    def __call__(self, function, *args, **options):
        if handle := function(*args, group=self.group, async_op=self.async_op, **options):
            handle.wait()


def all_reduce(call):
    call(dist.all_reduce, x := call.tensor(), call.op)
    return [x]


def all_reduce_coalesced(call):
    call(dist.all_reduce_coalesced, tensors := [call.tensor(), call.tensor(2)], call.op)
    return tensors


def reduce(call):
    call(dist.reduce, x := call.tensor(), call.root, call.op)
    return [x] if call.is_root else []  # gloo leaves partial results elsewhere.


def reduce_scatter(call):
    call(dist.reduce_scatter, x := call.tensor(), call.tensors(), call.op)
    return [x]


def reduce_scatter_tensor(call):
    call(dist.reduce_scatter_tensor, x := call.tensor(), call.tensor(call.rows * call.size), call.op)
    return [x]


def broadcast(call):
    call(dist.broadcast, x := call.tensor(), call.root)
    return [x]


def all_gather(call):
    call(dist.all_gather, tensors := call.tensors(), call.tensor())
    return tensors


def all_gather_coalesced(call):
    outputs = [[call.tensor(), call.tensor(2)] for _ in range(call.size)]
    call(dist.all_gather_coalesced, outputs, [call.tensor(), call.tensor(2)])
    return list(itertools.chain(*outputs))


def all_gather_into_tensor(call):
    call(dist.all_gather_into_tensor, x := call.tensor(call.rows * call.size), call.tensor())
    return [x]


def gather(call):
    tensors = call.tensors() if call.is_root else []
    call(dist.gather, call.tensor(), tensors, call.root)
    return tensors


def scatter(call):
    call(dist.scatter, x := call.tensor(), call.tensors() if call.is_root else None, call.root)
    return [x]


def all_to_all(call):
    call(dist.all_to_all, tensors := call.tensors(), call.tensors())
    return tensors


def all_to_all_single(call):
    call(dist.all_to_all_single, x := call.tensor(call.rows * call.size), call.tensor(call.rows * call.size))
    return [x]


def all_to_all_uneven(call):
    sent = [(call.rank + 2 * peer) % 3 * call.rows for peer in range(call.size)]
    received = [(peer + 2 * call.rank) % 3 * call.rows for peer in range(call.size)]
    call(dist.all_to_all_single, x := call.tensor(sum(received)), call.tensor(sum(sent)), received, sent)
    return [x]


def send_and_recv(call):
    """Round a ring, with the receives posted in the opposite order of their tags."""
    sent, received = [call.tensor(), call.tensor()], [call.tensor(), call.tensor()]
    if call.size > 1:
        after, before = (call.rank + 1) % call.size, (call.rank - 1) % call.size
        handles = [dist.isend(sent[tag], group=call.group, group_dst=after, tag=tag) for tag in (0, 1)]
        handles += [dist.irecv(received[tag], group=call.group, group_src=before, tag=tag) for tag in (1, 0)]
        for handle in handles:
            handle.wait()
    return received


def compare(operation, cases):
    """Returns how many cases this worker compared."""
    warnings.simplefilter("ignore", FutureWarning)
    compared = 0
    for (name, pair), (dtype, op) in itertools.product(groups().items(), cases):
        if dist.get_rank() not in MEMBERS[name]:
            continue
        for rows, async_op in [(0, False), (7, True), (7001, False)] if name == "all" else [(5, False)]:
            ours, gloos = (operation(Call(group, dtype, op, rows, async_op)) for group in pair)
            if rows:  # Autograd finds overwritten tensors by these.
                assert [x._version > 0 for x in ours] == [x._version > 0 for x in gloos], "versions differ"
            # gloo rounds after each addition, in an order of its own. Oarlock rounds once.
            rounds = op in ("SUM", "AVG", "PRODUCT") and (dtype.is_floating_point or dtype.is_complex)
            tolerance = 8 * torch.finfo(dtype).eps if rounds else 0
            # gloo's sum of bools leaves bytes such as 2 in the tensor.
            gloos = [x.view(torch.uint8) != 0 if dtype is torch.bool else x for x in gloos]
            where = f"{dtype} {op} of {rows} rows among {name}"
            torch.testing.assert_close(
                ours, gloos, rtol=tolerance, atol=tolerance, msg=f"{where}: {{}}".format
            )
            compared += 1
    return compared


@pytest.mark.parametrize(
    "operation", [all_reduce, all_reduce_coalesced, reduce, reduce_scatter, reduce_scatter_tensor]
)
def test_a_reduction_agrees_with_gloo(torch_session, operation):
    cases = REDUCTIONS + (list(itertools.product(COMPLEX, ["SUM", "AVG"])) if operation is all_reduce else [])
    assert min(torch_session.call(compare, operation, cases).gather()) > 3 * len(cases)


@pytest.mark.parametrize(
    "operation",
    [
        *(broadcast, all_gather, all_gather_coalesced, all_gather_into_tensor, gather, scatter),
        *(all_to_all, all_to_all_single, all_to_all_uneven, send_and_recv),
    ],
)
def test_a_move_agrees_with_gloo(torch_session, operation):
    cases = [(dtype, None) for dtype in FLOATS + INTEGERS + COMPLEX * (operation is not gather)]
    assert min(torch_session.call(compare, operation, cases).gather()) > 3 * len(cases)


def sum_sparse():
    results = []
    for group in groups()["all"]:
        dense = torch.zeros(6, 2)
        dense[[dist.get_rank(), 5]] = dist.get_rank() + 1.0
        dist.all_reduce(sparse := dense.to_sparse(1), group=group)
        results.append((sparse.is_sparse, sparse.to_dense().tolist()))
    return results


def move_objects():
    rank, results = dist.get_rank(), []
    mine = {"rank": rank, "text": "x" * 1000 * rank}
    for group in groups()["all"]:
        dist.broadcast_object_list(broadcast := [mine, rank], 2, group)
        dist.all_gather_object(everybody := [None] * 4, mine, group)
        dist.gather_object(mine, gathered := [None] * 4 if rank == 1 else None, 1, group)
        dist.scatter_object_list(
            part := [None], [[mine] * n for n in range(4)] if rank == 3 else None, 3, group
        )
        received = [None]
        dist.recv_object_list(received, rank - 1, group) if rank % 2 else dist.send_object_list(
            [mine], rank + 1, group
        )
        results.append((broadcast, everybody, gathered, part, received))
    return results


@pytest.mark.parametrize("operation", [sum_sparse, move_objects])
def test_sparse_tensors_and_objects_agree_with_gloo(torch_session, operation):
    for ours, gloos in torch_session.call(operation).gather():
        assert ours == gloos


def refused(dtype, op):
    for group in groups()["all"]:
        with pytest.raises(RuntimeError):
            dist.all_reduce(torch.ones(3).to(dtype), getattr(dist.ReduceOp, op), group)
    return True


@pytest.mark.parametrize(
    ("dtype", "op"), [(torch.int32, "AVG"), (torch.float32, "BAND"), (torch.float8_e4m3fn, "SUM")], ids=str
)
def test_a_reduction_without_meaning_is_refused_as_by_gloo(torch_session, dtype, op):
    assert torch_session.call(refused, dtype, op).gather() == [True] * 4


@pytest.mark.parametrize("dtype", [torch.float4_e2m1fn_x2, torch.bits8, torch.bits16])
def test_a_message_may_have_a_dtype_that_numpy_lacks(torch_session, dtype):
    def move():
        bits = torch.full([4], rank := dist.get_rank(), dtype=torch.uint8)
        dist.recv(bits.view(dtype), rank - 1) if rank % 2 else dist.send(bits.view(dtype), rank + 1)
        return bits.tolist()

    assert torch_session.call(move).gather() == [[0] * 4, [0] * 4, [2] * 4, [2] * 4]
