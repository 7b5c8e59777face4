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


@pytest.fixture
def library_of(tmp_path, monkeypatch):
    def load(source):
        (tmp_path / "staging_library.py").write_text(textwrap.dedent(source))
        return importlib.import_module("staging_library")

    monkeypatch.syspath_prepend(tmp_path)
    yield load
    del sys.modules["staging_library"]


STAGES = {
    "lists of one dict": ("STAGES['new'].append(cls)", "due, STAGES['new'] = STAGES['new'], []"),
    "under a named key": ("STAGES.setdefault(NEW, []).append(cls)", "due = STAGES.pop(NEW, [])"),
    "a list": ("QUEUE.append(cls)", "due = QUEUE[:]; del QUEUE[:]"),
    "a slice": ("QUEUE.append(cls)", "due, QUEUE[:] = QUEUE[:], []"),
    "a list that is replaced": ("QUEUE.append(cls)", "global QUEUE; due, QUEUE = QUEUE, []"),
    "the base's list": ("cls.waiting.append(cls)", "due, Base.waiting = Base.waiting, []"),
    "a dict": ("BY_NAME[cls.__name__] = cls", "due = [*BY_NAME.values()]; BY_NAME.clear()"),
}
STAGING = """
    import os
    STAGES, QUEUE, BY_NAME, NEW, TAGS = {{"new": [], "ready": []}}, [], {{}}, "new", {{}}
    READY, prepared, is_serving = [], [], False
    class Base:
        waiting = []
        def __init_subclass__(cls, tag="plain"):
            TAGS[tag] = cls
            if is_serving: prepare(cls)
            else: {enter}
    def prepare(cls): READY.append(cls), STAGES["ready"].append(cls), prepared.append(os.getpid())
    def serve():
        global is_serving
        {take}
        is_serving = True
        for each in due: prepare(each)
        return len(READY), len(STAGES["ready"]), prepared == [os.getpid()], list(TAGS)
"""


@pytest.mark.parametrize("stage", STAGES)
def test_a_library_sets_up_on_workers_a_class_that_it_has_set_up_on_the_controller(stage, library_of):
    library = library_of(STAGING.format(enter=STAGES[stage][0], take=STAGES[stage][1]))
    own = run("class Own(library.Base, tag='own'): pass", library=library)["Own"]
    assert library.serve() == (1, 1, True, ["own"])
    with oarlock.Session(1) as session:
        session.send(own)
        assert session.call(library.serve).get() == (1, 1, True, ["own"])


def test_a_class_that_a_worker_has_set_up_at_once_is_not_set_up_again(library_of):
    library = library_of(STAGING.format(enter=STAGES["a list"][0], take=STAGES["a list"][1]))
    own = run("class Own(library.Base, tag='own'): pass", library=library)["Own"]
    with oarlock.Session(1) as session:
        session.send(library.serve)
        session.send(own)
        assert session.call(library.serve).get() == (1, 1, True, ["own"])


@pytest.mark.parametrize(
    ("enter", "take"),
    [
        ("TABLE.setdefault(cls.__module__, []).append(cls)", "due = TABLE.pop('__main__', [])"),
        pytest.param(
            "QUEUE.append((cls.order, cls))",
            "due = drain(QUEUE)",
            marks=pytest.mark.xfail(strict=True, reason="it looks like a registry"),
        ),
        pytest.param(
            "TABLE[cls] = 'new'",
            "due = [c for c in TABLE if TABLE[c] == 'new']; TABLE[due[0]] = 'ready'",
            marks=pytest.mark.xfail(strict=True, reason="it looks like a registry"),
        ),
        pytest.param(
            "TABLE[cls.order] = cls, False",
            "due = [] if TABLE[1][1] else [1]; TABLE[1] = TABLE[1][0], True",
            marks=pytest.mark.xfail(strict=True, reason="it looks like a registry"),
        ),
    ],
)
def test_a_hook_that_reads_no_keyword_or_method_keeps_its_own_record_of_work(enter, take, library_of):
    library = library_of(f"""
        TABLE, QUEUE = {{}}, []
        class Base:
            def __init_subclass__(cls, **keywords):
                super().__init_subclass__(**keywords)
                if cls.order: {enter}
        def drain(items): return [items.pop() for _ in items[:]]
        def serve():
            {take}
            return len(due)
    """)
    own = run("class Own(library.Base):\n order = 1\n def step(self): pass", library=library)["Own"]
    assert library.serve() == 1
    with oarlock.Session(1) as session:
        session.send(own)
        assert session.call(library.serve).get() == 1


@pytest.mark.parametrize(
    "hook",
    [
        "if not keywords.get('hidden'): ALL.append(cls)",
        "if 'step' in vars(cls): ALL.append(cls)",
        "(GROUPS['stepping'] if getattr(cls, 'step') else GROUPS['default']).append(cls)",
        "GROUPS['default' if cls.step is None else 'stepping'].append(cls)",
        "GROUPS['stepping' if any(map(callable, vars(cls).values())) else 'default'].append(cls)",
        "GROUPS[cls().group].append(cls)",
        "enter(cls, **keywords)",
        "GROUPS[scope].append(cls)",
        "GROUPS[keywords.pop('group', 'default')].append(cls)",
        "GROUPS[keywords.get('group') or 'default'].append(cls)",
    ],
)
def test_a_list_that_a_keyword_or_a_method_chooses_is_no_stage(hook, library_of):
    library = library_of(f"""
        ALL, GROUPS = [], {{"default": [], "stepping": []}}
        scope = "default"
        def enter(cls, hidden=False, group="default"): GROUPS[group].append(cls), hidden or ALL.append(cls)
        class Base:
            step, group = None, "default"
            def __init_subclass__(cls, **keywords):
                {hook}
    """)
    source = "class Own(library.Base, hidden=True, group='stepping'):\n def step(self): pass"
    library.scope = "stepping"
    source += "\n def __init__(self): self.group = 'stepping'"
    own = run(source, library=library)["Own"]
    with oarlock.Session(1) as session:
        session.send(own)
        assert session.call(lambda: (library.ALL, library.GROUPS)).get() == (library.ALL, library.GROUPS)


@pytest.mark.parametrize(
    "hook",
    [
        "SETS[kind or 'text'].add(cls)",
        "SETS['typed' if kind else 'untyped'].add(cls)",
        "for key in ('all', kind): SETS[key].add(cls)",
        "SETS['all'].add(cls), kind and SETS['image'].add(cls)",
    ],
)
def test_a_set_that_a_keyword_chooses_is_no_stage(hook, library_of):
    library = library_of(f"""
        import collections
        SETS = collections.defaultdict(set)
        class Base:
            def __init_subclass__(cls, kind=None):
                {hook}
        def listed(): return {{key: each for key, each in SETS.items() if each}}
        def images(found): found.extend(SETS["image"])
    """)
    own = run("class Own(library.Base, kind='image'): pass", library=library)["Own"]
    with oarlock.Session(1) as session:
        session.send(own)
        assert session.call(library.listed).get() == library.listed()


@pytest.mark.parametrize("kind", [set, list])
@pytest.mark.parametrize("keywords", ["", ", strict=False"])
def test_a_class_is_not_marked_as_ready_for_a_worker(kind, keywords, library_of):
    name, add = kind.__name__, "add" if kind is set else "append"
    library = library_of(f"""
        STATE = {{"seen": {name}(), "ready": {name}()}}
        class Base:
            def __init_subclass__(cls{keywords}): STATE["seen"].{add}(cls)
        def serve():
            due = [each for each in STATE["seen"] if each not in STATE["ready"]]
            for each in due: STATE["ready"].{add}(each)
            return len(due)
    """)
    own = run("class Own(library.Base): pass", library=library)["Own"]
    assert library.serve() == 1
    with oarlock.Session(1) as session:
        session.send(own)
        assert session.call(library.serve).get() == 1


def test_a_library_that_lists_its_new_subclasses_sets_each_up_on_workers(tmp_path, monkeypatch):
    (tmp_path / "staging.py").write_text(
        "stages = {'new': [], 'ready': []}\n"
        "class Base:\n"
        "    def __init_subclass__(cls):\n"
        "        stages['new'].append(cls)\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(sys.modules, "staging", library := importlib.import_module("staging"))

    class Own(library.Base):
        pass

    library.stages["ready"].append(library.stages["new"].pop())
    with oarlock.Session(1) as session:
        assert session.call(lambda: Own in library.stages["new"]).get()


def test_a_class_that_awaits_its_set_up_under_its_own_key_does_so_on_workers(tmp_path, monkeypatch):
    (tmp_path / "awaiting.py").write_text(
        "pending = {}\n"
        "class Base:\n"
        "    def __init_subclass__(cls, group='default'):\n"
        "        pending.setdefault(group, []).append(cls)\n"
        "def set_up(): return len(pending.pop('default', []))\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(sys.modules, "awaiting", library := importlib.import_module("awaiting"))

    class Own(library.Base):
        pass

    library.set_up()
    with oarlock.Session(1) as session:
        assert session.call(lambda _: library.set_up(), Own).get() == 1


@pytest.mark.parametrize(
    "entry",
    [
        "cls",
        pytest.param("[cls]", marks=pytest.mark.xfail(strict=True, reason="that list is not looked into")),
    ],
)
def test_a_subclass_is_registered_under_its_own_member_of_an_enum(entry, library_of):
    library = library_of(f"""
        import enum
        class Device(enum.Enum): CPU, GPU = 1, 2
        TABLE = {{}}
        class Base:
            def __init_subclass__(cls, device=Device.CPU): TABLE[device] = {entry}
        class Plain(Base): pass
    """)
    own = run("class Own(library.Base, device=library.Device.GPU): pass", library=library)["Own"]
    with oarlock.Session(1) as session:
        session.send(own)
        assert session.call(lambda: library.TABLE).get() == library.TABLE


@pytest.mark.parametrize(
    "hook",
    [
        "final and STEPS['final'].append(cls)",
        pytest.param(
            "STEPS['all'].append(cls), final and STEPS['final'].append(cls)",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a later stage"),
        ),
        pytest.param(
            "(ONE if final else OTHER).add(cls)",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a set looks like a note of work"
            ),
        ),
    ],
)
def test_a_class_is_in_the_list_that_its_keyword_chose_though_other_code_fills_it_too(hook, library_of):
    library = library_of(f"""
        STEPS, ONE, OTHER = {{"all": [], "final": []}}, set(), set()
        class Base:
            def __init_subclass__(cls, final=False):
                {hook}
        def add_final(step): STEPS["final"].append(step)
        def listed(): return STEPS, ONE, OTHER
    """)
    own = run("class Own(library.Base, final=True): pass", library=library)["Own"]
    with oarlock.Session(1) as session:
        session.send(own)
        assert session.call(library.listed).get() == library.listed()
