import pytest

import oarlock
from tests.saved.agents import Agents
from tests.support.sessions import run


@pytest.fixture
def agents(patient_placement):
    with Agents() as started:
        yield started


@pytest.fixture(scope="module")
def host():
    with oarlock.local_fleet(1, 1) as fleet:
        yield fleet.hosts[0]


@pytest.fixture
def run_file(tmp_path):
    """As `run`, for a script whose source can be read."""

    def run_file(program, *arguments):
        (script := tmp_path / "script.py").write_text(program)
        return run(f"import runpy; runpy.run_path({str(script)!r}, run_name='__main__')", *arguments)

    return run_file
