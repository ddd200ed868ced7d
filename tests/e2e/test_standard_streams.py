"""Closed, full, shared and non-blocking standard streams, and options that name one file twice."""

import os
import socket
import subprocess

import pytest
from live_feed import PACKET_BYTES
from local_network import FEEDRELAY, read_events, wait_until

SUBSCRIBE = "subscribe --profile holder.toml --feed feed-0"
REPLAY_PACKET_COUNT = 100
REPLAY = f"replay --profile holder.toml --feed feed-0 --last-sequence {REPLAY_PACKET_COUNT - 1}"
PUBLISH = "publish --profile venue.toml --feed feed-0 --spool-dir spool"


@pytest.fixture
def start_command(network):
    """Starts `feedrelay` in the network's directory, with arguments and redirections in shell syntax."""

    def start_process(arguments, setup=":", **options):
        command = ["bash", "-c", f'{setup}; exec "$0" 2>command.log {arguments}', FEEDRELAY]
        network.processes["command"] = subprocess.Popen(command, cwd=network.directory, **options)
        return network.processes["command"]

    return start_process


@pytest.fixture
def running_feed(network, live_feed):
    network.start_nodes()
    live_feed.start()


def parse_numbers(data):
    assert len(data) % PACKET_BYTES == 0
    return [int(data[offset : offset + PACKET_BYTES]) for offset in range(0, len(data), PACKET_BYTES)]


def test_a_full_standard_output_is_a_failure(network, start_command):
    assert start_command("check --config network.toml >/dev/full").wait(timeout=30) == 1
    assert "standard output: No space left" in network.read_log("command")


@pytest.mark.parametrize(
    "arguments",
    [
        f"{SUBSCRIBE} --output output.bin --events holder.toml",
        f"{SUBSCRIBE} --output - --events /dev/stdout",
        f"{SUBSCRIBE} --output - --events clip.ts >>clip.ts",
        "replay --profile holder.toml --list --events ./holder.toml",
        f"{PUBLISH} --input clip.ts --events venue.toml",
        f"{PUBLISH} --input clip.ts --events clip.ts",
        f"{PUBLISH} --input - --events clip.ts <clip.ts",
        f"{PUBLISH} --input venue.toml",
    ],
)
def test_two_options_cannot_name_one_file(network, start_command, arguments):
    paths = [network.directory / "clip.ts", network.grant_profile("venue", "--venue", "stadium")]
    paths.append(network.grant_profile("holder", "--region", "west", "--feeds", "*"))
    paths[0].write_text("clip")
    contents = [path.read_text() for path in paths]
    process = start_command(arguments, stdout=subprocess.PIPE)
    assert (process.communicate(timeout=10)[0], process.returncode) == (b"", 2)
    assert "are both" in network.read_log("command")
    assert [path.read_text() for path in paths] == contents


def test_no_file_takes_the_descriptor_of_a_closed_stream(network, running_feed, start_command):
    assert start_command(f"{REPLAY} --output replay.bin 2>&-").wait(timeout=30) == 0
    assert len(parse_numbers((network.directory / "replay.bin").read_bytes())) == REPLAY_PACKET_COUNT
    assert start_command(f"{REPLAY} --output - --events replay.jsonl >&-").wait(timeout=30) == 1
    assert "Bad file descriptor" in network.read_log("command")


def test_the_file_size_limit_is_reported_like_a_full_disk(network, running_feed, start_command):
    assert start_command(f"{REPLAY} --output replay.bin", setup="ulimit -f 10").wait(timeout=30) == 1
    assert "File too large" in network.read_log("command")


def test_a_replay_waits_for_a_non_blocking_pipe(running_feed, start_command):
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    replay = start_command(f"{REPLAY} --output -", stdout=write_descriptor)
    os.close(write_descriptor)
    with open(read_descriptor, "rb") as reader:
        with pytest.raises(subprocess.TimeoutExpired):
            replay.wait(timeout=2)
        assert len(parse_numbers(reader.read())) == REPLAY_PACKET_COUNT
    assert replay.wait(timeout=30) == 0


@pytest.mark.parametrize("output", ["-", "/dev/stdout"])
def test_a_subscriber_exits_when_an_anonymous_pipe_is_closed(network, running_feed, start_command, output):
    subscriber = start_command(f"{SUBSCRIBE} --output {output}", stdout=subprocess.PIPE)
    assert subscriber.stdout.read(1)
    subscriber.stdout.close()
    assert subscriber.wait(timeout=10) == 1
    assert "Broken pipe" in network.read_log("command")


def test_another_output_continues_when_an_anonymous_pipe_is_closed(network, running_feed, start_command):
    arguments = f"{SUBSCRIBE} --output - --feed feed-0 --output output.bin --events events.jsonl"
    subscriber = start_command(arguments, stdout=subprocess.PIPE)
    assert subscriber.stdout.read(1)
    subscriber.stdout.close()
    wait_until(lambda: read_events(network.directory / "events.jsonl", "output_failed"), "the pipe has failed")
    output_path = network.directory / "output.bin"
    expected_size = output_path.stat().st_size + 100 * PACKET_BYTES
    wait_until(lambda: output_path.stat().st_size >= expected_size, "the file has 100 more packets")
    assert network.stop_process("command") == 1


def test_a_blocked_unix_socket_gets_gaps_and_keeps_its_flags(network, running_feed, start_command):
    events_path = network.directory / "events.jsonl"
    reader, writer = socket.socketpair()
    with reader, writer:
        start_command(f"{SUBSCRIBE} --output - --events events.jsonl", stdout=writer)
        wait_until(
            lambda: any(gap.get("reason") == "output_blocked" for gap in read_events(events_path, "gap")),
            "the output is reported as blocked",
        )
        assert network.stop_process("command") == 0
        assert os.get_blocking(writer.fileno())
        writer.close()
        numbers = parse_numbers(reader.makefile("rb").read())
    assert numbers == sorted(set(numbers))
    assert len(numbers) == read_events(events_path, "delivery_record")[-1]["released_packets"]
