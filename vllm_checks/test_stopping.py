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


def test_sigterm_ends_an_open_stream_and_says_that_it_was_cut_short():
    """The engine may abort the request in the moment before it is killed."""
    with ThreadPoolExecutor(1) as pool, Server(GPT2, 1, *FLAGS, OMP_NUM_THREADS="1") as server:
        stream = server.ready().client.completions.create(
            model=GPT2, prompt="Hello", max_tokens=1000, stream=True, extra_body={"ignore_eos": True}
        )
        job = pool.submit((chunks := []).extend, stream)
        server.wait_for(lambda: chunks)
        server.process.terminate()
        server.process.wait(60)
        assert type(job.exception()) is openai.APIError or chunks[-1].choices[0].finish_reason == "abort"
