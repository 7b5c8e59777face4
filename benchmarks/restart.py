"""Seconds from the kill of a worker to the next step of a transformers model, with no standby.

    python benchmarks/restart.py [--workers 8] [--kills 5]

The model is tiny, so that this measures the restart and not the weights. Every answer is checked.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import signal
import time
from statistics import median

import torch
from transformers.models.qwen2 import modeling_qwen2 as qwen2

import oarlock

PAUSE_S = 10.5
"""A supervisor backs off if sessions keep failing sooner than this."""


def build() -> torch.nn.Module:
    torch.manual_seed(0)
    sizes = {"vocab_size": 256, "hidden_size": 64, "intermediate_size": 128, "num_hidden_layers": 2}
    model: torch.nn.Module = qwen2.Qwen2ForCausalLM(qwen2.Qwen2Config(**sizes))
    return model.eval()


def next_token(model: torch.nn.Module) -> int:
    with torch.no_grad():
        return int(model(torch.arange(8)[None]).logits[0, -1].argmax())


def step(model: torch.nn.Module) -> int:
    return int(oarlock.allreduce(torch.tensor([next_token(model)])))


def recover_s(
    supervisor: oarlock.Supervisor[tuple[oarlock.Session, oarlock.Ref]], token: int, is_busy: bool
) -> float:
    with supervisor.use() as (old, _):
        if is_busy:
            old.on(0).send(time.sleep, 600)
    time.sleep(PAUSE_S)
    killed_at = time.perf_counter()
    os.kill(old.members[-1].pid, signal.SIGKILL)
    while True:
        with supervisor.use() as (session, model), contextlib.suppress(oarlock.SessionEnded):
            if session.call(step, model).get() != token * len(session.members):
                raise SystemExit("a step was wrong")
            return time.perf_counter() - killed_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--kills", type=int, default=5)
    options, token = parser.parse_args(), next_token(build())
    with oarlock.Supervisor(
        lambda session: (session, session.call(build)), options.workers, preload=[qwen2.__name__]
    ) as supervisor:
        for name, is_busy in (("idle survivors", False), ("a survivor in a command", True)):
            times = [recover_s(supervisor, token, is_busy) for _ in range(options.kills)]
            print(f"{name}: {median(times):.2f} s ({min(times):.2f}-{max(times):.2f})")


if __name__ == "__main__":
    main()
