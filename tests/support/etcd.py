"""A real etcd on loopback."""

import contextlib
import importlib.util
import json
import shutil
import signal
import subprocess
import urllib.request

import pytest

from tests.support.fleet import kept_address, until

needs_etcd = pytest.mark.skipif(
    not (shutil.which("etcd") and importlib.util.find_spec("etcd3gw")),
    reason="etcd is not on the PATH: install Debian's etcd-server, or conda-forge's etcd",
)


class Cluster:
    def __init__(self, folder, clients, peers, options, context):
        self.clients, self.url, self.processes = clients, "etcd://" + ",".join(clients), {}
        self._folder, self._peers, self._options, self._context = folder, peers, options, context
        self._scheme = "https" if context else "http"

    def start(self, index):
        client, peer = f"{self._scheme}://{self.clients[index]}", f"http://{self._peers[index]}"
        everybody = ",".join(f"m{at}=http://{each}" for at, each in enumerate(self._peers))
        command = [
            *("etcd", "--name", f"m{index}", "--data-dir", self._folder / f"m{index}"),
            *("--listen-client-urls", client, "--advertise-client-urls", client),
            *("--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer),
            *("--initial-cluster", everybody, *self._options),
        ]
        with open(self._folder / f"m{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, index):
        (process := self.processes.pop(index)).send_signal(signal.SIGKILL)
        process.wait()

    def ask(self, path, index=0, **request):
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self._context)
        url = f"{self._scheme}://{self.clients[index]}/v3/{path}"
        with urllib.request.build_opener(*handlers).open(url, json.dumps(request).encode(), 30) as answer:
            return json.load(answer)

    def leader(self):
        """Waits until every member that runs can serve."""

        def look():
            with contextlib.suppress(OSError):
                for index in self.processes:
                    self.ask("kv/range", index, key="AA==")
                statuses = {index: self.ask("maintenance/status", index) for index in self.processes}
                return [
                    i for i, each in statuses.items() if each.get("leader") == each["header"]["member_id"]
                ]

        return until(look, 120)[0]


@contextlib.contextmanager
def cluster(folder, members=3, options=(), context=None):
    folder.mkdir(exist_ok=True)
    with contextlib.ExitStack() as stack:
        clients, peers = ([stack.enter_context(kept_address()) for _ in range(members)] for _ in range(2))
        etcd = Cluster(folder, clients, peers, options, context)
        try:
            for index in range(members):
                etcd.start(index)
            etcd.leader()
            yield etcd
        finally:
            for index in [*etcd.processes]:
                etcd.kill(index)
            shutil.rmtree(folder)
