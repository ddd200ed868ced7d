"""init, grant, revoke and check, and the conventions that all subcommands share."""

import json
import re
import stat
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_network import describe_profile, run_feedrelay


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_version_and_usage():
    assert re.fullmatch(r"feedrelay \d+\.\d+\.\d+ \(protocol 4\)\n", run_feedrelay("--version").stdout)
    assert "subcommand is required" in run_feedrelay(expected_status=2).stderr
    assert "rleay" in run_feedrelay("rleay", expected_status=2).stderr


def test_private_keys_are_readable_by_their_owner_only(network):
    network.grant_profile("venue", "--venue", "stadium")
    key_paths = [path for path, content in read_files(network.directory).items() if b"PRIVATE KEY" in content]
    assert len(key_paths) == len(network.get_nodes()) + 2
    assert {stat.S_IMODE(path.stat().st_mode) for path in key_paths} == {0o600}


def test_init_adds_keys_for_new_nodes_and_changes_nothing(network):
    network.edit_config('name = "edge-2"', 'name = "edge-3"')
    assert (
        "edge-3.toml"
        in run_feedrelay("check", "--config", network.config_path, "--node", "edge-3", expected_status=2).stderr
    )
    old_files = read_files(network.directory)
    run_feedrelay("init", network.directory)
    assert old_files.items() < read_files(network.directory).items()
    assert "node: edge-3" in run_feedrelay("check", "--config", network.config_path, "--node", "edge-3").stdout


def test_init_does_not_replace_a_missing_authority(network):
    (network.directory / "authority.toml").unlink()
    assert "authority.toml is missing" in run_feedrelay("init", network.directory, expected_status=2).stderr


def test_commented_settings_of_the_example_are_valid(network):
    text = re.sub(r"^# (\w+ = |\[\[)", r"\1", network.config_path.read_text(), flags=re.MULTILINE)
    network.config_path.write_text(text)
    config = tomllib.loads(run_feedrelay("check", "--config", network.config_path).stdout)
    assert config["path_rates_mbps"] and config["route_overrides"] and config["revocations"]


def test_a_node_accepts_only_its_own_key(network):
    key_path = network.directory / "keys/edge-1.toml"
    check_arguments = ["check", "--config", network.config_path, "--node", "edge-1"]
    key_path.write_text((network.directory / "keys/edge-2.toml").read_text())
    assert 'belongs to node "edge-2"' in run_feedrelay(*check_arguments, expected_status=2).stderr
    profile_text = network.grant_profile("edge-1", "--venue", "stadium").read_text()
    key_path.write_text(profile_text[profile_text.index("[credentials]") :])
    assert 'belongs to client "edge-1"' in run_feedrelay(*check_arguments, expected_status=2).stderr


def test_venue_profile_publishes_the_venues_feeds_only(network):
    path = network.grant_profile("venue", "--venue", "stadium")
    assert describe_profile(path).keys() == {"client", "serial", "expires", "venue", "publish"}
    assert describe_profile(path)["publish"] == "feed-0"
    profile = tomllib.loads(path.read_text())
    assert [contact["name"] for contact in profile["ingests"]] == ["ingest-1", "ingest-2"]
    assert [contact["name"] for contact in profile["archives"]] == ["archive-east", "archive-west"]


def test_rights_holder_profile_carries_its_limits_through_a_windows_editor(network):
    options = "--region west --feeds feed-0,final-* --no-replay --priority 3 --max-subscriptions 9"
    path = network.grant_profile("holder", *options.split(), "--expires", "2090-01-01T02:00:00+02:00")
    assert tomllib.loads(path.read_text())["archives"][0]["name"] == "archive-west"
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    description = describe_profile(path)
    assert "client: holder" in (network.directory / f"grants/{description.pop('serial')}.txt").read_text()
    assert description == {
        "client": "holder",
        "expires": "2090-01-01T00:00:00Z",
        "region": "west",
        "subscribe": "feed-0,final-*",
        "priority": "3",
        "max_subscriptions": "9",
    }


@pytest.mark.parametrize(
    "options, expected_message",
    [
        ("", "Exactly 1 option"),
        ("--venue arena", 'no ingest has venue "arena"'),
        ("--region west", "--region requires --feeds"),
        ("--region east --feeds *", 'no edge has region "east"'),
        ("--region west --feeds a/b", 'feed pattern "a/b" is invalid'),
        ("--region west --feeds * --priority -1", "--priority"),
        ("--venue stadium --expires 01/02/2090", "expected a time such as"),
        ("--venue stadium --expires 2001-01-01T00:00:00Z", "not within the next 100 years"),
        ("--venue stadium --not-before 01/02/2090", "is not a time"),
        ("--venue stadium --not-before 2090-01-01T00:00:00Z", "not before the grant's expiry"),
        ("--venue stadium --not-before 2050-01-01T00:00:00Z --expires 2051-01-01T00:00:00Z", "is after 2043-01-"),
        ("--venue stadium --not-before 1969-06-11T18:00:00Z", "not in the years 1970 to 2199"),
        ("--venue stadium --expires now+1M", "M may be minutes or months"),
        ("--venue stadium --expires 20900110", "is ambiguous"),
    ],
)
def test_grant_refuses_bad_options_and_writes_nothing(network, options, expected_message):
    old_files = read_files(network.directory)
    arguments = ["grant", "--config", network.config_path, "--name", "a", "--output", network.directory / "a.toml"]
    assert expected_message in run_feedrelay(*arguments, *options.split(), expected_status=2).stderr
    assert read_files(network.directory) == old_files


def test_grant_never_overwrites_a_file(network):
    arguments = ["--config", network.config_path, "--name", "a", "--venue", "stadium", "--output", network.config_path]
    assert "already exists" in run_feedrelay("grant", *arguments, expected_status=2).stderr


@pytest.mark.parametrize("output", ["missing/a.toml", "-", ""])
def test_grant_records_nothing_for_an_invalid_output(network, monkeypatch, output):
    monkeypatch.chdir(network.directory)
    old_files = read_files(network.directory)
    arguments = ["--config", network.config_path, "--name", "a", "--venue", "stadium", "--output", output]
    assert "--output" in run_feedrelay("grant", *arguments, expected_status=2).stderr
    assert read_files(network.directory) == old_files


def test_revoke_appends_a_recorded_serial_once(network):
    serial = describe_profile(network.grant_profile("venue", "--venue", "stadium"))["serial"]
    old_text = network.config_path.read_text()
    assert "--force" in run_feedrelay("revoke", "--config", network.config_path, "0" * 16, expected_status=2).stderr
    for spelling in (serial.upper(), serial):
        run_feedrelay("revoke", "--config", network.config_path, spelling)
    new_text = network.config_path.read_text()
    assert new_text.startswith(old_text)
    (entry,) = tomllib.loads(new_text.removeprefix(old_text))["revocations"]
    assert (entry["serial"], entry["state"], entry["node"]) == (serial, "revoked", False)


def test_concurrent_revocations_are_all_kept(network):
    serials = [f"{number:016x}" for number in range(1, 33)]
    command = ["revoke", "--config", network.config_path, "--force"]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda serial: run_feedrelay(*command, serial), serials))
    revocations = tomllib.loads(network.config_path.read_text())["revocations"]
    assert sorted(revocation["serial"] for revocation in revocations) == serials


def test_log_messages_stay_on_one_line(tmp_path):
    path = tmp_path / 'a\n"\x1b[2J'
    assert run_feedrelay("check", "--config", path, expected_status=2).stderr.count('a\\x0a"\\x1b[2J') == 1
    record = json.loads(run_feedrelay("check", "--config", path, "--log-format", "json", expected_status=2).stderr)
    assert record["level"] == "error" and str(path) in record["message"]


def test_check_warns_that_archives_in_one_region_may_share_hardware(network):
    assert run_feedrelay("check", "--config", network.config_path).stderr == ""
    network.edit_config('role = "archive"\nregion = "west"', 'role = "archive"\nregion = "east"')
    warning = run_feedrelay("check", "--config", network.config_path).stderr
    assert "archive-east, archive-west are in region east" in warning and "share no hardware" in warning
