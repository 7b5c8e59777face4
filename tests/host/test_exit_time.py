"""A worker's exit gives its threads nearly all the time that it has."""

import threading

import pytest

import oarlock


@pytest.mark.long
def test_a_thread_may_use_all_but_a_second_of_closes_time(tmp_path):
    saved = tmp_path / "saved"
    with oarlock.Session(1) as session:
        session.call(lambda: threading.Timer(17, saved.touch).start()).get()
        session.close(28)
    assert saved.exists()
