"""What else must hold as workers change: processors' state, other requests, and the model's revision."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import pytest
from huggingface_hub import hf_hub_download

from vllm_checks.isolated import GPT2
from vllm_checks.server import Server
from vllm_checks.test_faults import COUNT, FLAGS, REQUESTS, requests_under_way

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture(scope="module")
def repository(tmp_path_factory):
    """GPT-2, in a cache of its own."""
    snapshot = Path(hf_hub_download(GPT2, "config.json")).parent
    copy = tmp_path_factory.mktemp("hub") / snapshot.parents[1].name
    shutil.copytree(snapshot, copy / "snapshots" / snapshot.name, copy_function=os.symlink)
    shutil.copytree(snapshot.parents[1] / "refs", copy / "refs")
    return copy


@pytest.fixture(scope="module")
def server(repository):
    flags = "--logits-processors", "vllm_checks.poison:Poison", "vllm_checks.poison:Counting"
    env = {"OMP_NUM_THREADS": "1", "PYTHONPATH": os.getcwd(), "HF_HUB_CACHE": str(repository.parent)}
    with Server(GPT2, 2, *FLAGS, *flags, **env) as running:
        yield running.ready()


def test_a_processor_that_has_state_goes_on_where_it_was(server):
    (pids,), tokens = server.sessions(1), []
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(tokens.extend, server.stream("Hello", 200, vllm_xargs={"count_from": 1000}))
        server.wait_for(lambda: len(tokens) >= 70)  # More than one step can compute again.
        os.kill(pids[0], signal.SIGKILL)
        assert not job.done()
    assert tokens == list(range(1000, 1200))


def test_a_request_that_kills_its_workers_fails_no_other(server):
    expected = [server.tokens(count=COUNT, **request) for request in REQUESTS]
    with requests_under_way(server) as texts, pytest.raises(openai.APIError):
        server.tokens("Hello", 8, vllm_xargs={"poison": 1})
    assert texts == expected


def test_new_workers_keep_the_first_revision_after_its_branch_has_moved(server, repository):
    (pids,), expected = server.sessions(1), server.tokens("Hello", 8)
    (first,) = (repository / "snapshots").iterdir()
    newer = shutil.copytree(first, first.with_name("f" * 40), symlinks=True)
    (newer / "model.safetensors").unlink()
    (newer / "model.safetensors").write_bytes(b"not the weights")
    (repository / "refs/main").write_text(newer.name)
    before = len(server.log)
    os.kill(pids[0], signal.SIGKILL)
    server.wait_for(lambda: any(each in server.log[before:] for each in ("are ready", "CommandError")))
    assert "are ready" in server.log[before:] and server.tokens("Hello", 8) == expected
