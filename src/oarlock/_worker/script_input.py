"""The standard input of `oarlock run`. Ranks on its machine share the very descriptor, as under torchrun.

Nothing reads it on their behalf, so what no script reads stays for the next program. A rank that cannot have
it gets an error from each read, since an empty input would pass for the real one.
"""

from __future__ import annotations

import contextlib
import io
import os
import socket
import sys
import time
import uuid
from typing import NoReturn

from oarlock._io.handshake import is_another_user, listen_nearby
from oarlock._os.threads import start_thread
from oarlock._protocol.timing import LINK_SILENCE_S, PING_S


def offer_input(*, is_local: bool) -> str | None:
    """For the command. Returns what `take_input` needs, or None if the ranks' input stays empty.

    It does for a terminal, where nobody would see a prompt: output comes in whole lines.
    """
    if sys.__stdin__ is None or os.isatty(0) or os.path.samestat(os.fstat(0), os.stat(os.devnull)):
        return None
    if not is_local:
        return ""
    start_thread("oarlock-input", _hand_out, listen_nearby(name := f"oarlock-input-{uuid.uuid4()}"))
    return name


def _hand_out(listener: socket.socket) -> None:
    while True:
        try:
            with listener.accept()[0] as rank:
                if not is_another_user(rank):
                    socket.send_fds(rank, [b"0"], [0])
        except OSError:
            time.sleep(PING_S)


def take_input(offer: str) -> None:
    """For a rank. Python's own object is replaced too, since it knows the old descriptor as seekable."""
    if not (has_it := offer and _receive(offer)):
        with socket.socket(socket.AF_UNIX) as unreadable:  # Also for a child, and as `/dev/stdin`.
            os.dup2(unreadable.fileno(), 0)
    (raw := (io.FileIO if has_it else _Refusing)(0, closefd=False)).name = "<stdin>"
    encoding, errors = (getattr(sys.__stdin__, name, None) for name in ("encoding", "errors"))
    new = io.TextIOWrapper(io.BufferedReader(raw), encoding, errors, "\n")
    vars(new).update(mode="r")
    vars(sys).update(stdin=new, __stdin__=new)


def _receive(name: str) -> bool:
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as sock:
        sock.connect("\0" + name)
        sock.settimeout(LINK_SILENCE_S)
        for fd in socket.recv_fds(sock, 1, 1)[1]:
            os.dup2(fd, 0)
            os.close(fd)
            return True
    return False


class _Refusing(io.FileIO):
    def _refuse(self, *_: object) -> NoReturn:
        raise OSError(
            "the standard input of `oarlock run` does not reach this rank, as is always so with --hosts. "
            "Put it in a file that the script opens, or add `< /dev/null` if there is none"
        )

    read = readall = readinto = _refuse
