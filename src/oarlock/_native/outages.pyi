def add_link(fd: int, /) -> None:
    """Has `tend_links` look after it until it is closed, if it is a TCP connection. A fork forgets it."""

def tend_links(usual_ms: int, /) -> int:
    """Has this process's stalled links try again soon. Returns in how many ms to call it again.

    That is `usual_ms` unless one has stalled, and then a caller that is 0.3 s late may cost it that link.
    `beat` and `ping` call it by themselves.
    """
