"""One timed text, on the system that `GPT2_SYSTEM` names. `gpt2.py` starts it.

Every system streams each token to a controller, which does the timing. Oarlock runs the demo as it is, with
a command for each token. The peers get the quicker plan: one command for the whole text.
"""

import json
import os
import sys
import threading
import time
from pathlib import Path

import numpy as np
from trials import read_spec

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from examples.gpt2.model import Shape, Shard

spec = read_spec()
WARM_UP_TOKENS = min(8, spec.tokens)


def report(generate):
    list(generate(WARM_UP_TOKENS))
    start_s = time.perf_counter()
    tokens, times_s = zip(*((token, time.perf_counter()) for token in generate(spec.tokens)), strict=True)
    rate = (len(tokens) - 1) / (times_s[-1] - times_s[0])
    first_ms = (times_s[0] - start_s) * 1000
    print(json.dumps({"tokens": tokens, "tokens_per_s": rate, "first_ms": first_ms}), flush=True)


def control(link):
    def generate(count):
        token, arrived = np.zeros(1, "int64"), threading.Event()
        link.broadcast(np.array([count]))
        for _ in range(count):
            link.expect(token, arrived.set)
            while not arrived.is_set():
                link.wait(0.1)
            arrived.clear()
            yield int(token[0])

    report(generate)
    link.broadcast(np.array([0]))


def work(link):
    reduce = link.reducer("sum")

    def allreduce(x):
        reduce(x, x)
        return x

    weights = dict(np.load(Path(spec.shards, f"{link.rank}.npz")))
    shard, count = Shard(Shape(*spec.shape), weights, link.rank, link.workers, allreduce), np.array([0])
    while True:
        link.broadcast(count)
        if not count[0]:
            return
        cache, tokens = shard.new_cache(len(spec.prompt) + count[0]), spec.prompt
        for _ in range(count[0]):
            tokens = shard.step(cache, tokens)
            if link.rank == 0:
                link.send_to_controller(np.array(tokens))


def on_peer(link):
    (control if link.rank < 0 else work)(link)


def on_oarlock():
    from examples.gpt2.checkpoint import Checkpoint
    from examples.gpt2.service import open_service

    checkpoint = Checkpoint(spec.model)
    checkpoint.end_token = None  # The peers do not stop for it.
    with open_service(checkpoint, spec.workers) as service:
        report(lambda count: service.generate(spec.prompt, count))


def on_mpi():
    from on_mpi import Link

    on_peer(Link())


def on_gloo():
    from on_gloo import launch

    def main(link):
        link.group_workers()
        on_peer(link)

    launch(spec.workers, main)


{"on_oarlock": on_oarlock, "on_mpi": on_mpi, "on_gloo": on_gloo}[os.environ["GPT2_SYSTEM"]]()
