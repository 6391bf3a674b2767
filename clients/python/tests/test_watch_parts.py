"""Tests of a watch that receives one commit in several responses."""

import unittest
from collections.abc import Callable, Iterator
from unittest import mock

from umbra._model import Message, Task
from umbra._watch import Watch

PARTS = [["a", "b", "c"], ["d", "e"], ["f"]]
REQUEST_IDS = [request_id for part in PARTS for request_id in part]


def stream_parts(_method: str, make_request: Callable[[], Message], *_: float) -> Iterator[Message]:
    """Yield the PARTS of commit 7 from the index in the request's cursor."""
    for index in range(int(make_request()["cursor"]), len(PARTS)):
        yield {
            "commits": [{"sequence": "7", "tasks": [{"requestId": request_id} for request_id in PARTS[index]]}],
            "cursor": str(index + 1),
            "sequences": ["7" if index + 1 == len(PARTS) else "6"],
        }


class WatchPartsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch.object(Task, "from_message", side_effect=lambda task: task["requestId"]))
        self.transport = mock.Mock(stream=stream_parts)

    def test_watch_returns_every_part(self) -> None:
        self.assertEqual(list(Watch(self.transport, {}, "0")), REQUEST_IDS)

    def test_cursor_names_the_last_returned_change_of_each_part(self) -> None:
        watch = Watch(self.transport, {}, "0")
        self.assertEqual([watch.cursor for _ in watch], ["0.0-7-0", "0.0-7-1", "1", "1.0-7-0", "2", "3"])
