"""Tensors that each release stored."""

import pytest
import torch

import oarlock
from tests.saved.stored import plant
from tests.saved.stored_script import cut_tensors, tensors


@pytest.mark.parametrize("number", [1, 2])
def test_stored_tensors_are_restored_and_cut_anew(number):
    with (
        oarlock.local_fleet(1, 3) as fleet,
        oarlock.Session(3, hosts=fleet.hosts, preload=["torch"]) as session,
    ):
        for make, workers in (tensors, 2), (cut_tensors, 1), (cut_tensors, 2), (cut_tensors, 3):
            values = session.on(range(workers)).restore(plant(session, make.__name__, number)).gather(120)
            expected = [make(rank, workers) for rank in range(workers)]
            torch.testing.assert_close(values, expected, rtol=0, atol=0, check_stride=True)
            assert all(type(each["weight"]) is torch.nn.Parameter for each in values)
