"""Keeps an address in a message about saved values pointing at the host that its sender meant.

Loopback means the sender's own machine. So whoever gets it from another puts that one's address in its place.
"""

from __future__ import annotations

import functools

from oarlock._io.addresses import join_address, split_address
from oarlock._protocol.holds import Confirm, Held, Keep, Request, Share, Signpost


def _is_own(host: str) -> bool:
    return host in ("localhost", "0.0.0.0", "::", "::1") or host.startswith("127.")


@functools.lru_cache(1 << 12)
def is_here(address: str) -> bool:
    return _is_own(split_address(address)[0])


def on_machine(ip: str, address: str) -> str:
    """What others must dial for an address that the machine with that IP address uses."""
    return join_address(ip, split_address(address)[1]) if address and is_here(address) else address


def is_remote(own_ip: str, far_ip: str) -> bool:
    return far_ip != own_ip and not _is_own(far_ip)


def translate(message: Request | Held, own_ip: str, far_ip: str) -> None:
    """Changes a message that has come over a connection with those ends."""
    if not is_remote(own_ip, far_ip):
        return
    meant = functools.partial(on_machine, far_ip)
    if isinstance(message, Confirm | Share):
        message.places = {name: [*map(meant, hosts)] for name, hosts in message.places.items()}
    if isinstance(message, Confirm | Keep):
        message.sites = {meant(host): site for host, site in message.sites.items()}
    match message:
        case Keep():
            message.source, message.terms.spares = meant(message.source), [*map(meant, message.terms.spares)]
        case Confirm():
            message.spares = [*map(meant, message.spares)]
        case Share():
            message.sender, message.spares = meant(message.sender), [*map(meant, message.spares)]
        case Signpost():
            message.holder = meant(message.holder)
        case Held():
            message.hosts = [*map(meant, message.hosts)]
