from typing import TypeAlias

from oarlock._native.aliases import Bytes
from oarlock._native.plan import Step

_Frames: TypeAlias = tuple[tuple[int, tuple[int, int, int]], ...]

def exchange_steps(
    links: Bytes, totals: Bytes, sends: _Frames, receives: _Frames, packed: bool, /
) -> tuple[Step, Step]:
    """A step that starts to move one frame for each (peer, region), and a step that waits for them all.

    `links` has six 64-bit words for each rank: the descriptors to read and to write; bits that a fruitless
    wait sets, 1 for reading and 2 for writing; when bytes last came; and the `id`s of a `Tls` and of an
    `Outbox` for it, which the caller keeps alive, or zeros. `totals` has two: the bytes read and written. If
    the frames are `packed`, only the bytes in use travel: see `packing_step`.
    """
