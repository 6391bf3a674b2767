"""Tests of the batches in which submit_many sends its requests."""

import unittest
from collections.abc import Callable
from datetime import timedelta
from unittest import mock

from umbra import Client, TaskSpec
from umbra._model import Message

TASK = {"tenant": "a", "state": "TASK_STATE_PENDING", "decision": {"version": 1, "outcome": "OUTCOME_ACCEPTED"}}


def submit_pipelines(group_count: int, tile_count: int, max_result_count: int = 10_000) -> list[list[str]]:
    """Return the request IDs of each call for groups of tiles and their mosaic. A call accepts max_result_count."""
    batches: list[list[str]] = []

    def answer(_method: str, get_request: Callable[[], Message], handle: Callable[[Message], None], _: float) -> None:
        request_ids = [request["requestId"] for request in get_request()["requests"]]
        batches.append(request_ids)
        results: list[Message] = [{"task": TASK | {"requestId": key}} for key in request_ids[:max_result_count]]
        handle({"results": results + [{"errorCode": 8}] * (len(request_ids) - len(results))})

    def make_spec(group: str, depends_on: list[str]) -> TaskSpec:
        hour = timedelta(hours=1)
        return TaskSpec(power_watts=1, duration=hour, deadline=hour, group=group, depends_on=depends_on, synthetic=True)

    specs: dict[str, TaskSpec] = {}
    for group in map(str, range(group_count)):
        tiles = {f"{group}-{index}": make_spec(group, []) for index in range(tile_count)}
        specs |= {f"{group}-mosaic": make_spec(group, list(tiles))} | tiles
    with mock.patch("umbra._client.Transport") as transport_class:
        transport_class.return_value.call_until_complete = answer
        results = Client(["server:1"], "ca.pem", "token").submit_many(specs)
    assert [getattr(task, "request_id", None) for task in results.values()] == list(specs)
    return batches


class BatchTest(unittest.TestCase):
    def test_group_is_in_one_batch(self) -> None:
        for group_count, tile_count in (1, 1), (100, 6), (1, 4095):
            batches = submit_pipelines(group_count, tile_count)
            self.assertEqual(sum(len({key.split("-")[0] for key in batch}) for batch in batches), group_count)

    def test_larger_group_ends_with_its_dependents(self) -> None:
        batches = submit_pipelines(1, 4096)
        self.assertEqual((len(batches), batches[-1]), (17, ["0-mosaic"]))

    def test_progress_restarts_the_retry_timeout(self) -> None:
        self.assertEqual([len(batch) for batch in submit_pipelines(1, 699, 300)], [700, 400, 100])
