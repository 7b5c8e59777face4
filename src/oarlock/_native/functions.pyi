from collections.abc import Callable
from types import FunctionType
from typing import Any

def make_guard(items: tuple[Any, ...], function: FunctionType | None, /) -> list[Any]:
    """Records how some things are now. An item is one of these:

    - a class: its bases and attributes;
    - a function: its code, defaults and attributes;
    - `(dict,)`: its entries;
    - `(dict, key)`: whether that is missing, and which module it is, if it is one;
    - `(dict, key, ...)`: which object that is;
    - any other container: its length.

    Of `function`: its code, globals, labels and annotations, and whether it has defaults or attributes.
    """

def is_unchanged(guard: list[Any], function: FunctionType | None, /) -> bool:
    """Whether the items are as they were, and `function` is like the one that was recorded."""

def import_into(namespace: dict[str, Any], imports: tuple[Any, ...], load: Callable[[str], Any], /) -> None:
    """`imports` alternates a global, or None, and its module's name. `load` gets those not yet imported."""

def build_function(
    definitions: Any, key: int, scope: dict[Any, Any], namespace: int, cells: tuple[Any, ...], /
) -> FunctionType:
    """A function from `definitions[key].parts` that has captured nothing yet.

    `namespace` and `cells` are the keys of its globals and cells in `scope`, which gets any that it lacks.
    """
