"""An HTTP endpoint: `POST /generate` streams the continuation of a prompt.

- The event loop never blocks. Each text has a thread, which does all of its waiting for the workers.
- However a request ends, its text is closed, which frees its cache. It counts against the limit until then.
- A text that fails part-way ends in a broken connection, so no client can take it for a whole one.
  HTTP/1.0 has no chunks that would show that, so such a client gets its text only once it is whole.
"""

import asyncio
import threading
from collections.abc import Generator
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import msgspec
from aiohttp import HttpVersion11, web

import oarlock

from ..hosting import MAX_BODY_BYTES, RETRY_SOON, BadInput, add_monitoring, read_body
from . import text
from .service import Service

MAX_TEXTS = 64
"""For each replica."""


class Query(msgspec.Struct, forbid_unknown_fields=True):
    prompt: str
    tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None


class Endpoint:
    def __init__(self, service: Service, default_tokens: int, max_texts: int) -> None:
        self._service, self._default_tokens = service, default_tokens
        self._max_texts, self._places = max_texts, threading.Semaphore(max_texts)

    def _pieces(self, query: Query) -> Generator[str, None, None]:
        checkpoint, count = self._service.checkpoint, query.tokens or self._default_tokens
        prompt = text.encode(checkpoint, query.prompt, count)
        yield from text.decode(checkpoint, self._service.generate(prompt, count))

    async def generate(self, request: web.Request) -> web.StreamResponse:
        query = await _read_query(request)
        if not self._places.acquire(blocking=False):
            raise web.HTTPServiceUnavailable(
                text=f"{self._max_texts} texts are under way, which is the limit\n", headers=RETRY_SOON
            )
        loop, thread, pieces = asyncio.get_running_loop(), ThreadPoolExecutor(1), self._pieces(query)
        response = web.StreamResponse(
            headers={"Content-Type": "text/plain; charset=utf-8", "X-Content-Type-Options": "nosniff"}
        )
        held: list[str] = []
        try:
            while (piece := await loop.run_in_executor(thread, next, pieces, None)) is not None:
                if request.version < HttpVersion11:
                    held.append(piece)
                    continue
                await response.prepare(request)  # Not before the first token, so that errors have a status.
                await response.write(piece.encode())
            if held:
                return web.Response(body="".join(held).encode(), headers=response.headers)
        except BadInput as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        except oarlock.OarlockError as error:
            request.app.logger.error("A text failed: %s", error)
            if not response.prepared:
                raise web.HTTPServiceUnavailable(
                    text=f"the workers are not available: {error}\n", headers=RETRY_SOON
                ) from error
            if request.transport:
                request.transport.close()
        except ConnectionError:
            pass  # The client has left.
        finally:
            # On the text's own thread, because a generator cannot be closed while it waits for a token.
            thread.submit(pieces.close).add_done_callback(lambda _: self._places.release())
            thread.shutdown(wait=False)
        return response


async def _read_query(request: web.Request) -> Query:
    try:
        body = await read_body(request)
        return msgspec.json.decode(body.decode("utf-8-sig"), type=Query)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        example = '{"prompt": "Once", "tokens": 20}'
        raise web.HTTPBadRequest(text=f"{error}; send JSON such as {example}\n") from error


def application(service: Service, default_tokens: int, replicas: int = 1) -> web.Application:
    app = web.Application(client_max_size=MAX_BODY_BYTES)
    app.router.add_post("/generate", Endpoint(service, default_tokens, MAX_TEXTS * replicas).generate)
    add_monitoring(app, service.supervisor)
    return app
