"""A chunk has one writer at a time, so a source that lies cannot spoil what another has delivered."""

import contextlib
import threading
from collections import deque

from oarlock._protocol.shard_cache import digest_of
from oarlock._protocol.transfer import FromHosts, Shard, ShardRequest
from oarlock._worker.download import Download
from oarlock._worker.staging import Staged

RIGHT = b"right"


class Source:
    def __init__(self, name, data, before_writing=lambda: None):
        self.name, self.available, self._data, self._before_writing = name, deque([0]), data, before_writing

    def open(self, _on_slice):
        return contextlib.nullcontext(self)

    def await_more(self):
        return False

    def ask(self, _index):
        self._before_writing()
        return lambda into: into.__setitem__(slice(None), self._data)


def download(staged):
    request = ShardRequest(Shard(1, len(RIGHT), "name"), FromHosts([]), [0], [digest_of([RIGHT])])
    return Download(request, staged, lambda _: None)


def test_a_chunk_that_one_source_spoils_comes_from_the_other():
    staged = Staged(memoryview(bytearray(5)))
    (job := download(staged)).run([Source("liar", b"wrong"), Source("honest", RIGHT)], lambda: None)
    assert (bytes(staged.block), staged.missing) == (RIGHT, set())
    assert "honest" not in job.failed


def test_the_controller_waits_for_a_chunk_that_a_liar_is_writing():
    staged, asked, go_on = Staged(memoryview(bytearray(5))), threading.Event(), threading.Event()
    job, liar = download(staged), Source("liar", b"wrong", lambda: (asked.set(), go_on.wait(30)))
    thread = threading.Thread(target=job.run, args=([liar], lambda: None))
    thread.start()
    assert asked.wait(30)
    assert not staged.claim(0)
    assert staged.await_claim(0, go_on.set)
    staged.writable(0)[:] = RIGHT
    staged.add([0])
    thread.join()
    assert (bytes(staged.block), job.failed) == (RIGHT, {"liar"})
