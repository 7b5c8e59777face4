"""The commands that make a value of the parts that a restore has brought. They run on workers."""

from __future__ import annotations

import contextlib
from collections.abc import Mapping
from typing import Any

from oarlock._codec import stored_format1
from oarlock._codec.identity import add_marker_uid, marker_uid
from oarlock._codec.names import load_module
from oarlock._codec.stored import Reader
from oarlock._collectives.context import current_health
from oarlock._controller.saved import cuts
from oarlock._controller.saved.routes import follow


def survey(*parts: memoryview | None) -> list[tuple[list[stored_format1.StoredClass], bool]]:
    return [stored_format1.survey(part, current_health().moved) for part in parts if part is not None]


def _reader(supplied: Mapping[Any, Any]) -> Reader:
    """`supplied` has the program's own classes and markers."""
    for uid, each in supplied.items():
        if type(each) is tuple:
            with contextlib.suppress(ModuleNotFoundError):  # Then nothing compares with it.
                each = follow(each, {each[0]: load_module(each[0])})
        if type(each) is object:
            marker_uid(each)  # It needs one of its own too.
            add_marker_uid(uid, each)
    return Reader(supplied, on_progress=current_health().moved)


def open_part(supplied: Mapping[Any, Any], part: memoryview) -> Any:
    return _reader(supplied).read(part)


def cut_anew(
    supplied: Mapping[Any, Any], number: int, layout: cuts.Layout, plan: cuts.Plan, *parts: memoryview | None
) -> Any:
    """`number` is the format. A worker that needs fewer parts than others gets None for the rest."""
    health = current_health()
    reader = _reader(supplied)._replace(keeps_apart=True)
    opened = list(map(reader.read, parts[: len(plan[0])]))
    if number == 1:
        value = cuts.join(layout, plan, *opened)
        cuts.check_format1(layout, opened[0], len(health.targets or range(health.size)))
        return value
    return cuts.around_new_slices(
        reader, opened[0][1], layout, plan, [reader.read(each) for each, _ in opened]
    )
