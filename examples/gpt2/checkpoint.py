"""Finds a GPT-2 checkpoint, checks it, and cuts it into shards.

- All that can be wrong with the files is found when the checkpoint is opened, before any worker starts.
- Shards are read from the files one at a time, as contiguous float32 arrays that the caller owns.
- The files stay open, so a restart gets the same weights even if others have taken their names.
- Its files are those that `load_checkpoint` would choose, but any runtime can carry the shards.
"""

import hashlib
import math
import os
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import huggingface_hub
import ml_dtypes  # noqa: F401  (teaches NumPy to read bfloat16)
import msgspec
import numpy as np
from tokenizers import Tokenizer

import oarlock

from ..hosting import BadInput
from .model import Shape, share

DEFAULT_MODEL = "openai-community/gpt2"
FILES = ("config.json", "tokenizer.json")
"""Besides the weights."""

Count = Annotated[int, msgspec.Meta(gt=0, le=2**24)]


class Config(msgspec.Struct):
    """What matters in config.json. Variants whose arithmetic differs from GPT-2's are refused."""

    model_type: Literal["gpt2"]
    n_layer: Count
    n_head: Count
    n_embd: Count
    n_positions: Count
    vocab_size: Count
    n_inner: Count | None = None
    eos_token_id: int | None = None
    layer_norm_epsilon: float = 1e-5
    activation_function: Literal["gelu_new"] = "gelu_new"
    scale_attn_weights: bool = True
    scale_attn_by_inverse_layer_idx: bool = False
    tie_word_embeddings: bool = True

    def __post_init__(self) -> None:
        if self.n_embd % self.n_head:
            raise ValueError("n_embd is not a multiple of n_head")
        if not self.scale_attn_weights or self.scale_attn_by_inverse_layer_idx:
            raise ValueError("attention is not scaled as in GPT-2")
        if not self.tie_word_embeddings:
            raise ValueError("tie_word_embeddings is off")


class Split(NamedTuple):
    """An axis that the members divide: `repeats` runs of `items` items, each `item_size` long."""

    items: int
    item_size: int = 1
    repeats: int = 1

    def spans(self, rank: int, size: int) -> list[slice]:
        """One member's items in each run; nothing if it has none."""
        mine = share(self.items, rank, size)
        starts = [(run * self.items + mine.start) * self.item_size for run in range(self.repeats)]
        return [slice(start, start + len(mine) * self.item_size) for start in starts if mine]


class _WeightsFile:
    """One file, as it was when it was opened."""

    def __init__(self, path: str) -> None:
        self._path, self._fd = path, os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._fd)
        self._version = _version(self._fd)
        self.data = np.memmap(f"/proc/self/fd/{self._fd}", mode="r")
        self._digest = hashlib.sha256(self.data).digest()

    def has_its_name(self) -> bool:
        return _version(self._path) == self._version

    def check_unchanged(self) -> None:
        """A file that was only touched, or written again with the same bytes, will do."""
        if (version := _version(self._fd)) == self._version:
            return
        if os.stat(self._fd).st_size != len(self.data) or hashlib.sha256(self.data).digest() != self._digest:
            raise oarlock.Refused(f"{self._path} was overwritten since it was opened: start this again")
        self._version = version


def _version(file: int | str) -> tuple[int, ...]:
    """A writer can set the date of the contents back, but not that of the last change."""
    status = os.stat(file)
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


class Checkpoint:
    """A model in a folder, or else on the model hub. Blocks while it downloads. Raises `BadInput`."""

    def __init__(self, source: str = DEFAULT_MODEL) -> None:
        folder = Path(source) if os.path.exists(source) else _download(source)
        if not folder.is_dir():
            raise BadInput(f"{source} is not a folder")
        try:
            paths = {tensor.path for tensor in oarlock.checkpoint_tensors(folder).values()}
            self._files = {path: _WeightsFile(path) for path in paths}
            stored = oarlock.checkpoint_tensors(folder, verify=True)
            kept = {path for path, file in self._files.items() if file.has_its_name()}
        except (OSError, ValueError) as error:
            raise BadInput(str(error)) from error
        if not all(tensor.path in kept for tensor in stored.values()):
            raise BadInput(f"{source} is being written: try again when that has finished")
        # Some writers give the names a prefix.
        self._stored = {name.removeprefix("transformer."): tensor for name, tensor in stored.items()}
        if missing := [name for name in FILES if not (folder / name).is_file()]:
            raise BadInput(f"{source} has no {', '.join(missing)}")
        self.folder = folder
        config_path, tokenizer_path = (folder / name for name in FILES)
        try:
            config = msgspec.json.decode(config_path.read_bytes(), type=Config)
        except (OSError, msgspec.DecodeError) as error:
            raise BadInput(f"{config_path} does not describe a GPT-2 model: {error}") from error
        try:
            tokenizer = Tokenizer.from_file(str(tokenizer_path))
            # tokenizers 1 added this step, and transformers keeps its users on the versions before it.
            self.tokenizer = tokenizer.compile() if hasattr(tokenizer, "compile") else tokenizer
        except Exception as error:  # The library raises nothing more specific.
            raise BadInput(f"cannot read {tokenizer_path}: {error}") from error
        self.shape = Shape(
            layers=config.n_layer,
            heads=config.n_head,
            head_size=config.n_embd // config.n_head,
            vocabulary=config.vocab_size,
            positions=config.n_positions,
            epsilon=config.layer_norm_epsilon,
        )
        self.end_token = config.eos_token_id
        self._inner = config.n_inner or 4 * config.n_embd
        self._check_weights()

    def shards(self, workers: int, stages: int = 1) -> Iterator[dict[str, np.ndarray]]:
        """Every worker's shard, in rank order, each read when it is asked for. Stages are runs of ranks."""
        if workers % stages:
            raise BadInput(f"{workers} workers do not divide into {stages} equal stages")
        size = workers // stages
        return (self.shard(rank, size, stage, stages) for stage in range(stages) for rank in range(size))

    def shard(self, rank: int, size: int, stage: int = 0, stages: int = 1) -> dict[str, np.ndarray]:
        """The weights of member `rank` in the group of `size` that runs `stage`."""
        weights = {}
        for name, axes in self._tensors(stage, stages).items():
            path, offset, dtype, shape = self._stored[name]
            file = self._files[path]
            file.check_unchanged()  # A read past the end of a file that has shrunk would crash.
            weights[name] = _cut(np.ndarray(shape, dtype, file.data, offset), axes, rank, size)
            file.check_unchanged()
        return weights

    def _tensors(self, stage: int = 0, stages: int = 1) -> dict[str, tuple[int | Split, ...]]:
        """The axes of a stage's tensors. A plain number is the length of one that members hold whole."""
        shape = self.shape
        width = shape.heads * shape.head_size
        heads = Split(shape.heads, shape.head_size)
        query_key_value = heads._replace(repeats=3)
        inner = Split(self._inner)
        block = {
            "ln_1": (width,),
            "attn.c_attn": (width, query_key_value),
            "attn.c_proj": (heads, width),
            "ln_2": (width,),
            "mlp.c_fc": (width, inner),
            "mlp.c_proj": (inner, width),
        }
        layers = share(shape.layers, stage, stages)
        with_bias = {f"h.{n}.{name}": axes for n in layers for name, axes in block.items()}
        embeddings = {}
        if stage in (0, stages - 1):
            embeddings["wte.weight"] = (Split(shape.vocabulary), width)
        if stage == 0:
            embeddings["wpe.weight"] = (Split(shape.positions), width)
        if stage == stages - 1:
            with_bias["ln_f"] = (width,)
        return {
            **embeddings,
            **{f"{name}.weight": axes for name, axes in with_bias.items()},
            **{f"{name}.bias": axes[-1:] for name, axes in with_bias.items()},
        }

    def _check_weights(self) -> None:
        for name, axes in self._tensors().items():
            if name not in self._stored:
                raise BadInput(f"{self.folder} has no tensor {name}")
            path, found = self._stored[name].path, list(self._stored[name].shape)
            wanted = [math.prod(axis) if isinstance(axis, Split) else axis for axis in axes]
            if found != wanted:
                raise BadInput(f"{path}: {name} is {found}, but config.json needs {wanted}")


def _cut(stored: np.ndarray, axes: tuple[int | Split, ...], rank: int, size: int) -> np.ndarray:
    """Reads one member's part of a stored tensor, and no more of it."""
    for index, axis in enumerate(axes):
        if isinstance(axis, Split):
            if not (spans := axis.spans(rank, size)):
                return np.empty([0 if other is axis else other for other in axes], np.float32)
            pieces = [stored[(slice(None),) * index + (span,)] for span in spans]
            return np.concatenate(pieces, index, dtype=np.float32)
    return stored.astype(np.float32)


def _download(name: str) -> Path:
    try:
        return Path(huggingface_hub.snapshot_download(name, allow_patterns=[*FILES, "model.safetensors"]))
    except Exception as error:  # Its errors share no base: some come from its HTTP client.
        raise BadInput(f"{name} is not a folder, and the model hub did not supply it: {error}") from error
