import pytest

from tests.saved.agents import Agents


@pytest.fixture
def agents(patient_placement):
    with Agents() as started:
        yield started
