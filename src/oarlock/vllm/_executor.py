"""vLLM's executor, on a supervisor.

Every session gets the calls with which the engine started, in order, and then warms up. Later calls must
leave nothing on the workers, because the next session would lack it. The scheduler restores the requests.
"""

from __future__ import annotations

import contextlib
import itertools
import pickle
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, TypeVar

import cloudpickle
from vllm import envs
from vllm.v1.executor import abstract

import oarlock
from oarlock._os.threads import start_thread
from oarlock.vllm import _settings
from oarlock.vllm._health import HealthFlag, extend_health_check
from oarlock.vllm._scheduler import LOST, Scheduler, log
from oarlock.vllm._stopping import obey_sigterm
from oarlock.vllm._worker import Worker

_T = TypeVar("_T")
_POLL_S = 0.1
_RETRIES = 3
_STATELESS_CALLS = (
    "check_health",
    "get_supported_tasks",
    "profile",
    "reset_encoder_cache",
    "reset_mm_cache",
    "supports_draft_weight_updates",
    "synchronize_device",
)


@dataclass
class _Replica:
    session: oarlock.Session
    worker: oarlock.Ref
    calls_made: int = 0


class Executor(abstract.Executor):  # type: ignore[misc]
    def _init_executor(self) -> None:
        config = self.vllm_config
        _settings.refuse_unsupported(config)
        _settings.adapt(config)
        self._first_config = cloudpickle.dumps(config)  # The engine goes on to change it.
        config.scheduler_config.scheduler_cls = Scheduler
        self._load_timeout_s = envs.VLLM_ENGINE_READY_TIMEOUT_S
        self._patience_s = _settings.count_from_env("OARLOCK_VLLM_PATIENCE_S", self._load_timeout_s)
        self._start_calls: list[bytes] = []
        self._checksum = 0
        self._session_numbers = itertools.count()
        self._stepping: _Replica | None = None
        """The one whose cache the scheduler describes."""
        self._health, self._closing = HealthFlag(config), threading.Event()
        self._watcher: threading.Thread | None = None
        """It runs once the engine has started."""
        self._failure: Exception | None = None
        self._on_failure: Callable[[], object] = bool
        self._supervisor = oarlock.Supervisor(
            self._load,
            self.parallel_config.world_size,
            standby=_settings.count_from_env("OARLOCK_VLLM_STANDBY", 0),
            shadow=_settings.count_from_env("OARLOCK_VLLM_SHADOW", 0) > 0,
            patience_s=self._load_timeout_s,
            on_failure=lambda error: log.warning("%s: %s", type(error).__name__, error),
            **_settings.session_options(),
        )

    def _load(self, session: oarlock.Session) -> _Replica:
        with session.busy(self._load_timeout_s):
            worker = session.call(Worker, self._first_config, next(self._session_numbers))
        self._checksum = self._checksum or session.call(getattr, worker, "checksum").get()
        session.call(Worker.check_weights, worker, self._checksum).get()
        return _Replica(session, worker)

    def _call(self, replica: _Replica, function: Callable[..., object], *args: Any) -> list[Any]:
        with replica.session.busy(self._load_timeout_s):
            return replica.session.call(function, replica.worker, *args).gather()

    def _catch_up(self, replica: _Replica) -> None:
        for call in self._start_calls[replica.calls_made :]:
            self._call(replica, Worker.call, call)
            replica.calls_made += 1

    def _make_ready(self, replica: _Replica) -> None:
        self._catch_up(replica)
        self._call(replica, Worker.warm_up)
        places = ", ".join(f"pid {each.pid} on {each.host}" for each in replica.session.members)
        log.info("Workers are ready in generation %s: %s", replica.session.generation, places)

    def collective_rpc(
        self,
        method: Any,
        timeout: float | None = None,
        args: tuple[Any, ...] = (),
        kwargs: dict[str, Any] | None = None,
        non_block: bool = False,
    ) -> Any:
        if self._watcher and method not in _STATELESS_CALLS:
            raise oarlock.Refused(
                f"oarlock.vllm does not support {method!r}: new workers would lack its effect"
            )
        call = cloudpickle.dumps((method, args, kwargs or {}))

        def attempt() -> list[Any]:
            with self._supervisor.use() as replica:
                self._catch_up(replica)
                results = self._call(replica, Worker.call, call)
                if not self._watcher:
                    self._start_calls.append(call)
                    replica.calls_made += 1
                return results

        return _reply(_through_faults(attempt), non_block)

    def compile_or_warm_up_model(self) -> None:
        """The last call of the engine's start."""
        super().compile_or_warm_up_model()
        _through_faults(lambda: self._supervisor.update(self._make_ready))
        self._health.set(True)
        self._watcher = start_thread("oarlock-vllm", self._watch)

    def execute_model(self, scheduler_output: Any, non_block: bool = False) -> Any:
        return _reply(self._step(Worker.execute, scheduler_output), non_block)

    def sample_tokens(self, grammar_output: Any, non_block: bool = False) -> Any:
        return _reply(self._step(Worker.sample, grammar_output), non_block)

    def _step(self, function: Callable[..., bytes], argument: object) -> Any:
        """Returns `LOST` only if the workers of the last step will never get another."""
        while not self._failure:
            try:
                with self._supervisor.use(timeout_s=_POLL_S) as replica:
                    return self._step_on(replica, function, argument)
            except TimeoutError:
                pass
            except oarlock.OarlockError as error:
                log.error("New workers could not be set up: %s", error)
            if not (self._stepping and self._supervisor.is_serving(self._stepping)):
                return LOST
        raise self._failure

    def _step_on(self, replica: _Replica, function: Callable[..., bytes], argument: object) -> Any:
        last, self._stepping = self._stepping, replica
        if last is not replica:
            log.info("Requests now run on generation %s", replica.session.generation)
            if last:
                return LOST
        try:
            return self._await(
                replica, replica.session.call(function, replica.worker, pickle.dumps(argument))
            )
        except oarlock.SessionEnded:
            return LOST
        except oarlock.OarlockError as error:
            log.error("A step failed half way, so its workers are replaced: %s", error)
            with contextlib.suppress(oarlock.OarlockError):
                replica.session.close(timeout_s=0)
            return LOST

    def _await(self, replica: _Replica, result: oarlock.Ref) -> Any:
        """`get` is the quicker, but each one fetches anew, so a large result would never arrive."""
        fetch: Future[Any] | None = None
        while True:
            try:
                return pickle.loads(fetch.result(_POLL_S) if fetch else result.get(timeout_s=_POLL_S))
            except TimeoutError:
                # The supervisor leaves a silent worker seconds before its session ends.
                if not self._supervisor.is_serving(replica):
                    return LOST
                fetch = fetch or result.fetch()

    def _watch(self) -> None:
        """Reading `serving` also makes the supervisor try again after a failed set-up, even while idle."""
        served_at = time.monotonic()
        while not (self._failure or self._closing.wait(_POLL_S)):
            if is_serving := self._supervisor.serving > 0:
                served_at = time.monotonic()
            elif time.monotonic() - served_at > self._patience_s:
                self._failure = TimeoutError(
                    f"no workers have served for {self._patience_s} s, which is OARLOCK_VLLM_PATIENCE_S"
                )
                log.error("Giving up: %s", self._failure)
                self._on_failure()
            with contextlib.suppress(OSError):  # Out of descriptors, for now.
                self._health.set(is_serving)
        self._health.set(False)

    def register_failure_callback(self, callback: Callable[[], object]) -> None:
        self._on_failure = callback

    def check_health(self) -> None:
        self.collective_rpc("check_health")

    def shutdown(self) -> None:
        self._closing.set()
        if self._watcher:
            self._watcher.join()
        try:
            self._supervisor.close()
        except oarlock.OarlockError as error:
            log.warning("The workers did not close cleanly: %s", error)


def _through_faults(attempt: Callable[[], _T]) -> _T:
    for _ in range(_RETRIES):
        with contextlib.suppress(oarlock.SessionEnded):  # The supervisor logs it.
            return attempt()
    return attempt()


def _reply(value: object, as_future: bool) -> Any:
    """On CPUs the engine runs one step at a time, so it gains nothing by an unfinished future."""
    if not as_future:
        return value
    future = Future[object]()
    future.set_result(value)
    return future


extend_health_check(Executor)
obey_sigterm()
