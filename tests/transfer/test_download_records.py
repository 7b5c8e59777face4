"""What a download left beside a checkpoint decides whether it loads."""

import hashlib
import os
import time

import numpy as np
import pytest
from safetensors.numpy import save

import oarlock
from tests.transfer.test_right_weights import MIB, download, layers, write_sparsely

NAME = "model.safetensors"


@pytest.fixture(scope="module")
def session():
    with oarlock.Session(1) as session:
        yield session


def in_cache(folder, digest):
    (blobs := folder / "models--quarry--tiny/blobs").mkdir(parents=True)
    (folder / NAME).symlink_to(blobs / digest)
    return blobs / digest


def in_shared_cache(folder, digest):
    """The file itself is named by another kind of hash."""
    (shared := folder / "blobs/ab").mkdir(parents=True)
    in_cache(folder, digest).symlink_to(f"../../blobs/ab/{'ab' * 32}")
    return shared / ("ab" * 32)


def in_local_dir(folder, digest, age_s=-3600):
    (records := folder / ".cache/huggingface/download").mkdir(parents=True)
    (records / f"{NAME}.metadata").write_text(f"{'1' * 40}\n{digest}\n{time.time() - age_s}\n")
    return folder / NAME


def beside_its_checksum(folder, digest):
    (folder / f"{NAME}.sha256").write_text(f"{digest}  {folder / NAME}\n")
    return folder / NAME


def in_a_list_of_checksums(folder, digest):
    (folder / "SHA256SUMS").write_text(f"{'0' * 64}  old/{NAME}\n{digest.upper()} *./{NAME}\n")
    return folder / NAME


def in_a_tagged_list(folder, digest):
    (folder / "SHA256SUMS").write_text(f"SHA256 ({folder.name}/{NAME}) = {digest}\n")
    return folder / NAME


def in_a_list_from_before_a_move(folder, digest):
    (folder / "SHA256SUMS").write_text(f"{digest}  /first/home/{NAME}\n")
    return folder / NAME


PLACES = [
    in_cache,
    in_shared_cache,
    in_local_dir,
    beside_its_checksum,
    in_a_list_of_checksums,
    in_a_tagged_list,
    in_a_list_from_before_a_move,
]


def second_tensor(data):
    return len(data) - 8 * MIB, len(data) - 4 * MIB


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize(
    ("gap", "how"),
    [
        (lambda _: (MIB, MIB + 4), "hole"),
        (second_tensor, "hole"),
        (lambda _: (1_234_567, 7_654_321), "copied"),
    ],
    ids=["short", "a whole tensor", "written zeros"],
)
def test_any_gap_is_refused_in_a_file_that_has_a_digest(session, tmp_path, place, gap, how):
    data = save(layers())
    download(place(tmp_path, hashlib.sha256(data).hexdigest()), data, gap(data), how)
    with pytest.raises(ValueError, match=r"SHA-256 is not the one in .*download it again"):
        session.load_checkpoint(tmp_path)


@pytest.mark.parametrize("place", [*PLACES, lambda *given: in_local_dir(*given, age_s=3600)])
def test_a_good_sparse_copy_loads_if_it_has_a_digest(session, tmp_path, place):
    vector = np.ones(4 * MIB, "uint8")
    vector[MIB : 3 * MIB] = 0
    data = save({"vector": vector})
    write_sparsely(place(tmp_path, hashlib.sha256(data).hexdigest()), data)
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_a_model_that_was_saved_over_a_download_loads(session, tmp_path):
    in_local_dir(tmp_path, "0" * 64, age_s=0.2).write_bytes(data := save(layers()))
    assert save(session.load_checkpoint(tmp_path).get()) == data


@pytest.mark.xfail(strict=True, raises=ValueError, reason="a damaged download has the same date")
def test_a_model_that_was_saved_in_the_clock_tick_of_its_download_loads(session, tmp_path):
    tick_s = time.time()
    (file := in_local_dir(tmp_path, "0" * 64, age_s=0)).write_bytes(data := save(layers()))
    os.utime(file, (tick_s, tick_s))
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_the_line_of_a_subfolders_file_says_nothing_of_its_namesake(session, tmp_path):
    (tmp_path / NAME).write_bytes(data := save(layers()))
    (tmp_path / "old").mkdir()
    (tmp_path / "old" / NAME).touch()
    (tmp_path / "SHA256SUMS").write_text(f"{'0' * 64}  old/{NAME}\n")
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_a_list_that_is_in_its_place_may_name_a_subfolder_that_was_left_out(session, tmp_path):
    (tmp_path / NAME).write_bytes(data := save(layers()))
    (tmp_path / "config.json").write_text("{}")
    (tmp_path / "SHA256SUMS").write_text(f"{'0' * 64}  config.json\n{'0' * 64}  original/{NAME}\n")
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_a_checksum_of_ones_own_overrules_the_downloads(session, tmp_path):
    in_cache(tmp_path, "0" * 64).write_bytes(data := save(layers()))
    with pytest.raises(ValueError, match=rf"{NAME}\.sha256$"):
        session.load_checkpoint(tmp_path)
    beside_its_checksum(tmp_path, hashlib.sha256(data).hexdigest())
    assert save(session.load_checkpoint(tmp_path).get()) == data


def test_records_that_say_nothing_of_the_file_are_ignored(session, tmp_path):
    (blob := tmp_path / ("ab" * 32)).write_bytes(data := save(layers()))
    (tmp_path / NAME).symlink_to(blob)
    (tmp_path / "SHA256SUMS").write_bytes(b"\xff\0\n" + b"0" * 64 + b"  another.safetensors")
    os.mkfifo(tmp_path / f"{NAME}.sha256")
    assert save(session.load_checkpoint(tmp_path).get()) == data


@pytest.mark.parametrize("suffix", [".aria2", ".st", ".lftp-pget-status"])
def test_a_download_that_its_tool_has_not_finished_is_refused(session, tmp_path, suffix):
    download(tmp_path / NAME, save(layers()), (MIB, MIB + 65536), "hole")
    (tmp_path / f"{NAME}{suffix}").touch()
    with pytest.raises(ValueError, match=rf"has left .*{suffix}"):
        session.load_checkpoint(tmp_path)


def test_every_file_of_a_checkpoint_is_checked(session, tmp_path):
    for index in range(20):
        (file := tmp_path / f"{index:02}.safetensors").write_bytes(data := save({str(index): np.ones(9)}))
        file.with_suffix(".safetensors.sha256").write_text(hashlib.sha256(data).hexdigest())
    assert len(session.load_checkpoint(tmp_path).get()) == 20
    file.write_bytes(data[:-1] + b"\0")
    with pytest.raises(ValueError, match=r"19\.safetensors has holes or other damage"):
        session.load_checkpoint(tmp_path)
