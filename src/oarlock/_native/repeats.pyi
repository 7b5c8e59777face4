from typing import Any

def all_hold(guards: tuple[Any, ...], facts: tuple[Any, ...], missing: object, /) -> bool:
    """`guards` alternates the two arguments of `is_unchanged`. `facts` repeats a holder, a key and a value.

    The key is that of a dict, whose value may be `missing`, or else an attribute. Values go by identity. For
    a dict, list or tuple, a list may stand in: its id, its type, and then its items, or its keys and values.
    Any other object counts as having one item, its `__dict__`.
    """

def continue_pickle(
    objects: dict[int, tuple[bytes, int] | None],
    instances: dict[int, tuple[bytes, int]],
    handle_type: type,
    resolve: bytes,
    first_index: int,
    required: int,
    handles: list[Any],
    /,
    *parts: Any,
) -> bytes | None:
    """Joins `parts`, which alternate pickle's opcodes and values to pickle. None if that takes a pickler.

    It writes plain values, dicts, lists, tuples and handles, which it also adds to `handles`. By id,
    `objects` has the opcodes for others, or None for those that must not occur, and `instances` those that
    make an empty object of a class. Each comes with bits, and all of `required` must be met. The memo is free
    from `first_index`.
    """
