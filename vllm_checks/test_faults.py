"""Requests outlive their workers.

Most run in float32. In bfloat16, a cache that is computed again differs enough to change a close choice.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import openai
import psutil
import pytest
from huggingface_hub import hf_hub_download

from benchmarks.rack import INTERFACE
from vllm_checks.isolated import GPT2
from vllm_checks.server import Server, hosts

pytestmark = pytest.mark.timeout(1800)
# Steps this small make every request resume in pieces.
FLAGS = "--enforce-eager", "--dtype=float32", "--max-num-batched-tokens=64", "--max-num-seqs=8"
COUNT = 80
REQUESTS = [
    {"prompt": "The capital of France is", "repetition_penalty": 1.3},
    {"prompt": "Once upon a time", "temperature": 1, "seed": 1, "frequency_penalty": 0.5},
    {"prompt": "It was a dark and stormy night. " * 20, "temperature": 1, "seed": 2},
    {"prompt": "A list:", "temperature": 1, "seed": 3, "structured_outputs": {"regex": r"( [a-z]+ \d,){90}"}},
]


@pytest.fixture(scope="module")
def running():
    env = {"OARLOCK_HOSTS": hosts(1), "OARLOCK_VLLM_STANDBY": "1", "VLLM_SERVER_DEV_MODE": "1"}
    with Server(GPT2, 2, *FLAGS, OMP_NUM_THREADS="1", **env) as server:
        yield server.ready()


@pytest.fixture
def server(running):
    before = len(running.log)
    yield running
    print(running.log[before:])


@pytest.fixture(scope="module")
def expected(running):
    return [running.tokens(count=COUNT, **request) for request in REQUESTS]


@contextlib.contextmanager
def requests_under_way(server):
    """Gives the lists that their tokens arrive in, once each has a few. Its end waits for the rest."""
    texts = [[] for _ in REQUESTS]
    pool = ThreadPoolExecutor(len(REQUESTS))
    pairs = zip(texts, REQUESTS, strict=True)
    jobs = [pool.submit(text.extend, server.stream(count=COUNT, **request)) for text, request in pairs]
    pool.shutdown(wait=False)
    server.wait_for(lambda: min(map(len, texts)) >= 5)
    assert not any(job.done() for job in jobs)
    yield texts
    for job in jobs:
        job.result()


def await_exit(server, pids):
    server.wait_for(lambda: not any(map(psutil.pid_exists, pids)))


def test_workers_listen_on_no_port_and_run_no_gloo(server):
    for host, pid in enumerate(server.sessions(2)[0]):
        command = [*os.environ[f"BENCH_ENTER_host{host}"].split(), "ss", "-Htanp"]
        sockets = [
            row for row in subprocess.check_output(command, text=True).splitlines() if f"={pid}," in row
        ]
        assert sockets
        assert [row for row in sockets if not row.startswith("ESTAB")] == []
        names = [psutil.Process(thread.id).name() for thread in psutil.Process(pid).threads()]
        assert not [name for name in names if "gloo" in name or "ZMQ" in name]


def test_a_call_that_new_workers_would_miss_is_refused(server):
    body = json.dumps({"method": "reload_weights"}).encode()
    with pytest.raises(urllib.error.HTTPError):
        urllib.request.urlopen(f"{server.url}/collective_rpc", body)
    assert "does not support 'reload_weights'" in server.log
    assert len(server.tokens("Hello", 3)) == 3


@pytest.mark.parametrize(("fault", "rank"), [(signal.SIGKILL, 0), (signal.SIGSTOP, 1)], ids=["kill", "stop"])
def test_requests_go_on_unchanged_on_the_standby(server, expected, fault, rank):
    serving, _ = server.sessions(2)
    moves = server.log.count("Requests now run")
    with requests_under_way(server) as texts:
        os.kill(serving[rank], fault)
    assert texts == expected
    assert server.log.count("Requests now run") > moves
    await_exit(server, serving)


def test_bad_requests_and_clients_that_leave_fail_no_other_and_end_no_generation(server, expected):
    def request(number):
        index = number % len(REQUESTS)
        if number % 32 == 7:
            with pytest.raises(openai.APIError):
                server.tokens(count=COUNT, **bad[number // 32])
        elif number % 5 == 1:
            with contextlib.closing(server.stream(count=COUNT, **REQUESTS[index])) as tokens:
                assert next(tokens) == expected[index][0]
        else:
            assert server.tokens(count=12, **REQUESTS[index]) == expected[index][:12]

    bad = [
        {"prompt": "long " * 2000},
        {"prompt": [10**6]},
        {"prompt": "A list:", "structured_outputs": {"regex": "("}},
        {"prompt": "Hello", "logit_bias": {"1000000": 1}},
    ]
    before = server.sessions(2)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(request, range(32 * len(bad))))
    assert server.sessions(2) == before


def test_requests_go_on_unchanged_on_a_shadow_again_and_again_in_a_full_fleet(expected):
    env = {"OARLOCK_HOSTS": hosts(1), "OARLOCK_VLLM_SHADOW": "1"}
    with Server(GPT2, 2, *FLAGS, OMP_NUM_THREADS="1", **env) as server:
        server.ready()
        for rank in 0, 1:
            serving, shadow = server.sessions(2)
            with requests_under_way(server) as texts:
                os.kill(serving[rank], signal.SIGKILL)
            assert texts == expected
            await_exit(server, serving)
            assert server.sessions(2)[0] == shadow


def test_an_idle_server_recovers_and_forgets_its_cached_prefixes(server, expected):
    def prompt_logprobs():
        answer = server.client.completions.create(
            model=GPT2, prompt="a b c", max_tokens=0, echo=True, logprobs=1
        )
        return answer.choices[0].logprobs.token_logprobs[1:3]

    serving, standby = server.sessions(2)
    before = prompt_logprobs()
    assert server.tokens(count=COUNT, **REQUESTS[2]) == expected[2]
    for pids in standby, serving:
        os.kill(pids[0], signal.SIGKILL)
    server.wait_for(lambda: server.health() == 503)
    server.ready()
    assert prompt_logprobs() == before
    assert server.tokens(count=COUNT, **REQUESTS[2]) == expected[2]


def test_requests_survive_further_faults_during_recovery(server, expected):
    serving, standby = server.sessions(2)
    loaded = len(server.loading_workers())
    with requests_under_way(server) as texts:
        moves = server.log.count("Requests now run")
        os.kill(serving[1], signal.SIGKILL)
        server.wait_for(lambda: server.log.count("Requests now run") > moves)
        os.kill(standby[0], signal.SIGKILL)
        os.kill(server.wait_for(lambda: server.loading_workers()[loaded:])[0], signal.SIGKILL)
        assert server.health() == 503
    assert texts == expected
    server.ready()


def test_a_request_that_kills_its_workers_fails_and_the_server_lives():
    flags = "--logits-processors", "vllm_checks.poison:Poison"
    with Server(GPT2, 2, *FLAGS, *flags, OMP_NUM_THREADS="1", PYTHONPATH=os.getcwd()) as server:
        before = server.ready().tokens("Hello", 8)
        with pytest.raises(openai.APIError):
            server.tokens("Hello", 8, vllm_xargs={"poison": 1})
        assert "lost 4 times in a row" in server.log
        assert server.tokens("Hello", 8) == before


def test_a_thinking_budget_goes_on_where_it_was():
    def ask():
        texts = [[] for _ in budgets]
        streams = [
            server.stream(
                "Why do boats float?\n<think>", 130, thinking_token_budget=each, repetition_penalty=1.3
            )
            for each in budgets
        ]
        return texts, [pool.submit(text.extend, each) for text, each in zip(texts, streams, strict=True)]

    # At the fault, the first has had its closing phrase, the second is in it, and the third still thinks.
    budgets, phrase = (0, 45, 80), "".join(f" {number}" for number in range(30)) + "</think>"
    config = json.dumps({"reasoning_start_str": "<think>", "reasoning_end_str": phrase})
    with (
        ThreadPoolExecutor(3) as pool,
        Server(GPT2, 2, *FLAGS, f"--reasoning-config={config}", OMP_NUM_THREADS="1") as server,
    ):
        (pids,) = server.ready().sessions(1)
        expected, jobs = ask()
        assert not any(job.result() for job in jobs)
        assert all(str(expected[0][:30])[1:-1] in str(each) for each in expected)
        texts, jobs = ask()
        server.wait_for(lambda: len(texts[1]) >= 55)
        os.kill(pids[0], signal.SIGKILL)
        assert not any(job.result() for job in jobs)
        assert texts == expected and server.log.count("Requests now run") == 2


def test_no_token_is_lost_or_repeated_in_bfloat16_on_a_server_of_two_sequences():
    """Counting has no close choices, so the last bits of the cache do not matter."""
    prompt = ", ".join(map(str, range(1, 21)))
    flags = "--enforce-eager", "--dtype=bfloat16", "--max-num-seqs=2", "--max-num-batched-tokens=8"
    with Server(GPT2, 2, *flags, OMP_NUM_THREADS="1") as server:
        (pids,) = server.ready().sessions(1)
        expected, tokens = server.tokens(prompt, COUNT), []
        assert len(set(expected)) == COUNT // 2 + 1
        for token in server.stream(prompt, COUNT):
            tokens.append(token)
            if len(tokens) == 5:
                os.kill(pids[1], signal.SIGKILL)
        assert tokens == expected and server.log.count("Requests now run") == 2


def test_a_long_prompt_outlives_four_faults_with_good_steps_between():
    def has_good_steps(turn):
        parts = server.log.split("Requests now run")
        return len(parts) > turn and parts[-1].count(" 8 context tokens") >= 3

    flags = "--max-num-batched-tokens=8", "--enable-logging-iteration-details"
    with ThreadPoolExecutor(1) as pool, Server(GPT2, 1, *FLAGS, *flags, OMP_NUM_THREADS="1") as server:
        answer = pool.submit(server.ready().tokens, list(range(600)), 5)
        for turn in range(1, 5):
            server.wait_for(lambda turn=turn: has_good_steps(turn))
            os.kill(server.loading_workers()[-1], signal.SIGKILL)
        assert len(answer.result()) == 5 and server.log.count("Requests now run") == 5


def test_a_server_that_cannot_get_workers_gives_up(tmp_path):
    (hosts_file := tmp_path / "hosts").write_text(hosts(1))
    env = {"OARLOCK_HOSTS": str(hosts_file), "OARLOCK_VLLM_PATIENCE_S": "3"}
    with Server(GPT2, 2, *FLAGS, OMP_NUM_THREADS="1", **env) as server:
        (pids,) = server.ready().sessions(1)
        hosts_file.write_text(hosts(1).split(",")[0])
        with pytest.raises(openai.APIError), requests_under_way(server):
            os.kill(pids[0], signal.SIGKILL)
        server.process.wait(120)
        assert "no workers have served for 3 s" in server.log
        assert not any(map(psutil.pid_exists, pids))


def test_requests_never_go_on_with_other_weights(tmp_path):
    def flip_a_bit():
        data = bytearray((path := model / "model.safetensors").read_bytes())
        data[-4] ^= 1
        path.unlink()
        path.write_bytes(data)

    model = shutil.copytree(os.path.dirname(hf_hub_download(GPT2, "config.json")), tmp_path / "model")
    with Server(str(model), 2, *FLAGS, OMP_NUM_THREADS="1") as server:
        (pids,) = server.ready().sessions(1)
        expected = [server.tokens(count=COUNT, **request) for request in REQUESTS]
        flip_a_bit()
        with requests_under_way(server) as texts:
            os.kill(pids[0], signal.SIGKILL)
            server.wait_for(lambda: "differ from those that this server first loaded" in server.log)
            assert server.health() == 503
            flip_a_bit()
        assert texts == expected


def test_a_result_may_take_many_polls_to_arrive():
    def prompt_logprobs():
        answer = server.client.completions.create(
            model=GPT2, prompt=list(range(1000)), max_tokens=0, echo=True, logprobs=20
        )
        return answer.choices[0].logprobs.token_logprobs[:1000]

    qdisc = [*os.environ["BENCH_ENTER_host0"].split(), "tc", "qdisc"]  # noqa: SIM112
    with Server(GPT2, 1, *FLAGS, OMP_NUM_THREADS="1", OARLOCK_HOSTS=hosts(1).split(",")[0]) as server:
        server.ready()
        expected = prompt_logprobs()
        limit = "tbf", "rate", "2mbit", "burst", "16kb", "latency", "100ms"
        subprocess.run([*qdisc, "add", "dev", INTERFACE, "root", *limit], check=True)
        try:
            assert prompt_logprobs() == expected
        finally:
            subprocess.run([*qdisc, "del", "dev", INTERFACE, "root"], check=True)
        assert server.log.count("Requests now run") == 1
