"""A script's output under `oarlock run`."""

from tests.support import sessions as rig

SCRIPT = """
import signal
calls = []
signal.signal(signal.SIGALRM, lambda *_: calls.append(print("handler")))
signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
while len(calls) < 20:
    print("step")
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_a_handler_may_print_during_a_print(tmp_path):
    (script := tmp_path / "script.py").write_text(SCRIPT)
    with rig.command_line("run", "--workers", 1, script) as program:
        assert program.output().count("handler") >= 20
