"""Tensors that each release stored."""

import pytest
import torch

import oarlock
from tests.saved.stored import plant
from tests.saved.stored_script import cut_tensors, cut_trained, tensors, trained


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


def test_a_trained_model_of_format_2_is_restored_and_cut_anew():
    with (
        oarlock.local_fleet(1, 3) as fleet,
        oarlock.Session(3, hosts=fleet.hosts, preload=["torch"]) as session,
    ):
        value, made = session.on([0, 1]).restore(plant(session, "trained", 2)).get(1), trained(1, 2)
        cut = session.restore(plant(session, "cut_trained", 2)).gather(120)
    model, optimizer, (whole, odd), others = value.values()
    for key in "model", "optimizer":
        torch.testing.assert_close(value[key].state_dict(), made[key].state_dict(), rtol=0, atol=0)
    torch.testing.assert_close([whole, odd, others], [*made["views"], made["others"]], rtol=0, atol=0)
    assert model[1].weight is model[0].weight is optimizer.param_groups[0]["params"][0]
    assert (
        model[0].bias.role == "first" and others[1].requires_grad and odd.data_ptr() == whole[1:].data_ptr()
    )
    torch.testing.assert_close(cut, [cut_trained(rank, 3) for rank in range(3)], rtol=0, atol=0)
    assert all(each["weight"] is each["tied.weight"] and each["weight"].role == "rows" for each in cut)
