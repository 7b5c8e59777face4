"""Known bugs of commands and starts."""

import asyncio

import pytest

from tests.commands.test_aio import echo_while_changing


@pytest.mark.xfail(strict=True, reason="capturing so much at once would block the event loop")
def test_a_large_call_that_must_wait_has_captured_its_arguments(local):
    value = list(range(300_000))
    assert asyncio.run(echo_while_changing(local, value, value.reverse))[0] == 0
