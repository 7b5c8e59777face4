from collections.abc import Callable

from oarlock._native.aliases import Bytes
from oarlock._native.tls import Tls

def move_buffers(
    fd: int,
    tls: Tls | None,
    sending: bool,
    buffers: tuple[Bytes, ...],
    seed: int,
    on_slice: Callable[[bool], object],
    /,
) -> int:
    """Writes or fills up to 512 buffers, and returns their checksum, continued from `seed`.

    After each slice of time it calls `on_slice` with whether bytes moved. Raises what that does, or
    `OSError`, whose number is `ENODATA` at a hangup.
    """
