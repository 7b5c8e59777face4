"""A limit that runs out fails a call in time and by its name, and costs no more than it must."""

import pytest

from tests.io.test_tls import encrypted, folders  # noqa: F401 (fixtures)
from tests.promises.exhaustion import LIMITS
from tests.support import sessions as rig

PLACES = [
    *(("controller", moment, layout) for moment in ("start", "serving") for layout in ("auto", "fleet")),
    *((kind, "start", "fleet") for kind in ("agent", "template", "relay", "store", "worker")),
    *((kind, "serving", "fleet") for kind in ("agent", "relay", "store", "worker")),
    *((kind, "serving", "auto") for kind in ("agent", "relay", "worker")),
]


def check(*arguments):
    program = "import sys; from tests.promises.exhaustion import main; main(*sys.argv[1:])"
    # A limit on file size cuts cached bytecode short, and Python would then fail on it for ever.
    with rig.python(program, *arguments, env=rig.environment(PYTHONDONTWRITEBYTECODE=1)) as controller:
        status, out, err = controller.finish(240)
    assert status == 0, out + err


@pytest.mark.parametrize(("kind", "moment", "layout"), PLACES)
@pytest.mark.parametrize("limit", LIMITS)
def test_an_exhausted_limit_is_named_and_loses_nothing(limit, kind, moment, layout):
    check(limit, kind, moment, layout)


@pytest.mark.parametrize(
    ("limit", "layout", "most"),
    [("RLIMIT_NOFILE", "auto", 14), ("RLIMIT_NOFILE", "fleet", 14), ("RLIMIT_NPROC", "fleet", 16)],
)
def test_a_start_keeps_nothing_however_far_it_came(limit, layout, most):
    check(limit, "controller", "start", layout, *range(1, most + 1))


@pytest.mark.usefixtures("encrypted")
@pytest.mark.parametrize("kind", ["controller", "agent", "store", "worker"])
def test_a_limit_on_descriptors_is_named_under_tls(kind):
    check("RLIMIT_NOFILE", kind, "serving", "fleet")
