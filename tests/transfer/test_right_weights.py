"""A load gives the bytes that the files hold now, whole and in whole heads, or an error."""

import hashlib
import json
import mmap
import os
import time
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import save, save_file

import oarlock
from oarlock._codec.tensor_slices import SliceReader
from oarlock._controller.transfer import push, shard_names
from oarlock._os.extents import unwritten_ranges

MIB = 1 << 20


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(2) as session:
        yield session


def test_new_bytes_are_loaded_though_their_file_looks_old_and_unchanged(session, tmp_path, monkeypatch):
    """As on an image with fixed time stamps, or after a write through a mapping on some file systems."""
    save_file({"w": np.zeros(6 * MIB, "uint8")}, file := tmp_path / "model.safetensors")
    status, fstat, now = file.stat(), os.fstat, time.time
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(time, "time", lambda: now() + 3600)
    monkeypatch.setattr(os, "fstat", lambda fd: status if fstat(fd).st_ino == status.st_ino else fstat(fd))
    assert not session.load_checkpoint(file, keep=True).get()["w"].any()
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), 0) as mapping:
        mapping[-1] = 7
    os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert session.load_checkpoint(file, keep=True).get()["w"][-1] == 7


def test_progress_can_cancel_a_load_while_it_is_hashed(session, tmp_path, monkeypatch):
    save_file({"w": np.zeros(64 * MIB, "uint8")}, tmp_path / "model.safetensors")
    reads, read = [], SliceReader.read

    def slow_until_cancelled(*arguments):
        reads.append(None)
        time.sleep(0.5)
        return read(*arguments)

    def cancel(arrived_bytes, total_bytes):
        raise InterruptedError(arrived_bytes, total_bytes > 128 * MIB)

    monkeypatch.setattr(SliceReader, "read", slow_until_cancelled)
    monkeypatch.setattr(push, "LARGE_LOAD_BYTES", 1 << 60)  # Or the workers would hash it, at full speed.
    with pytest.raises(InterruptedError) as caught:
        session.load_checkpoint(tmp_path, progress=cancel)
    assert caught.value.args == (0, True) and len(reads) < 32


def test_progress_can_cancel_a_load_while_workers_hash_it(tmp_path, monkeypatch):
    save_file({"w": np.zeros(64 * MIB, "uint8")}, tmp_path / "model.safetensors")
    began, may_go_on = tmp_path / "began", tmp_path / "may go on"

    def hold_reads():
        def held(*arguments, read=SliceReader.read):
            began.touch()
            while not may_go_on.exists():
                time.sleep(0.01)
            return read(*arguments)

        SliceReader.read = held

    def cancel(arrived_bytes, total_bytes):
        if began.exists():
            raise InterruptedError(arrived_bytes, total_bytes > 128 * MIB)

    with oarlock.Session(2) as session:
        session.call(hold_reads).gather()
        try:
            with monkeypatch.context() as patch, pytest.raises(InterruptedError) as caught:
                patch.setattr(shard_names, "digests_of", lambda *_: pytest.fail("the controller took over"))
                session.load_checkpoint(tmp_path, progress=cancel)
        finally:
            may_go_on.touch()
        assert caught.value.args == (0, True)
        weights = session.load_checkpoint(tmp_path)
        assert session.call(lambda each: len(each["w"]), weights).get() == 64 * MIB


def write_sparsely(path, data, skipped=()):
    """Leaves out blocks of zeros, and the mebibytes that `skipped` lists."""
    with path.open("wb") as file:
        file.truncate(len(data))
        for at in range(0, len(data), 4096):
            if any(block := data[at : at + 4096]) and at // MIB not in skipped:
                os.pwrite(file.fileno(), block, at)


def mixed_tensors(zero_bytes):
    padded = np.ones(5 * MIB, "uint8")
    padded[MIB : MIB + zero_bytes] = 0
    return {"a": padded, "b": np.zeros(3 * MIB + 5, "uint8"), "c": np.ones(2 * MIB, "uint8")}


@pytest.mark.parametrize("is_named_by_hash", [False, True])
@pytest.mark.parametrize("skipped", [[3], [4, 5, 6, 7, 8], [9, 10]])
def test_a_download_with_a_part_missing_is_refused(session, tmp_path, skipped, is_named_by_hash):
    data = save(mixed_tensors(0))
    blob = tmp_path / (hashlib.sha256(data).hexdigest() if is_named_by_hash else "blob")
    write_sparsely(blob, data, skipped)
    (tmp_path / "model.safetensors").symlink_to(blob)
    with pytest.raises(ValueError, match=r"model\.safetensors has.* hole.*download it again"):
        session.load_checkpoint(tmp_path)


@pytest.mark.parametrize(("zero_bytes", "is_named_by_hash"), [(100_000, False), (3 * MIB, True)])
def test_a_good_sparse_copy_loads(session, tmp_path, zero_bytes, is_named_by_hash):
    data = save(tensors := mixed_tensors(zero_bytes))
    write_sparsely(
        blob := tmp_path / (hashlib.sha256(data).hexdigest() if is_named_by_hash else "blob"), data
    )
    (tmp_path / "model.safetensors").symlink_to(blob)
    assert save(session.load_checkpoint(tmp_path).get()) == save(tensors)


def download(path, data, gap, how):
    """Writes all but the gap, which is left as a hole, as allocated space, or as zeros, as in a copy."""
    with path.open("wb") as file:
        file.truncate(len(data))
        if how == "allocated":
            os.posix_fallocate(file.fileno(), 0, len(data))
        os.pwrite(file.fileno(), data[: gap[0]] + bytes((gap[1] - gap[0]) * (how == "copied")), 0)
        os.pwrite(file.fileno(), data[gap[1] :], gap[1])
    path.read_bytes()  # Allocated space then looks like data.


def layers():
    return {f"layers.{index}": np.ones((1024, 1024), "float32") for index in range(3)}


@pytest.mark.parametrize("is_named_by_hash", [False, True])
@pytest.mark.parametrize("how", ["hole", "allocated", "copied"])
def test_a_missing_part_is_refused_however_it_is_stored_and_whatever_is_skipped(
    session, tmp_path, how, is_named_by_hash
):
    data = save(layers())
    blob = tmp_path / (hashlib.sha256(data).hexdigest() if is_named_by_hash else "blob")
    download(blob, data, (2 * MIB, 10 * MIB), how)
    (tmp_path / "model.safetensors").symlink_to(blob)
    for rule in (None, None, {"layers.1": 0, "*": oarlock.SKIP}):
        with pytest.raises(ValueError, match=r"hole.*download it again"):
            session.load_checkpoint(tmp_path, rule)


@pytest.mark.parametrize(
    ("first_bytes", "gap"),
    [
        (MIB - 2048, (MIB, 9 * MIB)),
        (MIB - 2048, (MIB + 333, 9 * MIB)),
        (MIB + 2048, (MIB, 9 * MIB)),
        (2 * MIB + 2048, (0, 2 * MIB)),
    ],
)
def test_a_hole_that_ends_close_to_a_tensors_end_is_refused(session, tmp_path, first_bytes, gap):
    data = save({"a": np.ones(first_bytes, "uint8"), "b": np.ones(2 * MIB, "uint8")})
    start = max(gap[0], 8 + int.from_bytes(data[:8], "little"))
    download(tmp_path / "model.safetensors", data, (start, min(gap[1], len(data))), "hole")
    with pytest.raises(ValueError, match=r"hole.*download it again"):
        session.load_checkpoint(tmp_path)


@pytest.mark.parametrize(
    ("gap", "how"),
    [((MIB + 1000, MIB + 65536), "hole"), ((1_234_567, 7_654_321), "copied")],
    ids=["a short hole at an odd offset", "written zeros at odd offsets"],
)
def test_zeros_that_a_good_file_could_have_are_refused_only_by_its_digest(session, tmp_path, gap, how):
    download(file := tmp_path / "model.safetensors", data := save(layers()), gap, how)
    assert save(session.load_checkpoint(tmp_path).get()) == file.read_bytes()
    (tmp_path / "model.safetensors.sha256").write_text(hashlib.sha256(data).hexdigest())
    with pytest.raises(ValueError, match="download it again"):
        session.load_checkpoint(tmp_path)


@pytest.mark.parametrize("how", ["hole", "allocated", "copied"])
@pytest.mark.parametrize(
    "gap",
    [(MIB, MIB + 65536), (8192, 12288), (2 * MIB - 4096, 2 * MIB + 4096), (4 * MIB - 8192, 6 * MIB + 4096)],
)
def test_a_download_with_a_short_gap_and_no_digest_is_refused(session, tmp_path, gap, how):
    download(tmp_path / "model.safetensors", save(layers()), gap, how)
    with pytest.raises(ValueError, match=r"hole.*layers\.0.*download it again"):
        session.load_checkpoint(tmp_path)
    assert session.load_checkpoint(tmp_path, {"layers.[01]": oarlock.SKIP}).get()["layers.2"].all()


@pytest.mark.parametrize("kernel", [(1, 1), (3, 3), (3,)])
def test_a_short_gap_in_a_convolution_is_refused(session, tmp_path, kernel):
    data = save({"conv.weight": np.ones((256, 256, *kernel), "float32")})
    download(tmp_path / "model.safetensors", data, (8192, 8192 + 65536), "copied")
    with pytest.raises(ValueError, match=r"hole.*conv\.weight.*download it again"):
        session.load_checkpoint(tmp_path)


@pytest.mark.parametrize("shift_bytes", [0, 8, 2048, 4088])
def test_a_models_own_zeros_load_wherever_they_lie_in_the_files_blocks(session, tmp_path, shift_bytes):
    ones = np.ones((64, 1024), "float32")
    tensors = {
        "identity": np.eye(1024, dtype="float32"),
        "mask": np.tril(np.ones((2048, 2048), "float32")),
        "padding": np.concatenate([ones, 0 * ones[:1], ones]),
        "pruned_filters": np.concatenate([ones, 0 * ones[:2], ones]).reshape(130, 64, 4, 4),
        "pruned_points": np.concatenate([ones, 0 * ones[:2], ones]).reshape(130, 1024, 1, 1),
        "qkv_bias": np.concatenate([ones[0], 0 * ones[0], ones[0]]),
        "widened": np.concatenate([ones, 0 * ones], axis=1),
        "widened_bias": 0 * ones[0],
        "z": ones,
    }
    data = save(tensors)
    start = 8 + int.from_bytes(data[:8], "little")
    header = data[8:start].ljust(8192 + shift_bytes - 8)
    (tmp_path / "model.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + data[start:])
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_a_zero_tensors_neighbours_may_have_a_few_zeros_of_their_own(session, tmp_path):
    tensors = {name: np.ones(2 * MIB, "uint8") for name in "abc"}
    tensors["a"][-1000:] = tensors["b"][:] = tensors["c"][:1000] = 0
    write_sparsely(tmp_path / "model.safetensors", data := save(tensors))
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_allocated_space_is_refused_wherever_the_download_stopped(session, tmp_path):
    download(file := tmp_path / "model.safetensors", save(layers()), (1_234_567, 7_654_321), "allocated")
    with file.open() as opened:
        if not unwritten_ranges(opened.fileno()):
            pytest.skip("this file system does not say which space is only allocated")
    with pytest.raises(ValueError, match=r"hole.*layers\.0"):
        session.load_checkpoint(file)


@pytest.mark.parametrize("is_sparse", [False, True])
def test_zero_tensors_and_long_rows_of_padding_load(session, tmp_path, is_sparse):
    tensors = layers() | {"pruned": np.ones((1024, 1024), "float32")}
    tensors["layers.0"][600:] = tensors["layers.1"][:] = tensors["pruned"][100:700] = 0
    tensors["narrow"] = np.ones((60_000, 16), "float32")
    tensors["narrow"][10_000:50_000] = 0
    write = write_sparsely if is_sparse else Path.write_bytes
    write(tmp_path / "model.safetensors", data := save(tensors))
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_a_checkpoints_path_need_not_be_utf8(session, tmp_path):
    (folder := tmp_path / os.fsdecode(b"caf\xe9")).mkdir()
    (folder / "model.safetensors").write_bytes(data := save(layers()))
    assert save(session.load_checkpoint(folder).get()) == data


@pytest.mark.parametrize("folders", [["v2"], ["v2", "."]])
def test_an_index_in_a_subfolder_has_the_files_that_transformers_would_take(session, tmp_path, folders):
    (tmp_path / "v2").mkdir()
    (tmp_path / "config.json").write_text(json.dumps({"transformers_weights": "v2/index.json"}))
    (tmp_path / "v2/index.json").write_text(json.dumps({"weight_map": {"w": "part.safetensors"}}))
    for number, folder in enumerate(folders, 1):
        save_file({"w": np.array([number])}, tmp_path / folder / "part.safetensors")
    assert session.load_checkpoint(tmp_path).get()["w"] == [len(folders)]


@pytest.mark.parametrize(("name", "axis"), [("attn.q_proj.weight", 0), ("attn.o_proj.weight", 1)])
def test_a_bare_axis_that_cuts_a_head_is_refused(session, tmp_path, name, axis):
    def lengths(choice):
        return [each[name].shape[axis] for each in session.load_checkpoint(tmp_path, {name: choice}).gather()]

    save_file({name: np.ones((24, 24))}, tmp_path / "model.safetensors")
    (config := tmp_path / "config.json").write_text('{"hidden_size": 24, "num_attention_heads": 3}')
    with pytest.raises(ValueError, match=rf"3 heads along axis {axis}.*Split\({axis}, heads="):
        lengths(axis)
    assert lengths(oarlock.Split(axis, heads=3)) == [16, 8]
    assert lengths(oarlock.Split(axis, heads=24)) == [12, 12]
    assert lengths(1 - axis) == [24, 24]
    config.write_text('{"hidden_size": 24, "num_attention_heads": 4, "head_dim": 6}')
    assert lengths(axis) == [12, 12]


def test_a_damaged_configuration_refuses_only_the_splits_that_it_would_have_checked(session, tmp_path):
    save_file({"q_proj.weight": np.ones((24, 24)), "up.weight": np.ones(4)}, tmp_path / "model.safetensors")
    (tmp_path / "config.json").write_text('{"hidden_size": 24, "num_attention_heads": 3')
    with pytest.raises(ValueError, match=r"Split\(0, heads=.*config\.json is truncated"):
        session.load_checkpoint(tmp_path, {"*": 0})
    weights = session.load_checkpoint(tmp_path, {"q_proj*": oarlock.Split(0, heads=3), "*": 0}).get()
    assert list(map(len, weights.values())) == [16, 2]


TEXT = {"hidden_size": 24, "num_attention_heads": 3}
LATENT = TEXT | {"kv_lora_rank": 8, "qk_nope_head_dim": 8, "qk_rope_head_dim": 4, "v_head_dim": 6}


def load_one(session, folder, config, name, shape, choice):
    save_file({name: np.ones(shape)}, folder / "model.safetensors")
    (folder / "config.json").write_text(json.dumps(config))
    return session.load_checkpoint(folder, {name: choice}).get()[name]


@pytest.mark.parametrize(("name", "shape"), [("visual.q_proj.weight", (24, 24)), ("visual.q_proj.bias", 24)])
def test_another_tower_is_not_judged_by_the_language_models_heads(session, tmp_path, name, shape):
    config = TEXT | {"vision_config": {"hidden_size": 24, "num_attention_heads": 6}}
    assert len(load_one(session, tmp_path, config, name, shape, 0)) == 12
    config["vision_config"]["num_attention_heads"] = 1
    with pytest.raises(ValueError, match=r"visual.*1 heads"):
        load_one(session, tmp_path, config, name, shape, 0)


@pytest.mark.parametrize(
    ("name", "shape"),
    [("visual.q_proj.weight", (24, 24)), ("resampler.q_proj.weight", (24, 16)), ("k_proj.weight", (32, 24))],
)
def test_heads_that_the_configuration_does_not_account_for_must_be_given(session, tmp_path, name, shape):
    with pytest.raises(ValueError, match=r"heads are unknown, so use Split\(0, heads="):
        load_one(session, tmp_path, TEXT, name, shape, 0)
    assert len(load_one(session, tmp_path, TEXT, name, shape, oarlock.Split(0, heads=2))) == shape[0] // 2


@pytest.mark.parametrize(
    ("config", "name", "shape", "axis"),
    [
        (LATENT, "q_b_proj.weight", (36, 16), 0),
        (LATENT, "kv_b_proj.weight", (42, 8), 0),
        (LATENT, "o_proj.weight", (24, 18), -1),
        ({"d_model": 24, "decoder_attention_heads": 3}, "decoder.self_attn.out_proj.weight", (24, 24), 1),
        ({"hidden_size": 24, "n_head": 3}, "query_key_value.weight", (72, 24), 0),
        ({"thinker_config": {"text_config": TEXT}}, "q_proj.base_layer.weight", (24, 24), 0),
        (TEXT | {"model_type": "clip_vision_model"}, "vision_model.q_proj.weight", (24, 24), 0),
        (TEXT, "attention.self.key.bias", (24,), 0),
        (TEXT, "gated.q_proj.weight", (48, 24), 0),
    ],
)
def test_heads_are_found_in_other_families_of_models(session, tmp_path, config, name, shape, axis):
    with pytest.raises(ValueError, match=r"it has [39] heads"):
        load_one(session, tmp_path, config | {"q_lora_rank": 16}, name, shape, axis)


def test_eight_bit_floats_are_converted_too(session, tmp_path):
    header = json.dumps({"w": {"dtype": "F8_E4M3", "shape": [2], "data_offsets": [0, 2]}}).encode()
    values = np.array([1.5, -448], ml_dtypes.float8_e4m3fn).tobytes()
    (tmp_path / "model.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + values)
    got = session.load_checkpoint(tmp_path, dtype="float32").get()["w"]
    assert (got.dtype, got.tolist()) == ("float32", [1.5, -448])


@pytest.mark.parametrize("keep", [0, 1, None])
def test_keep_may_be_any_truth_value(session, keep):
    assert session.scatter([np.ones(MIB)] * 2, keep=keep).get().sum() == MIB


def test_a_scale_that_would_become_zero_is_refused(session, tmp_path):
    header = json.dumps({"scale": {"dtype": "F8_E8M0", "shape": [2], "data_offsets": [0, 2]}}).encode()
    (tmp_path / "model.safetensors").write_bytes(
        len(header).to_bytes(8, "little") + header + bytes([97, 127])
    )
    with pytest.raises(ValueError, match="scale that is too small for float16"):
        session.load_checkpoint(tmp_path, dtype="float16")
    assert session.load_checkpoint(tmp_path, dtype="bfloat16").get()["scale"].tolist() == [2**-30, 1]
