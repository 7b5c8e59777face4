from typing import Any
from weakref import ref

def note_files(references: list[ref[Any]], kind: int, init: object, classes: list[type], /) -> None:
    """From now on, each object that the native method `init` sets up is added to `references`.

    `classes` are its class and all subclasses. Each `kind`, from 0 to 2, can be used once, and 0 is for
    text. Dead references are dropped now and then. In a worker's last second, `beat` has the files on
    disk flushed without the GIL, for which a text file there gets `write_through`.
    """
