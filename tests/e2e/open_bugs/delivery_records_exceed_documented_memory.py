"""With --on-demand-memory and no feed, a gateway or archive must need about the 50 MB of docs/sizing.md.

The archives start with 240,000 delivery records of earlier hours. With --control, they start with 2,000.
"""

import collections
import ctypes
import re
import struct
import time
from pathlib import Path

from emulated_cluster import IS_CONTROL, Cluster, exit_with_result

MAX_MEGABYTES = 100
RECORD_COUNT = 2_000 if IS_CONTROL else 240_000
RECORDS_PER_FRAME = 1000
ISAL = ctypes.CDLL("libisal.so.2")


def encode_number(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_number(value >> 7)


def encode_text(text):
    return encode_number(len(text)) + text.encode()


def compute_crc32c(data):
    return ~ISAL.crc32_iscsi(data, len(data), -1) & 0xFFFFFFFF


def encode_records():
    """Returns the finished subscriptions from 7 h to 2 h ago by file name, in the format of docs/formats/records.md."""
    records, first_time = collections.defaultdict(list), time.time() - 7 * 3600
    names = b"".join(map(encode_text, ("feed-0", "b", "edge-b1")))
    totals = b"".join(map(encode_number, (2 * 60 * 10**9, 0, 1000, 1316000, 0)))
    for index in range(RECORD_COUNT):
        start_time = first_time + 5 * 3600 * index / RECORD_COUNT
        key = encode_text(f"holder-{index % 250}") + encode_number(index + 1) + bytes([0, 4, 0, 1])
        record = key + names + encode_number(2 * round(start_time * 1e9)) + totals
        records[time.strftime("%Y-%m-%d.records", time.gmtime(start_time))].append(record)
    return records


def write_record_file(path, records):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for offset in range(0, len(records), RECORDS_PER_FRAME):
            frame_records = records[offset : offset + RECORDS_PER_FRAME]
            body = encode_number(len(frame_records)) + b"".join(frame_records) + bytes(9 * len(frame_records))
            fields = struct.pack("<II", len(body), compute_crc32c(body))
            checksum = compute_crc32c(struct.pack("<QQ", 0x31767364726F6372, file.tell()) + fields)
            file.write(b"FRf1" + struct.pack("<I", checksum) + fields + body)


def read_resident_megabytes(process):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process.popen.pid}/status").read_text())[1]) // 1000


cluster = Cluster(1, 1, ["ingest-a1", "gateway-a1", "gateway-b1", "edge-b1", "archive-a", "archive-b"])
for file_name, records in encode_records().items():
    for name in cluster.select_hosts("archive"):
        write_record_file(cluster.directory / name / "data/delivery" / file_name, records)
for name in cluster.node_names:
    cluster.start_node(name, "--on-demand-memory")
time.sleep(30)  # Unused memory is returned after 20 s.
megabytes = {name: read_resident_megabytes(process) for name, process in cluster.processes.items()}
exit_with_result("resident megabytes", megabytes, max(megabytes.values()) <= MAX_MEGABYTES)
