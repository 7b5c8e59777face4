"""The demo's command line.

- Standard output gets the text and nothing else. Progress, speed and errors go to standard error.
- The model, the prompt and the port are checked before any process starts.
"""

import time
from collections.abc import Iterator
from enum import StrEnum
from functools import partial
from typing import Annotated

import typer
from rich.console import Console
from rich.progress import track

import oarlock

from .. import hosting
from . import server, text
from .checkpoint import DEFAULT_MODEL, Checkpoint
from .service import open_service

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)


class Transport(StrEnum):
    auto = "auto"
    pipe = "pipe"
    tcp = "tcp"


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
    stages: Annotated[int, typer.Option(min=1, help="How many pipeline stages they form.")] = 1,
    hosts: Annotated[str | None, typer.Option(help=hosting.HOSTS_HELP)] = None,
    transport: Annotated[Transport, typer.Option(help="How processes on one host talk.")] = Transport.auto,
    model: Annotated[str, typer.Option(help="A folder, or a name on the model hub.")] = DEFAULT_MODEL,
    serve: Annotated[bool, typer.Option("--serve", help="Take prompts over HTTP instead.")] = False,
    replicas: Annotated[int, typer.Option(min=1, help=hosting.REPLICAS_HELP)] = 1,
    bind: Annotated[str, typer.Option(help="The address to serve on.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="The port to serve on; 0 picks one.")] = 8000,
) -> None:
    """Continue a text with GPT-2, split over Oarlock workers.

    The prompt and the new tokens must fit in 1,024. After a fault a text goes on unchanged, and fails after 3
    restarts without a new token, or 600 s without workers. With --serve, 64 texts for each replica run at
    once. More get a 503, as does one that waits 30 s for its turn. A text that fails part-way ends in a
    broken connection.
    """
    report = partial(typer.echo, err=True)
    progress = partial(track, description="Pushing shards", total=workers, console=Console(stderr=True))
    try:
        checkpoint = Checkpoint(model)
        starting = open_service(
            checkpoint, workers, stages, hosts, transport.value, report, progress, replicas
        )
        if serve:
            with hosting.listen(bind, port) as listener, starting as service:
                report(f"Serving on {hosting.url_of(listener)}/generate")
                hosting.run(server.application(service, tokens, replicas), listener)
        else:
            prompt_tokens = text.encode(checkpoint, prompt, tokens)
            with starting as service:
                print(prompt, end="", flush=True)
                report(stream(text.decode(checkpoint, service.generate(prompt_tokens, tokens))))
    except (ValueError, oarlock.OarlockError) as error:
        report(f"error: {error}")
        raise typer.Exit(1) from error


if __name__ == "__main__":
    app(prog_name="python -m examples.gpt2")
