"""A library that records its subclasses has the same record on workers as on the controller."""

import importlib
import sys
import textwrap

import pytest

import oarlock
from tests.codec.scripts import run

LIBRARY = """
    import collections, types, weakref
    TABLE, PAIRS, NESTED, MAPPED = {{}}, [], {{}}, collections.UserDict()
    class Catalog:
        def __init__(self): self._entries = {{}}
        def add(self, key, cls): self._entries[key] = cls
    catalog = Catalog()
    QUEUE, TAGS, SPACE = collections.deque(), weakref.WeakKeyDictionary(), types.SimpleNamespace()
    class Slotted:
        __slots__ = "table",
    (slotted := Slotted()).table = {{}}
    def closed(table): return lambda key=None, cls=None: table.update({{key: cls}}) if key else table
    in_a_cell = closed({{}})
    def in_a_default(key=None, cls=None, table={{}}): return table.update({{key: cls}}) if key else table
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
        everywhere |= dict(QUEUE) | {{tag: cls for cls, tag in TAGS.items()}} | vars(SPACE) | slotted.table
        everywhere |= in_a_cell() | in_a_default()
        for holder in (vars(Codec), globals()):
            everywhere |= {{key: holder[key] for key in ("plain", "packed") if key in holder}}
        return {{key: name_in(entry) for key, entry in everywhere.items()}}
    def name_in(entry):
        if isinstance(entry, set): return '+'.join(sorted(map(name_in, entry)))
        if isinstance(entry, weakref.ref): return name_in(entry())
        if isinstance(entry, str): return entry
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
    "in a set for each key": ("pass", "TABLE.setdefault(tag, set()).add(cls)"),
    "in a deque": ("pass", "QUEUE.append((tag, cls))"),
    "with the class as its key": ("pass", "TAGS[cls] = tag"),
    "by its name": ("pass", "TABLE[tag] = cls.__name__"),
    "weakly": ("pass", "TABLE[tag] = weakref.ref(cls)"),
    "as an attribute of the base": ("pass", "setattr(Codec, tag, cls)"),
    "as an attribute of an object": ("pass", "setattr(SPACE, tag, cls)"),
    "as a global": ("pass", "globals()[tag] = cls"),
    "behind getattr": ("pass", "getattr(cls, 'known')[tag] = cls"),
    "in a slot": ("pass", "slotted.table[tag] = cls"),
    "in a cell": ("pass", "in_a_cell(tag, cls)"),
    "in a default": ("pass", "in_a_default(tag, cls)"),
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


def test_what_a_library_has_noted_of_its_own_work_stays_in_each_process(tmp_path, monkeypatch):
    source = """
        import collections, os
        READY, WAITING, USES, OWNERS, default = set(), collections.deque(), {}, {}, None
        class Codec:
            chosen, stages = None, {"new": set(), "ready": set()}
            def __init_subclass__(cls, at_once=False):
                Codec.latest, OWNERS[cls] = cls, os.getpid()
                Codec.stages["new"].add(cls)
                prepare(cls) if at_once else WAITING.append(cls)
        def prepare(cls): READY.add(WAITING.pop()), USES.update({cls: 1})
        def noted(): return len(READY), len(WAITING), len(USES), default or Codec.chosen
    """
    (tmp_path / "noting_library.py").write_text(textwrap.dedent(source))
    monkeypatch.syspath_prepend(tmp_path)
    try:
        library = importlib.import_module("noting_library")
        packed = run("class Packed(library.Codec): pass", library=library)["Packed"]
        library.default = library.Codec.chosen = packed
        library.prepare(packed)
        library.Codec.stages["ready"].add(library.Codec.stages["new"].pop())
        with oarlock.Session(1) as session:
            session.send(packed)
            assert session.call(library.noted).get() == (0, 1, 0, None)
            assert session.call(lambda: library.OWNERS[packed]).get() == session.members[0].pid
            assert session.call(lambda: library.Codec.stages).get() == {"new": {packed}, "ready": set()}
    finally:
        del sys.modules["noting_library"]
