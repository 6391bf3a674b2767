"""Tests of a wait whose watch delivers the changes of two shards out of order."""

import unittest
from unittest import mock

import umbra


def make_task(request_id: str, revision: int, state: umbra.TaskState) -> mock.Mock:
    return mock.Mock(request_id=request_id, revision=revision, state=state)


class LateRequeueTest(unittest.TestCase):
    def test_wait_sees_a_requeue_that_its_watch_delivers_late(self) -> None:
        requeued = make_task("job", 2, umbra.TaskState.PENDING)
        batches = [
            [make_task("job", 1, umbra.TaskState.FAILED), make_task("other", 1, umbra.TaskState.SUCCEEDED)],
            [requeued, make_task("job", 3, umbra.TaskState.SUCCEEDED)],
        ]
        client = umbra.Client.__new__(umbra.Client)
        with (
            mock.patch.object(client, "_follow_tasks", return_value=batches),
            mock.patch.object(client, "_read_tasks", return_value=[requeued]),
        ):
            self.assertEqual(client.wait_many(["job", "other"])["job"].revision, 3)

    def test_wait_returns_a_failure_whose_shard_is_down(self) -> None:
        batch = [make_task("job", 1, umbra.TaskState.FAILED), make_task("other", 1, umbra.TaskState.SUCCEEDED)]
        client = umbra.Client.__new__(umbra.Client)
        with (
            mock.patch.object(client, "_follow_tasks", return_value=[batch]),
            mock.patch.object(client, "_read_tasks", side_effect=umbra.UmbraError("unavailable", "no leader")),
        ):
            self.assertEqual(client.wait_many(["job", "other"])["job"].revision, 1)

    def test_timeout_carries_the_states_that_the_wait_has_seen(self) -> None:
        batch = [make_task("job", 1, umbra.TaskState.RUNNING), make_task("other", 1, umbra.TaskState.SUCCEEDED)]
        client = umbra.Client.__new__(umbra.Client)
        with (
            mock.patch.object(client, "_follow_tasks", return_value=[batch]),
            self.assertRaises(umbra.WaitTimeoutError) as raised,
        ):
            client.wait_many(["job", "other"], timeout=-1)
        self.assertEqual(raised.exception.tasks, {"job": batch[0], "other": batch[1]})
