"""No output is lost when the system cuts a write short, or refuses it for now."""

import contextlib
import io
import math
import os
import select
import sys
import threading

import pytest

from oarlock._controller import console
from oarlock.errors import ResourceExhausted

LINES = "".join(f"{number} {'é€😀x'[number % 4] * 300 * number}\n" for number in range(24))


def write_out(monkeypatch, file, original=None):
    with monkeypatch.context() as patch:
        patch.setattr(sys, "a_console", file, raising=False)
        patch.setattr(sys, "__a_console__", original, raising=False)
        (writer := console.Console("a_console")).post(LINES.encode())
        writer.wait_written(math.inf)


class InterruptedPipe(io.RawIOBase):
    """As a full pipe whose writer is stopped and resumed: only a write of `PIPE_BUF` or less is whole."""

    taken = b""

    def writable(self):
        return True

    def write(self, data):
        self.taken += (part := bytes(data[: select.PIPE_BUF]))
        return len(part)


class Wrapper:
    """As libraries that colour or log a program's output put in place of `sys.stdout`."""

    def __init__(self, file):
        self.write, self.flush = file.write, file.flush


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-32"])
@pytest.mark.parametrize("wrap", [lambda file: file, Wrapper], ids=["itself", "wrapped"])
def test_an_unbuffered_file_gets_only_writes_that_a_pipe_takes_whole(monkeypatch, encoding, wrap):
    file = io.TextIOWrapper(pipe := InterruptedPipe(), encoding, write_through=True)
    write_out(monkeypatch, wrap(file), file)
    assert pipe.taken.decode(encoding) == LINES


def test_any_other_file_gets_whole_lines(monkeypatch):
    file, writes = Wrapper(io.StringIO()), []
    file.write = writes.append
    write_out(monkeypatch, file)
    assert "".join(writes) == LINES and all(each.endswith("\n") for each in writes)


def test_a_short_write_to_a_descriptor_is_continued(monkeypatch, tmp_path):
    with (tmp_path / "out").open("w", encoding="utf-8") as file, monkeypatch.context() as patch:
        write, short = os.write, file.fileno()
        patch.setattr(os, "write", lambda fd, data: write(fd, data[:777] if fd == short else data))
        write_out(monkeypatch, file)
    assert (tmp_path / "out").read_text("utf-8") == LINES


@pytest.mark.parametrize("wrap", [lambda file: file, Wrapper], ids=["itself", "wrapped"])
def test_a_full_pipe_that_does_not_block_is_waited_for(monkeypatch, wrap):
    reading, writing = os.pipe()
    os.set_blocking(writing, False)
    refused, taken = threading.Event(), []
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writing, bytes(select.PIPE_BUF))

    def read():
        with open(reading, "rb") as pipe:
            refused.wait()
            taken.append(pipe.read())

    def flush():
        try:
            io.TextIOWrapper.flush(file)
        except BlockingIOError:
            refused.set()
            raise

    (reader := threading.Thread(target=read)).start()
    with open(writing, "w", encoding="utf-8") as file:
        file.flush = flush
        file.write("the program's own\n")
        write_out(monkeypatch, wrap(file), file)
        refused.set()
        os.set_blocking(writing, True)
    reader.join()
    assert taken[0].lstrip(b"\0").decode() == "the program's own\n" + LINES


def test_output_is_written_when_no_thread_can_start(monkeypatch):
    def refuse(*_):
        raise ResourceExhausted("out of threads")

    monkeypatch.setattr(console, "start_thread", refuse)
    write_out(monkeypatch, file := io.StringIO())
    assert file.getvalue() == LINES
