"""A script's subclasses of the tested libraries' classes act on a worker as they do here.

Each case defines `f()`. Together they cover every hook that `_codec/class_hooks.py` allows.
"""

import importlib
import sys
import textwrap

import pytest

import oarlock
from oarlock._codec import class_hooks
from tests.codec.scripts import run

HEAD = """
import tempfile, pydantic, torch, transformers, typing_extensions
from pydantic import BaseModel, Field
from torch import nn
T = typing.TypeVar("T")
def errors(model, **fields):
    try: return model(**fields)
    except pydantic.ValidationError as error: return [(each["loc"], each["msg"]) for each in error.errors()]
"""
PAGE = """
class Page(BaseModel, typing.Generic[T]):
    items: list[T]
    def first(self): return self.items[0], MARK
MARK = "!"
"""
CASES = {
    "modules, a dataset and an optimizer": """
        class Net(nn.Module):
            def __init__(self):
                super().__init__()
                self.layer = nn.Linear(1, 1)
            def forward(self, x): return self.layer(x)
        class Squares(torch.utils.data.Dataset[torch.Tensor]):
            def __len__(self): return 4
            def __getitem__(self, at): return torch.tensor([at * at * 1.0])
        class Ones(torch.utils.data.IterableDataset):
            def __iter__(self): return iter(torch.ones(3, 1))
        class Sign(torch.optim.Optimizer):
            def __init__(self, weights): super().__init__(weights, {"lr": 0.5})
            @torch.no_grad()
            def step(self):
                for group in self.param_groups:
                    for each in group["params"]: each -= group["lr"] * each.grad.sign()
        class Halve(torch.optim.lr_scheduler.LRScheduler):
            def get_lr(self): return [each / 2**self.last_epoch for each in self.base_lrs]
        def f():
            torch.manual_seed(0)
            schedule, steps = Halve(optimizer := Sign((net := Net()).parameters())), []
            optimizer.register_step_post_hook(lambda *_: steps.append(1))
            for data in Squares(), Ones():
                for batch in torch.utils.data.DataLoader(data, 2):
                    net(batch).square().sum().backward()
                    optimizer.step(), schedule.step()
            return [each.tolist() for each in net.parameters()], steps
    """,
    "autograd functions": """
        class Triple(torch.autograd.Function):
            generate_vmap_rule = True
            @staticmethod
            def forward(x): return x * 3
            @staticmethod
            def setup_context(ctx, inputs, output): ctx.save_for_backward(*inputs)
            @staticmethod
            def backward(ctx, grad): return grad * ctx.saved_tensors[0] * SCALE
        class Reversed(Triple):
            @staticmethod
            @torch.autograd.function.once_differentiable
            def backward(ctx, grad): return -grad
        SCALE = 7
        def f():
            x = torch.tensor([1.0, 2.0], requires_grad=True)
            (y := Reversed.apply(Triple.apply(x))).sum().backward()
            return x.grad.tolist(), y.grad_fn.name(), torch.vmap(Triple.apply)(x).tolist()
    """,
    "tensor subclasses and a dispatch mode": """
        from torch.utils._python_dispatch import TorchDispatchMode
        class Loud(torch.Tensor):
            @classmethod
            def __torch_function__(cls, function, kinds, args=(), kwargs=None):
                if function is torch.mean: return "mean"
                return super().__torch_function__(function, kinds, args, kwargs)
        class Tagged(nn.Parameter):
            tag = "row"
        class Count(TorchDispatchMode):
            def __torch_dispatch__(self, function, kinds, args=(), kwargs=None):
                self.last = str(function)
                return function(*args, **kwargs or {})
        x = torch.ones(2).as_subclass(Loud)
        def f():
            (net := nn.Module()).weight = Tagged(torch.ones(1))
            with Count() as count: torch.ones(1) + 1
            return type(x + 1), (x + 1).tolist(), torch.mean(x), next(net.parameters()).tag, count.last
    """,
    "a model, with its config, layers and output": """
        from torch.utils import _pytree
        from transformers.modeling_layers import GradientCheckpointingLayer
        class Config(transformers.PreTrainedConfig):
            model_type = "tiny"
            width: int = 2
        class Wide(transformers.GPT2Config):
            def __init__(self, extra=1, **others):
                super().__init__(**others)
                self.extra = extra
        @dataclass
        class Output(transformers.utils.ModelOutput):
            logits: torch.Tensor | None = None
            loss: torch.Tensor | None = None
        class Layer(GradientCheckpointingLayer):
            def __init__(self, width):
                super().__init__()
                self.linear, self.runs = nn.Linear(width, width), 0
            def forward(self, x):
                self.runs += 1
                return self.linear(x).tanh()
        class Model(transformers.PreTrainedModel):
            config: Config
            supports_gradient_checkpointing = True
            def __init__(self, config):
                super().__init__(config)
                self.layer = Layer(config.width)
                self.post_init()
            def forward(self, x): return Output(logits=self.layer(x))
        config = Config(width=3, other=1)
        def f():
            registered = Output in _pytree.SUPPORTED_NODES
            torch.manual_seed(0)
            with tempfile.TemporaryDirectory() as folder:
                Model(config).save_pretrained(folder)
                model = Model.from_pretrained(folder).train()
            model.gradient_checkpointing_enable()
            (output := model(torch.ones(3, requires_grad=True))).logits.sum().backward()
            doubled, wide = _pytree.tree_map(lambda x: 2 * x, output), Wide(extra=5, n_embd=24)
            assert (type(doubled), type(model.config), model.layer.runs) == (Output, Config, 2)
            return registered, doubled[0].tolist(), model.config.other, Config().width, wide.to_dict()
    """,
    "estimators": """
        import sklearn
        from sklearn.base import BaseEstimator, RegressorMixin, TransformerMixin
        from sklearn.pipeline import make_pipeline
        class Scale(TransformerMixin, BaseEstimator):
            def __init__(self, by=2): self.by = by
            def fit(self, X, y=None): return self
            def transform(self, X): return X * self.by + SHIFT
            def get_feature_names_out(self, names=None): return ["scaled"]
        class Bare(Scale, auto_wrap_output_keys=None):
            def transform(self, X): return -X
        class Mean(RegressorMixin, BaseEstimator):
            def fit(self, X, y, weights=None):
                self.mean_ = np.average(y, weights=weights)
                return self
            def predict(self, X): return X[:, 0] + self.mean_
        SHIFT = 1
        def f():
            with sklearn.config_context(enable_metadata_routing=True):
                model = make_pipeline(Scale(3), Bare(), Mean().set_fit_request(weights=True))
                model = sklearn.clone(model).fit(X := np.eye(2), [4, 8], weights=[3, 1])
                hooked = [(each._sklearn_auto_wrap_output_keys, dir(each)) for each in (Scale, Bare)]
                public = [(keys, [name for name in names if name[0] != "_"]) for keys, names in hooked]
                return model.predict(X).tolist(), repr(model), public, repr(Mean().get_metadata_routing())
    """,
    "models with validators": """
        class Kind(enum.Enum):
            CHAT = "chat"
        class Message(BaseModel, frozen=True, extra="forbid"):
            text: str = Field(min_length=1, alias="content")
        class Request(BaseModel):
            kind: Kind = Kind.CHAT
            messages: list[Message] = []
            tokens: int = 1
            parent: "Request | None" = None
            _uses: int = pydantic.PrivateAttr(3)
            @pydantic.field_validator("tokens")
            @classmethod
            def cap(cls, tokens): return min(tokens, LIMIT)
            @pydantic.model_validator(mode="after")
            def check(self):
                if self.tokens < 0: raise ValueError("negative")
                return self
            @pydantic.computed_field
            @property
            def cost(self) -> int: return self.tokens * self._uses
        class Urgent(Request):
            level: int
        class Tokens(pydantic.RootModel[list[int]]): pass
        LIMIT = 8
        x = Urgent(level=1, messages=[{"content": "hi"}])
        def f():
            made = Urgent(level="2", tokens=99, parent={"tokens": "3"})
            made.level = 4
            wrong = errors(Request, tokens=-1), errors(Message, content="", more=1), errors(Urgent)
            schema = Urgent.model_json_schema()
            return x, made, made.model_dump_json(), wrong, schema, Tokens(["1"]), len({*x.messages * 2})
    """,
    "generic models": PAGE
    + textwrap.dedent("""
        class User(BaseModel):
            age: int
        class Users(Page[User]):
            counts: Page[int] | None = None
        x = Page[int](items=["1"])
        def f():
            users = Users(items=[{"age": "3"}], counts={"items": ["4"]})
            assert type(x) is type(users.counts) is Page[int] and isinstance(users, Page[User])
            return x.first(), users, type(Page[float](items=[1])), errors(Page[User], items=[{}])
    """),
    "a model's own hook": """
        class Tool(BaseModel):
            names: typing.ClassVar[list] = []
            def __init_subclass__(cls, name): pass
            @classmethod
            def __pydantic_init_subclass__(cls, name): Tool.names.append((name, list(cls.model_fields)))
        class Search(Tool, name="search"):
            query: str
        def f(): return Search(query="a"), Tool.names
    """,
    "the typing_extensions that pydantic asks for": """
        class Row(typing_extensions.TypedDict, total=False):
            size: int
        class Table(BaseModel):
            row: Row
        @typing_extensions.runtime_checkable
        class Sized(typing_extensions.Protocol):
            def size(self): ...
        class Box(Sized):
            def size(self): return 1
        def f():
            sized = [isinstance(each, Sized) for each in (Box(), torch.ones(1), 1)]
            return Table(row=Row(size="1")), pydantic.TypeAdapter(Row).validate_python({}), sized
    """,
}


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1, stall_timeout_s=120) as session:
        yield session


def script_of(source, **names):
    return run(HEAD + textwrap.dedent(source), **names)


@pytest.mark.parametrize("case", CASES)
def test_a_scripts_subclass_acts_as_it_does_on_the_controller(session, case):
    f = script_of(CASES[case])["f"]
    # Libraries change a class as they use it, so it is sent both before and after.
    assert session.call(f).get() == f() == session.call(f).get()


USED_BESIDE_A_DEPTH = {
    "a model with an enum": """
        class Mode(enum.Enum): FAST, SLOW = 1, 2
        class Made(BaseModel):
            mode: Mode = Mode.FAST
            def answer(self): return self.model_dump_json(), Made.model_json_schema(), errors(Made, mode=3)
    """,
    "a model whose field is assigned": """
        class Made(BaseModel, validate_assignment=True):
            size: int = 1
            def answer(self):
                self.size = "2"
                return self.size
    """,
    "a signature": """
        import inspect
        @pydantic.dataclasses.dataclass
        class Made:
            size: int = 1
            def answer(self): return str(inspect.signature(Made))
    """,
    "attrs": """
        import attrs
        @attrs.define
        class Made:
            size: int = attrs.field(default="1", converter=int, validator=attrs.validators.gt(0))
            def answer(self):
                self.size = "2"
                return repr(self)
    """,
    "autocast": """
        class Made(nn.Module):
            @torch.autocast("cpu", dtype=torch.bfloat16)
            def answer(self): return (torch.ones(1, 1) @ torch.ones(1, 1)).dtype
    """,
    "once_differentiable": """
        class Twice(torch.autograd.Function):
            @staticmethod
            def forward(ctx, x): return x * 2
            @staticmethod
            @torch.autograd.function.once_differentiable
            def backward(ctx, grad): return -grad
        class Made:
            def answer(self):
                Twice.apply(x := torch.ones(1, requires_grad=True)).backward()
                return x.grad.item()
    """,
    "a type alias": """
        Row = list[float | None]
        class Made:
            def answer(self): return typing.get_args(Row)
    """,
    "a model of transformers": """
        class Made(transformers.PreTrainedModel):
            def __init__(self): super().__init__(transformers.PreTrainedConfig())
            def answer(self): return self._can_set_attn_implementation()
    """,
}


@pytest.mark.parametrize("case", USED_BESIDE_A_DEPTH)
def test_using_a_librarys_class_does_not_change_it(case, monkeypatch):
    monkeypatch.setattr("inspect.getsource", lambda _: "")  # transformers reads a script's file.
    script = script_of(textwrap.dedent(USED_BESIDE_A_DEPTH[case]) + "def f(): return Made().answer()")
    with oarlock.Session(workers=1, depth=2) as session:
        for _ in range(2):
            assert session.call(script["f"]).get() == script["f"]()


@pytest.mark.xfail(strict=True, raises=oarlock.Refused, reason="PyTorch wraps `step` at the first object")
def test_a_first_optimizer_on_the_controller_does_not_change_its_class():
    f = script_of("""
        class Plain(torch.optim.SGD): pass
        def f(): return len(Plain([torch.ones(1)]).param_groups)
    """)["f"]
    with oarlock.Session(workers=1, depth=2) as session:
        assert session.call(f).get() == f() == session.call(f).get()


def test_the_cases_cover_every_hook_that_is_allowed():
    made = [
        each for source in CASES.values() for each in script_of(source).values() if isinstance(each, type)
    ]
    own = [each for each in made if each.__module__ == "__main__"]
    covered = {
        f"{each.__module__}.{each.__name__}" for cls in own for each in (*cls.__mro__, *type(cls).__mro__)
    }
    assert not class_hooks._TESTED - covered


def test_an_autograd_function_has_a_number_of_the_workers_own(session):
    script = script_of("""
        def number(cls):
            return (cls or type("F", (torch.autograd.Function,), {}))._backward_cls._autograd_function_id
        class Own(torch.autograd.Function): pass
    """)
    before, own, after = (session.call(script["number"], each).get() for each in (None, script["Own"], None))
    assert before < own < after


def test_a_functions_model_leaves_the_variables_around_it_behind(session):
    import pydantic

    class Request(pydantic.BaseModel):
        tokens: int

    assert session.call(Request, tokens="3").get() == Request(tokens=3)


def test_a_modules_generic_model_takes_a_scripts_argument(session, tmp_path, monkeypatch):
    (tmp_path / "pages.py").write_text(f"import typing{HEAD}{PAGE}")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setitem(sys.modules, "pages", importlib.import_module("pages"))
    source = """
        from pages import Page
        class User(BaseModel):
            age: int
        assert s.call(lambda x: type(x) is Page[User], Page[User](items=[])).get()
    """
    script_of(source, s=session)


def test_a_model_that_holds_a_generic_model_of_itself_is_refused(session):
    script = script_of(
        PAGE
        + "class User(BaseModel):\n    friends: 'Page[User]'\nUser.model_rebuild(_types_namespace=globals())"
    )
    with pytest.raises(oarlock.CommandError, match=r"itself through Page.*Move the class"):
        session.call(script["User"], friends={"items": []}).get()


@pytest.mark.parametrize(
    "base",
    ["torch.jit.ScriptModule", "torch.utils.data.IterDataPipe", "transformers.DynamicLayer", "v1.BaseModel"],
)
def test_the_other_hooks_of_these_libraries_are_refused(session, base):
    with pytest.raises(TypeError, match=r"class Own cannot be sent.*Move the class to the top level"):
        session.send(id, script_of(f"from pydantic import v1\nclass Own({base}): pass")["Own"])
