"""Tokens a second on vLLM's own executor and on Oarlock's, and the pause at a fault.

The servers stay loaded and take turns, because a machine's speed drifts. vLLM's workers spin for a second
after their last step, so each turn begins with a rest.
"""

import argparse
import contextlib
import itertools
import os
import signal
import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from vllm_checks.isolated import GPT2
from vllm_checks.server import Server, hosts

REST_S = 1.1
PROMPTS = [f"Chapter {number}. It was a dark and stormy night, and" for number in range(8)]


def bindings(cores, workers, threads):
    """The same cores for every system."""
    assert workers * threads <= len(cores), "too few cores"
    return "|".join(",".join(cores[rank * threads :][:threads]) for rank in range(workers))


def start_servers(layout, options, stack):
    """vLLM's own workers are always pinned, as it recommends."""

    def start(*flags, **more):
        flags += ("--enforce-eager",) * (not options.compiled)
        return stack.enter_context(Server(options.model, options.workers, *flags, **more))

    each = options.workers // 2
    lists = [
        bindings(os.environ[f"BENCH_ENTER_host{host}"].split()[-1].split(","), each, options.threads)
        for host in range(2)
    ]
    bound = {"VLLM_CPU_OMP_THREADS_BIND": "|".join(lists)}
    free = {"OMP_NUM_THREADS": str(options.threads)}
    if layout == "one-host":
        return {"vLLM": start(executor="mp", **bound), "Oarlock": start(**free), "pinned": start(**bound)}
    nodes = [
        start(
            *("--nnodes=2", f"--node-rank={host}", f"--master-addr={socket.gethostbyname('host0')}"),
            *["--headless"] * host,
            executor="mp",
            on_host=f"host{host}",
            VLLM_CPU_OMP_THREADS_BIND=lists[host],
            VLLM_HOST_IP=socket.gethostbyname(f"host{host}"),
        )
        for host in range(2)
    ]
    return {"vLLM": nodes[0], "Oarlock": start(OARLOCK_HOSTS=hosts(each), **free)}


def generate(server, clients, count):
    """The tokens a second, and the texts."""
    with ThreadPoolExecutor(clients) as pool:
        began = time.perf_counter()
        texts = list(pool.map(lambda prompt: server.tokens(prompt, count), PROMPTS[:clients]))
        rate = clients * count / (time.perf_counter() - began)
    assert all(len(text) == count for text in texts)
    return rate, texts


def summary(values, digits):
    return f"{statistics.median(values):.{digits}f} ({min(values):.{digits}f} to {max(values):.{digits}f})"


def compare(layout, options):
    with contextlib.ExitStack() as stack:
        servers = start_servers(layout, options, stack)
        rates, texts = {key: [] for key in itertools.product((1, 8), servers)}, {}
        for clients, name in rates:
            generate(servers[name].ready(), clients, 8)
        for turn in range(options.rounds):
            for name in list(servers)[:: (-1) ** turn]:
                time.sleep(REST_S)
                for clients in 8, 1:
                    rate, texts[name] = generate(servers[name], clients, options.tokens)
                    rates[clients, name].append(rate)
    for (clients, name), found in rates.items():
        ratios = [mine / theirs for mine, theirs in zip(found, rates[clients, "vLLM"], strict=True)]
        print(f"{layout}, {clients} at once, {name}: {summary(found, 0)}, over vLLM {summary(ratios, 2)}")
    alike = [name for name in texts if texts[name] == texts["vLLM"]]
    print(f"{layout}: one client gets the same tokens from {', '.join(alike)}")


def longest_pause_s(server, pid, fault, count):
    """Between any two tokens of eight requests."""

    def arrivals(prompt):
        for index, _ in enumerate(server.stream(prompt, count)):
            if index == count // 2 and prompt is PROMPTS[0]:
                os.kill(pid, fault)
            yield time.perf_counter()

    with ThreadPoolExecutor(len(PROMPTS)) as pool:
        times = list(pool.map(list, map(arrivals, PROMPTS)))
    assert all(len(each) == count for each in times)
    return max(after - before for each in times for before, after in itertools.pairwise(each))


def pauses(standby, options):
    env = {"OARLOCK_HOSTS": hosts(options.workers // 2), "OMP_NUM_THREADS": str(options.threads)}
    flags = ["--enforce-eager"] * (not options.compiled)
    with Server(options.model, options.workers, *flags, OARLOCK_VLLM_STANDBY=str(standby), **env) as server:
        for fault in signal.SIGKILL, signal.SIGSTOP:
            found = []
            for turn in range(3):
                pid = server.ready().sessions(1 + standby)[0][turn % options.workers]
                found.append(longest_pause_s(server, pid, fault, options.tokens))
                server.wait_for(lambda pid=pid: not psutil.pid_exists(pid))
            print(f"{fault.name} with {standby} standby: a pause of {summary(found, 2)} s")


if __name__ == "__main__":
    cases = "one-host", "two-hosts", "standby", "restart"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--model", default=GPT2)
    parser.add_argument("--compiled", action="store_true")
    for name, default in {"workers": 2, "threads": 1, "rounds": 7, "tokens": 64}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    for case in options.cases:
        if "host" in case:
            compare(case, options)
        else:
            pauses(int(case == "standby"), options)
