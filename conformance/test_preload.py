"""Workers that fork from a template with PyTorch in it behave as if each had imported it."""

import sys
import threading

import tqdm
import transformers

import oarlock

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
    with oarlock.Session(2, preload=["computed_model"]) as first:
        results = first.call(step).gather(30)
        with first.restart() as second:
            results += second.call(step).gather(30)
    assert [mean for mean, _ in results] == [3] * 4
    assert len({tuple(draws) for _, draws in results}) == 4


def test_a_torch_generator_that_a_preload_seeded_from_the_system_differs_among_workers(tmp_path, monkeypatch):
    (tmp_path / "drawing.py").write_text("""if True:
        import copy
        from torch import Generator, initial_seed, rand
        one, other, reset = Generator(), Generator(), Generator()
        twin = Generator().manual_seed(one.seed())
        other.seed(), reset.seed(), rand(5, generator=other)
        own = [one, other, other.clone_state(), copy.deepcopy(other), Generator().manual_seed(initial_seed())]
        given = [Generator(), reset.manual_seed(2**63 + 5), copy.deepcopy(reset)]
        def draws(): return [rand(2, generator=each).tolist() for each in (twin, *own, *given)]
    """)
    monkeypatch.syspath_prepend(tmp_path)
    with oarlock.Session(3, preload=["drawing"]) as session:
        rows = session.call(lambda: sys.modules["drawing"].draws()).gather()
        assert session.call(lambda: type(sys.modules["torch"].Generator.seed) is type(str.join)).get()
    assert [len(set(map(tuple, each))) for each in zip(*rows, strict=True)] == [3] * 6 + [1] * 3
    assert all(row[0] == row[1] != row[2] == row[3] == row[4] for row in rows)


def test_a_worker_exits_though_its_own_threads_have_the_stacks_of_a_preloads_pool(tmp_path, monkeypatch):
    def occupy():
        for _ in range(20):
            threading.Thread(target=threading.Event().wait, daemon=True).start()
        return sys.modules["torch"].get_num_threads()

    (tmp_path / "pooled.py").write_text("import torch\ntorch.set_num_threads(8)")
    monkeypatch.syspath_prepend(tmp_path)
    with oarlock.Session(1, preload=["pooled"]) as session:
        assert session.call(occupy).get() == 8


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
    with oarlock.Session(2, preload=["pretrained"]) as session:
        assert session.call(step).gather() == [(model.wte.weight.sum().item(), True)] * 2
