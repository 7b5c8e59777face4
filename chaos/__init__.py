"""Injects faults into real sessions, records what every client saw, and checks that against the promises.

It uses only the public API, signals and its own proxy. docs/chaos.md says how to run it.

- Choosing a run: `plan.py` and `planted_bugs.py`.
- The program under test: `controller.py`, `remote.py`, `traffic.py`, `worker.py` and `hangs.py`. `work.py`
  has its inputs and the right answers.
- Injecting faults: `conductor.py`, `faults.py`, `proxy.py`, `cluster.py`, `processes.py` and `site/`.
- Judging: `record.py`, `checks/` and `sweep.py`.
- Updates of a supervisor's replicas: `updates.py`, `update_client.py` and `checks/updates.py`.
"""
