"""A record in etcd, which several programs share. It speaks to etcd's gateway for JSON, through etcd3gw.

Each call goes to the member that last answered, and then to the others. Every write is conditional, so one
that is repeated, or arrives late, changes nothing.

A value that is too large for one request is written first, in *pieces*, and its key then names those. They
are filed under the revision that they are to replace, so a write can delete all that have become useless.
"""

from __future__ import annotations

import base64
import json
import os
import re
import secrets
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from oarlock._io.addresses import is_loopback, split_address
from oarlock.errors import Refused, Unavailable

if TYPE_CHECKING:
    from etcd3gw.client import Etcd3Client

SCHEME = "etcd://"
_ANSWER_S, _PIECE_BYTES = 2.0, 1 << 20
_PIECES = re.compile(rb"pieces (\d{20}/\w+/) (\d+)")
_STALE_TOKEN = re.compile("invalid auth token|revision of auth store is old")
_FORBIDDEN = re.compile(
    "permission denied|authentication failed|user name is empty|authentication is not enabled|CommonName"
    "|CERTIFICATE_VERIFY_FAILED|ALERT_(BAD_CERTIFICATE|UNKNOWN_CA|CERTIFICATE_REQUIRED)"
)
_SETTINGS = (
    "OARLOCK_ETCD_CA, OARLOCK_ETCD_CERT, OARLOCK_ETCD_KEY, OARLOCK_ETCD_USER and OARLOCK_ETCD_PASSWORD"
)


def _wire(data: str | bytes) -> str:
    return base64.b64encode(data.encode() if isinstance(data, str) else data).decode()


def _span(first: str, after: str) -> dict[str, str]:
    return {"key": _wire(first), "range_end": _wire(after)}


def _file(setting: str) -> str | None:
    if (path := os.environ.get(setting)) and not (os.path.isfile(path) and os.access(path, os.R_OK)):
        raise Refused(f"{setting} names {path}, which is not a file that this user can read")
    return os.path.abspath(path) if path else None


def _may_be_plain(host: str) -> bool:
    try:
        return os.environ.get("OARLOCK_PLAINTEXT") == "1" or host == "localhost" or is_loopback(host)
    except ValueError:
        return False


def _client(address: str) -> Etcd3Client:
    try:
        from etcd3gw.client import Etcd3Client
    except ImportError as error:
        raise ImportError("a record in etcd needs its client: pip install 'oarlock[etcd]'") from error
    host, port = split_address(address)
    authority, certificate, key = (_file(f"OARLOCK_ETCD_{each}") for each in ("CA", "CERT", "KEY"))
    if bool(certificate) != bool(key):
        raise Refused("set both OARLOCK_ETCD_CERT and OARLOCK_ETCD_KEY, or neither")
    protocol = "http" if _may_be_plain(host) and not (authority or certificate) else "https"
    client = Etcd3Client(host, port, protocol, authority, key, certificate, _ANSWER_S, "/v3/")
    # No proxy, other authority or other server is to come between this program and the code that it runs.
    client.session.trust_env, client.session.max_redirects = False, 0
    return client


class EtcdStore:
    is_shared = True

    def __init__(self, url: str, name: str) -> None:
        if "@" in url or "?" in url:
            raise ValueError(f"an etcd:// address has only hosts and a prefix. The rest goes in {_SETTINGS}")
        members, _, prefix = url.removeprefix(SCHEME).partition("/")
        self._members = [_client(each.strip()) for each in members.split(",")]
        base = f"/{prefix.strip('/') or 'oarlock'}/{quote(name, safe='')}"
        self._url, self._keys, self._pieces = SCHEME + members, f"{base}/keys/", f"{base}/pieces/"
        user, password = (os.environ.get(f"OARLOCK_ETCD_{each}", "") for each in ("USER", "PASSWORD"))
        self._login = {"name": user, "password": password} if user else None

    def where(self, key: str) -> str:
        return f"the key {self._keys}{key} in {self._url}"

    def _ask(self, path: str, request: dict[str, Any]) -> Any:
        from etcd3gw.exceptions import Etcd3Exception

        problems = []
        for member in self._members.copy():
            try:
                return self._ask_member(member, path, request)
            except (Etcd3Exception, OSError, ValueError) as error:
                problems.append(f"{member.base_url}: {_reason(error)}")
                self._members.append(self._members.pop(0))
        listed = "".join(f"\n  {each}" for each in problems)
        if any(map(_FORBIDDEN.search, problems)):
            raise Refused(f"etcd and this program do not accept each other. Check {_SETTINGS}:{listed}")
        raise Unavailable(f"etcd could not be reached, has no majority, or is full:{listed}")

    def _ask_member(self, member: Etcd3Client, path: str, request: dict[str, Any]) -> Any:
        from etcd3gw.exceptions import Etcd3Exception

        headers = member.session.headers
        if not self._login or "Authorization" in headers:
            try:
                return member.post(member.get_url(path), json=request)
            except Etcd3Exception as error:
                if not (self._login and _STALE_TOKEN.search(_reason(error))):
                    raise
        headers.pop("Authorization", None)
        headers["Authorization"] = member.post(member.get_url("auth/authenticate"), json=self._login)["token"]
        return member.post(member.get_url(path), json=request)

    def revisions(self) -> dict[str, int]:
        found = self._ask("kv/range", {**_span(self._keys, self._keys + "~"), "keys_only": True})
        keys = ((base64.b64decode(each["key"]), each["mod_revision"]) for each in found.get("kvs", ()))
        return {key.decode(errors="replace").removeprefix(self._keys): int(at) for key, at in keys}

    def _get(self, key: str, moment: int = 0) -> tuple[bytes, int, int]:
        """Its value and revision, and the whole store's."""
        found = self._ask("kv/range", {"key": _wire(key), "revision": moment})
        item = found.get("kvs", [{}])[0]
        data = base64.b64decode(item.get("value", ""))
        return data, int(item.get("mod_revision", 0)), int(found["header"]["revision"])

    def read(self, key: str) -> tuple[bytes, int]:
        data, revision, moment = self._get(self._keys + key)
        if named := _PIECES.fullmatch(data):
            folder = f"{self._pieces}{key}/{named[1].decode()}"
            data = b"".join(self._get(f"{folder}{index}", moment)[0] for index in range(int(named[2])))
        return data, revision

    def write(self, key: str, data: bytes | None, revision: int) -> int | None:
        pieces, own = f"{self._pieces}{key}/", f"{revision:020}/{secrets.token_hex(8)}/"
        if data and len(data) > _PIECE_BYTES:
            for index, start in enumerate(starts := range(0, len(data), _PIECE_BYTES)):
                piece = _wire(data[start : start + _PIECE_BYTES])
                self._ask("kv/put", {"key": _wire(f"{pieces}{own}{index}"), "value": piece})
            data = f"pieces {own} {len(starts)}".encode()
        target = {"key": _wire(self._keys + key)}
        steps = [
            {"request_put": {**target, "value": _wire(data)}} if data else {"request_delete_range": target},
            {"request_delete_range": _span(pieces, pieces + own)},
            {"request_delete_range": _span(f"{pieces}{own}~", f"{pieces}{revision + 1:020}")},
        ]
        condition = {**target, "target": "MOD", "result": "EQUAL", "mod_revision": revision}
        outcome = self._ask("kv/txn", {"compare": [condition], "success": steps})
        return (int(outcome["header"]["revision"]) if data else 0) if outcome.get("succeeded") else None

    def close(self) -> None:
        for member in self._members:
            member.session.close()


def _reason(error: Exception) -> str:
    text = str(getattr(error, "detail_text", None) or error)
    try:
        return str(json.loads(text)["message"])
    except (ValueError, KeyError, TypeError):
        return text.rpartition("Caused by ")[2].strip()[:300]
