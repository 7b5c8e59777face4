"""What a download leaves beside a file, or in its name, that tells whether the file is whole."""

from __future__ import annotations

import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from oarlock._os.limits import exhaustion

_DIGEST = re.compile(r"\b[0-9a-f]{64}\b", re.IGNORECASE)
_MARKERS = {".aria2": "aria2", ".st": "axel", ".lftp-pget-status": "lftp"}
"""These fetch parts side by side into the file itself, and remove such a marker once they have all."""
_MOST_LINKS, _MOST_RECORD_BYTES = 40, 16 << 20
_TAGGED = re.compile(r"^SHA256 \((.*)\) = (\w+)$")


class Digest(NamedTuple):
    sha256: str
    source: Path
    is_binding: bool
    """If not, it may be another kind of hash, or of an earlier file. Only a match then means anything."""


def digests_of(path: Path) -> list[Digest]:
    links = list(_links(path))
    finders = _in_name, _in_checksum_files, _in_hugging_face_metadata
    return [digest for link in links for find in finders for digest in find(link)]


def unfinished_download(path: Path) -> str:
    """Evidence, for an error's text, that a download is still under way or was broken off. Or else ""."""
    for link in _links(path):
        for suffix, tool in _MARKERS.items():
            if os.path.lexists(marker := f"{link}{suffix}"):
                return f"{tool} has left {marker}"
    return ""


def _links(path: Path) -> Iterator[Path]:
    """The path, and each that it leads through. Their folders are real."""
    for _ in range(_MOST_LINKS):
        yield (path := Path(os.path.realpath(path.parent), path.name))
        if not path.is_symlink():
            return
        path = path.parent / path.readlink()


def _lines(record: Path) -> list[str]:
    """None if it is missing or unreadable."""
    try:
        if os.path.isfile(record):
            with record.open("rb") as file:
                return os.fsdecode(file.read(_MOST_RECORD_BYTES)).splitlines()
    except OSError as error:
        if exhaustion(error):
            raise
    return []


def _in_name(path: Path) -> Iterator[Digest]:
    """Hugging Face's cache names a repository's blobs by SHA-256, and those that they link to otherwise."""
    if _DIGEST.fullmatch(path.name):
        is_blob = path.parent.name == "blobs" and "--" in path.parent.parent.name
        yield Digest(path.name.lower(), path, is_blob)


def _in_checksum_files(path: Path) -> Iterator[Digest]:
    """A list may have been made from an outer folder, and the file's own may have been moved since."""
    own, shared = Path(f"{path}.sha256"), path.with_name("SHA256SUMS")
    yield from (digest for digest, _ in _checksums(own))
    listed = list(_checksums(shared))
    namesakes = [(digest, named) for digest, named in listed if named.name == path.name]
    exact = [digest for digest, named in namesakes if path.parts[-len(named.parts) :] == named.parts]
    if exact or any(_is_inside(path.parent, named) for _, named in listed):
        yield from exact
    else:
        yield from (digest for digest, _ in namesakes)


def _checksums(record: Path) -> Iterator[tuple[Digest, Path]]:
    """As `sha256sum` writes them, also with `--tag`."""
    for line in _lines(record):
        if digest := _DIGEST.match(line := _TAGGED.sub(r"\2  \1", line)):
            yield Digest(digest[0].lower(), record, True), Path(line[digest.end() :].lstrip(" *"))


def _is_inside(folder: Path, named: Path) -> bool:
    """Whether a line names a file in or below that folder, and so shows that the list was made there."""
    return not named.is_absolute() and ".." not in named.parts and os.path.isfile(folder / named)


def _in_hugging_face_metadata(path: Path) -> Iterator[Digest]:
    """A download with `local_dir` notes a commit, a digest and a time. A newer file may be another."""
    for folder in path.parents:
        record = folder / ".cache/huggingface/download" / f"{path.relative_to(folder)}.metadata"
        if noted := re.fullmatch(r"\w+ ([0-9a-f]{64}) (\d+\.?\d*)", " ".join(_lines(record))):
            yield Digest(noted[1], record, path.stat().st_mtime <= float(noted[2]))
