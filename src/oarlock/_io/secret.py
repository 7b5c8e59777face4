"""The shared secret: `OARLOCK_TOKEN`, or an owner-only file that is made on first use."""

from __future__ import annotations

import contextlib
import os
import secrets
from pathlib import Path

from oarlock._os.limits import exhaustion
from oarlock.errors import Refused


class NoSecret(Refused):
    """There is none, and nowhere to keep one."""


def token_path() -> Path:
    try:
        return Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config") / "oarlock" / "token"
    except RuntimeError:
        raise NoSecret("this user has no home folder to keep a secret in: set OARLOCK_TOKEN") from None


def load_secret() -> bytes:
    if token := os.environ.get("OARLOCK_TOKEN", "").strip():
        return os.fsencode(token)
    path = token_path()
    try:
        if not path.exists():
            _create(path)
        if path.stat().st_mode & 0o077:
            raise Refused(f"other users can reach the secret in {path}: run chmod 600 on it")
        token = path.read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeError) as error:
        kind = Refused if os.path.exists(path) else NoSecret
        problem = kind(f"cannot keep a secret in {path} ({error}): set OARLOCK_TOKEN instead")
        raise exhaustion(error) or problem from None
    if not token:
        raise Refused(f"the secret in {path} is empty: delete the file or set OARLOCK_TOKEN")
    return token.encode()


def _create(path: Path) -> None:
    """Links a finished file into place, so that processes starting together agree on one secret."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    draft = path.with_name(f"token.{secrets.token_hex(8)}")
    draft.touch(mode=0o600, exist_ok=False)
    try:
        draft.write_text(secrets.token_hex(32) + "\n")
        with contextlib.suppress(FileExistsError):
            os.link(draft, path)
    finally:
        draft.unlink()
