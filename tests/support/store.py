"""A real store process, and a proxy that misbehaves in front of it."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import threading

from oarlock._io.handshake import join_address, listen, split_address
from oarlock._store.client import Store

SECRET = b"a secret for the store's tests"

_SERVER = """
import json, socket, sys
from oarlock.errors import Cause, WorkerLost
from oarlock._store.server import StoreServer
from oarlock._store.state import Limits
from oarlock._io.handshake import Answer
from oarlock._io.loop import Loop

def end(hello):
    server.end(Cause.of(WorkerLost, hello.body.decode(), rank=hello.rank))
    return Answer(), None

loop, listener = Loop(), socket.socket(fileno=int(sys.argv[1]))
limits = Limits(**json.loads(sys.argv[4]))
server = StoreServer(loop, sys.argv[3], limits)
server.listen(listener, sys.argv[2].encode(), {"end": end})
loop.on_readable(0, loop.stop)
loop.run()
"""


class StoreProcess:
    """Its guest route "end" ends the generation. It exits with the test that started it."""

    def __init__(self, port=0, **limits):
        self.generation = os.urandom(8).hex()
        with listen("127.0.0.1", port) as listener:
            self.address = join_address(*listener.getsockname())
            arguments = [str(listener.fileno()), SECRET.decode(), self.generation, json.dumps(limits)]
            self.process = subprocess.Popen(
                [sys.executable, "-c", _SERVER, *arguments],
                pass_fds=[listener.fileno()],
                stdin=subprocess.PIPE,
                stderr=subprocess.PIPE,
            )
        self.client(timeout_s=60).close()

    def client(self, address=None, **options):
        return Store(address or self.address, secret=SECRET, **options)

    def connect(self):
        return socket.create_connection(split_address(self.address), timeout=20)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def peak_memory_bytes(self):
        with open(f"/proc/{self.process.pid}/status") as status:
            return next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))

    def descriptors(self):
        return len(os.listdir(f"/proc/{self.process.pid}/fd"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        assert self.process.communicate()[1] == b"", "the store wrote to its log"


class Proxy:
    """`on_request` and `on_reply` each take the next piece going that way, once, in place of its delivery.

    They are called with the piece, the socket that it came from and the one that it was bound for.
    """

    def __init__(self, target):
        self._target, self._listener = split_address(target), listen("127.0.0.1", 0)
        self.address = join_address(*self._listener.getsockname())
        self.on_request = self.on_reply = None
        self._sockets, self._threads = [self._listener], []
        self._start(self._accept)

    def _start(self, function, *arguments):
        self._threads.append(threading.Thread(target=function, args=arguments, daemon=True))
        self._threads[-1].start()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, far = self._listener.accept()[0], socket.create_connection(self._target)
                self._sockets += near, far
                self._start(self._pump, near, far, "on_request")
                self._start(self._pump, far, near, "on_reply")

    def _pump(self, source, sink, hook_name):
        with contextlib.suppress(OSError):
            while piece := source.recv(1 << 16):
                if hook := getattr(self, hook_name):
                    setattr(self, hook_name, None)
                    if hook(piece, source, sink) == "stop":
                        return
                else:
                    sink.sendall(piece)
        cut(b"", source, sink)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        cut(b"", *self._sockets)
        for thread in self._threads:
            thread.join(5)
        for sock in self._sockets:
            sock.close()


def cut(_piece, *sockets):
    for sock in sockets:
        with contextlib.suppress(OSError):
            sock.shutdown(socket.SHUT_RDWR)
