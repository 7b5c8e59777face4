from typing import NoReturn

from oarlock._native.tls import Tls

def now_ns() -> int:
    """`CLOCK_BOOTTIME`, in a third of the time that the `time` module takes."""

def beat(words: memoryview, exit_at: memoryview, period_ms: int, /) -> NoReturn:
    """Without the GIL, keeps writing the time to `words[0]`, and counts in `words[1]`.

    Ends the process at the time in `exit_at`.
    """

def ping(fd: int, tls: Tls | None, words: memoryview, period_ms: int, /) -> None:
    """Without the GIL, sends empty frames until the socket fails or is shut down, each after a 1-byte echo.

    One is due a period after the last was sent, so a thread that wakes late to the echo sends it at once.
    A frame's detail is `words[0]`. Its number is the time, which is also stored in `words[1]`.
    It answers `ASK_FOR_GRANT` at once, and keeps two more words for that.
    """

def stop_granting(words: memoryview, /) -> int:
    """Has `ping` answer no more asks, though its heartbeats go on. Returns the time of its last grant."""

def repeat(links: tuple[int | Tls | None, ...], frame: bytes, stop_fd: int, period_ms: int, /) -> None:
    """Without the GIL, writes a short frame to each link that has room, until `stop_fd` is readable.

    `links` has descriptors and sessions in turn. The frame goes whole, so others may write short ones too.
    """
