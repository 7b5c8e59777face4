"""A folder stands for the files that transformers would load, and an unusable one names its real cause."""

import json
import os
import re

import numpy as np
import pytest
import safetensors
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from safetensors.numpy import save, save_file

import oarlock
from oarlock._controller.transfer.checkpoints import shares_of
from tests.support import sessions as rig
from tests.support.permissions import bound_by_permissions

SINGLE, INDEX = "model.safetensors", "model.safetensors.index.json"
FIRST, SECOND = "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"
LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"a" * 64 + b"\nsize 548105171\n"


def weights(*names):
    return save({name: np.ones(4, "float32") for name in names})


def index(**places):
    return json.dumps({"metadata": {}, "weight_map": places}).encode()


def config(name, encoding="utf-8"):
    return json.dumps({"limit": float("inf"), "transformers_weights": name}).encode(encoding)


A, B = weights("a"), weights("b")
SHARDED = {INDEX: index(a=FIRST, b=SECOND), FIRST: A, SECOND: B}
OTHER = {"other.safetensors.index.json": index(a="other-1.safetensors"), "other-1.safetensors": A}


def fill(folder, files):
    """Bytes are a file's contents, a string is a link's target, and None leaves the file out."""
    for name, contents in files.items():
        (path := folder / name).parent.mkdir(parents=True, exist_ok=True)
        if isinstance(contents, str):
            path.symlink_to(contents)
        elif contents is not None:
            path.write_bytes(contents)
    return folder


def chosen(folder):
    """The files that would be sent to a worker."""
    [(make_share, _)] = shares_of(folder, None, [0])
    return sorted(
        os.path.relpath(path, folder) for path in {part.path for part in make_share().slices.values()}
    )


FOLDERS = {
    "a new save over a sharded one": ({**SHARDED, SINGLE: A}, [SINGLE]),
    "a new save beside an index without shards": ({INDEX: SHARDED[INDEX], SINGLE: A}, [SINGLE]),
    "a variant": ({SINGLE: A, "model.fp16.safetensors": A}, [SINGLE]),
    "an adapter": ({SINGLE: A, "adapter_model.safetensors": B}, [SINGLE]),
    "neighbours never downloaded": ({SINGLE: A, "x.safetensors": LFS_POINTER, INDEX: "gone"}, [SINGLE]),
    "a pickle too": ({SINGLE: A, "pytorch_model.bin": b"PK\3\4"}, [SINGLE]),
    "a second index": ({**SHARDED, **OTHER}, [FIRST, SECOND]),
    "older shards": ({**SHARDED, "model-00001-of-00003.safetensors": A}, [FIRST, SECOND]),
    "a hub cache's links": ({SINGLE: "blobs/1", "blobs/1": A}, [SINGLE]),
    "a configured file": (
        {SINGLE: A, "v2/x.safetensors": A, "config.json": config("v2/x.safetensors")},
        ["v2/x.safetensors"],
    ),
    "a configured index": ({SINGLE: A, **SHARDED, "config.json": config(INDEX, "utf-16")}, [FIRST, SECOND]),
    "nothing configured": ({SINGLE: A, "config.json": config(None)}, [SINGLE]),
    "another program's config.json": ({SINGLE: A, "config.json": b"// comment\n[1]"}, [SINGLE]),
    "an index with a byte order mark": (
        {**SHARDED, INDEX: b"\xef\xbb\xbf" + SHARDED[INDEX]},
        [FIRST, SECOND],
    ),
    "no standard name": ({"a.safetensors": A, "b.safetensors": B}, ["a.safetensors", "b.safetensors"]),
    "no standard index": ({**OTHER, "b.safetensors": B}, ["other-1.safetensors"]),
    "an index of its namesake": (
        {"x.safetensors.index.json": index(a="x.safetensors"), "x.safetensors": A},
        ["x.safetensors"],
    ),
    "macOS's files": (
        {"x.safetensors": A, "._x.safetensors": b"\0\5\26\7", f"._{INDEX}": b"\0"},
        ["x.safetensors"],
    ),
}


@pytest.mark.parametrize("case", FOLDERS)
def test_a_folder_stands_for_one_model(tmp_path, case):
    files, expected = FOLDERS[case]
    assert chosen(fill(tmp_path, files)) == expected


UNUSABLE = {
    "pointer": ({SINGLE: LFS_POINTER}, ValueError, f"{SINGLE} is a Git LFS pointer"),
    "pointer for a shard": ({**SHARDED, SECOND: LFS_POINTER}, ValueError, f"{SECOND} is a Git LFS pointer"),
    "pointer for the index": ({INDEX: LFS_POINTER}, ValueError, f"{INDEX} is a Git LFS pointer"),
    "annexed": ({SINGLE: b"/annex/objects/SHA256E-s5--a\n"}, ValueError, "git-annex pointer"),
    "web page": ({SINGLE: b"\n<!DOCTYPE html><html>"}, ValueError, "is a web page"),
    "server's error": ({SINGLE: b"Invalid username or password."}, ValueError, "Invalid username"),
    "renamed pickle": ({SINGLE: b"PK\3\4" + bytes(99)}, ValueError, "is a PyTorch pickle"),
    "renamed GGUF": ({SINGLE: b"GGUF\3" + bytes(99)}, ValueError, "is a GGUF file"),
    "empty": ({SINGLE: b""}, ValueError, "it is empty"),
    "only allocated": ({SINGLE: bytes(4096)}, ValueError, r"starts with b'\x00\x00"),
    "cut in the header": ({SINGLE: A[:20]}, ValueError, "ends inside its header"),
    "cut in the data": (
        {SINGLE: A[:-3]},
        ValueError,
        f"{len(A) - 3} bytes, and its header describes {len(A)}",
    ),
    "cut index": ({INDEX: SHARDED[INDEX][:-3]}, ValueError, f"{INDEX} is truncated"),
    "cut configuration": (
        {SINGLE: A, "config.json": config(INDEX)[:-3]},
        ValueError,
        "config.json is truncated",
    ),
    "dangling": ({**SHARDED, SINGLE: "../blobs/1"}, FileNotFoundError, "link to ../blobs/1, which was never"),
    "dangling shard": ({**SHARDED, SECOND: "../blobs/2"}, FileNotFoundError, f"{SECOND} is a link to"),
    "absent shard": (
        {**SHARDED, SECOND: None},
        FileNotFoundError,
        f"{INDEX} names {SECOND}, which is missing",
    ),
    "absent configured file": (
        {SINGLE: A, "config.json": config("x")},
        FileNotFoundError,
        "config.json names x",
    ),
    "configured outside": ({"config.json": config(f"../{SINGLE}")}, ValueError, "outside its folder"),
    "only pickles": ({"pytorch_model.bin.index.json": b"{}"}, FileNotFoundError, "convert that"),
    "a pickle and its adapter": (
        {"pytorch_model.bin": b"", "adapter_model.safetensors": A},
        FileNotFoundError,
        "or name one of adapter",
    ),
    "still downloading": ({f"{SINGLE}.part": A}, FileNotFoundError, f"but only {SINGLE}.part"),
    "two variants": ({"x.safetensors": A, "x.fp16.safetensors": A}, ValueError, "'a' is in both"),
    "two saves": ({**OTHER, "other.safetensors": A}, ValueError, "two saves of a model"),
    "two indexes": ({**OTHER, "x.safetensors.index.json": b""}, ValueError, "several indexes"),
}


@pytest.mark.parametrize("case", UNUSABLE)
def test_an_unusable_folder_names_the_cause(tmp_path, case):
    files, kind, text = UNUSABLE[case]
    with pytest.raises(kind, match=re.escape(text)):
        chosen(fill(tmp_path, files))


@pytest.mark.parametrize(
    ("locked", "mode"), [("m/blobs/1", 0), ("m/blobs", 0o600), (f"m/{INDEX}", 0), ("m", 0), ("m", 0o600)]
)
def test_a_missing_permission_is_named(tmp_path, locked, mode):
    folder = fill(tmp_path / "m", {**SHARDED, SECOND: "blobs/1", "blobs/1": B})
    (tmp_path / locked).chmod(mode)
    with bound_by_permissions(), pytest.raises(PermissionError, match=r"(?i)permission") as raised:
        chosen(folder)
    (tmp_path / locked).chmod(0o700)
    assert os.path.samefile(raised.value.filename, tmp_path / locked)


def test_a_folder_with_standard_names_need_not_be_listable(tmp_path):
    fill(tmp_path, SHARDED).chmod(0o100)
    with bound_by_permissions():
        assert chosen(tmp_path) == [FIRST, SECOND]
    tmp_path.chmod(0o700)


def test_a_pipe_is_refused_and_not_waited_for(tmp_path):
    os.mkfifo(tmp_path / SINGLE)
    with pytest.raises(ValueError, match="not a regular file"):
        chosen(tmp_path)


def test_checkpoint_tensors_says_where_each_tensor_lies(tmp_path):
    save_file(
        tensors := {"a": np.arange(6.0).reshape(2, 3), "b": np.arange(3, dtype="int8")}, tmp_path / SINGLE
    )
    found = oarlock.checkpoint_tensors(fill(tmp_path, SHARDED))
    assert list(found) == ["a", "b"]
    for name, each in found.items():
        assert np.array_equal(np.memmap(each.path, each.dtype, "r", each.offset, each.shape), tensors[name])


_small = st.integers(-1, 4)
_entry = st.fixed_dictionaries(
    {
        "dtype": st.sampled_from(["U8", "F16"]),
        "shape": st.lists(st.integers(-1, 2), max_size=2),
        "data_offsets": st.tuples(_small, _small),
    }
)


@settings(
    deadline=None, derandomize=True, database=None, max_examples=300, suppress_health_check=list(HealthCheck)
)
@given(st.dictionaries(st.sampled_from("ab"), _entry), st.integers(0, 4))
def test_a_header_is_accepted_exactly_if_the_safetensors_library_accepts_it(tmp_path, entries, data_bytes):
    header = json.dumps(entries).encode()
    fill(tmp_path, {SINGLE: (data := len(header).to_bytes(8, "little") + header + bytes(data_bytes))})
    try:
        expected = sorted(name for name, _ in safetensors.deserialize(data))
    except safetensors.SafetensorError:
        with pytest.raises(ValueError, match="is truncated, or is not"):
            oarlock.checkpoint_tensors(tmp_path)
    else:
        assert list(oarlock.checkpoint_tensors(tmp_path)) == expected


def test_a_file_larger_than_the_address_space_loads(tmp_path):
    size_bytes = 1 << 38
    entries = {
        "huge": {"dtype": "U8", "shape": [size_bytes], "data_offsets": [0, size_bytes]},
        "last": {"dtype": "U8", "shape": [3], "data_offsets": [size_bytes, size_bytes + 3]},
    }
    with (tmp_path / SINGLE).open("wb") as file:
        file.write(len(header := json.dumps(entries).encode()).to_bytes(8, "little") + header)
        file.seek(size_bytes, os.SEEK_CUR)
        file.write(b"\1\2\3")
    program = """
        import resource, sys, oarlock
        resource.setrlimit(resource.RLIMIT_AS, (1 << 37, 1 << 37))
        with oarlock.Session(1) as session:
            print(session.load_checkpoint(sys.argv[1], {"huge": oarlock.SKIP}).get()["last"])
    """
    try:
        assert rig.run(program, tmp_path).strip() == "[1 2 3]"
    finally:
        (tmp_path / SINGLE).unlink()


def test_running_out_of_descriptors_names_the_limit(tmp_path):
    program = """
        import resource, sys, oarlock
        from oarlock._codec.tensor_slices import SliceReader
        from oarlock._controller.transfer.checkpoints import shares_of

        reader = SliceReader(shares_of(sys.argv[1], None, [0])[0][0]().slices["a"])
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
        for read in (lambda: shares_of(sys.argv[1], None, [0]), lambda: reader.read(0, 4)):
            try:
                read()
            except oarlock.ResourceExhausted as error:
                print(error)
    """
    assert rig.run(program, fill(tmp_path, SHARDED)).count("RLIMIT_NOFILE") == 2


def test_a_host_whose_copy_is_unusable_gets_the_controllers(tmp_path, monkeypatch):
    copies = {"pointer": LFS_POINTER, "dangling": "../blobs/1", "zeros": bytes(len(A))}
    monkeypatch.chdir(
        fill(tmp_path, {SINGLE: A, **{f"{name}/{SINGLE}": each for name, each in copies.items()}})
    )
    with oarlock.local_fleet(1, 1) as fleet, oarlock.Session(1, hosts=fleet.hosts) as session:
        for name in copies:
            session.call(os.chdir, tmp_path / name).get()
            assert session.load_checkpoint("/proc/self/cwd").get()["a"].tolist() == [1] * 4
