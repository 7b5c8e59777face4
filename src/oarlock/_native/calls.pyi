from collections.abc import Callable
from typing import Any

from oarlock._native.counters import Counters

def find_at(place: tuple[str, tuple[str, ...]], /) -> Any:
    """Follows attributes from the module of that name. None if it is not imported, or one is missing."""

def marshal_positional(
    names: dict[int, tuple[bytes, Any, str]],
    bare: dict[int, tuple[Any, list[Any]]],
    by_value_modules: set[str],
    limit_bytes: int,
    ref_type: type,
    ranks: object,
    function: object,
    args: tuple[object, ...],
    /,
) -> list[Any] | None:
    """A POSITIONAL payload, as a head and the marshalled `args`, or None if the call needs a closer look.

    `names` has, by id, a head and a place that must still hold the function. `bare` has, by the id of its
    code, a head and a guard that must hold. Each of `args` must be plain, an array, or a ref with no
    `inputs` whose `holders` are `ranks`. Together they must suit `marshal_flat`, whose parts this returns.
    """

def call_positional(
    places: dict[str, Any],
    look_up: Callable[[str], Any],
    definitions: Any,
    resolve: Callable[[int], Any],
    before_call: Callable[[], object],
    payload: Any,
    on_call: Callable[[Any], object] | None,
    /,
) -> Any:
    """Makes a POSITIONAL call. `look_up` finds a function by its name, unless its entry in `places` does."""

def begin_call(health: Any, done: Counters, worker: Any, /) -> None:
    """Does what `health.check` does, and then sets `health.called_in`."""
