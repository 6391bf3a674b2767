"""Tests of the protobuf codec, against the examples of https://protobuf.dev/programming-guides/encoding/."""

import unittest

from umbra._codec import Schema, decode_protobuf, encode_protobuf

SCHEMA: Schema = {1: ("count", int), 2: ("text", str), 3: ("child", {1: ("count", int)})}
ENCODED = bytes.fromhex("089601" + "120774657374696e67" + "1a03089601")
MESSAGE = {"count": 150, "text": "testing", "child": {"count": 150}}


class CodecTest(unittest.TestCase):
    def test_message_has_the_documented_encoding(self) -> None:
        self.assertEqual(encode_protobuf(SCHEMA, MESSAGE), ENCODED)
        self.assertEqual(decode_protobuf(SCHEMA, memoryview(ENCODED)), MESSAGE)

    def test_unknown_fields_of_every_wire_type_are_skipped(self) -> None:
        unknown = bytes.fromhex("209601" + "29" + "ff" * 8 + "3202ffff" + "3d" + "ff" * 4)
        self.assertEqual(decode_protobuf(SCHEMA, memoryview(unknown + ENCODED)), MESSAGE)

    def test_truncated_message_is_an_error(self) -> None:
        for size in (2, 6):
            with self.subTest(size=size), self.assertRaises(ValueError):
                decode_protobuf(SCHEMA, memoryview(ENCODED[:size]))
