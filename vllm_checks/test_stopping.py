"""SIGTERM stops a server, whatever it is doing."""

from concurrent.futures import ThreadPoolExecutor

import openai
import psutil
import pytest

from vllm_checks.isolated import GPT2
from vllm_checks.server import Server
from vllm_checks.test_faults import FLAGS

pytestmark = pytest.mark.timeout(1800)


def test_sigterm_stops_a_server_whose_first_workers_are_loading():
    with Server(GPT2, 1, *FLAGS, OMP_NUM_THREADS="1") as server:
        workers = list(map(psutil.Process, server.wait_for(server.loading_workers)))
        server.process.terminate()
        server.process.wait(90)
        assert "Application startup complete" not in server.log
        assert not psutil.wait_procs(workers, 30)[1]


def test_sigterm_ends_an_open_stream_with_an_error():
    with ThreadPoolExecutor(1) as pool, Server(GPT2, 1, *FLAGS, OMP_NUM_THREADS="1") as server:
        tokens = []
        job = pool.submit(tokens.extend, server.ready().stream("Hello", 1000))
        server.wait_for(lambda: tokens)
        server.process.terminate()
        server.process.wait(60)
        assert isinstance(job.exception(), openai.APIError)
