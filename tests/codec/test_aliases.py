"""An object that is both in a class's data and a variable of a call."""

import pytest

import oarlock
from tests.codec.scripts import run


@pytest.fixture
def session():
    with oarlock.Session(1) as opened:
        yield opened


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a global is copied afresh, and class data once"
)
def test_a_dict_that_is_both_a_global_and_a_class_attribute_arrives_as_one(session):
    run(
        """
        TABLE = {}
        class Model:
            table = TABLE
        assert s.call(lambda: Model.table is TABLE).get()
        """,
        s=session,
    )
