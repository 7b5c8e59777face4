"""Workers that fork from a template with libraries in it behave as if each had imported them."""

import atexit
import ctypes
import gc
import gzip
import os
import random
import signal
import subprocess
import sys

import numpy as np
import pytest
import torch
import tqdm
import transformers

import oarlock
from oarlock._protocol.environment import SHARED_LIBRARIES
from tests.support.processes import until

LIBRARIES = ["numpy.random", "torch", "transformers.models.gpt2.modeling_gpt2"]
MODEL = """
import torch
torch.set_num_threads(2)
torch.rand(1)
weights = torch.ones(4_000_000).mul(2)  # Large enough to start OpenMP's threads.
"""


def test_a_preload_that_has_computed_leaves_working_threads_and_unshared_random_state(tmp_path, monkeypatch):
    def step():
        model = sys.modules["computed_model"]
        return model.weights.add(1).mean().item(), model.torch.rand(2).tolist()

    (tmp_path / "computed_model.py").write_text(MODEL)
    monkeypatch.syspath_prepend(tmp_path)
    with oarlock.Session(2, preload=["torch", "computed_model"]) as first:
        results = first.call(step).gather(30)
        with first.restart() as second:
            results += second.call(step).gather(30)
    assert [mean for mean, _ in results] == [3] * 4
    assert len({tuple(draws) for _, draws in results}) == 4


def test_a_preload_may_load_a_model_with_a_progress_bar(tmp_path, monkeypatch):
    def step():
        list(tqdm.tqdm(range(3)))
        return sys.modules["pretrained"].model.wte.weight.sum().item(), tqdm.tqdm.monitor.is_alive()

    model = transformers.GPT2Model(transformers.GPT2Config(n_layer=1, n_head=2, n_embd=8, vocab_size=16))
    model.save_pretrained(tmp_path / "model")
    (tmp_path / "pretrained.py").write_text(f"""if True:
        import tqdm, transformers
        list(tqdm.tqdm(range(3)))
        model = transformers.GPT2Model.from_pretrained({str(tmp_path / "model")!r})
    """)
    monkeypatch.syspath_prepend(tmp_path)
    with oarlock.Session(2, preload=[*LIBRARIES, "pretrained"]) as session:
        assert session.call(step).gather() == [(model.wte.weight.sum().item(), True)] * 2


@pytest.fixture(scope="module")
def start():
    with oarlock.local_fleet(1, 2) as fleet:
        yield lambda: oarlock.Session(2, hosts=fleet.hosts, preload=LIBRARIES, env={"OMP_NUM_THREADS": "2"})


def test_generations_share_the_libraries_but_none_of_their_generators(start, caplog):
    def look():
        gc.unfreeze()
        kinds = random.Random, np.random.RandomState, np.random.Generator
        sys.modules["tempfile"].mktemp()  # It makes a new generator at its first use after a fork.
        draws = [each.random() for each in gc.get_objects() if issubclass(type(each), kinds)]
        gc.freeze()
        draws.append(torch.rand(1, dtype=torch.float64).item())
        products = (torch.ones(500, 500) @ torch.ones(500, 500)).mean(), np.ones((500, 500)) @ np.ones(500)
        return transformers.utils.hub.SESSION_ID, draws, [float(each.max()) for each in products]

    assert [each.partition(".")[0] for each in LIBRARIES] == list(SHARED_LIBRARIES)
    with start() as first:
        rows = first.call(look).gather()
        with first.restart() as second:
            rows += second.call(look).gather()
    imports, draws, products = zip(*rows, strict=True)
    assert len(set(imports)) == 1 and "cannot share" not in caplog.text
    assert len(set(np.concatenate(draws))) == sum(map(len, draws)) >= 4 * 5
    assert list(products) == [[500, 500]] * 4


def test_a_library_that_remembers_its_directory_has_the_sessions(start, tmp_path, monkeypatch):
    for folder in (os.getcwd(), tmp_path):
        monkeypatch.chdir(folder)
        with start() as session:
            debugging = session.call(lambda: sys.modules["torch._dynamo"].config.debug_dir_root).get()
        assert os.path.dirname(debugging) == str(folder)


@pytest.mark.parametrize("has_finalizer", [False, True])
def test_after_a_fault_a_survivor_saves_its_work_and_exits_cleanly(has_finalizer, start, tmp_path):
    def begin():
        (torch.__dict__ if has_finalizer else {}).setdefault(
            "zip", gzip.GzipFile(tmp_path / "zip", "w")
        ).write(b"x")
        torch.kept = open(tmp_path / "log", "w")  # noqa: SIM115
        atexit.register(torch.kept.write, str(torch.ones(4_000_000).sum().item()))
        libc = ctypes.CDLL(None)
        libc.strdup.restype = ctypes.c_void_p
        libc["__cxa_atexit"](libc.unlink, ctypes.c_void_p(libc.strdup(bytes(tmp_path / "native"))), None)

    (tmp_path / "native").touch()
    with start() as session:
        session.on(0).call(begin).get()
        os.kill(session.members[1].pid, signal.SIGKILL)
        until(lambda: session.ending and 0 in session._generation.output.exit_codes)
        assert session._generation.output.exit_codes[0] == 0
    assert (tmp_path / "log").read_text() == "4000000.0" and not (tmp_path / "native").exists()
    assert gzip.decompress((tmp_path / "zip").read_bytes()) == b"x"


def test_after_a_fault_a_survivor_frees_its_own_objects_of_a_shared_library(start, tmp_path):
    def begin():
        module = sys.modules["archives"] = type(sys)("archives")
        module.writer = torch._C.PyTorchFileWriter(str(tmp_path / "archive"))
        module.writer.write_record("step", "7", 1)

    with start() as session:
        session.on(0).call(begin).get()
        os.kill(session.members[1].pid, signal.SIGKILL)
        until(lambda: session.ending and 0 in session._generation.output.exit_codes)
    assert torch._C.PyTorchFileReader(str(tmp_path / "archive")).get_record("step") == b"7"


def test_a_generic_model_of_a_sent_module_is_not_taken_for_another_version(tmp_path):
    (tmp_path / "pages.py").write_text("""if True:
        import pydantic, typing
        class Page(pydantic.BaseModel, typing.Generic[T := typing.TypeVar("T")]): item: T
    """)
    script = """if True:
        import oarlock, pages
        with oarlock.Session(1, py_modules=[pages]) as session:
            assert session.call(lambda page: page, pages.Page[int](item=3)).get().item == 3
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
