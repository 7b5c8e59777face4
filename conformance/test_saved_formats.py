"""Tensors that 0.7.0 stored."""

import torch

import oarlock
from tests.saved.stored import plant
from tests.saved.stored_script import cut_tensors, tensors


def test_tensors_of_format_1_are_restored_and_cut_anew():
    with (
        oarlock.local_fleet(1, 3) as fleet,
        oarlock.Session(3, hosts=fleet.hosts, preload=["torch"]) as session,
    ):
        for make, workers in (tensors, 2), (cut_tensors, 1), (cut_tensors, 2), (cut_tensors, 3):
            values = session.on(range(workers)).restore(plant(session, make.__name__)).gather(120)
            expected = [make(rank, workers) for rank in range(workers)]
            torch.testing.assert_close(values, expected, rtol=0, atol=0, check_stride=True)
            assert all(type(each["weight"]) is torch.nn.Parameter for each in values)
