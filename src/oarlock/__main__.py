"""Starts the `oarlock` command."""

import os
import signal


def main() -> None:
    # The kernel drops a signal for which PID 1 has no handler, so this comes before the slow imports.
    if os.getpid() == 1:
        signal.signal(signal.SIGTERM, lambda number, _: os._exit(128 + number))
    from oarlock.cli import main as cli

    cli.main()


if __name__ == "__main__":
    main()
