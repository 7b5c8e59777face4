"""What an exhausted limit becomes in the controller: an error of one call, or the generation's end."""

from __future__ import annotations

from functools import partial

from oarlock._os import limits
from oarlock.errors import Cause, OutOfResources, ResourceExhausted, SessionEnded

named = partial(limits.named, who="the controller")
naming_limits = partial(limits.naming_limits, "the controller")


def ending_for(error: BaseException, what: str, otherwise: type[SessionEnded]) -> Cause:
    """For work that cannot be taken up again."""
    if isinstance(exhausted := named(error), ResourceExhausted):
        return Cause.of(OutOfResources, f"{what}: {exhausted}")
    return Cause.of(otherwise, f"{what}: {error!r}")
