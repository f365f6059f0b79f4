"""Finds an actor's slice, by which the routes say where it lives. The function is frozen."""

import struct
from functools import lru_cache

_MASK = 2**64 - 1
_P1, _P2, _P3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_P4, _P5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5


@lru_cache(maxsize=1024)  # of busy actors
def slice_of(type: str, key: str) -> int:
    """Return the top 14 bits of XXH64 of "type/key"."""
    return _xxh64(f"{type}/{key}".encode()) >> 50


def _xxh64(data: bytes) -> int:
    """XXH64 with the seed 0, which the standard library lacks."""
    words = struct.unpack_from(f"<{len(data) // 8}Q", data)
    striped = len(words) // 4 * 4
    h = _P5
    if striped:
        lanes = [_P1 + _P2, _P2, 0, -_P1]
        for i in range(striped):
            lanes[i % 4] = _round(lanes[i % 4], words[i])
        h = sum(map(_rotate, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            h = (h ^ _round(0, lane)) * _P1 + _P4
    h += len(data)

    for word in words[striped:]:
        h = _rotate(h ^ _round(0, word), 27) * _P1 + _P4
    rest = data[8 * len(words) :]
    if len(rest) >= 4:
        h = _rotate(h ^ int.from_bytes(rest[:4], "little") * _P1, 23) * _P2 + _P3
        rest = rest[4:]
    for byte in rest:
        h = _rotate(h ^ byte * _P5, 11) * _P1

    h &= _MASK
    h = (h ^ h >> 33) * _P2 & _MASK
    h = (h ^ h >> 29) * _P3 & _MASK
    return h ^ h >> 32


def _round(lane: int, word: int) -> int:
    return _rotate(lane + word * _P2, 31) * _P1


def _rotate(x: int, bits: int) -> int:
    x &= _MASK  # only a shift to the right can bring the overflow of earlier steps into the low 64 bits
    return x << bits | x >> 64 - bits
