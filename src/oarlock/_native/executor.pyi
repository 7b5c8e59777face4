from typing import Any

def run_commands(*arguments: Any) -> bool:
    """Runs the commands that have come, or stops after the one that passes 1 ms. Returns whether any ran.

    It takes the first five arguments of `call_positional`, and then: an `Executor`, its `health` and that
    one's `done`; its ring, or None; frames that come before the ring's, of which the last is the next; the
    handlers by kind; a list that `end_command` must empty; the results by key; and the stream's first key.
    """

def without_prefix(payload: bytes | bytearray, size_bytes: int, /) -> bytes | bytearray:
    """The rest, aligned. That is the same `bytearray`, cut in place, unless it takes a copy to align it."""
