"""The chat server's command line. The model, the layout and the port are checked before any worker starts."""

import gc
import logging
from enum import StrEnum
from typing import Annotated

import typer

import oarlock

from .. import hosting
from .checkpoint import DEFAULT_MODEL, Checkpoint
from .replica import PATIENCE_S, Settings, log, supervise
from .server import application

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)


class Backend(StrEnum):
    oarlock = "oarlock"
    gloo = "gloo"


@app.command()
def main(
    model: Annotated[str, typer.Option(help="A folder, or a name on the model hub.")] = DEFAULT_MODEL,
    workers: Annotated[int, typer.Option(min=1, help="How many workers share the model.")] = Settings.workers,
    hosts: Annotated[str | None, typer.Option(help=hosting.HOSTS_HELP)] = None,
    replicas: Annotated[int, typer.Option(min=1, help=hosting.REPLICAS_HELP)] = Settings.replicas,
    standby: Annotated[int, typer.Option(min=0, help="Spare sessions to keep loaded.")] = Settings.standby,
    shadow: Annotated[bool, typer.Option(help="Keep a spare in each replica's own slots.")] = Settings.shadow,
    threads: Annotated[int, typer.Option(min=1, help="Threads for a worker's step.")] = Settings.threads,
    cache_tokens: Annotated[
        int, typer.Option(min=1, help="Room for all of a replica's texts together.")
    ] = Settings.cache_tokens,
    saved_tokens: Annotated[
        int, typer.Option(min=0, help="Room for cache pages that outlast a fault or a turn; 0 saves none.")
    ] = Settings.saved_tokens,
    max_texts: Annotated[
        int, typer.Option(min=1, help="How many texts a replica runs at once. Fewer run faster.")
    ] = Settings.max_texts,
    max_wait: Annotated[
        float, typer.Option(min=0.1, max=PATIENCE_S, help="Seconds that a prompt may wait for its turn.")
    ] = Settings.max_wait_s,
    backend: Annotated[Backend, typer.Option(help="The torch.distributed backend.")] = Backend.oarlock,
    bind: Annotated[str, typer.Option(help="The address to serve on.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="The port to serve on; 0 picks one.")] = 8000,
) -> None:
    """Serve a Llama-family chat model, split over Oarlock workers, to OpenAI clients.

    It takes text messages, stream, stream_options, max_tokens (1,024 by default), temperature, top_p, seed
    and stop. Other fields that would change the answer get a 400, as does a prompt that does not fit. Where
    two tokens all but tie, answers can differ even with a seed. Weights are widened to float32.

    A request gets a 503 with Retry-After if its replica has no room for another text, or has lately been
    behind by a fifth of --max-wait, or once it has waited for all of that. So it does after 4 failed steps in
    a row, or 600 s without workers.

    Limits: one worker for each attention head; 4 open requests for each text that can run; a body of 1 MiB,
    sent within 10 s. SIGHUP loads the weights anew. SIGINT and SIGTERM give open requests 5 s.
    """
    logging.basicConfig(format="%(message)s")
    log.setLevel(logging.INFO)
    settings = Settings(
        workers,
        hosts,
        standby,
        threads,
        backend.value,
        cache_tokens,
        replicas,
        max_texts,
        max_wait,
        saved_tokens,
        shadow,
    )
    try:
        with hosting.listen(bind, port) as listener:
            checkpoint = Checkpoint(model)
            with supervise(checkpoint, settings) as supervisor:
                site = application(checkpoint, supervisor, settings)
                gc.freeze()  # A full collection of transformers' objects would stall the event loop.
                log.info("Serving on %s/v1", hosting.url_of(listener))
                hosting.run(site, listener)
    except (ValueError, oarlock.OarlockError) as error:
        log.error("error: %s", error)
        raise typer.Exit(1) from error


if __name__ == "__main__":
    app(prog_name="python -m examples.chat")
