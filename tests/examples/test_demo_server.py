"""The demo's HTTP endpoint, through the standard library's client."""

import asyncio
import gc
import http.client
import json
import os
import signal
import socket
import subprocess
import threading
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

import oarlock
from examples import hosting
from examples.gpt2 import server
from examples.gpt2.checkpoint import Checkpoint
from examples.gpt2.service import open_service
from tests.examples.test_demo import DEMO, NEW_TOKENS, PROMPT, ROOT, continuation, run_demo, write_model
from tests.support.fleet import state_of
from tests.support.processes import until

PAUSE_AFTER_TOKENS = 6


class Served:
    """The endpoint on a thread, in front of a service whose texts wait part-way while `flowing` is clear."""

    def __init__(self, service, port, stack):
        self._service, self.checkpoint, self.port, self._stack = service, service.checkpoint, port, stack
        self.supervisor = service.supervisor
        self.flowing, self.failure, self.steps = threading.Event(), None, 0

    def generate(self, prompt, count):
        for number, token in enumerate(self._service.generate(prompt, count)):
            if number == PAUSE_AFTER_TOKENS:
                assert self.flowing.wait(60)
            if self.failure:
                raise self.failure
            self.steps += 1
            yield token

    @property
    def session(self):
        return state_of(self._service.supervisor).session

    def caches(self):
        """How many each worker holds."""
        count = self.session.call(lambda: sum(type(each).__name__ == "Cache" for each in gc.get_objects()))
        return set(count.gather())

    def post(self, body=None, headers=(), **query):
        client = self._stack.enter_context(closing(http.client.HTTPConnection("127.0.0.1", self.port, 60)))
        client.request("POST", "/generate", json.dumps(query) if body is None else body, dict(headers))
        response = client.getresponse()
        response.client = client
        return response


@pytest.fixture
def served(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "MAX_TEXTS", 3)
    with ExitStack() as stack:
        service = stack.enter_context(open_service(Checkpoint(write_model(tmp_path)), 4, 2))
        listener = stack.enter_context(hosting.listen("127.0.0.1", 0))
        served = Served(service, listener.getsockname()[1], stack)
        loop, stop = stack.enter_context(closing(asyncio.new_event_loop())), asyncio.Event()
        thread = stack.enter_context(ThreadPoolExecutor(1))
        app = server.application(served, NEW_TOKENS)
        running = thread.submit(loop.run_until_complete, hosting.serve(app, listener, stop))
        yield served
        served.flowing.set()
        loop.call_soon_threadsafe(stop.set)
        running.result(60)


def test_concurrent_texts_stream_and_survive_a_killed_worker(served):
    prompts = ["a", PROMPT, "é <b>"]
    responses = [served.post(prompt=prompt) for prompt in prompts]
    starts = [response.read(1) for response in responses]  # No text can have finished yet.
    assert served.caches() == {3}
    first = served.session
    os.kill(first.members[2].pid, signal.SIGKILL)
    served.flowing.set()
    texts = [(start + response.read()).decode() for start, response in zip(starts, responses, strict=True)]
    assert texts == [continuation(prompt) for prompt in prompts]
    assert served.session.generation != first.generation
    until(lambda: served.caches() == {0})


def test_a_client_that_leaves_frees_its_cache_and_its_place(served):
    responses = [served.post(prompt=PROMPT, tokens=40) for _ in range(3)]
    refused = served.post(prompt=PROMPT)
    assert (refused.status, refused.read()) == (503, b"3 texts are under way, which is the limit\n")
    assert served.caches() == {3}
    for response in responses:
        response.client.close()
    served.post(body="").read()  # By this answer, the server has seen them go.
    served.flowing.set()
    until(lambda: served.caches() == {0})
    assert served.steps < 3 * 40
    assert served.post(prompt=PROMPT).read().decode() == continuation(PROMPT)


def test_bad_requests_and_clients_that_leave_fail_no_other_and_end_no_generation(served):
    def request(number):
        query = {"prompt": PROMPT, "tokens": 48 if number % 32 == 7 else NEW_TOKENS}
        while (response := served.post(**query)).status == 503:  # One that has left may still have its place.
            response.client.close()
        with closing(response.client):
            if number % 32 == 7:
                assert response.status == 400
            elif number % 4 == 1:
                assert response.read(1)
            else:
                assert response.read().decode() == expected

    first, expected = served.session, continuation(PROMPT)
    served.flowing.set()
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(request, range(64)))
    until(lambda: served.caches() == {0})
    assert served.session is first


def test_a_client_that_leaves_just_as_its_body_arrives_still_cancels_its_handler():
    async def leave_after(turns):
        reading = asyncio.create_task(hosting.read_body(SimpleNamespace(read=lambda: asyncio.sleep(0, b""))))
        for _ in range(turns):
            await asyncio.sleep(0)
        was_in_time = reading.cancel()
        await asyncio.wait([reading])
        return was_in_time, reading.cancelled()

    assert {asyncio.run(leave_after(turns)) for turns in range(10)} == {(True, True), (False, False)}


def test_bad_input_gets_a_clear_error_and_takes_no_place(served, monkeypatch):
    for body, status, message in [
        ("", 400, "send JSON such as"),
        (b'{"prompt": "\xff"}', 400, "send JSON such as"),
        ('{"prompt": "\\udcff"}', 400, "send JSON such as"),
        ("{}", 400, "missing required field `prompt`"),
        ('{"prompt": 7}', 400, "Expected `str`"),
        ('{"prompt": "a", "token": 3}', 400, "unknown field `token`"),
        ('{"prompt": "a", "tokens": 0}', 400, ">= 1"),
        ('{"prompt": ""}', 400, "the prompt is empty"),
        ('{"prompt": "a", "tokens": 48}', 400, "exceed the model's limit of 48"),
        (json.dumps({"prompt": "a" * 100}), 400, "100 tokens and 16 new ones"),
        (" " * (hosting.MAX_BODY_BYTES + 1), 413, f"body size {hosting.MAX_BODY_BYTES}"),
    ]:
        response = served.post(body)
        assert (response.status, message in response.read().decode()) == (status, True), body[:50]
    assert served.post(b"\x1f\x8b damaged", {"Content-Encoding": "gzip"}).status == 400
    monkeypatch.setattr(hosting, "BODY_TIMEOUT_S", 0.1)
    with socket.create_connection(("127.0.0.1", served.port), 60) as stalled:
        stalled.sendall(b"POST /generate HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n{")
        assert stalled.recv(100).startswith(b"HTTP/1.1 408")
    monkeypatch.undo()
    assert served.post(prompt=PROMPT, tokens=4).read().decode() == continuation(PROMPT, 4)


def test_a_client_of_http_1_0_gets_a_whole_text_or_an_error(served, monkeypatch):
    monkeypatch.setattr(http.client.HTTPConnection, "_http_vsn_str", "HTTP/1.0")
    with ThreadPoolExecutor(1) as pool:
        posting = pool.submit(served.post, prompt=PROMPT)
        until(lambda: served.steps == PAUSE_AFTER_TOKENS)
        served.failure = oarlock.FleetFull("no host has room")
        served.flowing.set()
        assert posting.result().status == 503
    served.failure = None
    response = served.post(prompt=PROMPT)
    assert response.status == 200 and int(response.headers["Content-Length"]) == len(response.read()) > 0


def test_a_text_that_cannot_be_finished_is_never_taken_for_a_whole_one(served):
    response = served.post(prompt=PROMPT)
    served.failure = oarlock.FleetFull("no host has room")
    served.flowing.set()
    with pytest.raises(http.client.IncompleteRead):
        response.read()
    response = served.post(prompt=PROMPT)
    assert (response.status, b"no host has room" in response.read()) == (503, True)


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM])
def test_the_command_serves_on_loopback_until_it_is_stopped(tmp_path, stop):
    options = ["--serve", "--model", write_model(tmp_path), "--workers=2", f"--tokens={NEW_TOKENS}"]
    with subprocess.Popen([*DEMO, *options, "--port=0"], cwd=ROOT, stderr=subprocess.PIPE, text=True) as demo:
        try:
            url = next(line for line in demo.stderr if line.startswith("Serving on")).split()[-1]
            assert url.startswith("http://127.0.0.1:")
            client = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with client.open(url, json.dumps({"prompt": PROMPT}).encode(), 60) as response:
                assert response.read().decode() == continuation(PROMPT)
            with client.open(url.replace("generate", "healthz"), None, 60) as response:
                assert json.load(response) == {"replicas_serving": 1}
            with client.open(url.replace("generate", "metrics"), None, 60) as response:
                assert b"oarlock_backlog_commands{" in response.read()
            second = run_demo(*options, f"--port={urllib.parse.urlsplit(url).port}")
            assert (second.returncode, b"cannot serve on" in second.stderr) == (1, True)
        finally:
            demo.send_signal(stop)
        assert (demo.wait(60), demo.stderr.read()) == (0, "")
