"""The publisher's checks of ETSI TR 101 290, on a stream from ffmpeg."""

from local_network import read_events, run_feedrelay
from media_tools import TS_PACKET_BYTES, encode_clip, split_bytes


def test_ffmpegs_stream_passes_and_a_damaged_copy_names_its_errors(network, tmp_path):
    clip = encode_clip(tmp_path / "clip.ts", duration_s=2)
    venue = network.grant_profile("venue", "--venue", "stadium")
    network.start_nodes()

    def publish_file(path):
        events_path = path.with_suffix(".jsonl")
        options = ["--input", path, "--events", events_path, "--spool-dir", tmp_path / "spool"]
        run_feedrelay("publish", "--profile", venue, "--feed", "feed-0", *options)
        return {event["indicator"] for event in read_events(events_path, "ts_error")}

    assert publish_file(clip) == set()
    packets = split_bytes(clip.read_bytes(), TS_PACKET_BYTES)
    # Without PID 0 after the start, and without one packet of the video.
    kept = packets[:20] + [packet for packet in packets[20:] if (packet[1] & 0x1F, packet[2]) != (0, 0)]
    del kept[next(index for index in range(30, len(kept)) if kept[index][1:3] == b"\x01\x00")]
    (tmp_path / "damaged.ts").write_bytes(b"".join(kept))
    assert publish_file(tmp_path / "damaged.ts") == {"pat_error", "continuity_count_error"}
