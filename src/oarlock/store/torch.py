"""A `torch.distributed.Store` on an Oarlock store. Nothing else in Oarlock imports this, or torch.

Where torch's rules differ from Oarlock's, torch's hold here: a read waits for its keys, and a timeout is
a `DistStoreError`.
"""

from __future__ import annotations

import math
from datetime import timedelta

import torch.distributed as dist

from oarlock.store.client import Store

_kept_alive: set[TorchStore] = set()


class TorchStore(dist.Store):  # type: ignore[misc]
    """Pass it as `store=` to `init_process_group`. It borrows `store` until `close`."""

    def __init__(self, store: Store) -> None:
        super().__init__()
        self._store = store
        # torch holds only the C++ half of this object, and fails if the Python half is collected.
        _kept_alive.add(self)

    def close(self) -> None:
        """Lets this object be collected, once no process group uses it. The Oarlock client stays open."""
        _kept_alive.discard(self)

    def set(self, key: str, value: bytes | str) -> None:
        self._store.set(key, _bytes(value))

    def get(self, key: str) -> bytes:
        return self.multi_get([key])[0]

    def add(self, key: str, value: int) -> int:
        return self._store.add(key, value)

    def compare_set(self, key: str, expected_value: bytes | str, desired_value: bytes | str) -> bytes:
        """An empty `expected_value` also matches a missing key. Any other is echoed if the key is missing."""
        expected, desired = _bytes(expected_value), _bytes(desired_value)
        while True:
            swapped, current = self._store.compare_set(key, expected or None, desired)
            if not swapped and current == expected:
                current = self._store.compare_set(key, b"", desired)[1]
                if current is None:
                    continue
            return expected if current is None else current

    def delete_key(self, key: str) -> bool:
        return self._store.delete(key)

    def check(self, keys: list[str]) -> bool:
        return self._store.check(keys)

    def num_keys(self) -> int:
        return self._store.num_keys()

    # torch's C++ side looks these two up under other names than its Python side.
    deleteKey, getNumKeys = delete_key, num_keys

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        """As in torch, a timeout of zero waits for as long as the store lives."""
        timeout_s = (self.timeout if timeout is None else timeout).total_seconds()
        try:
            self._store.wait(keys, timeout_s or math.inf)
        except TimeoutError as error:
            raise dist.DistStoreError(str(error)) from None

    def append(self, key: str, value: bytes | str) -> None:
        self._store.append(key, _bytes(value))

    def multi_get(self, keys: list[str]) -> list[bytes]:
        try:
            return self._store.multi_get(keys)
        except KeyError:
            self.wait(keys)
            return self._store.multi_get(keys)

    def multi_set(self, keys: list[str], values: list[bytes | str]) -> None:
        self._store.multi_set({key: _bytes(value) for key, value in zip(keys, values, strict=True)})

    def has_extended_api(self) -> bool:
        return True

    def clone(self) -> TorchStore:
        """torch clones a store to use it from another thread, which this one allows as it is."""
        return self


def _bytes(value: bytes | str) -> bytes:
    return value.encode() if isinstance(value, str) else value
