"""What a backward pass raises when one of its collectives has been refused."""

from __future__ import annotations

from oarlock._collectives.context import current_health
from oarlock._compat.torch_sharding import bar_unfinished_backward_passes
from oarlock.errors import CollectiveRefused


def raise_refusal(error: Exception) -> None:
    """Returns if `error` is as it should be. DDP's native reducer keeps only a refusal's text."""
    if isinstance(error, CollectiveRefused):
        bar_unfinished_backward_passes(
            "a collective was refused in this sharded model's last backward pass, so its gradients would be "
            "wrong: call model.reset_iter_state() and zero_grad(), and begin the step again"
        )
    elif type(error) is RuntimeError and CollectiveRefused.__name__ in str(error):
        unheard = current_health().unheard
        if refusal := next((each for each in unheard if str(each) in str(error)), None):
            unheard.remove(refusal)
            raise refusal from error
