from collections.abc import Callable

def use_openssl(find: Callable[[str], int], key_update: int, /) -> tuple[int, int, int]:
    """`find` gives a function's address by its name.

    Returns three callbacks' addresses: for a listener's key, for a dialler's, and for an empty passphrase.
    """

class Tls:
    """One connection's TLS session. Any thread may use it, but a forked child can only peek."""

    ssl: int
    """The address of OpenSSL's own object."""
    reason: int
    """OpenSSL's code for why the link has failed, or 0."""
    records: int
    """How many it has sealed under its present key."""
    takes_input: bool
    """Saves a system call for each read. `poll` then misses what has come, until a read has fallen short."""
    def __new__(cls, context: int, listening: bool, key: bytes, /) -> Tls: ...
    def shake_hands(self, fd: int, /) -> bool | None:
        """Returns whether the handshake is over, or None after a hangup. Raises `OSError`."""
