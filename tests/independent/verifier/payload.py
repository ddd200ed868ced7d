"""The source's datagrams: seven MPEG-TS packets, the last of which ends with an identity and a checksum."""

import random
import struct
import zlib
from typing import NamedTuple

PAYLOAD_BYTES = 1316
TS_PACKET_BYTES = 188
PMT_PID = 0x100
VIDEO_PID = 0x101
NULL_HEADER = b"\x47\x1f\xff\x10"
IDENTITY_FORMAT = struct.Struct(">HHId")
CHECKSUM_OFFSET = PAYLOAD_BYTES - 4
IDENTITY_OFFSET = CHECKSUM_OFFSET - IDENTITY_FORMAT.size

PES_HEADER = b"\x00\x00\x01\xe0\x00\x00\x80\x00\x00"
START_CODE = b"\x00\x00\x00\x01"
# H.264: an access unit delimiter, then either SPS, PPS and an IDR slice, or a P slice.
KEYFRAME_UNITS = (b"\x09\x10", b"\x67\x42\xc0\x1e\xd9\x01\x41\xfb", b"\x68\xcb\x83\xcb\x20", b"\x65\x88\x84")
DELTA_FRAME_UNITS = (b"\x09\x30", b"\x41\x9a\x24")


class Identity(NamedTuple):
    """`stream` counts the feed's publisher processes, and `sequence` the datagrams sent to one of them."""

    feed_index: int
    stream: int
    sequence: int
    send_time: float


def compute_section_crc(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ (0x04C11DB7 if crc >> 31 else 0)) & 0xFFFFFFFF
    return crc


def make_section(table_id: int, body: bytes) -> bytes:
    section = struct.pack(">BHHBBB", table_id, 0xB000 | len(body) + 9, 1, 0xC1, 0, 0) + body
    return b"\x00" + section + struct.pack(">I", compute_section_crc(section))


PAT = make_section(0, struct.pack(">HH", 1, 0xE000 | PMT_PID))
PMT = make_section(2, struct.pack(">HHBHH", 0xE000 | VIDEO_PID, 0xF000, 0x1B, 0xE000 | VIDEO_PID, 0xF000))


class PayloadEncoder:
    def __init__(self) -> None:
        self.continuity_counters = {0: 0, PMT_PID: 0, VIDEO_PID: 0}

    def make_ts_packet(self, pid: int, data: bytes, is_unit_start: bool = True, adaptation: bytes = b"") -> bytes:
        counter = self.continuity_counters[pid] = (self.continuity_counters[pid] + 1) % 16
        header = struct.pack(">BHB", 0x47, pid | is_unit_start << 14, (0x30 if adaptation else 0x10) | counter)
        return (header + adaptation + data).ljust(TS_PACKET_BYTES, b"\xff")

    def make_body(self, is_frame_start: bool, is_keyframe: bool) -> bytes:
        """Returns a datagram without its identity and checksum. Random bytes fill its null packets."""
        if not is_frame_start:
            body = self.make_ts_packet(VIDEO_PID, b"", is_unit_start=False)
        elif is_keyframe:
            video = PES_HEADER + b"".join(START_CODE + unit for unit in KEYFRAME_UNITS)
            body = self.make_ts_packet(0, PAT) + self.make_ts_packet(PMT_PID, PMT)
            body += self.make_ts_packet(VIDEO_PID, video, adaptation=b"\x01\x40")
        else:
            body = self.make_ts_packet(
                VIDEO_PID, PES_HEADER + b"".join(START_CODE + unit for unit in DELTA_FRAME_UNITS)
            )
        while len(body) < PAYLOAD_BYTES:
            body += NULL_HEADER + random.randbytes(TS_PACKET_BYTES - len(NULL_HEADER))
        return body[:IDENTITY_OFFSET]


def seal_payload(body: bytes, identity: Identity) -> bytes:
    data = body + IDENTITY_FORMAT.pack(*identity)
    return data + zlib.crc32(data).to_bytes(4, "little")


def parse_payload(data: bytes, feed_index: int) -> Identity | None:
    """Returns None unless `data` is an intact datagram of that feed."""
    # The CRC-32 of any data followed by its own CRC-32 is this constant.
    if len(data) != PAYLOAD_BYTES or zlib.crc32(data) != 0x2144DF1C:
        return None
    identity = Identity._make(IDENTITY_FORMAT.unpack_from(data, IDENTITY_OFFSET))
    return identity if identity.feed_index == feed_index else None
