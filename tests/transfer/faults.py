"""Commands that make a worker's host a bad source."""

import gc
import time

from oarlock._codec.tensor_slices import SliceReader
from oarlock._protocol.transfer import Shard
from oarlock._worker.cached_shards import CacheClient, NewEntry


def plant(name, data):
    """Gives the host's cache other bytes under a name."""
    cache = next(each for each in gc.get_objects() if type(each) is CacheClient)
    entry = NewEntry(cache, Shard(0, len(data), name, shared=True, keep=True))
    entry.pages.view()[:] = data
    entry.seal()


def stall_file_reads(until):
    """Reads hang, as on a lost file server, until the path `until` exists. Then they give zeros."""

    def read(_reader, start, stop):
        while not until.exists():
            time.sleep(0.02)
        return memoryview(bytes(stop - start))

    SliceReader.read = read


def lack_files():
    """As on a host that has no copy of any checkpoint."""

    def absent(*_):
        raise FileNotFoundError

    SliceReader.read = absent
