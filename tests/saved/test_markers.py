"""A bare `object()` that a script keeps is saved under a name that lasts, or the save is refused."""

import sys
import threading
import time
import types
import typing

import pytest

import oarlock
from oarlock._controller.saved import routes
from oarlock._controller.saved.client import holds_client
from oarlock._controller.saved.contents import Contents
from tests.support.sessions import run

PADDING, CAST, ENDS, KEYS = object(), typing.cast(int, object()), {"a": object()}, {object()}
START = """
import functools, pickle, sys, oarlock
from types import SimpleNamespace as Holder
host, chosen, *handle = sys.argv[1:]

class Words:
    def __init__(self): self.end = object()
"""
REFUSALS = """
with oarlock.Session(1, hosts=[host]) as session:
    for index in range(len(values())):
        print(session.save(session.put(values()[index])).exception(60))
"""
TWO_RUNS = """
with oarlock.Session(1, hosts=[host]) as session:
    if not handle:
        sys.exit(print(pickle.dumps(session.save(session.put(values())).result(60)).hex()))
    restored = session.restore(pickle.loads(bytes.fromhex(*handle))).get()
    print(*(old is new for old, new in zip(restored, values())))
"""


def test_a_marker_that_the_next_run_could_take_for_another_is_refused_at_the_save(host, run_file):
    program = """
app = Holder(kinds={name: Holder(last=object()) for name in "ab"})
app.first = app.second = app.kinds[chosen]
words_of = functools.cache(lambda name: Words())
words = words_of(chosen)
NAMES = {object(): name for name in "ab"}
key = next(each for each in NAMES if NAMES[each] == chosen)
phase = (lambda: {name: (lambda make=object: make())() for name in "ab"})()[chosen]
TABLE, KINDS, state = {}, {name: object() for name in "ab"}, object()
for name in ("c", chosen):
    latest = object()
    TABLE.update({name: [latest]})
ALL = [TABLE, object()]
state = KINDS[chosen]
values = lambda: [app.first.last, words.end, key, phase, latest, state]
"""
    told = run_file(START + program + REFUSALS, host, "a").splitlines()
    names = "app.kinds.a.last", "words.end", "NAMES.?", "phase", "latest", "state"
    for line, name in zip(told, names, strict=True):
        assert f"__main__.{name}" in line and "`NAME = object()`" in line


def test_a_marker_with_two_names_is_refused_with_no_source_to_read(host):
    program = "class Job: DONE = object()\nphase, values = Job.DONE, lambda: [Job.DONE]"
    assert "in __main__.phase and __main__.Job.DONE." in run(START + program + REFUSALS, host, "a")


def test_a_search_that_cannot_finish_refuses_only_what_needs_it(host, run_file):
    program = """
def make():
    class Kind: pass
    return Kind
def alone():
    class Alone: pass
    return Alone
TOKENS, PAD, words, kinds, Alone = [0] * 1_000_000, object(), Words(), [make(), make()], alone()
values = lambda: [words.end, kinds[0](), PAD, Alone(), object()]
"""
    told = run_file(START + program + REFUSALS, host, "a").splitlines()
    assert all("too much to search" in line for line in told[:2]) and told[2:] == ["None"] * 3


def test_the_next_run_finds_a_marker_where_its_source_makes_it(host, run_file, tmp_path):
    (tmp_path / "phases.py").write_text("a, b = object(), object()\nclass Inner: a, b = object(), object()")
    program = f"""
sys.path.append({str(tmp_path)!r})
import phases
phase, inner = getattr(phases, chosen), getattr(phases.Inner, chosen)
WIDE = [object() for _ in range(3000)]
words, slot, PAD = Words(), WIDE[ord(chosen)], object()
class Text: PAD = PAD
values = lambda: [phases.a, phases.Inner.a, WIDE[ord("a")], words.end, PAD, object()]
"""
    program = START + program + TWO_RUNS
    assert run_file(program, host, "b", run_file(program, host, "a").strip()) == "True " * 5 + "False\n"


def test_aliases_of_its_holder_do_not_give_a_value_another_class_of_its_name(host):
    program = """
def make():
    class Kind: pass
    return Holder(Kind=Kind)
app = Holder(kinds={name: make() for name in "ab"})
app.first = app.second = app.kinds[chosen]
values = lambda: [app.kinds["a"].Kind]
sys.excepthook = lambda kind, error, _: sys.exit(print(error))
"""
    program = START + program + TWO_RUNS
    handle = run(program, host, "a").strip()
    assert run(program, host, "a", handle) == "True\n"
    assert "none of that name, or several" in run(program, host, "b", handle)


def test_a_search_gives_up_on_a_scripts_data(monkeypatch):
    script, referents, entered = types.ModuleType("script"), routes._referents, []
    script.texts = [[0] * 1000 for _ in range(2000)]
    monkeypatch.setattr(routes, "_referents", lambda owner: entered.append(owner) or referents(owner))
    with pytest.raises(routes.TooMuchData):
        list(routes.places_of([id(entered)], {"script": script}))
    assert len(entered) < 500


def test_a_restore_is_refused_once_an_edit_has_parted_a_markers_names(host, run_file):
    program = START + "PAD = END = object()\nvalues = lambda: [PAD]\n"
    handle = run_file(program + TWO_RUNS, host, "a").strip()
    with pytest.raises(AssertionError, match=r"PAD and __main__\.END, and those now differ"):
        run_file(program + "END = object()" + TWO_RUNS, host, "a", handle)


def test_a_renewal_passes_saves_that_wait_for_their_searches(local, monkeypatch):
    def slowly(*arguments):
        renewals.append(kept.renew())
        time.sleep(0 if renewals[0].done() else 0.1)
        answered.append(renewals[0].done())
        return contents_of(*arguments)

    kept, renewals, answered = local.save(value := local.put(1)).result(60), [], []
    contents_of, all_are_taken = Contents.of, threading.Event()
    monkeypatch.setattr(Contents, "of", slowly)
    holds_client().soon(lambda: all_are_taken.wait(60))
    futures = [local.save(value) for _ in range(100)]
    local.call(int).get()
    all_are_taken.set()
    assert all(each.result(60).release() for each in futures) and answered[80]


def own_markers():
    return [PADDING, CAST, ENDS["a"], object()]


def find_own(value):
    return [old is new for old, new in zip(value, own_markers(), strict=True)]


def own_keys():
    return KEYS


def test_new_workers_get_their_own_modules_marker():
    with oarlock.Session(2) as session:
        saved = session.save(session.call(own_markers)).result(60)
        with pytest.raises(TypeError, match=r"test_markers\.KEYS"):
            session.save(session.call(own_keys)).result(60)
        with session.restart() as session:
            assert session.call(find_own, session.restore(saved)).gather() == [[True, True, True, False]] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="installed packages are not searched")
def test_new_workers_get_a_marker_from_an_installed_packages_table(tmp_path):
    def end():
        sys.path.append(str(folder))
        return __import__("installed").ENDS["a"]

    (folder := tmp_path / "site-packages").mkdir()
    (folder / "installed.py").write_text("ENDS = {'a': object()}")
    with oarlock.Session(1) as session:
        saved = session.save(session.call(end)).result(60)
        with session.restart() as session:
            assert session.call(lambda value: value is end(), session.restore(saved)).get()


def beside_a_table():
    globals()["TABLE"] = [0] * 1_000_000
    return object()


@pytest.mark.xfail(strict=True, raises=TypeError, reason="the search cannot show that no module has it")
def test_a_private_marker_is_saved_beside_a_modules_large_table():
    with oarlock.Session(1) as session:
        session.save(session.call(beside_a_table)).result(60)
