"""The encodings of messages. File content travels as binary protobuf, since JSON with Base64 would double its time."""

import json
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from umbra._model import Message

VARINT_WIRE_TYPE = 0
LENGTH_WIRE_TYPE = 2
# The sizes of the other wire types, by their number.
FIXED_BYTES = {1: 8, 5: 4}

Schema = dict[int, tuple[str, Any]]
"""Maps a field's number to its name and type: int, which is not negative, bool, str, bytes or a Schema."""


@dataclass(frozen=True)
class Codec:
    """name is the subtype in Connect's content types."""

    name: str
    encode_request: Callable[[Message], bytes]
    decode_response: Callable[[bytes], Message]


def encode_json(message: Message) -> bytes:
    return json.dumps(message, allow_nan=False).encode()


JSON_CODEC = Codec("json", encode_json, json.loads)


def create_protobuf_codec(request_schema: Schema, response_schema: Schema) -> Codec:
    return Codec(
        "proto",
        lambda message: encode_protobuf(request_schema, message),
        lambda data: decode_protobuf(response_schema, memoryview(data)),
    )


def encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def decode_varint(data: memoryview) -> tuple[int, memoryview]:
    """Return the first value of data, and the rest."""
    value = 0
    for index, byte in enumerate(data):
        value |= (byte & 0x7F) << 7 * index
        if byte <= 0x7F:
            return value, data[index + 1 :]
    raise ValueError("a protobuf message ends within a varint")


def encode_protobuf(schema: Schema, message: Message) -> bytes:
    """Encode message, in which a list is a repeated field, and None is an absent one."""
    fields = {name: (number, field_type) for number, (name, field_type) in schema.items()}
    parts = []
    for name, values in message.items():
        number, field_type = fields[name]
        for value in values if isinstance(values, list) else [] if values is None else [values]:
            if field_type in (int, bool):
                parts += [encode_varint(number << 3 | VARINT_WIRE_TYPE), encode_varint(value)]
                continue
            if field_type is not bytes:
                value = value.encode() if field_type is str else encode_protobuf(field_type, value)
            parts += [encode_varint(number << 3 | LENGTH_WIRE_TYPE), encode_varint(len(value)), value]
    return b"".join(parts)


def decode_protobuf(schema: Schema, data: memoryview) -> Message:
    """Return the fields that schema names, none of which may be repeated. Those of type bytes are views of data."""
    message: Message = {}
    value: Any
    while data:
        tag, data = decode_varint(data)
        if tag & 7 == VARINT_WIRE_TYPE:
            value, data = decode_varint(data)
        else:
            size, data = decode_varint(data) if tag & 7 == LENGTH_WIRE_TYPE else (FIXED_BYTES[tag & 7], data)
            if size > len(data):
                raise ValueError(f"a protobuf field has {size} bytes, and its message only {len(data)} more")
            value, data = data[:size], data[size:]
        name, field_type = schema.get(tag >> 3, ("", None))
        if isinstance(field_type, dict):
            message[name] = decode_protobuf(field_type, value)
        elif field_type is bytes:
            message[name] = value
        elif field_type:
            message[name] = str(value, "utf-8") if field_type is str else field_type(value)
    return message
