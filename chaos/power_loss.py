"""Checks saved values against a real loss of power. Run it on a machine that keeps its own.

    python chaos/power_loss.py save --hosts a,b,c > handles.txt     # Cut the hosts' power while this runs.
    python chaos/power_loss.py verify --hosts a,b,c < handles.txt   # Once their agents have started again.

`save` prints a line for each save and release as soon as it is confirmed, and ends at the first fault. Either
exits with status 1 if it has proved nothing, and `verify` also if a value is lost, wrong or back again.
"""

import argparse
import contextlib
import itertools
import pickle
import random
import sys
import time
from collections import Counter, deque

import numpy as np

import oarlock

SIZES_BYTES, WEIGHTS = (1 << 10, 200 << 10, 3 << 20, 40 << 20), (8, 8, 3, 1)
AT_ONCE, TTL_S, PATIENCE_S = 4, 86_400, 120


def noise(seed, size_bytes, rank=None):
    return np.random.default_rng([seed, oarlock.rank() if rank is None else rank]).bytes(size_bytes)


def save(session, options):
    """Releases some at random, and so stays under `--mib`."""
    chance, under_way, kept, overdue_s = random.Random(), deque(), [], time.monotonic() + options.seconds
    for count in itertools.count():
        seed, (size_bytes,) = chance.getrandbits(62), chance.choices(SIZES_BYTES, WEIGHTS)
        try:
            future = session.save(session.call(noise, seed, size_bytes), options.copies, ttl_s=TTL_S)
            under_way.append((seed, size_bytes, future))
            if len(under_way) == AT_ONCE:
                seed, size_bytes, future = under_way.popleft()
                kept.append((seed, saved := future.result(PATIENCE_S)))
                print("saved", seed, size_bytes, pickle.dumps(saved).hex(), flush=True)
            while kept and (
                chance.random() < 0.2 or sum(each.size_bytes for _, each in kept) > options.mib << 20
            ):
                seed, saved = kept.pop(chance.randrange(len(kept)))
                print("releasing", seed, flush=True)
                if saved.release().result(PATIENCE_S):
                    print("released", seed, flush=True)
        except (oarlock.OarlockError, TimeoutError) as error:
            print(f"after {count} saves: {error!r}", file=sys.stderr)
            return count > AT_ONCE
        if time.monotonic() > overdue_s:
            return count > AT_ONCE


def judge(session, seed, size_bytes, saved, state):
    try:
        parts = session.restore(saved).gather(PATIENCE_S)
    except oarlock.Unavailable as error:
        if state == "saved":
            print(seed, error, file=sys.stderr)
        return "LOST" if state == "saved" else f"{state}, and gone"
    if parts != [noise(seed, size_bytes, rank) for rank in saved.ranks]:
        return "WRONG"
    return "BACK AGAIN" if state == "released" else f"{state}, and whole"


def verify(session, _options):
    values, states = {}, {}
    for state, seed, *rest in map(str.split, sys.stdin):
        states[int(seed)] = state
        if rest:
            values[int(seed)] = int(rest[0]), pickle.loads(bytes.fromhex(rest[1]))
    verdicts = Counter(judge(session, seed, *value, states[seed]) for seed, value in values.items())
    for verdict, count in sorted(verdicts.items()):
        print(f"{count:6} {verdict}")
    return bool(verdicts) and not any(map(str.isupper, verdicts))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mode", choices=["save", "verify"])
    parser.add_argument("--hosts", help="Between commas. Default: OARLOCK_HOSTS.")
    parser.add_argument("--workers", type=int, default=2, help="The same for both modes.")
    parser.add_argument("--copies", type=int, default=2)
    parser.add_argument("--mib", type=int, default=400, help="The most that it keeps saved.")
    parser.add_argument("--seconds", type=float, default=300, help="The longest that it saves for.")
    options = parser.parse_args()
    hosts = options.hosts.split(",") if options.hosts else oarlock.hosts_from_env()
    session = oarlock.Session(options.workers, hosts=hosts, placement_timeout_s=PATIENCE_S)
    try:
        has_passed = {"save": save, "verify": verify}[options.mode](session, options)
    finally:
        with contextlib.suppress(oarlock.OarlockError):
            session.close()
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()
