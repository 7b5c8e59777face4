"""No other stream or later command sees a command's variables until it has been unpickled whole."""

import textwrap

import pytest

import oarlock
from tests.codec.scripts import run
from tests.codec.test_namespaces import Unpickled, waits
from tests.support.processes import until

SCRIPT = """
TABLE, WORD = {}, "old"
class Other:
    def word(self): return TABLE.get("word")
class Layer:
    def __init__(self): self.nested = lambda: TABLE.get("word")
    def word(self): return TABLE.get("word")
    def default(self, table=TABLE): return table.get("word")
    def keyword(self, *, table=TABLE): return table.get("word")
    def constant(self): return WORD
    @property
    def wrapped(self): return TABLE.get("word")
class Restored:
    def __init__(self, wait): self.wait = wait
    def __setstate__(self, state, table=TABLE):
        self.nested = lambda: WORD
        self.seen = [WORD, TABLE["word"], table["word"]]
        state["wait"]()
        self.seen += WORD, TABLE["word"], self.again()
    def again(self, table=TABLE): return WORD + table["word"]
def change(word, pause=None):
    SCOPE WORD
    WORD = word
    TABLE.update(classes=[Layer, Other], pause=pause, word=word)
def rebind():
    SCOPE TABLE
    TABLE = {"word": TABLE["word"] + "!"}
    return Layer.word(None)
change("old")
"""


@pytest.fixture(params=["global", "nonlocal"])
def script(request):
    source = SCRIPT.replace("SCOPE", request.param)
    if request.param == "global":
        return run(source)
    return run(f"def make():{textwrap.indent(source, '    ')}    return locals()")["make"]()


@pytest.fixture
def session():
    with oarlock.Session(1) as opened:
        yield opened


def words(stream, script):
    """Returns a function that reads the variables by each route, in a command that holds only refs."""
    refs = [stream.call(script[name]) for name in ("Layer", "Other")]
    stream.sync()

    def read(layer, other):
        methods = layer.word, layer.nested, layer.default, layer.keyword, layer.constant, other.word
        return {layer.wrapped, *(each() for each in methods)}

    return lambda reader: reader.call(read, *refs)


def open_stream(session):
    (stream := session.stream()).call(int).get()
    return stream


@pytest.mark.parametrize("opens_late", [False, True])
@pytest.mark.parametrize("shares_variables", [False, True])
def test_another_stream_sees_old_values_until_the_command_is_whole(
    session, script, gate, opens_late, shares_variables
):
    other = None if opens_late else open_stream(session)
    read = words(session, script)
    script["change"]("new", Unpickled(gate.wait))
    table, rebind = script["TABLE"], script["rebind"] if shares_variables else str
    table["classes"].append(rebind)
    slow = session.call(lambda table: table["classes"][-1](), table)
    until(lambda: gate.reached)
    other = other or session.stream()
    early = waits(read(other)) if opens_late else read(other)
    assert opens_late or early.get() == {"old"}
    gate.open()
    assert slow.get() == ("new!" if shares_variables else "")
    assert not opens_late or early.get() <= {"new", "new!"}
    assert read(other).get() == ({"new", "new!"} if shares_variables else {"new"})


@pytest.mark.parametrize("opens", ["never", "early", "late"])
def test_a_command_that_cannot_be_unpickled_changes_no_variable(session, script, gate, opens):
    other = open_stream(session) if opens == "early" else session
    read = words(session, script)
    script["change"]("new", [Unpickled(gate.wait), Unpickled(len)])
    failing = session.call(len, script["TABLE"])
    until(lambda: gate.reached)
    early = waits(read(other := session.stream())) if opens == "late" else read(other)
    gate.open()
    with pytest.raises(oarlock.CommandError, match="takes exactly one argument"):
        failing.get()
    assert early.get() == read(other).get() == read(session).get() == {"old"}


@pytest.mark.parametrize("opens_late", [False, True])
def test_a_method_that_runs_during_unpickling_sees_its_commands_values(session, script, gate, opens_late):
    other = None if opens_late else open_stream(session)
    read = words(session, script)
    script["change"]("new")
    restored = session.call(lambda each: each, script["Restored"](gate.wait))
    until(lambda: gate.reached)
    early = read(other) if other else waits(read(session.stream()))
    assert opens_late or early.get() == {"old"}
    gate.open()
    assert not opens_late or early.get() == {"new"}
    assert session.call(getattr, restored, "seen").get() == ["new"] * 5 + ["newnew"]
    script["change"]("later")
    assert session.call(lambda each, _: each.nested(), restored, script["Restored"]).get() == "later"


def test_a_stream_unpickles_and_commits_while_another_is_still_unpickling(session, script, gate):
    second, third = open_stream(session), open_stream(session)
    read = words(session, script)
    script["change"]("slow", Unpickled(gate.wait))
    layer = script["Layer"]
    slow = session.call(lambda _, cls: cls.word(None), script["TABLE"], layer)
    until(lambda: gate.reached)
    script["change"]("quick")
    assert second.call(lambda _, cls: cls.word(None), script["TABLE"], layer).get() == "quick"
    assert read(third).get() == {"quick"}
    gate.open()
    assert slow.get() == "slow"
    assert read(third).get() == {"slow"}
