"""What `revoke`, `suspend`, `resume` and `grant` report is what holds, even with outdated or lost files."""

import resource
import shutil
import signal
import subprocess
import tomllib

from live_feed import Subscription
from local_network import FEEDRELAY, describe_profile, read_events, run_feedrelay, wait_until
from test_rights import HOLDER_OPTIONS, change_state, copy_operator_directory, list_states


def assert_refused(network, profile_path):
    subscription = Subscription(network, "refused", profile_path=profile_path).start_subscriber()
    assert subscription.wait_for_refusal() == "certificate_revoked"


def test_suspend_takes_effect_although_the_file_has_lost_the_resumption(network):
    profile_path = network.grant_profile("holder", *HOLDER_OPTIONS)
    network.start_nodes()
    change_state(network, "suspend", "holder")
    old_text = network.config_path.read_text()
    change_state(network, "resume", "holder")
    network.config_path.write_text(old_text)
    assert "every node has confirmed" in change_state(network, "suspend", "holder").stdout
    assert_refused(network, profile_path)


def test_resume_fails_if_the_nodes_know_of_a_revocation_that_the_file_has_lost(network):
    network.grant_profile("holder", *HOLDER_OPTIONS)
    old_text = network.config_path.read_text()
    network.start_nodes()
    change_state(network, "revoke", "holder")
    network.config_path.write_text(old_text)
    result = change_state(network, "resume", "holder", expected_status=2)
    assert "final" in result.stderr and result.stdout == ""
    assert list_states(network) == [("holder", "revoked")]


def test_a_confirmed_revocation_outlasts_an_immediate_crash_of_all_nodes(network, tmp_path):
    profile_path = network.grant_profile("holder", *HOLDER_OPTIONS)
    network.start_nodes()
    result = run_feedrelay("revoke", "--config", copy_operator_directory(network, tmp_path), "holder")
    network.kill_processes()
    assert "every node has confirmed" in result.stdout
    network.start_nodes("gateway-west")
    assert_refused(network, profile_path)


def test_a_node_that_cannot_store_the_revocation_does_not_confirm_it(network):
    network.grant_profile("holder", *HOLDER_OPTIONS)
    (network.directory / "keys/edge-1.toml.revocations").mkdir()
    network.start_nodes()
    result = change_state(network, "revoke", "holder")
    assert "not confirmed by edge-1: " in result.stderr and "every node" not in result.stdout


def test_revoking_the_only_node_that_answers_fails(network):
    network.start_nodes("archive-east")
    assert "no node has confirmed" in change_state(network, "revoke", "archive-east", expected_status=1).stderr


def test_revoking_a_name_covers_a_certificate_whose_record_is_lost_but_not_the_next_one(network):
    lost_path = network.grant_profile("holder", *HOLDER_OPTIONS).rename(network.directory / "lost.toml")
    (network.directory / f"grants/{describe_profile(lost_path)['serial']}.txt").unlink()
    network.grant_profile("holder", *HOLDER_OPTIONS).unlink()
    network.start_nodes()
    change_state(network, "revoke", "holder")
    assert_refused(network, lost_path)
    successor = Subscription(network, "holder").start_subscriber()
    wait_until(lambda: read_events(successor.events_path, "accepted"), "the new grant is accepted")
    assert list_states(network) == [("holder", "active"), ("holder", "revoked")]


def test_a_name_without_any_record_is_revoked_by_force(network):
    profile_path = network.grant_profile("operator", *HOLDER_OPTIONS)
    shutil.rmtree(network.directory / "grants")
    network.start_nodes()
    assert "--force" in change_state(network, "revoke", "operator", expected_status=2).stderr
    result = run_feedrelay("revoke", "--config", network.config_path, "--force", "operator")
    assert result.stdout == "revoked operator\nevery node has confirmed\n"
    assert_refused(network, profile_path)


def test_a_node_without_record_or_entry_is_revoked_by_force(network, tmp_path):
    network.start_nodes()
    config_path = copy_operator_directory(network, tmp_path)
    shutil.rmtree(config_path.parent / "grants")
    config_path.write_text(config_path.read_text().replace("archive-west", "archive-successor"))
    run_feedrelay("revoke", "--config", config_path, "--force", "archive-west")
    for path in (config_path, network.directory / "keys/edge-1.toml.revocations"):
        entries = tomllib.loads(path.read_text())["revocations"]
        assert {entry["node"] for entry in entries if entry["name"] == "archive-west"} == {False, True}


def test_delete_trusts_no_archive_that_only_the_file_revokes(network, tmp_path):
    config_path = copy_operator_directory(network, tmp_path)
    run_feedrelay("revoke", "--config", config_path, "archive-west")
    network.start_nodes("archive-west")
    command = ["delete", "--config", config_path, "--feed", "feed-0", "--last-sequence", 9]
    result = run_feedrelay(*command, expected_status=1)
    assert "archive-west: its certificate is revoked" in result.stderr


def test_a_grant_whose_profile_cannot_be_written_leaves_no_record(network):
    def limit_file_size():
        """The record fits, and the profile does not."""
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (512, 512))

    options = ["--config", network.config_path, "--name", "holder", "--output", network.directory / "holder.toml"]
    command = [FEEDRELAY, "grant", *options, *HOLDER_OPTIONS]
    result = subprocess.run(command, preexec_fn=limit_file_size, capture_output=True, text=True)
    assert result.returncode == 1 and "holder.toml" in result.stderr
    assert list_states(network) == []
