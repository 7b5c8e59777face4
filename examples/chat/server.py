"""The OpenAI-style endpoint: `/v1/chat/completions` and `/v1/models`, with `/healthz` and `/metrics`.

- The event loop never blocks. Prompts are tokenized on other threads.
- However a request ends, its text stops and its cache pages are freed.
- Every error has OpenAI's form. One that comes after the first token is the stream's last event.
"""

import asyncio
import contextlib
import secrets
import signal
import time
from collections.abc import AsyncGenerator, AsyncIterator
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

import oarlock

from ..hosting import MAX_BODY_BYTES, RETRY_SOON, BadInput, add_monitoring, read_body
from . import protocol
from .batch import Full, Unavailable
from .checkpoint import Checkpoint
from .engine import Engine
from .metrics import Metrics, Record
from .replica import Replica, Settings, log, push, swap
from .saved_pages import SavedPages
from .text import Codec, Decoder

REQUESTS_PER_TEXT = 4
"""Bounds those that hold no replica: they are being tokenized, wait for workers, or are read slowly."""
DEFAULT_MAX_TOKENS = 1024


class Answer:
    """One request's text. The reason and the usage are final once `pieces` has ended."""

    def __init__(self, checkpoint: Checkpoint, prompt_tokens: int) -> None:
        self._end_tokens, self._prompt_tokens, self._new_tokens = checkpoint.end_tokens, prompt_tokens, 0
        self._id = f"chatcmpl-{secrets.token_hex(12)}"
        self._head = {"id": self._id, "created": int(time.time()), "model": checkpoint.name}
        self.finish_reason = "length"

    async def pieces(self, tokens: AsyncIterator[int], decoder: Decoder) -> AsyncGenerator[str]:
        async for token in tokens:
            self._new_tokens += 1
            if token not in self._end_tokens:
                yield decoder.add(token)
            if token in self._end_tokens or decoder.has_stopped:
                self.finish_reason = "stop"
                break
        yield decoder.held

    def usage(self) -> dict[str, int]:
        prompt, new = self._prompt_tokens, self._new_tokens
        return {"prompt_tokens": prompt, "completion_tokens": new, "total_tokens": prompt + new}

    def whole(self, content: str) -> dict[str, Any]:
        message = {"role": "assistant", "content": content}
        choice = {"index": 0, "message": message, "finish_reason": self.finish_reason}
        return {**self._head, "object": "chat.completion", "choices": [choice], "usage": self.usage()}

    def chunk(self, delta: dict[str, str], finish_reason: str | None = None) -> dict[str, Any]:
        choice = {"index": 0, "delta": delta, "finish_reason": finish_reason}
        return {**self._head, "object": "chat.completion.chunk", "choices": [choice]}


class Endpoint:
    def __init__(self, checkpoint: Checkpoint, engine: Engine, settings: Settings, metrics: Metrics) -> None:
        self._checkpoint, self._engine, self._codec = checkpoint, engine, Codec(checkpoint.tokenizer)
        self._context_tokens = min(checkpoint.context_tokens, settings.cache_tokens)
        self._card = {
            "id": checkpoint.name,
            "object": "model",
            "created": int(time.time()),
            "owned_by": "user",
        }
        self._metrics, self._max_requests = (
            metrics,
            REQUESTS_PER_TEXT * settings.max_texts * settings.replicas,
        )
        self._places = asyncio.Semaphore(self._max_requests)
        self._codec.encode([("user", "Hello")])  # Compiles the template now, not for the first request.

    async def list_models(self, request: web.Request) -> web.Response:
        return web.json_response({"object": "list", "data": [self._card]})

    async def get_model(self, request: web.Request) -> web.Response:
        self._check_model(request.match_info["name"])
        return web.json_response(self._card)

    async def complete(self, request: web.Request) -> web.StreamResponse:
        with self._metrics.request() as record:
            chat = protocol.parse(await read_body(request))
            self._check_model(chat.model)
            if self._places.locked():
                raise Full(f"{self._max_requests} requests are open, which is the limit")
            async with self._places:
                return await self._answer(request, chat, record)

    async def _answer(
        self, request: web.Request, chat: protocol.ChatRequest, record: Record
    ) -> web.StreamResponse:
        prompt = await asyncio.to_thread(self._codec.encode, [each.plain() for each in chat.messages])
        count = self._count(len(prompt), chat.max_completion_tokens or chat.max_tokens)
        answer = Answer(self._checkpoint, len(prompt))
        async with contextlib.aclosing(self._engine.generate(prompt, count, chat.sampling())) as tokens:
            pieces = answer.pieces(record.counting(tokens), self._codec.decoder(chat.stops))
            if chat.stream:
                return await _stream(request, answer, pieces, bool(chat.stream_options.include_usage), record)
            return web.json_response(answer.whole("".join([piece async for piece in pieces])))

    def _check_model(self, name: str | None) -> None:
        if name not in (None, self._checkpoint.name):
            raise web.HTTPNotFound(text=f"the model here is {self._checkpoint.name!r}, not {name!r}")

    def _count(self, prompt_tokens: int, asked: int | None) -> int:
        room = self._context_tokens - prompt_tokens
        if room < (asked or 1):
            raise BadInput(
                f"the messages' {prompt_tokens} tokens and {asked or 1} more "
                f"exceed the context of {self._context_tokens}"
            )
        return asked or min(room, DEFAULT_MAX_TOKENS)


async def _stream(
    request: web.Request, answer: Answer, pieces: AsyncIterator[str], with_usage: bool, record: Record
) -> web.StreamResponse:
    async def send(event: dict[str, Any]) -> None:
        await response.write(b"data: %b\n\n" % msgspec.json.encode(event))

    first = await anext(pieces)  # Until then, an error can still have a status.
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream", "Cache-Control": "no-cache"})
    try:
        await response.prepare(request)
        try:
            await send(answer.chunk({"role": "assistant", "content": first}))
            async for piece in pieces:
                if piece:
                    await send(answer.chunk({"content": piece}))
        except Unavailable as error:
            record.outcome = "failed"
            await send(_error(503, str(error)))
            return response
        await send(answer.chunk({}, answer.finish_reason))
        if with_usage:
            await send({**answer.chunk({}), "choices": [], "usage": answer.usage()})
        await response.write(b"data: [DONE]\n\n")
    except ConnectionError:
        record.outcome = "abandoned"
    return response


def _error(status: int, message: str) -> dict[str, Any]:
    kind = "server_error" if status >= 500 else "invalid_request_error"
    return {"error": {"message": message.strip(), "type": kind, "param": None, "code": None}}


@web.middleware
async def _errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except BadInput as error:
        status, message = 400, str(error)
    except Full as error:
        status, message = 503, f"the server is full, so try again shortly: {error}"
    except Unavailable as error:
        status, message = 503, str(error)
    except web.HTTPError as error:
        status, message = error.status, error.text
    headers = RETRY_SOON if status == 503 else None
    return web.json_response(_error(status, message), status=status, headers=headers)


async def _update_on_hangup(
    checkpoint: Checkpoint, supervisor: oarlock.Supervisor[Replica], saved: SavedPages, asked: asyncio.Event
) -> None:
    while await asked.wait():
        asked.clear()
        try:
            new = await asyncio.to_thread(checkpoint.with_new_weights)
            await supervisor.update_async(swap, new, prepare=push, key="weights")
        except Exception as error:  # Whatever went wrong, the next signal must work.
            log.error("The weights were not updated: %s", error)
        else:
            saved.release_all_but(new.version)
            log.info("The weights were updated")


def application(
    checkpoint: Checkpoint, supervisor: oarlock.Supervisor[Replica], settings: Settings
) -> web.Application:
    """While it serves, SIGHUP updates the weights."""

    async def follow_hangups(app: web.Application) -> AsyncIterator[None]:
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, (asked := asyncio.Event()).set)
        task = asyncio.create_task(_update_on_hangup(checkpoint, supervisor, engine.saved, asked))
        yield
        task.cancel()

    engine = Engine(supervisor, settings.max_wait_s, checkpoint.end_tokens, settings.saved_tokens)
    metrics = Metrics(engine.saved)
    endpoint = Endpoint(checkpoint, engine, settings, metrics)
    app = web.Application(client_max_size=MAX_BODY_BYTES, middlewares=[_errors_as_json])
    app.cleanup_ctx.append(follow_hangups)
    app.on_cleanup.append(lambda _: engine.saved.close())
    add_monitoring(app, supervisor, metrics.text)
    app.router.add_post("/v1/chat/completions", endpoint.complete)
    app.router.add_get("/v1/models", endpoint.list_models)
    app.router.add_get("/v1/models/{name:.+}", endpoint.get_model)
    return app
