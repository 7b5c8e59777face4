"""The chat example as users run it: its command line, the default model and the official `openai` client."""

import http.client
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import openai
import pytest
import torch
from prometheus_client.parser import text_string_to_metric_families
from transformers import AutoModelForCausalLM, AutoTokenizer

from examples.chat.checkpoint import DEFAULT_MODEL

CACHE_TOKENS = 4096
PROMPTS = [
    "Write a long essay about rowing.",
    "What is the capital of France?",
    "Translate: 東京は日本の首都です。",
]
ESSAY, NEW_TOKENS = PROMPTS[0], 14


def user(content):
    return [{"role": "user", "content": content}]


class Server:
    def __init__(self, process):
        self._process = process
        self.pids = self.read_pids()
        self.client = openai.OpenAI(base_url=self.read("Serving on (.*)"), api_key="unused", max_retries=0)

    def read(self, pattern):
        lines = []
        for line in self._process.stderr:
            if found := re.match(pattern, line):
                return found[1]
            lines.append(line)
        pytest.fail("".join(lines))

    def read_pids(self):
        return [int(pid) for pid in self.read("Worker processes: (.*)").split()]

    def ask(self, prompt=ESSAY, **options):
        defaults = {
            "model": DEFAULT_MODEL,
            "messages": user(prompt),
            "max_tokens": NEW_TOKENS,
            "temperature": 0,
        }
        return self.client.chat.completions.create(**defaults | options)

    def page(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(str(self.client.base_url.join(path)), None, 60) as response:
            return response.read().decode()

    def metric(self, name, **labels):
        samples = (
            each
            for family in text_string_to_metric_families(self.page("/metrics"))
            for each in family.samples
        )
        [value] = [
            each.value for each in samples if each.name == name and labels.items() <= each.labels.items()
        ]
        return value

    def await_open_requests(self, count):
        while self.metric("chat_open_requests") != count:
            time.sleep(0.02)

    def text(self, prompt=ESSAY, **options):
        return self.ask(prompt, **options).choices[0].message.content


@pytest.fixture(scope="module")
def process():
    command = [sys.executable, "-m", "examples.chat", "--port", "0", "--cache-tokens", str(CACHE_TOKENS)]
    command += ["--max-wait", "600"]
    with subprocess.Popen(
        command, cwd=Path(__file__).parents[1], stderr=subprocess.PIPE, text=True
    ) as process:
        yield process
        process.terminate()
        assert "Traceback" not in process.stderr.read()
    assert process.returncode == 0


@pytest.fixture(scope="module")
def expected(process):
    """For each prompt: the text, the finish reason, and the numbers of prompt tokens and new ones."""
    torch.set_num_threads(1)
    tokenizer = AutoTokenizer.from_pretrained(DEFAULT_MODEL)
    model = AutoModelForCausalLM.from_pretrained(DEFAULT_MODEL, dtype=torch.float32)
    answers = {}
    for prompt in PROMPTS:
        inputs = tokenizer.apply_chat_template(user(prompt), add_generation_prompt=True, return_tensors="pt")
        length = inputs.input_ids.shape[1]
        tokens = model.generate(**inputs, max_new_tokens=NEW_TOKENS, do_sample=False)[0, length:]
        reason = "stop" if tokens[-1] == tokenizer.eos_token_id else "length"
        text = tokenizer.decode(tokens, skip_special_tokens=True).rstrip("\N{REPLACEMENT CHARACTER}")
        answers[prompt] = text, reason, length, len(tokens)
    assert {answer[1] for answer in answers.values()} == {"stop", "length"}
    return answers


@pytest.fixture(scope="module")
def server(process, expected):
    return Server(process)


def summary(completion):
    [choice], usage = completion.choices, completion.usage
    return choice.message.content, choice.finish_reason, usage.prompt_tokens, usage.completion_tokens


def summary_of_stream(chunks):
    *pieces, last, totals = chunks
    text, usage = "".join(each.choices[0].delta.content for each in pieces), totals.usage
    return text, last.choices[0].finish_reason, usage.prompt_tokens, usage.completion_tokens


def test_the_model_is_listed(server):
    assert list(server.client.models.list()) == [server.client.models.retrieve(DEFAULT_MODEL)]
    assert server.client.models.retrieve(DEFAULT_MODEL).id == DEFAULT_MODEL


def test_greedy_answers_equal_those_of_a_single_process(server, expected):
    with ThreadPoolExecutor() as pool:
        assert list(map(summary, pool.map(server.ask, PROMPTS))) == list(expected.values())


def test_32_streams_outlive_a_worker_and_repeat_or_drop_nothing(server, expected):
    prompts = (PROMPTS * 11)[:31]

    def stream(prompt):
        return server.ask(prompt, stream=True, stream_options={"include_usage": True})

    with ThreadPoolExecutor(32) as pool:
        others = pool.map(lambda prompt: summary_of_stream(stream(prompt)), prompts)
        first = next(chunks := stream(ESSAY))
        os.kill(server.pids[1], signal.SIGKILL)
        assert summary_of_stream([first, *chunks]) == expected[ESSAY]
        assert list(others) == [expected[prompt] for prompt in prompts]
    server.pids = server.read_pids()


def test_bad_requests_and_clients_that_leave_fail_no_other_and_end_no_generation(server, expected):
    def request(number):
        prompt = PROMPTS[number % len(PROMPTS)]
        if number % 32 == 7:
            with pytest.raises(openai.BadRequestError):
                server.ask(prompt, max_tokens=CACHE_TOKENS)
        elif number % 4 == 1:
            with server.ask(prompt, stream=True) as chunks:
                next(chunks)
        else:
            assert summary(server.ask(prompt)) == expected[prompt]

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(request, range(32)))
    server.await_open_requests(0)
    assert server.text() == expected[ESSAY][0]
    assert all(os.path.exists(f"/proc/{pid}") for pid in server.pids)


def test_an_answer_ends_before_a_stop_string_that_spans_tokens(server, expected):
    text = expected[ESSAY][0]
    stop = text[text.index(" ", 12) - 2 :][:5]
    assert summary(server.ask(stop=["never", stop]))[:2] == (text[: text.index(stop)], "stop")


def test_a_seed_repeats_a_sampled_answer(server):
    with ThreadPoolExecutor() as pool:
        texts = list(pool.map(lambda seed: server.text(temperature=1.2, seed=seed), [1, 1, 2, None, None]))
    assert texts[0] == texts[1]
    assert len(set(texts)) == 4


def test_a_full_server_says_when_to_retry_and_a_client_that_leaves_frees_its_room(server, expected):
    """Each of these takes the whole cache, and at this temperature would run for minutes."""
    options = {"max_tokens": CACHE_TOKENS - expected[ESSAY][2], "temperature": 2, "seed": 1}
    server.await_open_requests(0)
    abandoned = server.metric("chat_requests_total", outcome="abandoned")
    with server.ask(stream=True, **options) as chunks:
        next(chunks)
        with pytest.raises(openai.InternalServerError, match="the server is full") as caught:
            server.ask(stream=True)
        assert (caught.value.status_code, caught.value.response.headers["Retry-After"]) == (503, "1")
        assert json.loads(server.page("/healthz")) == {"replicas_serving": 1}
    server.await_open_requests(0)
    with closing(http.client.HTTPConnection("127.0.0.1", server.client.base_url.port)) as client:
        client.request("POST", "/v1/chat/completions", json.dumps({"messages": user(ESSAY), **options}))
        server.await_open_requests(1)  # It leaves with nothing written to it.
    server.await_open_requests(0)
    assert server.text() == expected[ESSAY][0]
    assert server.metric("chat_requests_total", outcome="full") == 1
    assert server.metric("chat_requests_total", outcome="abandoned") == abandoned + 2
    assert server.metric("oarlock_replicas_serving") == 1


def test_a_next_turn_reuses_saved_pages_until_the_weights_change(server, process):
    """The first turn has one full page."""
    messages = [*user(ESSAY), {"role": "assistant", "content": server.text()}, *user("Go on.")]

    def update():
        process.send_signal(signal.SIGHUP)
        assert server.read("The weights were (.*)") == "updated"

    update()
    restored = server.metric("chat_restored_tokens_total")
    computed = server.text(messages=messages)
    assert server.metric("chat_restored_tokens_total") == restored
    update()
    server.text()
    while server.metric("chat_restored_tokens_total") == restored:  # No answer waits for its saves.
        assert server.text(messages=messages) == computed


def test_a_hangup_loads_the_weights_anew(server, process, expected):
    server.page("/healthz")
    process.send_signal(signal.SIGHUP)
    assert server.read("The weights were (.*)") == "updated"
    assert server.text() == expected[ESSAY][0]


def test_fields_that_ask_for_nothing_and_text_parts_are_accepted(server, expected):
    parts = [{"type": "text", "text": ESSAY}]
    assert server.text(parts, n=1, presence_penalty=0.0, user="me", stop=None) == expected[ESSAY][0]


@pytest.mark.parametrize(
    ("options", "status", "message"),
    [
        ({"model": "other"}, 404, "not 'other'"),
        ({"messages": []}, 400, "messages"),
        ({"messages": user([{"type": "image_url"}])}, 400, "image_url"),
        ({"max_tokens": CACHE_TOKENS, "stream": True}, 400, f"exceed the context of {CACHE_TOKENS}"),
        ({"max_tokens": 0}, 400, "max_tokens"),
        ({"temperature": -1}, 400, "temperature"),
        ({"stop": ""}, 400, "stop"),
        ({"n": 2}, 400, "`n` other than 1"),
        ({"extra_body": {"top_k": 5}}, 400, "does not support `top_k`"),
        ({"messages": user("x" * 2**20)}, 413, "body size 1048576"),
    ],
)
def test_a_bad_request_is_refused_with_the_reason(server, options, status, message):
    with pytest.raises(openai.APIStatusError) as caught:
        server.ask(**options)
    assert caught.value.status_code == status
    assert message in caught.value.body["message"]
