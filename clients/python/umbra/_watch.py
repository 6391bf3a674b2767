"""A resumable stream of changes to tasks."""

import math
from collections import deque
from collections.abc import Generator, Iterator
from typing import Self

from umbra._model import Message, Task
from umbra._transport import Transport

# A server sends an empty response on an idle watch about once a second.
WATCH_SILENCE_SECONDS = 3

Position = tuple[int, int]
"""The sequence of a commit in its shard, and the index of a task in one response's part of that commit."""


class Watch:
    """The changes to tasks since the watch began, in order and without gaps, across server failures.

    An expired cursor raises an UmbraError with the code "out_of_range". Close it, or use `with`.
    """

    def __init__(self, transport: Transport, task_filter: Message, cursor: str, deadline: float = math.inf) -> None:
        self._server_cursor = cursor
        # A server's cursor covers whole responses. This holds each shard's last returned change beyond it.
        self._positions: dict[int, Position] = {}
        self._response: Message = {}
        self._pending: deque[tuple[int, Position, Task]] = deque()
        self._responses: Generator[Message, None, None] = transport.stream(
            "TaskService/WatchTasks",
            lambda: {"filter": task_filter, "cursor": self._server_cursor},
            WATCH_SILENCE_SECONDS,
            deadline,
        )
        if not cursor:
            self._server_cursor = next(self._responses)["cursor"]

    @property
    def cursor(self) -> str:
        """Where a later watch of any client, with the same filter, resumes: after the last returned change."""
        suffixes = (f".{shard}-{sequence}-{index}" for shard, (sequence, index) in self._positions.items())
        return self._server_cursor + "".join(suffixes)

    def _receive_response(self) -> bool:
        """Queue the changes of the next response, or return False if the watch is closed."""
        if (response := next(self._responses, None)) is None:
            return False
        self._response = response
        for commit in response.get("commits", []):
            shard, sequence = commit.get("shard", 0), int(commit["sequence"])
            for index, task in enumerate(commit.get("tasks", [])):
                self._pending.append((shard, (sequence, index), Task.from_message(task)))
        self._advance_cursor()
        return True

    def _advance_cursor(self) -> None:
        if not self._pending:
            self._server_cursor = self._response["cursor"]
            self._positions.clear()

    def _take_change(self) -> Task:
        shard, position, task = self._pending.popleft()
        self._positions[shard] = position
        self._advance_cursor()
        return task

    def iterate_batches(self) -> Iterator[list[Task]]:
        """Yield the changes of each response, and an empty list about once a second while there are none."""
        while self._pending or self._receive_response():
            yield [self._take_change() for _ in range(len(self._pending))]

    def __iter__(self) -> Iterator[Task]:
        while self._pending or self._receive_response():
            if self._pending:
                yield self._take_change()

    def close(self) -> None:
        self._responses.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
