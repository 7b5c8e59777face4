from collections.abc import Callable

def put_off_if_writing(action: Callable[[], object], /) -> bool:
    """For a signal's handler. If that has interrupted the writing of a file on disk, `action` follows it.

    A buffered file refuses such a handler's write, and with `write_through` so would a text file.
    """
