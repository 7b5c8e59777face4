"""Runs generate.py unchanged on Oarlock, gloo and Intel MPI, in turn, and checks each run's tokens.

    make bench-pytorch BENCH='--hosts 1 2 --repeats 3'

A virtual core's speed wanders by more than the systems differ. So in each repeat all of them load afresh,
and then take turns of a few tokens, in random order. gloo is slow, and takes fewer and shorter turns.

gloo uses TCP on loopback however many hosts are simulated, so its figure stands for both layouts.

`share` is the average rank's part of a step in collectives, and `least_share` is the slowest rank's. A step
without the latter is the roofline of free collectives. Without the former, all cores are equally fast too.
"""

import argparse
import contextlib
import json
import os
import random
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

import systems  # noqa: E402

import oarlock  # noqa: E402

PRETRAINED = {"smollm2": "HuggingFaceTB/SmolLM2-135M-Instruct", "pythia": "EleutherAI/pythia-160m"}
RANDOM = {
    "random-llama": ("llama", {"hidden_size": 576, "intermediate_size": 1536, "num_hidden_layers": 30}),
    "random-neox": ("gpt_neox", {"hidden_size": 768, "intermediate_size": 3072, "num_hidden_layers": 12}),
}
"""The same two shapes with random weights and 8 heads, which `tp_plan="auto"` can split among 8 ranks."""
MODELS = [*PRETRAINED, *RANDOM]
SYSTEMS = ["oarlock", "gloo", "intel-pinned", "intel"]
FIGURES = ["tokens_per_s", "median_step_ms", "share", "least_share", "all_reduce_us"]
TURN_TOKENS = 6
ENVIRONMENT = {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo", "HF_HUB_OFFLINE": "1"}
UNLABELLED = ["sh", "-c", '"$@" | sed "s/^.rank 0. //"', "sh"]


def fetch(model):
    """The model's folder."""
    if model in PRETRAINED:
        from huggingface_hub import hf_hub_download

        files = [hf_hub_download(PRETRAINED[model], name) for name in ("config.json", "model.safetensors")]
        return os.path.dirname(files[0])
    if not (folder := systems.ROOT / "build" / model).exists():
        from transformers import AutoConfig, AutoModelForCausalLM, set_seed

        set_seed(0)
        family, shape = RANDOM[model]
        config = AutoConfig.for_model(family, num_attention_heads=8, vocab_size=49152, **shape)
        AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    return str(folder)


def launcher(system, workers, hosts):
    """What goes before the script's name, and its environment. `hosts` are the simulated ones' addresses."""
    python = sys.executable
    if system == "oarlock":
        fleet = ["--hosts", ",".join(hosts)] if hosts else []
        return [*UNLABELLED, python, "-m", "oarlock", "run", "--workers", str(workers), *fleet], {}
    if system == "gloo":
        options = [f"--nproc-per-node={workers}", "--master-addr=127.0.0.1", "--master-port=29741"]
        return [python, "-m", "torch.distributed.run", *options], {}
    count, root = len(hosts) or 1, systems.ROOT / ".venv-intel"
    case = SimpleNamespace(
        workers=workers, hosts=count, transport="auto", peers=["intel"], trial="", rack=None
    )
    environment = systems.peers(case)[0].environment | {
        "I_MPI_PIN": str(int(system == "intel-pinned")),
        "PYTHONPATH": str(next(root.glob("lib/python*/site-packages"))),
    }
    options = ["-iface", "lo", "-bootstrap", "ssh", "-bootstrap-exec", HERE.parent / "simulated-host"]
    # Simulated hosts would otherwise pin their ranks to the same processors.
    cores, each, parts = sorted(os.sched_getaffinity(0)), workers // count, []
    for host in range(count):
        mine = cores[host * len(cores) // count :][: len(cores) // count]
        pins = ",".join(map(str, mine[:: max(1, len(mine) // each)]))
        parts += [":"] * bool(host) + ["-host", f"host{host}", "-n", str(each)]
        parts += ["-env", "I_MPI_PIN_PROCESSOR_LIST", pins, python, HERE / "on_mpi.py", None]
    return [root / "bin" / "mpiexec", *options, *parts], environment


def measure(command, environment, folders, tokens):
    """A launcher's `None` stands for the script and its arguments, which otherwise come last."""
    script = [HERE / "generate.py", str(tokens), *folders]
    words = command if None in command else [*command, None]
    command = [word for each in words for word in (script if each is None else [each])]
    if "error" in (result := systems.execute(command, ENVIRONMENT | environment, 600)):
        sys.exit(result["error"])
    return result


class Job:
    """A run of generate.py that decodes when told to. Each rank writes a byte when it is ready for more."""

    def __init__(self, stack, system, options, hosts, folders):
        folder, self._workers = stack.enter_context(tempfile.TemporaryDirectory()), options.workers
        command, environment = launcher(system, options.workers, hosts)
        pipes = [f"{folder}/{name}" for name in ("done", *range(options.workers))]
        for pipe in pipes:
            os.mkfifo(pipe)
        pool = stack.enter_context(ThreadPoolExecutor())
        self._done, *self._orders = (stack.enter_context(open(pipe, "r+b", 0)) for pipe in pipes)  # noqa: SIM115
        self._run = pool.submit(measure, command, environment, folders, folder)
        self._run.add_done_callback(lambda run: run.exception() and self._done.write(b"!"))

    def wait(self):
        if any(self._done.read(1) == b"!" for _ in range(self._workers)):
            self._run.result()

    def take_turn(self, tokens):
        for pipe in self._orders:
            pipe.write(b"%d\n" % tokens)
        self.wait()

    def result(self):
        for pipe in self._orders:
            pipe.close()
        return self._run.result()


def take_turns(options, hosts, folders):
    """Each system's figures, by model."""
    with contextlib.ExitStack() as stack:
        jobs = {system: Job(stack, system, options, hosts, folders) for system in options.systems}
        for job in jobs.values():
            job.wait()
        for _ in folders:
            for turn in range(options.tokens // TURN_TOKENS):
                for system in random.sample(options.systems, len(jobs)):
                    if system != "gloo" or turn % 4 == 0:
                        jobs[system].take_turn(3 if system == "gloo" else TURN_TOKENS)
            for job in jobs.values():
                job.take_turn(0)
        return {system: job.result() for system, job in jobs.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--hosts", nargs="+", type=int, default=[1])
    for name, default in {"workers": 8, "repeats": 3, "tokens": 96}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    folders = {model: fetch(model) for model in options.models}
    if "BENCH_ROOT_PID" not in os.environ:
        isolate = HERE.parent / "loopback-only"
        os.execve(isolate, [isolate, sys.executable, *sys.argv], os.environ | ENVIRONMENT)
    alone = measure([sys.executable], {}, folders.values(), options.tokens)
    print("Medians and ranges of:", ", ".join(FIGURES))
    for hosts in options.hosts:
        fleet = oarlock.local_fleet(hosts, options.workers // hosts)
        with fleet if hosts > 1 else contextlib.nullcontext(SimpleNamespace(hosts=[])) as fleet:
            repeats = [take_turns(options, fleet.hosts, folders.values()) for _ in range(options.repeats)]
        for model, folder in folders.items():
            print(f"{model}, hosts: {hosts}, {alone[folder]['tokens_per_s']:.1f} tokens/s in one process")
            runs = {system: [each[system][folder] for each in repeats] for system in options.systems}
            report(runs, alone[folder]["tokens"])


def report(runs, tokens):
    """`runs` has each system's figures for one model, in each repeat. `tokens` are those of one process."""
    for system, results in runs.items():
        if wrong := [run for run in results if run["tokens"] != tokens[: len(run["tokens"])]]:
            sys.exit(f"{system} gave other tokens than one process: {json.dumps([wrong, tokens])}")
        print(f"  {system:13}", *(summary([run[name] for run in results]) for name in FIGURES), flush=True)
    (first, ours), *others = runs.items()
    for system, results in others:
        ratios = [a["tokens_per_s"] / b["tokens_per_s"] for a, b in zip(ours, results, strict=True)]
        print(f"  {first} over {system}, in each repeat:", *(f"{ratio:.3f}" for ratio in ratios), flush=True)


def summary(values):
    return f"{statistics.median(values):.4g} ({min(values):.4g}-{max(values):.4g})".ljust(24)


if __name__ == "__main__":
    main()
