"""Messages of tensors mean the same when they skip the general path, and torch's own code."""

import itertools

import pytest
import torch
import torch.distributed as dist

import oarlock
from oarlock._collectives.context import current


def link():
    dist.init_process_group("oarlock")
    pair = dist.new_group([1, 2])
    if rank := dist.get_rank():
        (dist.send if rank == 1 else dist.recv)(torch.zeros(1), 3 - rank)
    return pair


@pytest.fixture(scope="module")
def workers():
    with oarlock.Session(3, preload=["torch"]) as session:
        yield session, session.call(link)


def test_plain_tensors_need_no_general_path(workers):
    def pass_on(pair):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(current().p2p, "isend", None)
            patch.setattr(current().p2p, "irecv", None)
            for tag, dtype in enumerate([torch.bfloat16, torch.int64, torch.float32]):
                x = torch.arange(tag, tag + 6, dtype=dtype)
                if dist.get_rank() == 1:
                    dist.send(x.view(2, 3), group=pair, group_dst=1, tag=tag)
                    dist.isend(-x, 2).wait()
                dist.barrier()
                if dist.get_rank() == 2:
                    assert dist.recv(out := torch.empty_like(x), group=pair, group_src=0, tag=tag) == 1
                    assert out.equal(x)
                    assert dist.recv(out.view(3, 2), 1) == 1 and out.equal(-x)

    workers[0].call(pass_on, workers[1]).gather()


def test_a_recv_leaves_the_messages_of_other_tags_groups_and_earlier_receives(workers):
    def pass_on(pair):
        labels = [(None, 0), (None, 0), (pair, 0), (None, 0), (None, 1), (None, 0)]
        got = torch.zeros(len(labels), 1)
        for index, label in enumerate(labels if dist.get_rank() == 1 else []):
            dist.send(torch.tensor([index + 1.0]), 2, *label)
        dist.barrier()
        if dist.get_rank() == 2:
            first = dist.irecv(got[0], 1)
            for index in (1, 3, 2, 5, 4):
                dist.recv(got[index], 1, *labels[index])
            first.wait()
        return got.flatten().tolist()

    assert workers[0].call(pass_on, workers[1]).get(2) == [1, 2, 3, 4, 5, 6]


def test_oarlocks_own_calls_need_no_general_path_for_tensors(workers):
    def pass_on():
        dtypes = torch.bool, torch.bfloat16, torch.float8_e5m2, torch.int64
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(current().p2p, "send", None)
            patch.setattr(current().p2p, "_receive", None)
            for dtype, shape in itertools.product(dtypes, [(), (5,), (3, 1, 700)]):
                x = torch.randint(5, shape, generator=torch.manual_seed(len(shape))).to(dtype)
                for _ in range(2 * (oarlock.rank() == 1)):
                    oarlock.send(x, 2)
                oarlock.barrier()
                if oarlock.rank() == 2:
                    out = torch.empty_like(x)
                    assert oarlock.recv(1, out=out) is out and out._version == 1
                    for got in (out, oarlock.recv(1)):
                        assert (got.dtype, got.stride(), got.tolist()) == (dtype, x.stride(), x.tolist())
                        assert got.untyped_storage().resizable()

    workers[0].call(pass_on).gather()


def test_a_view_of_a_freed_storage_is_refused(workers):
    def use_freed():
        (view := torch.ones(8)[2:]).untyped_storage().resize_(0)
        with pytest.raises(TypeError, match="freed"):
            dist.all_reduce(view)
        with pytest.raises(TypeError, match="freed"):
            dist.send(view, 2)

    workers[0].on(1).call(use_freed).gather()


def test_a_tensor_that_is_more_than_its_bytes_keeps_the_rest(workers):
    def facts(x):
        dense = torch.cat(x.unbind()) if x.is_nested else x.to_dense()
        return type(x), x.layout, x.requires_grad, vars(x), dense.stride(), dense.tolist()

    def pass_on():
        x, z = torch.arange(6.0).view(2, 3), torch.tensor([1 + 2j])
        (noted := x.clone()).note = "kept"
        odd = [x.t(), x[:1].t(), x.clone().requires_grad_(), torch.nn.Parameter(x, False), noted, x[:0]]
        odd += [z, z.conj(), x._neg_view(), x.to_sparse(), x.to_sparse_csr(), torch.nested.nested_tensor([x])]
        for due in odd:
            if oarlock.rank() == 1:
                oarlock.send(due, 2)
            else:
                assert facts(oarlock.recv(1)) == facts(due)

    workers[0].on([1, 2]).call(pass_on).gather()
