"""The operator's commands after an interruption, with an outdated network.toml, or with restored files."""

import json
import shutil
import tomllib

import pytest
from live_feed import Subscription
from local_network import REPOSITORY, run_feedrelay
from srt_network import enable_srt
from test_amendments import HEADER, amend, import_rows, list_grants, read_files
from test_rights import HOLDER_OPTIONS, copy_operator_directory


def list_window_feeds(config_path, name):
    return [window["feeds"] for window in list_grants(config_path, name)[0]["windows"]]


def test_the_long_lines_of_release_0_3_0_open(tmp_path):
    directory = shutil.copytree(REPOSITORY / "tests/e2e/samples/large-rights-0.3.0", tmp_path / "sample")
    profile = json.loads(run_feedrelay("check", "--profile", directory / "tournament.toml", "--json").stdout)
    assert len(profile["windows"]) == 104
    assert list_grants(directory / "network.toml", "tournament")[0]["windows"] == profile["windows"]


def test_an_import_replaces_an_amendment_that_only_the_nodes_have(network, tmp_path):
    profile_path = network.grant_profile("tv", *HOLDER_OPTIONS)
    network.start_nodes()
    rows = HEADER + "tv,west,other,,\n"
    import_rows(network.config_path, rows)
    config_path = copy_operator_directory(network, tmp_path)
    amend(network.config_path, "tv", "--add-feeds", "feed-0")
    files = read_files(config_path.parent)
    assert "1 amended" in import_rows(config_path, rows, "--dry-run").stdout
    assert read_files(config_path.parent) == files
    assert "1 amended, 0 unchanged\nevery node has confirmed" in import_rows(config_path, rows).stdout
    assert Subscription(network, "tv", profile_path=profile_path).start_subscriber().wait_for_refusal() == "forbidden"
    assert "differs only in case" in import_rows(config_path, rows.replace("tv", "Tv"), expected_status=2).stderr
    run_feedrelay("revoke", "--config", network.config_path, "tv")
    assert "tv is revoked" in import_rows(config_path, rows, expected_status=2).stderr


def test_repeated_commands_reach_the_nodes_and_change_nothing_twice(network, tmp_path):
    rows = "".join(f"tv,west,day-{day},2040-06-0{day}T18:00Z,2040-06-0{day}T21:00Z\n" for day in range(1, 5))
    profile_path = network.grant_profile("radio", *HOLDER_OPTIONS)
    config_path = copy_operator_directory(network, tmp_path)
    assert "repeat this command" in import_rows(config_path, f"{HEADER}{rows}radio,west,other,,\n").stderr
    network.start_nodes()
    result = import_rows(config_path, f"{HEADER}{rows}radio,west,other,,\n")
    assert "2 unchanged\nevery node has confirmed" in result.stdout
    radio = Subscription(network, "radio", profile_path=profile_path).start_subscriber()
    assert radio.wait_for_refusal() == "forbidden"
    network.kill_processes()
    assert "repeat this command" in amend(config_path, "tv", "--remove-window", 2).stderr
    network.start_nodes()
    assert "every node has confirmed" in amend(config_path, "tv", "--remove-window", 2).stdout
    assert list_window_feeds(config_path, "tv") == [["day-1"], ["day-3"], ["day-4"]]
    amend(config_path, "tv", "--remove-window", 2)
    assert list_window_feeds(config_path, "tv") == [["day-1"], ["day-4"]]


def test_a_repeated_amend_keeps_an_amendment_that_only_the_nodes_have(network, tmp_path):
    network.grant_profile("tv", "--region", "west", "--feeds", "feed-0,other")
    config_path = copy_operator_directory(network, tmp_path)
    network.start_nodes()
    amend(network.config_path, "tv", "--remove-feeds", "other")
    network.kill_processes()
    assert "repeat this command" in amend(config_path, "tv", "--priority", 5).stderr
    network.start_nodes()
    assert "every node has confirmed" in amend(config_path, "tv", "--priority", 5).stdout
    assert list_window_feeds(config_path, "tv") == [["feed-0"]]
    assert list_grants(config_path, "tv")[0]["priority"] == 5


def test_a_repeated_import_fails_while_no_node_can_store_it(network):
    network.grant_profile("tv", *HOLDER_OPTIONS)
    for name in ("gateway-east", "gateway-west"):
        (network.directory / f"keys/{name}.toml.revocations").mkdir()
    network.start_nodes("gateway-east", "gateway-west")
    for _ in range(2):
        result = import_rows(network.config_path, HEADER + "tv,west,other,,\n", expected_status=1)
        assert "cannot store it" in result.stderr and "every node" not in result.stdout


def test_a_repeated_amend_with_relative_times_applies_them_or_fails(network):
    for name in ("tv", "radio"):
        network.grant_profile(name, *HOLDER_OPTIONS)
    addition = ["tv", "--add-window", "--feeds", "other", "--not-before", "now", "--expires", "now+2h"]
    extension = ["radio", "--window", 1, "--expires", "now+2h"]
    for command in (addition, extension):
        assert "repeat this command" in amend(network.config_path, *command).stderr
    network.start_nodes()
    assert "every node has confirmed" in amend(network.config_path, *addition).stdout
    assert list_window_feeds(network.config_path, "tv").count(["other"]) == 2
    grants = list_grants(network.config_path, "radio")
    assert "relative to that run" in amend(network.config_path, *extension, expected_status=2).stderr
    assert list_grants(network.config_path, "radio") == grants
    assert "every node has confirmed" in amend(network.config_path, *extension).stdout


def test_a_dry_run_and_the_next_import_keep_the_profiles_of_a_killed_import(network):
    network.start_nodes("gateway-east", "gateway-west")
    text = HEADER + "".join(f"tv-{index},west,feed-0,,\n" for index in range(3))
    import_rows(network.config_path, text)
    grants = list_grants(network.config_path, "tv-*")
    # The state after the first profile has got its name.
    paths = [network.directory / f"grants/{grant['serial']}.txt" for grant in grants]
    paths += [network.directory / f"profiles/{grant['name']}.toml" for grant in grants]
    (network.directory / "unfinished-import").write_text("".join(f"{path}\0" for path in paths))
    profiles = read_files(network.directory / "profiles")
    for path in paths[-2:]:
        path.rename(f"{path}.part")
    interrupted_profiles = read_files(network.directory / "profiles")
    import_rows(network.config_path, text, "--dry-run")
    assert read_files(network.directory / "profiles") == interrupted_profiles
    import_rows(network.config_path, text)
    assert read_files(network.directory / "profiles") == profiles
    assert list_grants(network.config_path, "tv-*") == grants


def test_a_live_only_grant_keeps_its_start_of_zero(network):
    network.grant_profile("tv", *HOLDER_OPTIONS, "--no-replay", "--not-before", 0)
    network.start_nodes()
    [window] = json.loads(amend(network.config_path, "tv", "--replay", "--json").stdout)["grants"][0]["windows"]
    assert (window["replay"], window["replay_from"]) == (True, None)


@pytest.mark.parametrize("is_running", [True, False])
def test_an_srt_grant_is_not_sealed_for_a_key_that_the_edge_lacks(network, tmp_path, is_running):
    enable_srt(network)
    if is_running:
        network.start_nodes()
    config_path = copy_operator_directory(network, tmp_path)
    shutil.rmtree(config_path.with_name("keys"))
    run_feedrelay("init", config_path.parent)
    command = ["grant", "--config", config_path, "--name", "radio", *HOLDER_OPTIONS, "--srt"]
    command += ["--output", tmp_path / "urls.txt"]
    assert "--srt needs the key" in run_feedrelay(*command, expected_status=2).stderr
    rows = "name,region,feeds,srt\nradio,west,*,yes\n"
    assert "--srt needs the key" in import_rows(config_path, rows, expected_status=2).stderr
    assert "srt_grants" not in tomllib.loads(config_path.read_text())
    if is_running:
        for name in ("edge-1", "edge-2"):
            shutil.copy(network.directory / f"keys/{name}.toml", config_path.with_name("keys"))
        run_feedrelay(*command)


@pytest.mark.parametrize(
    "options, is_renewal",
    [
        (["--region", "west", "--feeds", "other"], False),
        (["--region", "east", "--feeds", "*"], False),
        (["--venue", "stadium"], False),
        (["--region", "west", "--feeds", "feed-*"], True),
    ],
)
def test_only_the_same_feeds_in_the_same_region_renew_a_grant(network, options, is_renewal):
    network.edit_config(
        'name = "edge-2"\nrole = "edge"\nregion = "west"', 'name = "edge-2"\nrole = "edge"\nregion = "east"'
    )
    network.grant_profile("tv", *HOLDER_OPTIONS, "--expires", "now+48h").unlink()
    network.grant_profile("tv", *options)
    run_feedrelay("grants", "--config", network.config_path, "--expiring-days", 14, expected_status=int(not is_renewal))


@pytest.mark.xfail(strict=True, reason="nothing records which edges have joined")
def test_revoke_rejects_the_mistyped_name_of_a_joined_edge(network, tmp_path):
    options = ["--region", "west", "--count", 1, "--expires", "now+1h", "--output", tmp_path / "token.toml"]
    run_feedrelay("token", "--config", network.config_path, *options)
    network.start_nodes()
    run_feedrelay("revoke", "--config", network.config_path, "join-west-0123456789abcdef", expected_status=2)
