"""A real `vllm serve`, and a client of it."""

import contextlib
import itertools
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

import openai
import psutil

OARLOCK = "oarlock.vllm.Executor"
TIMEOUT_S = 900
_OWN_MEMORY = "unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"
"""vLLM takes processes that share /dev/shm for one host's."""
_ports = itertools.count(8000)

if "BENCH_ROOT_PID" not in os.environ:
    raise RuntimeError(
        "vLLM would listen on this machine's own network: use `make vllm` or `make bench-vllm`"
    )


def hosts(slots):
    """The setting for at most that many workers on each of the rack's hosts."""
    return ",".join(f"{each} slots={slots}" for each in os.environ["OARLOCK_HOSTS"].split(","))


class Server:
    def __init__(self, model, workers, *flags, executor=OARLOCK, on_host=None, **env):
        """Returns at once, so that several can start together. Workers are local unless `env` has hosts."""
        address, port = on_host or "127.0.0.1", next(_ports)
        self.model, self.url = model, f"http://{address}:{port}"
        self.client = openai.OpenAI(base_url=f"{self.url}/v1", api_key="-", max_retries=0, timeout=TIMEOUT_S)
        self._log = tempfile.NamedTemporaryFile(prefix="vllm-", suffix=".log")  # noqa: SIM115
        command = [*os.environ[f"BENCH_ENTER_{on_host}"].split(), *_OWN_MEMORY] if on_host else []
        command += [
            Path(sys.executable).with_name("vllm"),
            "serve",
            model,
            "--host",
            address,
            f"--port={port}",
        ]
        command += [f"--tensor-parallel-size={workers}", f"--distributed-executor-backend={executor}", *flags]
        self.process = subprocess.Popen(
            command,
            env={**os.environ, "OARLOCK_HOSTS": "", **env},
            stdout=self._log,
            stderr=self._log,
            start_new_session=True,
        )

    def __enter__(self):
        return self

    def __exit__(self, kind, error, traceback):
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(30)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        if error:
            print(self.log, file=sys.stderr)
        self._log.close()

    @property
    def log(self):
        return Path(self._log.name).read_text(errors="replace")

    def health(self):
        try:
            with urllib.request.urlopen(f"{self.url}/health", timeout=60) as response:
                return response.status
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None

    def wait_for(self, condition):
        deadline = time.monotonic() + TIMEOUT_S
        while not (result := condition()):
            assert self.process.poll() is None and time.monotonic() < deadline, self.log[-8000:]
            time.sleep(0.02)
        return result

    def ready(self):
        self.wait_for(lambda: self.health() == 200)
        return self

    def sessions(self, count):
        """Waits for that many warmed sessions, and returns their workers' pids. The first one serves."""

        def living():
            lines = re.findall("Workers are ready in generation (.*?): (.*)", self.log)
            logged = {name: list(map(int, re.findall(r"pid (\d+)", line))) for name, line in lines}
            found = {name: pids for name, pids in logged.items() if all(map(psutil.pid_exists, pids))}
            return len(found) == count and found

        found = self.wait_for(living)
        self.tokens("Who serves?", 1)
        return [found.pop(re.findall(r"Requests now run on generation (\S+)", self.log)[-1]), *found.values()]

    def loading_workers(self):
        """The pids of all that have begun to load the model."""
        return list(map(int, re.findall(r"pid=(\d+)\).* Starting to load model", self.log)))

    def stream(self, prompt, count, **sampling):
        """Yields each token's id."""
        options = {"ignore_eos": True, "return_token_ids": True, "temperature": 0, **sampling}
        with self.client.completions.create(
            model=self.model, prompt=prompt, max_tokens=count, stream=True, extra_body=options
        ) as chunks:
            for chunk in chunks:
                yield from chunk.choices[0].token_ids

    def tokens(self, prompt, count, **sampling):
        return list(self.stream(prompt, count, **sampling))
