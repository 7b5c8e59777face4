"""Bytes that the network damages during a handshake are not blamed on the secret or on a certificate."""

import pytest

import oarlock
from oarlock._controller.placement.connectors import Connector
from oarlock._io.byte_stream import deadline
from oarlock._io.handshake import Hello
from oarlock._io.secret import load_secret
from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.support.fleet import agent
from tests.support.proxy import Proxy


def dial_with_a_flip(host, direction, offset):
    with Proxy(host) as proxy:
        struck = proxy.strike("flip", direction, offset)
        with pytest.raises(oarlock.OarlockError) as caught:
            Connector(proxy.address, load_secret()).open(Hello("status"), deadline(60, "the test")).close()
    assert struck
    return caught.value


@pytest.mark.parametrize("direction", ["in", "out"])
def test_a_damaged_greeting_or_proof_is_no_refusal(direction):
    with agent("--slots", "1") as process:
        for offset in range(8, 128, 7):
            error = dial_with_a_flip(process.host, direction, offset)
            assert isinstance(error, oarlock.ChannelError) and "damaged" in str(error), (offset, error)


@pytest.mark.usefixtures("encrypted")
@pytest.mark.parametrize("direction", ["in", "out"])
def test_a_damaged_tls_handshake_is_no_refusal(direction):
    """These offsets lie in the hello's random bytes and session id, whatever the version of OpenSSL."""
    with agent("--slots", "1") as process:
        for offset in (20, 30, 60, 70):
            error = dial_with_a_flip(process.host, direction, offset)
            assert isinstance(error, oarlock.ChannelError) and "damaged" in str(error), (offset, error)
