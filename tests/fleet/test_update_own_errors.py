"""An update whose task fails in the program's own code."""

import asyncio
import contextlib

import pytest

import oarlock


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only Oarlock's unread errors fail an update")
def test_an_update_fails_for_a_tasks_own_unread_error(tmp_path):
    def set_up(session):
        return {"session": session, "a": session.put(0), "b": session.put(0)}

    async def swap(model):
        model["a"] = model["session"].put(1)
        model["b"] = model["session"].put(int((tmp_path / "missing").read_text()))

    async def update(model):
        await asyncio.wait([asyncio.create_task(swap(model))])

    with oarlock.Supervisor(set_up, 1) as supervisor:
        with contextlib.suppress(FileNotFoundError):
            supervisor.update(update)
        with supervisor.use(timeout_s=60) as model:
            assert model["a"].get() == model["b"].get()
