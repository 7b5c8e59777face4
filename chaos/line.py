"""The line from any process of a run to its conductor. The caller stands still until it is answered."""

import json
import os
import socket


def tell(what, **fields):
    with socket.socket(socket.AF_UNIX) as line:
        line.settimeout(None)
        line.connect("\0" + os.environ["CHAOS_LINE"])
        line.sendall(json.dumps({"what": what, "pid": os.getpid(), **fields}).encode() + b"\n")
        with line.makefile("rb") as answers:
            return json.loads(answers.readline())
