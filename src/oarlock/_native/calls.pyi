from collections.abc import Callable
from typing import Any

MARSHAL_VERSION: int

def is_plain(value: object, /) -> bool:
    """Whether it is exactly an int, float, bool or None, or a str or bytes of length at most 65,536."""

def marshal_value(value: object, limit_bytes: int, /) -> bytes | None:
    """None if `value` is not plain, or comes to more than the limit."""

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
    code, a head and a guard that must hold. Each of `args` must be plain, or a ref with no `inputs` whose
    `holders` are `ranks`. Together they must be within the limit.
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

def begin_call(health: Any, leased: Callable[[], bool], worker: Any, /) -> None:
    """Does what `health.check` does, and then sets `health.called_in`."""

def call_in_turn(*arguments: Any) -> Any:
    """Takes the first five of `call_positional`, then `health`, `finish`, a frame and later frames.

    Makes the call in the frame, and then those of its like that it pops from the end of the list. Between two
    it calls `expire_permit`, `finish` and `begin_command`. The last is left for the caller to finish: it may
    have raised, given the coroutine that is returned, or left work to wait for.
    """
