def change_epoll(epoll: int, fd: int, before: int, after: int, /) -> None:
    """Takes the events that are watched, which are zero for a descriptor that is not."""

def set_event(fd: int, /) -> None:
    """For an `eventfd` that does not block."""

def clear_event(fd: int, /) -> None: ...
def shut_down(fd: int, /) -> None:
    """Both ways of a socket. It ignores errors."""
