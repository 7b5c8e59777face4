"""The GPT-2 demo, on a tiny random model, against a plain reference with no split and no cache."""

import fcntl
import gc
import json
import os
import signal
import socket
import subprocess
import sys
import termios
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import save_file

import oarlock
from tests.support.fleet import state_of
from tests.support.processes import until

ROOT = Path(__file__).parents[2]
sys.path.insert(0, str(ROOT))

from examples.gpt2 import text  # noqa: E402
from examples.gpt2.checkpoint import Checkpoint  # noqa: E402
from examples.gpt2.engine import Engine  # noqa: E402
from examples.gpt2.service import MAX_FRUITLESS_RESTARTS, open_service  # noqa: E402
from examples.hosting import BadInput  # noqa: E402

LAYERS, HEADS, WIDTH, POSITIONS, VOCABULARY = 2, 6, 24, 48, 256
CONFIG = {
    "model_type": "gpt2",
    "n_layer": LAYERS,
    "n_head": HEADS,
    "n_embd": WIDTH,
    "n_positions": POSITIONS,
    "vocab_size": VOCABULARY,
}
DEMO = [sys.executable, "-X", "utf8", "-m", "examples.gpt2"]
PROMPT = "Row, row"
NEW_TOKENS = 16


def random_weights():
    rng = np.random.default_rng(7)
    shapes = {"ln_f": (WIDTH,)}
    for layer in range(LAYERS):
        shapes |= {
            f"h.{layer}.ln_1": (WIDTH,),
            f"h.{layer}.attn.c_attn": (WIDTH, 3 * WIDTH),
            f"h.{layer}.attn.c_proj": (WIDTH, WIDTH),
            f"h.{layer}.ln_2": (WIDTH,),
            f"h.{layer}.mlp.c_fc": (WIDTH, 4 * WIDTH),
            f"h.{layer}.mlp.c_proj": (4 * WIDTH, WIDTH),
        }
    weights = {
        "wte.weight": rng.normal(size=(VOCABULARY, WIDTH)),
        "wpe.weight": rng.normal(size=(POSITIONS, WIDTH)),
    }
    for name, shape in shapes.items():
        weights[f"{name}.weight"] = rng.normal(1 if len(shape) == 1 else 0, 0.3, shape)
        weights[f"{name}.bias"] = rng.normal(0, 0.1, shape[-1])
    return {name: array.astype(np.float32) for name, array in weights.items()}


WEIGHTS = random_weights()


def byte_tokenizer():
    """One token for each byte, numbered by its value, in GPT-2's printable alphabet."""
    hidden = [*range(33), *range(127, 161), 173]
    letters = [chr(256 + hidden.index(byte)) if byte in hidden else chr(byte) for byte in range(256)]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    return {
        "version": "1.0",
        "added_tokens": [],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": {letter: n for n, letter in enumerate(letters)}, "merges": []},
    }


def write_model(folder, weights=WEIGHTS, **config):
    (folder / "config.json").write_text(json.dumps(CONFIG | config))
    (folder / "tokenizer.json").write_text(json.dumps(byte_tokenizer()))
    save_file(weights, folder / "model.safetensors")
    return str(folder)


def reference(prompt, count=NEW_TOKENS):
    def linear(name, x):
        return x @ WEIGHTS[f"{name}.weight"] + WEIGHTS[f"{name}.bias"]

    def norm(name, x):
        x = (x - x.mean(-1, keepdims=True)) / np.sqrt(x.var(-1, keepdims=True) + 1e-5)
        return x * WEIGHTS[f"{name}.weight"] + WEIGHTS[f"{name}.bias"]

    def head(query, key, value):
        odds = np.tril(np.exp(query @ key.T / np.sqrt(WIDTH / HEADS)))
        return odds / odds.sum(-1, keepdims=True) @ value

    tokens = list(prompt.encode())
    for _ in range(count):
        x = WEIGHTS["wte.weight"][tokens].astype(np.float64) + WEIGHTS["wpe.weight"][: len(tokens)]
        for n in range(LAYERS):
            parts = np.split(linear(f"h.{n}.attn.c_attn", norm(f"h.{n}.ln_1", x)), 3 * HEADS, axis=1)
            x += linear(f"h.{n}.attn.c_proj", np.hstack([head(*parts[h::HEADS]) for h in range(HEADS)]))
            y = linear(f"h.{n}.mlp.c_fc", norm(f"h.{n}.ln_2", x))
            x += linear(
                f"h.{n}.mlp.c_proj", y / 2 * (1 + np.tanh((2 / np.pi) ** 0.5 * (y + 0.044715 * y**3)))
            )
        tokens.append(int((WEIGHTS["wte.weight"] @ norm("ln_f", x[-1])).argmax()))
    return tokens[-count:]


@pytest.fixture
def checkpoint(tmp_path):
    return Checkpoint(write_model(tmp_path))


def generate(engine, checkpoint, prompt=PROMPT, count=NEW_TOKENS):
    return list(engine.generate(text.encode(checkpoint, prompt, count), count))


def run_demo(*arguments):
    return subprocess.run([*DEMO, *arguments], cwd=ROOT, capture_output=True, timeout=120)


def continuation(prompt, count=NEW_TOKENS):
    return bytes(reference(prompt, count)).decode(errors="replace").rstrip("\N{REPLACEMENT CHARACTER}")


@pytest.mark.parametrize(
    ("workers", "stages", "hosts", "transport"),
    [
        (1, 1, None, "auto"),
        (3, 1, None, "pipe"),
        (5, 1, None, "tcp"),
        (8, 1, None, "auto"),
        (5, 1, "2", "auto"),
        (8, 2, None, "auto"),
        (8, 2, "2", "auto"),
        (3, 3, None, "pipe"),
    ],
)
def test_every_layout_gives_the_reference_tokens(checkpoint, workers, stages, hosts, transport):
    expected = reference(PROMPT)
    assert len(set(expected)) > 4, "a model that repeats itself would hide mistakes"
    with open_service(checkpoint, workers, stages, hosts, transport) as service:
        assert generate(service, checkpoint) == expected


def test_a_host_that_does_not_answer_at_the_start_is_not_waited_for(checkpoint):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        hosts, start_s = f"127.0.0.1:{unused.getsockname()[1]}", time.monotonic()
        with pytest.raises(oarlock.FleetFull), open_service(checkpoint, 1, hosts=hosts):
            pass
    assert time.monotonic() - start_s < 60


def test_the_hosts_may_be_in_a_file(checkpoint, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with oarlock.local_fleet(2, 1) as fleet:
        (tmp_path / "hosts.txt").write_text("\n".join(fleet.hosts))
        with open_service(checkpoint, 2, hosts="hosts.txt") as service:
            assert [member.host for member in state_of(service.supervisor).session.members] == fleet.hosts


@pytest.mark.parametrize(("stages", "hosts"), [(1, None), (2, "2")])
def test_a_text_is_the_same_when_workers_are_killed_in_the_middle_of_it(checkpoint, stages, hosts):
    with open_service(checkpoint, 4, stages, hosts) as service:
        tokens, written, sessions = service.generate(list(PROMPT.encode()), NEW_TOKENS), [], []
        for rank in range(4):
            written += islice(tokens, 3)
            sessions.append(state_of(service.supervisor).session)
            os.kill(sessions[-1].members[rank].pid, signal.SIGKILL)
        assert [*written, *tokens] == reference(PROMPT)
        assert len({session.generation for session in [*sessions, state_of(service.supervisor).session]}) == 5


def test_texts_are_spread_over_replicas_and_are_the_same_when_one_is_lost(checkpoint):
    def caches():
        return sum(type(each).__name__ == "Cache" for each in gc.get_objects())

    with open_service(checkpoint, 2, replicas=2) as service:
        until(lambda: service.supervisor.serving == 2)
        texts = [service.generate(list(PROMPT.encode()), NEW_TOKENS) for _ in range(2)]
        starts = [next(each) for each in texts]
        session = state_of(service.supervisor).session
        assert session.call(caches).get() == 1
        os.kill(session.members[0].pid, signal.SIGKILL)
        assert [[start, *rest] for start, rest in zip(starts, texts, strict=True)] == [reference(PROMPT)] * 2


@pytest.mark.parametrize("stages", [1, 2])
def test_a_text_that_waits_too_long_for_its_turn_is_withdrawn_and_stops_no_other(checkpoint, stages):
    with oarlock.Session(2, depth=1) as session:
        engine = Engine(session, checkpoint, checkpoint.shards(2, stages), stages)
        session.send(lambda: oarlock.store().wait(["go"], timeout_s=120))
        with pytest.raises(oarlock.Expired):
            next(engine.generate([1], 4, timeout_s=0.01))
        session.store.set("go", b"")
        assert generate(engine, checkpoint) == reference(PROMPT)


def test_a_restart_has_the_same_weights_after_their_file_is_replaced(checkpoint, tmp_path):
    with open_service(checkpoint, 2) as service:
        save_file(WEIGHTS, tmp_path / "next", {"note": "a longer header moves every tensor"})
        (tmp_path / "next").replace(tmp_path / "model.safetensors")
        os.kill(state_of(service.supervisor).session.members[0].pid, signal.SIGKILL)
        assert list(service.generate(list(PROMPT.encode()), NEW_TOKENS)) == reference(PROMPT)


def test_weights_that_were_only_touched_still_load(checkpoint, tmp_path):
    os.utime(tmp_path / "model.safetensors", (0, 0))
    assert np.array_equal(checkpoint.shard(0, 1)["wte.weight"], WEIGHTS["wte.weight"])


@pytest.mark.parametrize("keeps_date", [False, True])
def test_a_restart_is_refused_after_the_weights_are_overwritten(checkpoint, tmp_path, keeps_date):
    with open_service(checkpoint, 2) as service:
        before = (path := tmp_path / "model.safetensors").stat()
        with open(path, "r+b") as file:
            file.seek(-1000, os.SEEK_END)
            file.write(bytes(1000))
        if keeps_date:
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        os.kill(state_of(service.supervisor).session.members[0].pid, signal.SIGKILL)
        with pytest.raises(oarlock.Refused, match="overwritten"):
            list(service.generate(list(PROMPT.encode()), NEW_TOKENS))


@pytest.mark.parametrize("record", ["sha256", "aria2"])
def test_a_damaged_download_is_refused(tmp_path, record):
    (tmp_path / f"model.safetensors.{record}").write_text("0" * 64)
    with pytest.raises(BadInput, match="download it again"):
        Checkpoint(write_model(tmp_path))


def test_a_text_that_always_kills_a_worker_fails_and_the_service_lives(checkpoint):
    class Fatal(list):
        def __reduce__(self):
            return os._exit, (1,)

    news = []
    with open_service(checkpoint, 2, report=news.append) as service:
        with pytest.raises(oarlock.WorkerLost):
            list(service.generate(Fatal([1]), 4))
        assert generate(service, checkpoint) == reference(PROMPT)
        # The last failure is followed by a restart too, which only that text has waited for.
        assert sum("Restarting" in line for line in news) == MAX_FRUITLESS_RESTARTS + 1


def test_workers_that_hold_no_tokens_are_never_chosen(tmp_path):
    # Both logits are negative, so an idle worker's zero would beat them.
    weights = WEIGHTS | {
        "wte.weight": np.repeat(np.float32([[-2], [-1]]), WIDTH, axis=1),
        "ln_f.weight": np.zeros(WIDTH, np.float32),
        "ln_f.bias": np.ones(WIDTH, np.float32),
    }
    checkpoint = Checkpoint(write_model(tmp_path, weights, vocab_size=2))
    with oarlock.Session(3) as session:
        assert list(Engine(session, checkpoint, checkpoint.shards(3)).generate([0], 3)) == [1, 1, 1]


@pytest.mark.parametrize("stages", [1, 2])
def test_concurrent_texts_do_not_disturb_each_other_even_at_full_length(checkpoint, stages):
    prompts = ["a", PROMPT, "x" * (POSITIONS - NEW_TOKENS)]
    with oarlock.Session(2) as session, ThreadPoolExecutor(len(prompts)) as pool:
        engine = Engine(session, checkpoint, checkpoint.shards(2, stages), stages)
        texts = list(pool.map(lambda prompt: generate(engine, checkpoint, prompt), prompts))
    assert texts == [reference(prompt) for prompt in prompts]


def test_generation_stops_after_the_end_token(tmp_path):
    expected = reference(PROMPT)
    checkpoint = Checkpoint(write_model(tmp_path, eos_token_id=expected[5]))
    with oarlock.Session(2) as session:
        tokens = generate(Engine(session, checkpoint, checkpoint.shards(2)), checkpoint)
    assert tokens == expected[: expected.index(expected[5]) + 1]


def test_workers_need_no_copy_of_the_examples(checkpoint):
    with open_service(checkpoint, 2, 2, "2") as service:
        generate(service, checkpoint)
        files = (
            state_of(service.supervisor)
            .session.call(lambda: sys.modules["examples.gpt2.model"].__file__)
            .gather()
        )
        assert ["/oarlock-modules-" in each for each in files] == [True, True]


def test_prefixed_names_and_16_bit_weights_load(tmp_path):
    halves = {name: array.astype(ml_dtypes.bfloat16) for name, array in WEIGHTS.items()}
    folder = write_model(tmp_path, {f"transformer.{name}": array for name, array in halves.items()})
    shard = Checkpoint(folder).shard(0, 1)
    for name, array in halves.items():
        np.testing.assert_array_equal(shard[name], array.astype(np.float32), strict=True)


def test_text_streams_in_whole_characters(checkpoint):
    pieces = list(text.decode(checkpoint, "aé東🚣🚣".encode()[:-1]))
    assert pieces == ["a", "", "é", "", "", "東", "", "", "", "🚣", "", "", ""]


@pytest.mark.parametrize(
    ("prompt", "message"),
    [("", "empty"), ("x" * 33, "33 tokens and 16 new ones exceed .* 48"), ("a\udcff", "not valid Unicode")],
)
def test_a_bad_prompt_is_refused(checkpoint, prompt, message):
    with pytest.raises(BadInput, match=message):
        text.encode(checkpoint, prompt, NEW_TOKENS)


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ({"model_type": "bert"}, "model_type"),
        ({"n_head": 5}, "not a multiple"),
        ({"n_layer": 3}, r"no tensor h\.2"),
        ({"vocab_size": 300}, r"wte.weight is \[256, 24\]"),
    ],
)
def test_a_config_that_does_not_fit_is_refused(tmp_path, config, message):
    with pytest.raises(BadInput, match=message):
        Checkpoint(write_model(tmp_path, **config))


@pytest.mark.parametrize("name", ["config.json", "model.safetensors", "tokenizer.json"])
def test_a_damaged_or_missing_file_is_named(tmp_path, name):
    folder = write_model(tmp_path)
    os.truncate(tmp_path / name, 50)
    with pytest.raises(BadInput, match=name):
        Checkpoint(folder)
    (tmp_path / name).unlink()
    with pytest.raises(BadInput, match=f"has no {name}"):
        Checkpoint(folder)


def test_the_weights_are_the_files_that_load_checkpoint_chooses(tmp_path):
    folder = write_model(tmp_path)
    save_file({name: array + 1 for name, array in WEIGHTS.items()}, tmp_path / "old.safetensors")
    index = {"weight_map": dict.fromkeys(WEIGHTS, "old.safetensors")}
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps(index))
    assert np.array_equal(Checkpoint(folder).shard(0, 1)["wte.weight"], WEIGHTS["wte.weight"])
    (tmp_path / "model.safetensors").unlink()
    assert np.array_equal(Checkpoint(folder).shard(0, 1)["wte.weight"], WEIGHTS["wte.weight"] + 1)


def test_the_command_prints_text_and_speed(tmp_path):
    prompt = "[bold]é"
    result = run_demo(prompt, "--model", write_model(tmp_path), "--workers=2", f"--tokens={NEW_TOKENS}")
    assert result.returncode == 0, result.stderr
    assert result.stdout.decode() == f"{prompt}{continuation(prompt)}\n"
    assert b"tokens a second" in result.stderr


def test_the_command_finishes_the_same_text_after_a_worker_is_killed(tmp_path):
    # A pipe with room for only the start of the text holds the demo in the middle of it.
    reading, writing = os.pipe()
    padding = b"." * (fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096) - len(PROMPT) - 8)
    os.write(writing, padding)

    def unread_bytes():
        return int.from_bytes(fcntl.ioctl(reading, termios.FIONREAD, bytes(4)), sys.byteorder)

    command = [*DEMO, PROMPT, "--model", write_model(tmp_path), "--workers=4", "--stages=2", "--tokens=32"]
    with (
        subprocess.Popen(command, cwd=ROOT, stdout=writing, stderr=subprocess.PIPE, text=True) as demo,
        open(reading, "rb") as output,
    ):
        os.close(writing)
        pids = next(line for line in demo.stderr if line.startswith("Worker processes")).split()[2:]
        until(lambda: unread_bytes() > len(padding) + len(PROMPT))
        os.kill(int(pids[1]), signal.SIGKILL)
        assert output.read().removeprefix(padding).decode() == f"{PROMPT}{continuation(PROMPT, 32)}\n"
        assert "Restarting" in demo.stderr.read()
    assert demo.returncode == 0


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--model=/absent/folder/here", "here is not a folder"),
        ("--stages=3", "8 workers do not divide into 3"),
        ("--hosts=9", "1 to 8 hosts"),
    ],
)
def test_the_command_reports_bad_input_in_one_line(tmp_path, option, message):
    result = run_demo("--model", write_model(tmp_path), "--tokens=1", option)
    assert result.returncode == 1
    [line] = result.stderr.decode().splitlines()
    assert message in line


def test_a_pipeline_serves_on_through_bad_requests_with_steps_queued(checkpoint):
    def serve(number):
        if number % 2:
            return generate(engine, checkpoint)
        with pytest.raises(oarlock.CommandError, match="IndexError"):
            list(engine.generate([1.0] * 2 + [200.0], 4))  # Each worker of the first stage has a bad token.
        return None

    with oarlock.Session(4) as session, ThreadPoolExecutor(4) as pool:
        engine = Engine(session, checkpoint, checkpoint.shards(4, 2), stages=2)
        assert list(pool.map(serve, range(12))) == [None, reference(PROMPT)] * 6
