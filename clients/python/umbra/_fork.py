"""Keeps a fork from overlapping another thread's use of OpenSSL.

If that thread holds one of the library's locks at the fork, the child blocks on that lock for good.
"""

import os
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any

# An operation that lasts longer waits for a silent server, and holds no lock meanwhile.
OPERATION_TIMEOUT_SECONDS = 2

# A fork holds it, so that no operation or exit begins.
_fork_lock = threading.RLock()
# The start time of each operation in progress, and of each exit by its thread's native ID.
_operations: dict[object, float] = {}
_exits: dict[int, float] = {}
_thread_state = threading.local()


class ExitRecorder:
    """A thread-local value. OpenSSL takes locks when it frees a thread's state, which is after Python has."""

    def __del__(self) -> None:
        if not sys.is_finalizing():
            discard_completed_exits()
            with _fork_lock:
                _exits[threading.get_native_id()] = time.monotonic()


def discard_completed_exits() -> None:
    for thread_id in _exits.copy():
        if not Path(f"/proc/self/task/{thread_id}").exists():
            _exits.pop(thread_id, None)


@contextmanager
def exclude_fork() -> Iterator[None]:
    if not hasattr(_thread_state, "exit_recorder"):
        _thread_state.exit_recorder = ExitRecorder()
    operation = object()
    try:
        with _fork_lock:
            _operations[operation] = time.monotonic()
        yield
    finally:
        _operations.pop(operation, None)


class ForkSafeConnection(HTTPSConnection):
    """OpenSSL takes locks for a handshake, a thread's first use, and the session tickets before a response."""

    def connect(self) -> None:
        with exclude_fork():
            super().connect()

    def send(self, data: Any) -> None:
        if self.sock is None:  # An operation within another would wait for a fork that waits for it.
            self.connect()
        with exclude_fork():
            super().send(data)

    def getresponse(self) -> HTTPResponse:
        with exclude_fork():
            return super().getresponse()


def prepare_fork() -> None:
    _fork_lock.acquire()
    while True:
        discard_completed_exits()
        start_times = [*_operations.copy().values(), *_exits.copy().values()]
        if all(time.monotonic() > start_time + OPERATION_TIMEOUT_SECONDS for start_time in start_times):
            return
        time.sleep(0.001)


def reset_after_fork() -> None:
    _operations.clear()
    _exits.clear()
    _fork_lock.release()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=prepare_fork, after_in_parent=_fork_lock.release, after_in_child=reset_after_fork)
