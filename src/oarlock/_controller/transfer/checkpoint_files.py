"""Chooses the files of a checkpoint, and finds its tensors in them.

A folder that transformers can load stands for the files that it would load. Any other folder stands for its
one index, or else for all its safetensors files. Where that could mean two models, it is refused.
"""

from __future__ import annotations

import json
import os
import re
import stat
from collections import Counter
from pathlib import Path

import msgspec

from oarlock._controller.transfer.safetensors_headers import StoredTensor, parsing, read_header, status_of

_STANDARD_NAMES = "model.safetensors", "model.safetensors.index.json"
_PICKLE_NAMES = "pytorch_model.bin", "pytorch_model.bin.index.json"
"""transformers takes the first of these four that exists."""
_CONFIG_KEY = "transformers_weights"
_NUMBERED = re.compile(r".*\d-of-(\d+)\.safetensors")


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


def find_tensors(path: Path) -> dict[str, StoredTensor]:
    """`path` is a file, an index or a folder. Raises `ValueError` or `OSError`."""
    if stat.S_ISDIR(status_of(path).st_mode):
        if not (chosen := _standard_file(path)):
            return _read_other_folder(path)
        return _read_indexed(chosen, path) if chosen.suffix == ".json" else read_header(chosen)
    return _read_indexed(path) if path.suffix == ".json" else read_header(path)


def _is_listed(path: Path) -> bool:
    """A dangling link counts: passing over it could load an older save that lies beside it."""
    try:
        path.lstat()
    except FileNotFoundError:
        return False
    except PermissionError:
        status_of(path)
    return True


def _standard_file(folder: Path) -> Path | None:
    if _is_listed(config := folder / "config.json") and (name := _configured_name(config)):
        return _named_by(config, name)
    return next(filter(_is_listed, (folder / name for name in _STANDARD_NAMES)), None)


def _configured_name(config: Path) -> str | None:
    with parsing(config, "a model's configuration") as file:
        # Other programs have a config.json too, which need not even be JSON.
        if _CONFIG_KEY.encode() not in (text := file.read()).replace(b"\0", b""):
            return None
        settings = msgspec.convert(json.loads(text), dict[str, object])
        name: str | None = msgspec.convert(settings.get(_CONFIG_KEY), str | None)
        return name


def _named_by(source: Path, name: str, folder: Path | None = None) -> Path:
    if Path(name).is_absolute() or ".." in Path(name).parts:
        raise ValueError(f"{source} names {name!r}, which is outside its folder")
    if not _is_listed(path := (folder or source.parent) / name):
        raise FileNotFoundError(f"{source} names {name}, which is missing: was it ever downloaded?")
    return path


def _read_indexed(index: Path, model: Path | None = None) -> dict[str, StoredTensor]:
    """transformers looks for the files in the model's folder, even if the index is in a subfolder."""
    with parsing(index, "a safetensors index") as opened:
        places = msgspec.convert(json.load(opened), _Index).weight_map
    names = dict.fromkeys(places.values())
    folder = model if model and any(_is_listed(model / file) for file in names) else None
    files = {file: read_header(_named_by(index, file, folder)) for file in names}
    for name, file in places.items():
        if name not in files[file]:
            raise ValueError(f"{index} puts {name!r} in {file}, which lacks it")
    return {name: files[file][name] for name, file in places.items()}


def _read_other_folder(folder: Path) -> dict[str, StoredTensor]:
    names = sorted(name for name in os.listdir(folder) if not name.startswith("."))
    files = [name for name in names if name.endswith(".safetensors")]
    indexes = [name for name in names if name.endswith(".safetensors.index.json")]
    if pickled := next((name for name in _PICKLE_NAMES if name in names), None):
        others = f", or name one of {', '.join(indexes or files)}" if indexes or files else ""
        raise FileNotFoundError(
            f"{folder} has no model.safetensors. Its model is the PyTorch pickle {pickled}: "
            f"convert that to safetensors{others}"
        )
    if len(indexes) > 1:
        raise ValueError(f"{folder} has several indexes, so name one: {', '.join(indexes)}")
    if indexes:
        tensors, single = _read_indexed(folder / indexes[0]), indexes[0].removesuffix(".index.json")
        if single in files and all(Path(each.whole.path).name != single for each in tensors.values()):
            raise ValueError(f"{folder} has two saves of a model, so name one: {single}, {indexes[0]}")
        return tensors
    if not files:
        held = f"only {', '.join(names[:20])}{', ...' * (len(names) > 20)}" if names else "nothing"
        raise FileNotFoundError(f"{folder} has no model.safetensors or other .safetensors file, but {held}")
    return _read_all(folder, files)


def _read_all(folder: Path, files: list[str]) -> dict[str, StoredTensor]:
    # Without an index, only the names show that a file of a numbered set is absent.
    for total, found in Counter(int(m[1]) for m in map(_NUMBERED.fullmatch, files) if m).items():
        if found < total:
            raise FileNotFoundError(f"{folder} has only {found} of its {total} files")
    tensors: dict[str, StoredTensor] = {}
    for file in files:
        for name, tensor in read_header(folder / file).items():
            if (first := tensors.setdefault(name, tensor)) is not tensor:
                raise ValueError(f"{name!r} is in both {first.whole.path} and {folder / file}, so name one")
    return tensors
