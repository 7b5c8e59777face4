def note_assignments(watched: dict[int, dict[str, int]], /) -> None:
    """From now on, assigning or deleting `cls.name` stores a new number in `watched[id(cls)][name]`.

    Classes that are not in `watched` behave as before.
    """
