"""The demo's command line.

- Standard output gets the text and nothing else. Progress, speed and errors go to standard error.
- The model and the prompt are checked before any process starts.
"""

import math
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from enum import StrEnum
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import track

import oarlock

from . import text
from .checkpoint import DEFAULT_MODEL, BadInput, Checkpoint
from .engine import Engine

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)


class Transport(StrEnum):
    auto = "auto"
    pipe = "pipe"
    tcp = "tcp"


@contextmanager
def open_session(workers: int, hosts: str | None, transport: str) -> Iterator[oarlock.Session]:
    """A session on this machine, on a number of simulated hosts, or on a comma-separated list of agents."""
    with ExitStack() as stack:
        if hosts is None:
            agents = None
        elif hosts.isdecimal():
            if not 1 <= (count := int(hosts)) <= workers:
                raise BadInput(f"{workers} workers can run on 1 to {workers} hosts, not {count}")
            agents = stack.enter_context(oarlock.local_fleet(count, math.ceil(workers / count))).hosts
        else:
            agents = [address.strip() for address in hosts.split(",")]
        yield stack.enter_context(oarlock.Session(workers, hosts=agents, transport=transport))


def stream(pieces: Iterator[str]) -> str:
    """Prints one piece for each token as it comes. Returns a line about the speed."""
    times_s = [time.perf_counter()]
    try:
        for piece in pieces:
            times_s.append(time.perf_counter())
            print(piece, end="", flush=True)
    finally:
        print(flush=True)
    # The first step reads the whole prompt, so it is timed apart from the rest.
    start_s, first_s, *later_s = times_s
    speed = f"First token after {(first_s - start_s) * 1000:.0f} ms"
    if later_s:
        speed += f", then {len(later_s)} more at {len(later_s) / (later_s[-1] - first_s):.1f} tokens a second"
    return speed + "."


@app.command()
def main(
    prompt: Annotated[str, typer.Argument(help="The text to continue.")] = "The old rowing boat",
    tokens: Annotated[int, typer.Option(min=1, help="The most tokens to add.")] = 60,
    workers: Annotated[int, typer.Option(min=1, help="How many workers share the model.")] = 8,
    hosts: Annotated[
        str | None, typer.Option(help="Agents, as host:port,host:port, or a number of hosts to simulate.")
    ] = None,
    transport: Annotated[Transport, typer.Option(help="How processes on one host talk.")] = Transport.auto,
    model: Annotated[str, typer.Option(help="A folder, or a name on the model hub.")] = DEFAULT_MODEL,
) -> None:
    """Continue a text with GPT-2, split over Oarlock workers."""
    try:
        checkpoint = Checkpoint(model)
        prompt_tokens = text.encode(checkpoint, prompt, tokens)
        with open_session(workers, hosts, transport.value) as session:
            shards = track(
                checkpoint.shards(workers), "Pushing shards", workers, console=Console(stderr=True)
            )
            engine = Engine(session, checkpoint, shards)
            print(prompt, end="", flush=True)
            speed = stream(text.decode(checkpoint, engine.generate(prompt_tokens, tokens)))
    except (ValueError, oarlock.OarlockError) as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(1) from error
    typer.echo(speed, err=True)


if __name__ == "__main__":
    app(prog_name="python -m examples.gpt2")
