"""The least program that starts workers and hears from each. It imports only what its system needs."""

import json
import sys
import time

spec = json.loads(sys.argv[1])


def report(ranks):
    elapsed_s = time.monotonic() - spec["launched"]
    if ranks != list(range(spec["workers"])):
        raise RuntimeError(f"the workers answered {ranks}")
    print(json.dumps({"from_nothing_s": elapsed_s}), flush=True)


def on_oarlock():
    import oarlock

    with oarlock.Session(spec["workers"]) as session:
        report(session.call(oarlock.rank).gather())


def on_mpi():
    from mpi4py import MPI

    if ranks := MPI.COMM_WORLD.gather(MPI.COMM_WORLD.rank - 1):
        report(ranks[1:])


def on_gloo():
    from on_gloo import launch

    def answer(link):
        if ranks := link.gather(link.rank):
            report(ranks[1:])

    launch(spec["workers"], answer)


{"on_oarlock": on_oarlock, "on_mpi": on_mpi, "on_gloo": on_gloo}[spec["program"]]()
