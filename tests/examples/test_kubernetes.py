"""The Kubernetes example's own commands, environment and probes, run as its user. Only the ports differ."""

import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest
import yaml

import oarlock
from tests.host.test_environments import permitted
from tests.support import sessions as rig
from tests.support.fleet import agent, cli, hosts_of, leased
from tests.support.processes import until

MANIFEST = Path(__file__).parents[2] / "examples/deploy/kubernetes.yaml"
POD = list(yaml.safe_load_all(MANIFEST.read_text()))[-1]["spec"]["template"]["spec"]
[CONTAINER] = POD["containers"]
COMMAND = [each.replace("$(DOMAIN)", "node-1.example") for each in CONTAINER["command"]]


def probe(address, kind):
    client = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with client.open(f"http://{address}{CONTAINER[f'{kind}Probe']['httpGet']['path']}", None, 60) as page:
            return page.status
    except urllib.error.HTTPError as error:
        return error.code


def test_the_pods_user_is_not_root_and_may_read_the_key_that_root_owns():
    security, [secret] = (
        POD["securityContext"],
        [each["secret"] for each in POD["volumes"] if "secret" in each],
    )
    assert security["runAsUser"] and security["fsGroup"]
    assert secret["defaultMode"] == 0o440


def test_a_pod_is_empty_before_it_stops_and_its_request_is_not_cut_short(tmp_path):
    user = permitted("unshare", f"--map-user={POD['securityContext']['runAsUser']}")
    values = {each["name"]: each["value"] for each in CONTAINER["env"] if "value" in each}
    env = rig.environment(**values | {"HOME": tmp_path, "OARLOCK_TLS": None})

    def in_pod(*command):
        return rig.Program(*user, sys.executable, "-m", *command, env=env, cwd=tmp_path)

    failures, hook = [], CONTAINER["lifecycle"]["preStop"]["exec"]["command"]
    assert float(hook[hook.index("--timeout") + 1]) < POD["terminationGracePeriodSeconds"]
    with (
        in_pod(*COMMAND, "--listen=127.0.0.1:0", "--http=127.0.0.1:0") as pod,
        agent("--slots=2") as spare,
    ):
        host, http = pod.line().split()[-1], pod.line().split()[-1]
        assert [probe(http, kind) for kind in ("startup", "liveness", "readiness")] == [200] * 3
        cli("drain", spare.host, check=True)
        options = {"hosts": [host, spare.host], "on_failure": failures.append, "retire_timeout_s": 600}
        with oarlock.Supervisor(lambda session: session, 2, placement_timeout_s=60, **options) as supervisor:
            with supervisor.use() as session:
                assert hosts_of(session) == [host] * 2
                cli("drain", spare.host, "--undo", check=True)
                stopping = in_pod(*(host if each == "127.0.0.1" else each for each in hook))
                until(lambda: not supervisor.is_serving(session))
                assert (probe(http, "liveness"), probe(http, "readiness")) == (200, 503)
                assert session.call(oarlock.rank).gather() == [0, 1]
                assert stopping.process.poll() is None
            with stopping:
                stopping.output()
            assert leased([host]) == [0]
            pod.process.terminate()
            assert pod.finish()[0] == 0
            with supervisor.use() as session:
                assert (hosts_of(session), session.call(oarlock.rank).gather()) == ([spare.host] * 2, [0, 1])
    assert failures == []
    with in_pod(*COMMAND, "--listen=127.0.0.1:0", "--http=127.0.0.1:0") as pod:
        host, http = pod.line().split()[-1], pod.line().split()[-1]
        assert probe(http, "readiness") == 503
        *shell, script = CONTAINER["lifecycle"]["postStart"]["exec"]["command"]
        script = script.replace("oarlock drain 127.0.0.1", f"{sys.executable} -m oarlock drain {host}")
        with rig.Program(*user, *shell, script, env=env) as starting:
            starting.output()
        assert probe(http, "readiness") == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unprivileged pod cannot make cgroups")
def test_a_worker_is_outside_the_cgroup_that_dies_with_its_agent():
    """The kubelet has the kernel kill a container's whole cgroup when one process runs out of memory."""
    with agent("--slots=1") as host, oarlock.Session(1, hosts=[host.host]) as session:
        pids = host.pid, session.members[0].pid
        assert len({Path(f"/proc/{pid}/cgroup").read_text() for pid in pids}) == 2
