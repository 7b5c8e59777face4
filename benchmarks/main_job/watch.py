"""Prints this machine's counters ten times a second, as lines of JSON for table.py, until it is stopped.

python benchmarks/main_job/watch.py 10.0.0.1:7420 eth0 > host1.jsonl
"""

import argparse
import json
import os
import time
from pathlib import Path

PERIOD_S = 0.1
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def reading(cores, interface):
    """Ticks of the cores that this process may use, and the interface's bytes."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    mine = [row[1:] for row in rows if row[0] in cores]
    ticks = {name: sum(int(row[index]) for row in mine) for index, name in enumerate(CPU_FIELDS)}
    words = Path("/proc/net/dev").read_text().split()
    link = words[words.index(f"{interface}:") + 1 :]
    return ticks | {"received": int(link[0]), "sent": int(link[8]), "at": time.time()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("name", help="this host's agent, as the controller names it, or `controller`")
    parser.add_argument("interface")
    args = parser.parse_args()
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    while True:
        print(json.dumps({"name": args.name} | reading(cores, args.interface)), flush=True)
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
