"""Times a checkpoint's way from the controller to empty hosts, and then to a spare when one host is lost.

    python benchmarks/first_load.py [--gib 8] [--shape model] [--cold] [--gbit 10] [--hosts 4] [--cores 5]

It runs on a rack, with four workers a host, and only the controller can read the files. Beside each time go
the link's for as many bytes, and a timeline of the link's use in percent. Every worker's bytes are checked.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from rack import INTERFACE, Rack
from xxhash import xxh3_64_intdigest

import oarlock
from oarlock.bench.bare_tcp import to_last_worker_gb_per_s

SLOTS, FILES, PRIVATE = 4, 8, "/mnt"
LAYERS = {
    "rows": {"all.0": (16384, 16384)},
    "model": {"qkv.0": (6144, 4096), "out.1": (4096, 4096), "up.0": (28672, 4096), "down.1": (4096, 14336)},
    "experts": {f"{n}.{end}": (2048, 768)[:: 1 - 2 * int(end)] for n in range(64) for end in "01"},
}
"""The last character of a name is the axis of its cut. All but the first also have a small vector a layer."""
RULE = {"*.0": 0, "*.1": 1}


def digest(arrays):
    return sum(xxh3_64_intdigest(np.ascontiguousarray(each)) for each in arrays)


def write_file(path, shapes, seed, workers):
    """Returns each rank's digest."""
    header, at, digests = {}, 0, [0] * workers
    for name, shape in shapes.items():
        header[name] = {
            "dtype": "U16",
            "shape": shape,
            "data_offsets": [at, at := at + 2 * int(np.prod(shape))],
        }
    base = np.random.default_rng(seed).integers(1, 1 << 15, max(map(np.prod, shapes.values())), np.uint16)
    with path.open("wb") as file:
        file.write(struct.pack("<Q", len(text := json.dumps(header).encode())) + text)
        for name, shape in shapes.items():
            file.write(tensor := base[: np.prod(shape)].reshape(shape))
            parts = np.split(tensor, workers, int(name[-1])) if name[-1] in "01" else [tensor] * workers
            digests = [total + digest([part]) for total, part in zip(digests, parts, strict=True)]
            base[: tensor.size] += 1
        os.fsync(file.fileno())
    return digests


def write(folder, shape, size_bytes, workers):
    layer = LAYERS[shape] | ({} if shape == "rows" else {"norm": (4096,)})
    count = max(round(size_bytes / sum(2 * np.prod(each) for each in layer.values())), 1)
    files = {
        f"model-{at + 1:05}-of-{min(FILES, count):05}.safetensors": {
            f"w{n:03}.{name}": each for n in range(count)[at::FILES] for name, each in layer.items()
        }
        for at in range(min(FILES, count))
    }
    folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(FILES) as pool:
        jobs = [pool.submit(write_file, folder / f, files[f], at, workers) for at, f in enumerate(files)]
    index = {"weight_map": {name: file for file, shapes in files.items() for name in shapes}}
    (folder / "model.safetensors.index.json").write_text(json.dumps(index))
    (folder / "digests").write_text(json.dumps([*map(sum, zip(*(j.result() for j in jobs), strict=True))]))


def sent_bytes():
    line = next(each for each in Path("/proc/net/dev").read_text().splitlines() if f"{INTERFACE}:" in each)
    return int(line.partition(":")[2].split()[8])


@contextlib.contextmanager
def timeline(name, size_bytes, link_bytes_s):
    def sample():
        while not is_over.wait(0.25):
            samples.append((time.perf_counter(), sent_bytes()))

    is_over, samples, cpu_s = threading.Event(), [(time.perf_counter(), sent_bytes())], time.process_time()
    threading.Thread(target=sample, daemon=True).start()
    yield
    is_over.set()
    took_s, limit_s = time.perf_counter() - samples[0][0], size_bytes / link_bytes_s
    cores = (time.process_time() - cpu_s) / took_s
    pairs = itertools.pairwise(samples)
    use = (round(100 * (b[1] - a[1]) / (b[0] - a[0]) / link_bytes_s) for a, b in pairs)
    print(f"{name}: {took_s:.2f} s, link {limit_s:.2f}, {took_s / limit_s:.2f}x, {cores:.1f} cores;", *use)


def cache(files, is_cold):
    for path in files:
        with path.open("rb", buffering=0) as file:
            if is_cold:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            while not is_cold and file.read(1 << 20):
                pass


def end_host(network):
    """Kills what runs in that network namespace, which is one of the rack's."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(process / "ns/net") == network:
                os.kill(int(process.name), signal.SIGKILL)


def measure(folder, hosts, is_cold, gbit):
    files, expected = [*folder.glob("*.safetensors")], json.loads((folder / "digests").read_text())
    size_bytes, networks = sum(each.stat().st_size for each in files), []
    listed = oarlock.hosts_from_env()
    with oarlock.Session(1, hosts=listed) as session:
        link_bytes_s = 1e9 * to_last_worker_gb_per_s(session)
    print(f"bare TCP: {link_bytes_s / 1e9:.2f} GB/s")
    link_bytes_s = gbit * 1e9 / 8 or link_bytes_s

    def set_up(session):
        cache(files, is_cold)
        name, share = ("reload", 1 / hosts) if networks else ("first", 1)
        with session.busy(600):
            with timeline(name, size_bytes * share, link_bytes_s):
                weights = session.load_checkpoint(PRIVATE, RULE)
                session.sync()
            assert session.call(lambda each: digest(each.values()), weights).gather() == expected
        networks.append(session.on(hosts * SLOTS - 1).call(os.readlink, "/proc/self/ns/net").get())

    with oarlock.Supervisor(set_up, hosts * SLOTS, hosts=listed) as supervisor:
        with supervisor.use():
            end_host(networks[0])
        while len(networks) < 2:
            with supervisor.use():
                time.sleep(0.05)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"gib": 8.0, "gbit": 10.0, "hosts": 4, "cores": 5}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--shape", choices=LAYERS, default="model")
    parser.add_argument("--cold", action="store_true", help="Drops the files from the page cache first.")
    parser.add_argument("--folder", default="/var/tmp/oarlock-first-load", help="Keeps the checkpoints.")
    parser.add_argument("--only-write", action="store_true")
    options = parser.parse_args()
    folder = Path(options.folder, f"{options.shape}-{options.gib}-{options.hosts}")
    if not (folder / "digests").exists():
        write(folder, options.shape, options.gib * 2**30, options.hosts * SLOTS)
    if options.only_write:
        return None
    if "OARLOCK_HOSTS" not in os.environ:
        rack = Rack(options.hosts + 1, options.cores, SLOTS, options.gbit, "tls")
        return subprocess.call([*rack.prefix(), "unshare", "--mount", sys.executable, *sys.argv])
    subprocess.run(["mount", "--bind", folder, PRIVATE], check=True)
    return measure(folder, options.hosts, options.cold, options.gbit)


if __name__ == "__main__":
    sys.exit(main())
