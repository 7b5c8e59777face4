"""Names that have several addresses, all on loopback."""

import contextlib
import os
import socket

from oarlock._io.addresses import join_address, split_address


def resolve_names(monkeypatch, **names):
    """Gives each name a list of "ip:port", whatever port is asked for. The lists may be changed later."""
    real = socket.getaddrinfo

    def resolve(host, port, *args, **options):
        if (name := os.fsdecode(host)) not in names:
            return real(host, port, *args, **options)
        return [each for address in names[name] for each in real(*split_address(address), *args, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve)


@contextlib.contextmanager
def dropping_host():
    """An address that ignores attempts to connect, as a firewall does, because its backlog is full."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as listener,
        socket.create_connection(listener.getsockname()),
    ):
        yield join_address(*listener.getsockname())
