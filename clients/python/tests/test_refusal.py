"""Tests of which error a call raises once every server has failed."""

import json
import math
import unittest
from collections.abc import Iterator
from unittest import mock

from umbra import Client
from umbra._model import Message
from umbra._transport import Server, Transport, UmbraError, convert_error, parse_error

REFUSAL = UmbraError("unavailable", "recover shard 1")


def create_connection_error() -> UmbraError:
    """Return the error of Server.post for a refused connection."""
    with mock.patch("umbra._transport.ForkSafeConnection") as connection_class:
        connection_class.return_value = mock.Mock(sock=None, connect=mock.Mock(side_effect=ConnectionRefusedError))
        try:
            with Server("server", mock.Mock(), mock.Mock()).post("", {}, b"", 1):
                raise AssertionError("post succeeded, expected a connection error")
        except UmbraError as error:
            return error


def run_attempts(results: list[UmbraError | Message], deadline: float = math.inf) -> None:
    """Call two servers that yield or raise results in order. The clock passes every timeout at the last result."""

    def attempt(_server: Server, _timeout: float) -> Iterator[Message]:
        while not isinstance(result := results.pop(0), UmbraError):
            yield result
        raise result

    with mock.patch("umbra._transport.ssl"), mock.patch("umbra._transport.time") as clock:
        clock.monotonic = lambda: 0 if results else 100
        transport = Transport(["first:1", "second:1"], mock.Mock(), "token", retry_timeout=1)
        list(transport._retry(attempt, 1, deadline))


class RefusalTest(unittest.TestCase):
    def test_deletion_on_an_earlier_server_names_the_cause(self) -> None:
        def answer(_method: str, request: Message) -> Message:
            if "generation" in request:
                raise convert_error("invalid_argument", 'unmarshal message: unknown field "generation"')
            return {"artifact": {"name": "scene"}}

        with mock.patch("umbra._client.Transport") as transport_class:
            transport_class.return_value.call = answer
            with self.assertRaisesRegex(UmbraError, "earlier release"):
                Client(["server:1"], "ca.pem", "token").delete_artifact("scene")

    def test_connection_error_replaces_only_an_obsolete_refusal(self) -> None:
        unreachable = create_connection_error()
        cases: dict[str, tuple[list[UmbraError | Message], UmbraError]] = {
            "another server is unreachable": ([REFUSAL, unreachable], REFUSAL),
            "the same server is unreachable": ([REFUSAL, unreachable, unreachable, unreachable], unreachable),
            "a stream has continued": ([REFUSAL, {}, unreachable, unreachable], unreachable),
            "the codes differ": ([UmbraError("resource_exhausted", "overload"), unreachable], unreachable),
        }
        for name, (results, expected) in cases.items():
            with self.subTest(name):
                with self.assertRaises(UmbraError) as raised:
                    run_attempts(results)
                self.assertIs(raised.exception, expected)

    def test_timeout_names_the_refusal(self) -> None:
        with self.assertRaisesRegex(TimeoutError, REFUSAL.message):
            run_attempts([REFUSAL, create_connection_error()], deadline=1)

    def test_unknown_field_names_the_release(self) -> None:
        cases = {
            'unmarshal message: proto:\xa0(line 1:53): unknown field "afterName"': "^failed.*earlier release",
            'update_mask has the unknown field "power"': "invalid_argument: update_mask",
        }
        for message, expected in cases.items():
            body = json.dumps({"code": "invalid_argument", "message": message})
            self.assertRegex(str(parse_error(mock.Mock(read=mock.Mock(return_value=body)))), expected)
