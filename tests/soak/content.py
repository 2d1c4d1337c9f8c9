"""File content that is a function of one integer, so that a reader can verify every byte."""

import random

HEADER_SIZE = 8
MAX_CONTENT_SIZE = 4 << 20
# What `decode_content` returns for bytes that no single write produced.
INVALID_VALUE = -1

_POOL_OFFSET_COUNT = 4_194_301
_POOL = memoryview(random.Random(0).randbytes(_POOL_OFFSET_COUNT + MAX_CONTENT_SIZE))


def encode_content(value: int, size: int) -> bytes:
    """Returns `size` bytes that start with `value`. Those of value 0 are zeros, as in a hole."""
    if value == 0:
        return bytes(size)
    offset = value * 2_654_435_761 % _POOL_OFFSET_COUNT
    return (value.to_bytes(HEADER_SIZE, "little") + _POOL[offset:offset + max(size - HEADER_SIZE, 0)])[:size]


def get_header_value(data: bytes) -> int:
    return int.from_bytes(data[:HEADER_SIZE], "little")


def decode_content(data: bytes, expected_size: int) -> int:
    value = get_header_value(data)
    return value if data == encode_content(value, expected_size) else INVALID_VALUE


def decode_records(data: bytes, record_size: int) -> list[int]:
    return [decode_content(data[offset:offset + record_size], record_size)
            for offset in range(0, len(data), record_size)]
