from typing import Any
from weakref import ref

def note_files(references: list[ref[Any]], kind: int, init: object, classes: list[type], /) -> None:
    """From now on, each object that the native method `init` sets up is added to `references`.

    `classes` are its class and all subclasses. Each `kind`, from 0 to 2, can be used once. Dead references
    are dropped now and then.
    """
