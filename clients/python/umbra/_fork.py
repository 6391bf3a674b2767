"""Delays a fork until the client's own threads have exited.

Such a thread may outlast its call. If it holds a lock of OpenSSL at a fork, the child blocks on that lock for good.
"""

import os
import time
from pathlib import Path
from threading import Thread

# A thread that lasts longer waits for a silent server, and holds no lock meanwhile.
EXIT_TIMEOUT_SECONDS = 2

_threads: set[Thread] = set()


def is_running(thread: Thread) -> bool:
    # OpenSSL also takes locks when it frees a thread's state, which is after is_alive has become false.
    return thread.is_alive() or Path(f"/proc/self/task/{thread.native_id}").exists()


def discard_exited_threads() -> None:
    _threads.difference_update([thread for thread in _threads.copy() if not is_running(thread)])


def delay_fork_for(thread: Thread) -> None:
    """Make a fork wait for thread, which has started and is about to exit."""
    discard_exited_threads()
    _threads.add(thread)


def wait_for_threads() -> None:
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    discard_exited_threads()
    while _threads and time.monotonic() < deadline:
        time.sleep(0.001)
        discard_exited_threads()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=wait_for_threads)
