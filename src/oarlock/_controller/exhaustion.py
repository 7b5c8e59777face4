"""What an exhausted limit becomes in the controller: an error of one call, or the generation's end."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator

from oarlock._os.limits import exhaustion
from oarlock.errors import Cause, OutOfResources, ResourceExhausted, SessionEnded


def named(error: BaseException) -> BaseException:
    """`ResourceExhausted` if that is what `error` means, and otherwise `error`."""
    if (exhausted := exhaustion(error, "the controller")) is None or exhausted is error:
        return error
    exhausted.__cause__ = error
    return exhausted


@contextlib.contextmanager
def naming_limits() -> Iterator[None]:
    """For work that leaves nothing half done when it raises."""
    try:
        yield
    except (MemoryError, OSError) as error:
        raise named(error)  # noqa: B904 (it has its cause, or is the same error)


def ending_for(error: BaseException, what: str, otherwise: type[SessionEnded]) -> Cause:
    """For work that cannot be taken up again."""
    if isinstance(exhausted := named(error), ResourceExhausted):
        return Cause.of(OutOfResources, f"{what}: {exhausted}")
    return Cause.of(otherwise, f"{what}: {error!r}")
