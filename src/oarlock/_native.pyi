from typing import NoReturn

def beat(stamp: memoryview, lease: memoryview, period_ms: int, grace_ns: int, /) -> NoReturn:
    """Without the GIL, keeps writing the time to `stamp`. Ends the process `grace_ns` after `lease`."""

def ping(fd: int, frame: bytes, period_ms: int, /) -> None:
    """Without the GIL, keeps sending `frame` until the socket fails or is shut down."""
