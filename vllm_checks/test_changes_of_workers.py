"""What else must hold as workers change: processors' state, other requests, and the model's revision."""

import os
import re
import shutil
import signal
import urllib.request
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
    processors = "Poison", "Counting", "Remembering", "RememberingRows", "Noting"
    flags = "--logits-processors", *(f"vllm_checks.poison:{each}" for each in processors)
    env = {"OMP_NUM_THREADS": "1", "PYTHONPATH": os.getcwd(), "HF_HUB_CACHE": str(repository.parent)}
    with Server(GPT2, 2, *FLAGS, *flags, VLLM_SERVER_DEV_MODE="1", **env) as running:
        yield running.ready()


def test_a_processor_that_has_state_goes_on_where_it_was(server):
    (pids,), tokens = server.sessions(1), []
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(tokens.extend, server.stream("Hello", 200, vllm_xargs={"count_from": 1000}))
        server.wait_for(lambda: len(tokens) >= 70)  # More than one step can compute again.
        os.kill(pids[0], signal.SIGKILL)
        assert not job.done()
    assert tokens == list(range(1000, 1200))


def kill(server, pids):
    os.kill(pids[0], signal.SIGKILL)


def poison(server, pids):
    with pytest.raises(openai.APIError):
        server.tokens("Hello", 8, vllm_xargs={"poison": 1})


def preempt(server, pids):
    urllib.request.urlopen(f"{server.url}/reset_prefix_cache?reset_running_requests=true", b"").close()


@pytest.mark.parametrize(
    ("fault", "kind", "options"),
    [
        (kill, "request", {"structured_outputs": {"regex": r"A[a-z ]+\d[A-Z ]{9}[a-z ]+!{999}"}}),
        (preempt, "request", {}),
        (preempt, "row", {}),
        (poison, "row", {}),
    ],
)
def test_a_processor_keeps_what_it_has_learned_from_real_logits(server, fault, kind, options):
    (pids,), tokens, request = server.sessions(1), [], {"vllm_xargs": {"remember": kind}, **options}
    expected = server.tokens("Hello", COUNT, **request)
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(tokens.extend, server.stream("Hello", COUNT, **request))
        server.wait_for(lambda: len(tokens) >= 10 or job.done())
        assert not job.done()
        fault(server, pids)
        job.result()
    assert tokens == expected


def test_a_processor_of_the_whole_batch_sees_the_same_pieces_of_a_prompt_again(server):
    def ask():
        return server.stream("one two three " * 60, COUNT, vllm_xargs={"remember": "row"})

    (pids,), tokens = server.sessions(1), []
    _, expected = list(ask()), list(ask())  # The second finds its prompt in the cache.
    for token in ask():
        tokens.append(token)
        if len(tokens) == 5:
            kill(server, pids)
    assert tokens == expected


def test_a_processor_of_the_whole_batch_follows_requests_that_come_and_go(server):
    def ask(index):
        options = {"vllm_xargs": {"remember": "row"}} if index % 3 else {}
        return server.tokens(list(range(index, index + 1 + index * 37 % 150)), 2 + index * 7 % 19, **options)

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(ask, range(24))) == list(map(ask, range(24)))


def test_a_processor_of_the_whole_batch_keeps_its_state_when_the_cache_is_full():
    def ask(first):
        return server.tokens(list(range(first, first + 90)), 120, vllm_xargs={"remember": "row"})

    flags = "--max-model-len=256", "--block-size=128", "--num-gpu-blocks-override=4"
    processor = "--logits-processors=vllm_checks.poison:RememberingRows"
    with Server(GPT2, 1, *FLAGS, *flags, processor, OMP_NUM_THREADS="1", PYTHONPATH=os.getcwd()) as server:
        server.ready()
        with ThreadPoolExecutor(3) as pool:
            assert list(pool.map(ask, range(3))) == list(map(ask, range(3)))


def test_a_grammar_that_had_ended_begins_again_with_its_request():
    flags = (
        "--logits-processors=vllm_checks.poison:Remembering",
        "--structured-outputs-config.backend=guidance",
    )
    request = {"vllm_xargs": {"remember": "request"}, "structured_outputs": {"regex": r"\d{3}"}}
    env = {"OMP_NUM_THREADS": "1", "PYTHONPATH": os.getcwd(), "VLLM_SERVER_DEV_MODE": "1"}
    with Server(GPT2, 1, *FLAGS, *flags, **env) as server:
        (pids,), tokens = server.ready().sessions(1), []
        expected = server.tokens("Hello", COUNT, **request)
        for token in server.stream("Hello", COUNT, **request):
            tokens.append(token)
            if len(tokens) == 10:
                kill(server, pids)
            elif len(tokens) == 30:
                preempt(server, pids)  # With only adapters, that begins nothing again.
        assert tokens == expected and server.log.count("Requests now run") == 2


def test_a_request_that_begins_again_goes_on_from_the_tokens_that_it_had_drawn(server):
    """With no seed, it would draw others. Then its later tokens would not be likely after the first."""
    (pids,), tokens = server.sessions(1), []
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(tokens.extend, server.stream([464], COUNT, temperature=2, top_k=3))
        server.wait_for(lambda: len(tokens) >= 20 or job.done())
        assert not job.done()
        kill(server, pids)
    answer = server.client.completions.create(
        model=GPT2, prompt=[464, *tokens], max_tokens=1, extra_body={"prompt_logprobs": 1}
    )
    places = zip(tokens, answer.choices[0].prompt_logprobs[1:], strict=True)
    assert len(tokens) == COUNT and max(each[str(token)]["rank"] for token, each in places) <= 4


def test_requests_catch_up_together_after_a_second_fault(server, tmp_path):
    def calls():
        return path.read_text() if path.exists() else ""

    (pids,), path = server.sessions(1), tmp_path / "calls"
    with ThreadPoolExecutor(2) as pool:
        notes = [{"note": each, "note_in": str(path)} for each in "ab"]
        jobs = [pool.submit(server.tokens, "Hello", 200, vllm_xargs=each) for each in notes]
        server.wait_for(lambda: min(map(calls().count, "ab")) >= 100)
        for count in 10, 40:
            moves = server.log.count("Requests now run")
            kill(server, pids)
            server.wait_for(lambda moves=moves: server.log.count("Requests now run") > moves)
            path.write_text("")
            server.wait_for(lambda count=count: len(calls()) >= count)
            pids = [int(re.findall(r"Workers are ready.*?pid (\d+)", server.log)[-1])]
        assert set(calls()[:40]) == {"a", "b"}
    assert jobs[0].result() == jobs[1].result()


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
