"""Fixtures for the whole suite, and how it shares the machine under pytest-xdist."""

import contextlib
import os
import secrets
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from oarlock._controller.placement import connectors, fleet_view
from tests.support import sessions as rig
from tests.support.processes import adopt_orphans, descendants, reap, survivors
from tests.support.work import Gate

_HEAVY_BYTES = 16 << 30
_CORES = len(os.sched_getaffinity(0))


def pytest_addoption(parser):
    parser.addoption("--tls", metavar="FOLDER", help="Set OARLOCK_TLS. Tests that read the wire then fail.")


def pytest_configure(config):
    # The suite neither reads nor makes the user's own secret.
    os.environ["OARLOCK_TOKEN"] = secrets.token_hex(16)
    # Nor its agents' state.
    os.environ["XDG_STATE_HOME"] = states = tempfile.mkdtemp(prefix="oarlock-tests-")
    config.add_cleanup(lambda: shutil.rmtree(states, ignore_errors=True))
    os.environ.pop("OARLOCK_TLS", None)
    if folder := config.getoption("--tls", None):
        os.environ["OARLOCK_TLS"] = folder
    os.environ.pop("OARLOCK_PLAINTEXT", None)
    # Each new interpreter would otherwise spin a thread on every core while NumPy loads.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    # A shell starts background jobs with Ctrl-C ignored, and our children would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    adopt_orphans()
    with contextlib.suppress(ImportError):  # The conformance environment runs the docs' tests without it.
        from hypothesis import HealthCheck, settings

        # A busy machine is no failure. As with the other seeded tests, only OARLOCK_SEEDS brings new cases.
        is_fixed = "OARLOCK_SEEDS" not in os.environ
        slow = [HealthCheck.too_slow]
        settings.register_profile("oarlock", deadline=None, suppress_health_check=slow, derandomize=is_fixed)
        settings.load_profile("oarlock")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    """More than one a core on a small machine, because the long tests mostly sleep."""
    return min(4 + _CORES // 2, 20)


def _memory_bytes():
    size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with contextlib.suppress(OSError, ValueError):
        size = min(size, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    return size


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Starts the long tests first, and queues the heavy ones in as many groups as the machine can bear."""
    items.sort(key=lambda item: not item.get_closest_marker("long"))
    groups = max(1, min(_CORES // 8, _memory_bytes() // _HEAVY_BYTES))
    for index, item in enumerate(item for item in items if item.get_closest_marker("heavy")):
        item.add_marker(pytest.mark.xdist_group(f"heavy{index % groups}"))


@pytest.fixture(autouse=True)
def state_home():
    """An agent must not find what another test's left at its address."""
    outer = os.environ["XDG_STATE_HOME"]
    os.environ["XDG_STATE_HOME"] = own = f"{outer}/{secrets.token_hex(4)}"
    yield Path(own)
    os.environ["XDG_STATE_HOME"] = outer
    shutil.rmtree(own, ignore_errors=True)


def _forget_new_hosts():
    """Ports come from a pool of 7,000, so an agent often has the address of one that an earlier test met."""
    before = [(memory, {*memory}) for memory in (connectors.last_agents, connectors.last_domains)]
    yield
    for memory, known in before:
        for host in {*memory} - known:
            del memory[host]
    fleet_view._views.clear()


hosts_of_a_test = pytest.fixture(_forget_new_hosts, autouse=True, name="hosts_of_a_test")
hosts_of_a_module = pytest.fixture(_forget_new_hosts, autouse=True, name="hosts_of_a_module", scope="module")


@pytest.fixture(autouse=True)
def no_process_is_leaked(state_home):
    """Fails a test that leaves a process behind. Those of wider fixtures were there before, and may stay."""
    before = {process.pid for process in descendants()}

    def new():
        found = [process for process in descendants() if process.pid not in before]
        # An agent that stays keeps the templates that it made for the test, and its folder's keeper.
        helpers = [each for each in found if "templ" in each.name or each.name == "oarlock-disk"]
        return [each for each in found if not (each in helpers and each.parent_pid in before)]

    yield
    leaked = survivors(new, 10)
    for process in leaked:
        process.kill()
    survivors(new, 10)
    reap(new())
    assert not leaked, f"left running: {leaked}"


@pytest.fixture(params=rig.LAYOUTS)
def layout(request):
    return request.param


@pytest.fixture
def errors():
    """What the `session` fixture's `on_error` has been given."""
    return []


@pytest.fixture
def session(layout, errors):
    """Four workers, once in each layout."""
    with rig.open_session(4, layout, on_error=errors.append) as opened:
        yield opened


@pytest.fixture
def local(errors):
    """Four workers with default settings, for behaviour that no transport touches."""
    with rig.open_session(4, "auto", on_error=errors.append) as opened:
        yield opened


@pytest.fixture
def gate(tmp_path):
    return Gate(tmp_path / "gate")


@pytest.fixture
def patient_placement(monkeypatch):
    """For tests that count on which hosts are chosen. A host that is 0.1 s late is otherwise passed over."""
    monkeypatch.setattr("oarlock._controller.placement.host_selection._QUIET_S", 10)


@pytest.fixture
def no_switch_on_silence():
    """For tests that silence nothing, and count on which session serves. A stall could cause a switch."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("oarlock.Session._is_suspect", lambda _: False)
        yield
