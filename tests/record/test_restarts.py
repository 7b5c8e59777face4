"""The program and all of its agents end at once, as in a power cut, and come back with their disks."""

import os

import pytest

from tests.record import service
from tests.record.service import ask, checkpoint, load, supervisor_for
from tests.saved.agents import Agents

pytestmark = pytest.mark.usefixtures("patient_placement")


def answer_after_a_restart(folder, make_source, meanwhile):
    with Agents() as agents:
        hosts = agents.add(1)
        with supervisor_for(folder, hosts=hosts) as first:
            first.update(load, source := make_source(hosts), key="weights")
        meanwhile(source)
        agents.kill(*hosts)
        agents.start(*hosts)
        with supervisor_for(folder, hosts=hosts) as second:
            return ask(second)


def test_a_recorded_save_outlasts_its_release_and_all_agents(tmp_path):
    def save(hosts):
        return service.save(hosts, 7, copies=1)

    assert answer_after_a_restart(tmp_path, save, lambda saved: saved.release().result()) == 7


def test_a_recorded_checkpoint_is_read_again_from_where_its_link_led(tmp_path):
    def move(link):
        os.unlink(link)
        os.symlink(checkpoint(tmp_path / "8.safetensors", 8), link)

    os.symlink(checkpoint(tmp_path / "7.safetensors", 7), link := str(tmp_path / "latest"))
    assert answer_after_a_restart(tmp_path / "records", lambda _: link, move) == 7


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="hosts keep shards only in memory")
def test_a_recorded_checkpoint_outlasts_its_files_and_all_agents(tmp_path):
    path = checkpoint(tmp_path / "7.safetensors", 7)
    assert answer_after_a_restart(tmp_path / "records", lambda _: path, os.unlink) == 7
