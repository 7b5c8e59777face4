"""Times the chat server through the official `openai` client. Run it with `make bench-chat`.

- `load`: 32 clients send requests of uneven length, on each backend, and once more while a worker is killed.
- `recover`: one client streams an answer while a worker is killed, without a standby and with one.
- `overload`: finds how many requests a second the server can answer, and then offers it twice as many.
- `mixed`: times short prompts alone, and beside eight long ones.
- `resume`: four long chats run undisturbed, lose a worker, and lose a host. It runs only with `--rack`.
- `saving`: what saving cache pages costs. It drives the engine itself, to turn saving on and off.

Requests are greedy, and never retried unless a run says so. Equal requests must get equal answers.
"""

import argparse
import asyncio
import gc
import itertools
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import openai
from rack import INTERFACE, Rack

ROOT = Path(__file__).resolve().parents[1]
RACK = Rack(hosts=7, cores=4, slots=1, agents="tls")
"""For three workers, their standby, and a host to spare."""
CLIENTS = 32
PATIENT = "--max-wait", "600"
"""For runs in which no request may be refused."""
SPARES = {"none": [], "standby": ["--standby", "1"], "shadow": ["--shadow"]}
TOPICS = ["rowing", "glaciers", "bread", "compilers", "bees", "the Moon", "chess", "bridges", "tea", "jazz"]
NOTE = "Reader {} asked about {}, and wants {} examples. "


class Server:
    """`python -m examples.chat` on a free port of this machine."""

    def __init__(self, *options: str) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-m", "examples.chat", "--port", "0", *options],
            cwd=ROOT,
            env={**os.environ, "GLOO_SOCKET_IFNAME": "lo"},
            stderr=subprocess.PIPE,
            text=True,
        )
        self._url, self._updates = "", 0
        self._sessions: list[list[int]] = []
        """The workers' process ids, for each session that has met no fault."""
        self._log = ThreadPoolExecutor(1).submit(self._read_log)

    def _read_log(self) -> str:
        lines = []
        for line in self._process.stderr:
            lines.append(line)
            if line.startswith("Worker processes:"):
                self._sessions.append([int(pid) for pid in line.split()[2:]])
            elif line.startswith("Serving on"):
                self._url = line.split()[-1]
            elif line.startswith("The weights were updated"):
                self._updates += 1
        return "".join(lines)

    async def ready(self, sessions: int = 1, updates: int = 0) -> None:
        while not self._url or len(self._sessions) < sessions or self._updates < updates:
            if self._log.done():
                sys.exit(f"The server stopped:\n{self._log.result()}")
            await asyncio.sleep(0.05)

    async def forget_pages(self) -> None:
        """Saved pages do not outlast an update of the weights."""
        updates = self._updates + 1
        self._process.send_signal(signal.SIGHUP)
        await self.ready(updates=updates)

    async def pick_a_victim(self) -> int:
        """A worker of the busiest session, so not of a standby."""
        before = [(_cpu_ticks(pids[0]), pids) for pids in self._sessions]
        await asyncio.sleep(0.1)
        _, pids = max((_cpu_ticks(pids[0]) - ticks, pids) for ticks, pids in before)
        self._sessions.remove(pids)
        return random.choice(pids)

    async def kill_a_worker(self) -> float:
        os.kill(await self.pick_a_victim(), signal.SIGKILL)
        return time.perf_counter()

    @property
    def sessions(self) -> int:
        return len(self._sessions)

    async def __aenter__(self) -> "Server":
        await self.ready()
        self.client = openai.AsyncOpenAI(base_url=self._url, api_key="unused", max_retries=0)
        self.model = (await self.client.models.list()).data[0].id
        await ask(self, "Hello", 4)
        return self

    async def __aexit__(self, *error: object) -> None:
        await self.client.close()
        self._process.terminate()
        self._process.wait()


def _cpu_ticks(pid: int) -> int:
    with suppress(FileNotFoundError):
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11])
    return 0


@contextmanager
def losing(part: str, pid: int) -> Iterator[None]:
    """Kills this worker, or cuts its host off from the rest of the rack during the block."""
    if part == "worker":
        os.kill(pid, signal.SIGKILL)
        yield
        return
    host = subprocess.check_output(["nsenter", "--target", str(pid), "--uts", "hostname"], text=True).strip()
    link = [*os.environ[f"BENCH_ENTER_{host}"].split(), "ip", "link", "set", INTERFACE]
    subprocess.run([*link, "down"], check=True)
    yield
    subprocess.run([*link, "up"], check=True)


@dataclass
class Answer:
    text: str
    usage: openai.types.CompletionUsage
    times_s: list[float]
    """When the request was sent, and when each piece of text came."""


async def ask(
    server: Server, prompt: str, tokens: int, times_s: list[float] | None = None, after: tuple[str, ...] = ()
) -> Answer:
    """`after` holds the conversation's earlier prompts and answers."""
    turns = zip(itertools.cycle(["user", "assistant"]), [*after, prompt])
    text, times_s = "", [] if times_s is None else times_s
    times_s.append(time.perf_counter())
    async for chunk in await server.client.chat.completions.create(
        model=server.model,
        messages=[{"role": role, "content": content} for role, content in turns],
        max_tokens=tokens,
        temperature=0,
        stream=True,
        stream_options={"include_usage": True},
    ):
        if chunk.choices and (piece := chunk.choices[0].delta.content):
            text += piece
            times_s.append(time.perf_counter())
    assert chunk.usage, "the stream was cut short"
    return Answer(text, chunk.usage, times_s)


def requests(count: int) -> list[tuple[str, int]]:
    """Prompts of about 40 to 500 tokens, most of them short, for answers of 8 to 128 tokens."""
    pick = random.Random(1)

    def prompt() -> str:
        count = int(2 ** pick.uniform(0, 5)) - 1
        notes = [NOTE.format(number, pick.choice(TOPICS), pick.randint(2, 9)) for number in range(count)]
        return f"{''.join(notes)}Write a long essay about {' and '.join(pick.sample(TOPICS, 2))}."

    return [(prompt(), pick.randint(8, 128)) for _ in range(count)]


async def under_load(server: Server, count: int, kills: bool) -> list[Answer]:
    clients = asyncio.Semaphore(CLIENTS)

    async def ask_in_turn(prompt: str, tokens: int) -> Answer:
        async with clients:
            return await ask(server, prompt, tokens)

    tasks = [asyncio.create_task(ask_in_turn(*request)) for request in requests(count)]
    if kills:
        while sum(task.done() for task in tasks) < count // 4:
            await asyncio.sleep(0.05)
        await server.kill_a_worker()
    return await asyncio.gather(*tasks)


async def load(options: list[str], runs: list[str], count: int) -> None:
    print("| Run | Tokens/s | First token, ms: p50 | p99 | Between tokens, ms: p50 | p99 | Longest |")
    print("|---" * 7 + "|")
    expected = None
    for run in runs:
        async with Server(*options, *PATIENT, "--backend", "gloo" if run == "gloo" else "oarlock") as server:
            start_s = time.perf_counter()
            answers = await under_load(server, count, kills=run == "kill")
            rate = sum(each.usage.completion_tokens for each in answers) / (time.perf_counter() - start_s)
        waits_ms = [np.diff(each.times_s) * 1000 for each in answers]
        first = np.percentile([each[0] for each in waits_ms], [50, 99])
        between = np.percentile(np.concatenate([each[1:] for each in waits_ms]), [50, 99, 100])
        print(f"| {run} |", *(f"{figure:.0f} |" for figure in (rate, *first, *between)), flush=True)
        results = [(each.text, each.usage.prompt_tokens, each.usage.completion_tokens) for each in answers]
        if differing := [
            pair for pair in zip(expected or results, results, strict=True) if len(set(pair)) > 1
        ]:
            sys.exit(f"{len(differing)} answers differ from the first run's, such as {differing[0]}")
        expected = results
    _, prompts, completions = zip(*results, strict=True)
    print(f"Each run: {count} equal answers, {sum(prompts)} prompt tokens and {sum(completions)} new ones.")


async def recover(options: list[str], kills: int, spares: list[str]) -> None:
    prompt, tokens = "Write a long essay about rowing.", 48
    for spare in spares:
        async with Server(*options, *SPARES[spare]) as server:
            expected, pauses_s = await ask(server, prompt, tokens), []
            for _ in range(kills):
                await server.ready(1 + bool(SPARES[spare]))
                await asyncio.sleep(10)  # The supervisor spaces out restarts that come sooner.
                times_s: list[float] = []
                answer = asyncio.create_task(ask(server, prompt, tokens, times_s))
                while len(times_s) < tokens // 3 and not answer.done():
                    await asyncio.sleep(0.001)
                killed_s = await server.kill_a_worker()
                assert (await answer).text == expected.text
                pauses_s.append(np.diff(times_s[sum(each < killed_s for each in times_s) - 1 :]).max())
        each = ", ".join(f"{pause:.2f}" for pause in pauses_s)
        print(
            f"Longest silence from a kill on, spare {spare}: {statistics.median(pauses_s):.2f} s ({each})",
            flush=True,
        )


async def find_capacity(
    server: Server, work: list[tuple[str, int]], texts: dict[str, set[str]], duration_s: float
) -> tuple[float, float]:
    """Requests a second with 64 always open on each replica, and the time that 9 in 10 of them then take."""
    turns, ended = itertools.cycle(work), []

    async def client() -> None:
        for prompt, tokens in turns:
            answer = await ask(server, prompt, tokens)
            texts[prompt].add(answer.text)
            ended.append(answer.times_s)

    async with asyncio.TaskGroup() as group:
        clients = [group.create_task(client()) for _ in range(64 * server.sessions)]
        while len(ended) < len(clients):  # Those began all at once.
            await asyncio.sleep(0.05)
        ended.clear()
        await asyncio.sleep(duration_s)
        for each in clients:
            each.cancel()
    return len(ended) / duration_s, np.percentile([times[-1] - times[0] for times in ended], 90)


async def offer(
    server: Server,
    work: list[tuple[str, int]],
    texts: dict[str, set[str]],
    due_s: list[float],
    limit_s: float,
) -> list[tuple[str, float, float]]:
    """For each request: its outcome, when that came, and how long after it was due. Late clients leave."""
    start_s = time.perf_counter()

    async def client(at_s: float, prompt: str, tokens: int) -> tuple[str, float, float]:
        await asyncio.sleep(start_s + at_s - time.perf_counter())
        try:
            async with asyncio.timeout(start_s + at_s + limit_s - time.perf_counter()):
                texts[prompt].add((await ask(server, prompt, tokens)).text)
            outcome = "on time"
        except TimeoutError:
            outcome = "late"
        except openai.InternalServerError as error:
            assert error.status_code == 503 and error.response.headers["Retry-After"], error
            outcome = "refused"
        return outcome, (now_s := time.perf_counter() - start_s), now_s - at_s

    return await asyncio.gather(*(client(at_s, *each) for at_s, each in zip(due_s, itertools.cycle(work))))


async def overload(options: list[str], tokens: int, duration_s: float, limit_s: float | None) -> None:
    # All cost about the same, so the server gains nothing by choosing among them.
    work = [(f"{NOTE.format(1, each, 3) * 2}Write a long essay about {each}.", tokens) for each in TOPICS]
    texts: dict[str, set[str]] = {prompt: set() for prompt, _ in work}
    roomy = Server(*options, *PATIENT, "--max-texts", "64", "--standby", "0")
    async with roomy, Server(*options) as server:
        after, full_s = await find_capacity(roomy, work, texts, duration_s)
        limit_s = limit_s or max(10, full_s / 2)
        print(f"On time is a whole answer within {limit_s:.1f} s. At capacity, the p90 is {full_s:.1f} s.")
        print("| Load | Retries | Capacity/s | On time/s | Share | Refused | Late | Answer, s: p50 | p99 |")
        print("|---" * 9 + "|")
        for factor, retries in (2, 0), (2, openai.DEFAULT_MAX_RETRIES), (0.5, 0):
            server.client, pick = server.client.with_options(max_retries=retries), random.Random(2)
            before, end_s = after, limit_s + duration_s
            due_s = sorted(pick.uniform(0, end_s) for _ in range(round(factor * before * end_s)))
            outcomes = await offer(server, work, texts, due_s, limit_s)
            after, _ = await find_capacity(roomy, work, texts, duration_s)  # A machine's speed drifts.
            # Only while the server is full and requests still come. Its first and last answers are easier.
            took_s = [s for outcome, at_s, s in outcomes if outcome == "on time" and limit_s <= at_s < end_s]
            rate, counts = len(took_s) / duration_s, Counter(outcome for outcome, _, _ in outcomes)
            print(
                f"| {factor}x | {retries} | {before:.2f}, then {after:.2f} | {rate:.2f} |",
                f"{rate / statistics.mean([before, after]):.0%} |",
                *(f"{counts[outcome] / len(outcomes):.0%} |" for outcome in ("refused", "late")),
                *(f"{figure:.1f} |" for figure in np.percentile(took_s or [np.nan], [50, 99])),
                flush=True,
            )
    if differing := [each for each in texts.values() if len(each) > 1]:
        sys.exit(f"{len(differing)} prompts got more than one answer, such as {differing[0]}")


async def mixed(options: list[str]) -> None:
    async def first_token_s() -> float:
        sent_s, first_s, *_ = (await ask(server, "Why do boats float?", 2)).times_s
        return first_s - sent_s

    long_prompt = "".join(NOTE.format(number, "rowing", 3) for number in range(130))
    async with Server(*options, *PATIENT) as server:
        alone, beside = [await first_token_s() for _ in range(10)], []
        long_ones = asyncio.gather(*(ask(server, f"{each}. {long_prompt}", 1) for each in TOPICS[:8]))
        while not (await asyncio.wait([long_ones], timeout=0.5))[0]:
            beside.append(await first_token_s())
    tokens = long_ones.result()[0].usage.prompt_tokens
    print("A short prompt's first token:")
    for name, waits_s in ("Alone", alone), (f"Beside 8 prompts of {tokens} tokens", beside):
        print(f"{name}: {statistics.median(waits_s):.2f} s, and at most {max(waits_s):.2f}")


async def chat_through(server: Server, prompts: list[str], loss: str) -> list[Answer]:
    times_s: list[list[float]] = [[] for _ in prompts]
    chats = [asyncio.create_task(ask(server, each, 128, times_s[n])) for n, each in enumerate(prompts)]
    if loss == "nothing":
        return await asyncio.gather(*chats)
    pieces = random.randint(16, 48)  # So that the last page may be at any stage.
    while min(map(len, times_s)) < pieces and not any(chat.done() for chat in chats):
        await asyncio.sleep(0.01)
    with losing(loss, await server.pick_a_victim()):
        assert not any(chat.done() for chat in chats), "an answer ended before the fault"
        answers = await asyncio.gather(*chats)
        await server.ready(2)
        await asyncio.sleep(5)  # The supervisor spaces out restarts that come sooner.
    return answers


async def resume(options: list[str], losses: list[str], notes: int) -> None:
    prompts = [
        f"{''.join(NOTE.format(n, topic, n % 7 + 2) for n in range(notes))}Write a long essay about {topic}."
        for topic in TOPICS[:4]
    ]
    print("| Lost | All have begun, s | Then tokens/s | Gaps, ms: p50 | p99 | Longest | Next turn, s |")
    print("|---" * 7 + "|")
    expected = None
    async with Server(*options, *PATIENT, "--standby", "1") as server:
        for loss in "nothing", *losses:
            await server.ready(2)
            await server.forget_pages()
            answers = await chat_through(server, prompts, loss)
            turn = await ask(server, "Go on.", 8, after=(prompts[0], answers[0].text))
            texts = [each.text for each in (*answers, turn)]
            if texts != (expected := expected or texts):
                sys.exit(f"The answers were {texts}, but at first {expected}")
            begun_s, end_s = (
                max(each.times_s[1] for each in answers),
                min(each.times_s[-1] for each in answers),
            )
            gaps_s = np.concatenate(
                [np.diff([s for s in a.times_s if begun_s <= s <= end_s]) for a in answers]
            )
            longest_s = max(np.diff([s for s in each.times_s if s >= begun_s]).max() for each in answers)
            print(
                f"| {loss} | {begun_s - answers[0].times_s[0]:.2f} | {len(prompts) / gaps_s.mean():.1f} |",
                *(f"{1000 * figure:.0f} |" for figure in (*np.percentile(gaps_s, [50, 99]), longest_s)),
                f"{turn.times_s[1] - turn.times_s[0]:.2f} |",
                flush=True,
            )
    sizes = [(each.usage.prompt_tokens, each.usage.completion_tokens) for each in answers]
    print(f"Each run: {sizes} tokens, with the CRC {zlib.crc32(repr(texts).encode()):08x}.")


async def saving(model: str | None, hosts: str | None) -> None:
    """Runs differ by more than saving costs, so on and off take short turns. ± is a standard error."""
    from examples.chat.checkpoint import DEFAULT_MODEL, Checkpoint
    from examples.chat.engine import Engine
    from examples.chat.model import PAGE_TOKENS, Sampling
    from examples.chat.replica import Settings, supervise

    async def write(length: int, count: int) -> None:
        async for _ in engine.generate(random.choices(range(1000), k=length), count, Sampling()):
            begun.add(asyncio.current_task())

    async def time_steps(length: int) -> list[float]:
        """The switch leads by two steps: one has been issued already, and a save runs beside the next."""
        nonlocal is_on
        times_s, count = [], 8 * len(turns) * turn_steps + 3
        async for _ in engine.generate(random.choices(range(1000), k=length), count, Sampling()):
            is_on = turns[len(times_s) // turn_steps % len(turns)]
            times_s.append(time.perf_counter())
        return list(np.diff(times_s[2:]))

    async def time_prompts(length: int) -> list[float]:
        nonlocal is_on
        times_s = [time.perf_counter()]
        for turn in 3 * turns:
            is_on = turn
            await write(length, 1)
            times_s.append(time.perf_counter())
        return list(np.diff(times_s))

    print("| Work | Tokens/s: off | on | Cost | p50 of a step or prompt, ms: off | on | p99: off | on |")
    print("|---" * 8 + "|")
    # Texts grow, which must favour neither. And each text must fill as many pages while on as while off.
    turns, turn_steps = [False, True, True, False, True, False, False, True], PAGE_TOKENS // 4
    checkpoint, is_on = Checkpoint(model or DEFAULT_MODEL), False
    with supervise(checkpoint, Settings(hosts=hosts)) as supervisor:
        engine = Engine(supervisor, 600, (), Settings.saved_tokens)
        engine.saved.has_room = lambda pages: is_on
        gc.freeze()
        for name, texts, length in (
            ("4 long chats", 4, 1800),
            ("32 short chats", 32, 30),
            ("Prompts", 0, 1024),
        ):
            begun = set()
            # Their pages fill in different steps. They begin before the one that is timed, and outlast it.
            others = [asyncio.create_task(write(length + n * 32 // texts, 1000)) for n in range(1, texts)]
            while not all(each in begun or each.done() for each in others):
                await asyncio.sleep(0.05)
            waits_s = await (time_steps if texts else time_prompts)(length)
            assert all([each.cancel() for each in others]), "a text ended early"
            rounds = np.reshape(waits_s, (-1, len(turns), turn_steps if texts else 1))
            off, on = rounds[:, np.logical_not(turns)], rounds[:, turns]
            costs = (on - off).mean((1, 2)) / on.mean()
            print(
                f"| {name} |",
                *(f"{(texts or length) / each.mean():.1f} |" for each in (off, on)),
                f"{costs.mean():.1%} ± {costs.std(ddof=1) / len(costs) ** 0.5:.1%} |",
                *(f"{1000 * np.percentile(each, p):.0f} |" for p in (50, 99) for each in (off, on)),
                flush=True,
            )
        print(f"{engine.saved.saved_tokens()} tokens were saved.")
        await engine.saved.close()


def rerun_on_rack(model: str | None) -> int:
    """The rack cannot reach the model hub, so it gets the model as a folder."""
    from examples.chat.checkpoint import DEFAULT_MODEL, Checkpoint

    if not RACK.fits():
        sys.exit(f"The rack needs {RACK.hosts * RACK.cores} cores.")
    checkpoint = Checkpoint(model or DEFAULT_MODEL)
    with tempfile.TemporaryDirectory() as folder:
        checkpoint.tokenizer.save_pretrained(folder)
        for name in set(os.listdir(checkpoint.folder)) - set(os.listdir(folder)):
            Path(folder, name).symlink_to(checkpoint.folder / name)
        return subprocess.call([*RACK.prefix(), sys.executable, *sys.argv, "--model", folder])


if __name__ == "__main__":
    sys.path.insert(0, str(ROOT))
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the server.")
    parser.add_argument("--only", choices=["load", "recover", "overload", "mixed", "resume", "saving"])
    parser.add_argument("--rack", action="store_true", help="Give each worker a host of its own, with TLS.")
    parser.add_argument("--model")
    parser.add_argument(
        "--lose", nargs="*", choices=["nothing", "worker", "host"], default=["worker", "host"]
    )
    parser.add_argument(
        "--notes", type=int, default=136, help="In each prompt of `resume`, of 14 tokens each."
    )
    parser.add_argument("--runs", nargs="+", choices=["oarlock", "gloo", "kill"])
    parser.add_argument("--requests", type=int, default=64)
    parser.add_argument("--spares", nargs="+", choices=list(SPARES), default=list(SPARES))
    parser.add_argument("--kills", type=int, default=5)
    parser.add_argument("--tokens", type=int, default=16, help="In each answer of `overload`.")
    parser.add_argument("--duration", type=float, default=40, help="Seconds for each run of `overload`.")
    parser.add_argument("--on-time", type=float, help="Seconds: 10, or half the p90 at capacity if more.")
    arguments, others = parser.parse_known_args()
    if arguments.only == "resume" and not arguments.rack:
        parser.error("`resume` needs --rack")
    if arguments.rack and "BENCH_ROOT_PID" not in os.environ:
        sys.exit(rerun_on_rack(arguments.model))
    others += ["--hosts", os.environ["OARLOCK_HOSTS"]] if arguments.rack else []
    others += ["--model", arguments.model] if arguments.model else []
    if arguments.only in (None, "load"):
        runs = ["oarlock", "kill"] if arguments.rack else ["oarlock", "gloo", "kill"]
        asyncio.run(load(others, arguments.runs or runs, arguments.requests))
    if arguments.only in (None, "recover"):
        asyncio.run(recover(others, arguments.kills, arguments.spares))
    if arguments.only in (None, "overload"):
        asyncio.run(overload(others, arguments.tokens, arguments.duration, arguments.on_time))
    if arguments.only in (None, "mixed"):
        asyncio.run(mixed(others))
    if arguments.only in (None, "resume") and arguments.rack:
        asyncio.run(resume(others, arguments.lose, arguments.notes))
    if arguments.only in (None, "saving"):
        asyncio.run(saving(arguments.model, os.environ["OARLOCK_HOSTS"] if arguments.rack else None))
