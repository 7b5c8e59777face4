def may_reach(value: object, addresses: set[int], ends: tuple[type, ...], /) -> bool:
    """False only if `value` leads to no object whose id is in `addresses`, other than a number or text.

    It passes over the instances of `ends`. It gives up, with True, on a cycle or a very large value.
    """
