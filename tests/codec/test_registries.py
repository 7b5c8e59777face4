"""A library that records its subclasses has the same record on workers as on the controller."""

import importlib
import sys
import textwrap

import pytest

import oarlock
from tests.codec.scripts import run

LIBRARY = """
    import collections
    TABLE, PAIRS, NESTED, MAPPED = {{}}, [], {{}}, collections.UserDict()
    class Catalog:
        def __init__(self): self._entries = {{}}
        def add(self, key, cls): self._entries[key] = cls
    catalog = Catalog()
    def enter(key, cls): catalog.add(key, cls)
    class Meta(type):
        def __init__(cls, *parts, **keywords): {in_metaclass}
    class Codec(metaclass=Meta):
        known, tags, _tag = {{}}, [], "none"
        def __init_subclass__(cls, tag="plain"): {in_hook}
    class Plain(Codec):
        tags, _tag = ["plain"], "plain"
        def tag(): return "plain"
    def listed():
        everywhere = TABLE | Codec.known | catalog._entries | dict(PAIRS)
        everywhere |= NESTED.get("in", {{}}) | MAPPED.data
        return {{key: name_in(entry) for key, entry in everywhere.items()}}
    def name_in(entry):
        if isinstance(entry, (list, tuple)): return name_in(entry[-1])
        return (entry if isinstance(entry, type) else type(entry)).__name__
"""
HOOKS = {
    "a list": ("pass", "PAIRS.extend((tag, cls) for tag in cls.tags)"),
    "a private name": ("PAIRS.append((cls._tag, cls))", "pass"),
    "a keyword": ("pass", "TABLE[tag] = cls"),
    "a keyword, in the base": ("pass", "cls.known[tag] = cls"),
    "in a list of pairs": ("pass", "PAIRS.append((tag, cls))"),
    "in an inner dict": ("pass", "NESTED.setdefault('in', {})[tag] = cls"),
    "in a list for each key": ("pass", "TABLE.setdefault(tag, []).append(cls)"),
    "in a tuple": ("pass", "TABLE[tag] = tag, cls"),
    "as an instance": ("pass", "TABLE[tag] = cls()"),
    "in a UserDict": ("pass", "MAPPED[tag] = cls"),
    "a method, through a helper": ("pass", "enter(cls.tag(), cls)"),
    "a method, in a metaclass": ("hasattr(cls, 'tag') and TABLE.update({cls.tag(): cls})", "pass"),
}


@pytest.mark.parametrize("key", HOOKS)
def test_a_subclass_is_registered_under_its_own_key_and_leaves_its_parents(key, tmp_path, monkeypatch):
    source = textwrap.dedent(LIBRARY).format(in_metaclass=HOOKS[key][0], in_hook=HOOKS[key][1])
    (tmp_path / "listing_library.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    try:
        library = importlib.import_module("listing_library")
        script = run(
            """
            class Packed(library.Plain, tag="packed"):
                tags, _tag = ["packed"], "packed"
                def tag(): return "packed"
            """,
            library=library,
        )
        with oarlock.Session(1) as session:
            session.send(script["Packed"])
            listed = session.call(library.listed).get()
        assert listed == library.listed() and (listed["plain"], listed["packed"]) == ("Plain", "Packed")
    finally:
        del sys.modules["listing_library"]
