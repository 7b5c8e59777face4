def move_thread(native_id: int, path: bytes, /) -> bool:
    """Has a thread of this process take a directory of its own, as soon as it next runs or wakes.

    It reads `path` only then, so never free that. Returns whether it could be asked.
    """
