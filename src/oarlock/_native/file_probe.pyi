def probe_files(record: bytearray, /) -> bool:
    """Starts a thread that reads files and then sets the first byte of `record`. Returns whether it could.

    The rest is paths that each end in a zero, and one more zero. It is never freed, so reuse it.
    """
