def note_assignments(watched: dict[int, dict[str, int]], methods: list[tuple[type, object]], /) -> None:
    """From now on, assigning or deleting `cls.name` stores a new number in `watched[id(cls)][name]`.

    `methods` pairs each metaclass with its own `__setattr__`, and with its own `__delattr__`, or None.
    Classes that are not in `watched` behave as before.
    """
