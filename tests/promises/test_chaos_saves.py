"""A sample of the fault runs of saved values, and proof that their checks can fail."""

import pytest

from chaos import save_client, saves
from tests.promises.test_chaos import run_all

pytestmark = [pytest.mark.long, pytest.mark.heavy, pytest.mark.timeout(900)]


def test_saves_outlive_their_hosts_and_controller_and_each_planted_bug_is_caught(tmp_path):
    sound = saves.blank(hosts=1, tls=True, ttl_s=5)
    saves.add_fault(sound, 0, "kill", "agent", "read", 0.1)
    saves.add_fault(sound, 1, "kill", "controller", "half-confirmed", 0.1)
    planted = {bug: saves.blank(hosts=1, size_bytes=1 << 14, ttl_s=2, bug=bug) for bug in save_client.BUGS}
    saves.add_fault(planted["single_copy"], 0, "kill", "agent", "confirmed", 0.1)
    verdict, *others = run_all([sound, *planted.values()], tmp_path)
    assert not verdict["violations"]
    assert len(verdict["struck"]) == 2
    for (bug, check), other in zip(save_client.BUGS.items(), others, strict=True):
        assert check in other["violations"], (bug, other["violations"])
