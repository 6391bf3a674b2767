"""Tests of read_logs that need no cluster."""

import unittest
from unittest import mock

import umbra


class ReadLogsTest(unittest.TestCase):
    def test_dropped_bytes_cause_a_warning(self) -> None:
        client = mock.Mock()
        client._get_key.return_value = {}
        client._transport.stream.return_value = [{"stream": "LOG_STREAM_STDOUT", "droppedBytes": "42", "data": "eA=="}]
        with self.assertWarnsRegex(UserWarning, "42 bytes of stdout are no longer kept"):
            self.assertEqual(list(umbra.Client.read_logs(client, "job")), [("stdout", b"x")])
