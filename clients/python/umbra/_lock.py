"""Mutual exclusion among the downloads of one file, across threads and processes."""

import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

if sys.platform == "win32":
    import msvcrt

    def lock_descriptor(descriptor: int) -> None:
        msvcrt.locking(descriptor, msvcrt.LK_NBLCK, 1)

else:
    import fcntl

    def lock_descriptor(descriptor: int) -> None:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)


POLL_INTERVAL_SECONDS = 0.02


def try_lock_file(descriptor: int, path: Path) -> bool:
    try:
        lock_descriptor(descriptor)
        # The previous owner may have removed the file after it was opened here.
        return os.path.samestat(os.fstat(descriptor), path.stat())
    except (BlockingIOError, PermissionError, FileNotFoundError):
        return False


@contextmanager
def hold_lock_file(path: Path) -> Iterator[None]:
    """Wait for the exclusive lock of path, which exists only while it is held or after its owner has died."""
    while True:
        with path.open("ab") as file:
            if try_lock_file(file.fileno(), path):
                try:
                    yield
                    return
                finally:
                    with suppress(OSError):  # A leftover lock file is harmless.
                        path.unlink()
        time.sleep(POLL_INTERVAL_SECONDS)
