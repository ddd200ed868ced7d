"""Runs the commands of the guides as written, as a non-root user, with each host in a network namespace of its own.

ssh, sudo, apt-get and systemctl are the mocks in guide_hosts/; systemd itself only verifies the unit files.
"""

import os
import re
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest
from host_stalls import assert_no_gap
from local_network import BIN_DIRECTORY, REPOSITORY, describe_profile, read_events, wait_until

AS_NON_ROOT_USER = "setpriv --reuid=nobody --regid=nogroup --clear-groups".split() if os.geteuid() == 0 else []
# The PID namespace ends every process together with the shell, and the shell ends with pytest.
IN_NAMESPACES = (
    "setpriv --pdeathsig KILL unshare --map-current-user --keep-caps --net --pid --mount-proc --kill-child".split()
)
CLIENT_HOST_COMMANDS = """
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add switch up type bridge
ip address add 192.0.2.254/24 dev switch
ip address add 198.51.100.254/24 dev switch
"""
SPARE_HOST = {"name": "spare-1", "addresses": ["192.0.2.41:7000"]}  # For a joined edge.
ADDED_REGION_HOSTS = [
    {"name": name, "addresses": [f"192.0.2.{number}:7000", f"198.51.100.{number}:7000"]}
    for number, name in enumerate(["gateway-sa-1", "gateway-sa-2", "edge-sa-1", "edge-sa-2"], 51)
]
ENCODER_COMMAND = """
ffmpeg -nostdin -v error -re -f lavfi -i testsrc=size=320x180:rate=25 -t 900 -c:v mpeg2video -g 25 \
  -f mpegts 'udp://127.0.0.1:5000?pkt_size=1316' &
"""
SECOND_PUBLISHER_COMMAND = (
    "feedrelay publish --profile venue.toml --feed match-2 --input udp://127.0.0.1:5002 --spool-dir spool"
)
LATER_PACKAGE_COMMANDS = r"""
mkdir -p later/DEBIAN later/usr/bin
printf '%s: %s\n' Package feedrelay Version 99.0.0 Architecture all Maintainer - Description - > later/DEBIAN/control
printf '#!/bin/sh\nexec ~/feedrelay-later-release "$@"\n' > later/usr/bin/feedrelay
chmod -R 755 later
dpkg-deb --build later feedrelay.deb
"""
DECODE_COMMAND = "ffmpeg -nostdin -v error -i {} -frames:v 25 -f framecrc - | grep -c ^0, | grep -x 25"
RED_VIDEO_COMMAND = "ffmpeg -nostdin -v error -f lavfi -i color=red:size=320x180 -f lavfi -i sine -t 3 video.mp4"
# Takes its last argument as the URL, and stores the mean color of each of 25 frames.
MOCK_PLAYER_FUNCTION = """
ffplay() { ffmpeg -nostdin -v error -i "${@: -1}" -frames:v 25 -vf scale=1:1 -pix_fmt rgb24 -f rawvideo colors.rgb; }
"""


class Shell:
    """One bash session in `home`, which exits at the first command that fails."""

    def __init__(self, home):
        self.home = home
        self.block_count = 0
        search_path = f"{home}/guide_hosts:{home}/.local/bin:/usr/bin:/usr/sbin"
        environment = {"HOME": home, "PATH": search_path, "UNIT_DIRECTORY": home / ".local/lib/systemd/system"}
        command = [*AS_NON_ROOT_USER, *IN_NAMESPACES, "bash", "-e", "-o", "pipefail"]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, text=True, cwd=home, env=environment)

    def run_block(self, block, timeout_s=300):
        """Leaves `feedrelay publish` and `feedrelay subscribe` running, as a user would in another terminal."""
        self.block_count += 1
        marker_path = self.home / f".block-{self.block_count}"
        terminator = "&" if re.match("feedrelay (publish|subscribe)", block) else ""
        print(f"{{\n{block}\n}} </dev/null {terminator}\ntouch {marker_path}", file=self.process.stdin, flush=True)
        wait_until(lambda: marker_path.exists() or self.process.poll() is not None, f"this ends: {block}", timeout_s)
        assert marker_path.exists(), f"this failed: {block}"


def read_blocks(page):
    return re.findall(r"^```sh\n(.*?)^```", (REPOSITORY / "docs" / page).read_text(), re.DOTALL | re.MULTILINE)


def install_package(shell):
    subprocess.run(["cpack", "-B", shell.home / "package"], cwd=BIN_DIRECTORY.parent, check=True)
    shell.run_block("dpkg-deb --extract package/feedrelay_*.deb extracted\nmv extracted/usr .local")


def share_compiler_cache(shell):
    """Gives the shell's user a copy of the cache. An object is reused only for the same sources and options."""
    cache_directory = subprocess.check_output(["ccache", "--get-config", "cache_dir"], text=True).strip()
    shutil.copytree(cache_directory, shell.home / "ccache", ignore=shutil.ignore_patterns("tmp", "*.tmp*", "*.lock"))
    # The locale is a part of the cache's keys.
    variables = [f"{name}={value}" for name, value in os.environ.items() if name.startswith(("LANG", "LC_"))]
    variables += ["CCACHE_DIR=~/ccache", "CCACHE_BASEDIR=~"]
    variables += ["CCACHE_TEMPDIR=~", "CCACHE_READONLY=1", "CCACHE_NOSTATS=1"]
    shell.run_block(f"export CMAKE_CXX_COMPILER_LAUNCHER=ccache {' '.join(variables)}")


def install_from_source(shell):
    shutil.copytree(REPOSITORY, shell.home / "feedrelay", ignore=shutil.ignore_patterns(".*", "build"))
    if AS_NON_ROOT_USER:
        shutil.chown(shell.home / "feedrelay", "nobody", "nogroup")
    if os.environ.get("CMAKE_CXX_COMPILER_LAUNCHER") == "ccache":
        share_compiler_cache(shell)
    for block in read_blocks("installation.md"):
        shell.run_block(block, timeout_s=3600)
    shutil.rmtree(shell.home / "feedrelay")
    if "FEEDRELAY_COMPILED_MARKER" in os.environ:  # scripts/test.sh then starts the other tests.
        Path(os.environ["FEEDRELAY_COMPILED_MARKER"]).touch()


def create_later_package(shell):
    """Writes feedrelay.deb. Its program only starts the later release, so that 17 hosts unpack it quickly."""
    shutil.copy(BIN_DIRECTORY / "feedrelay-later-release", shell.home)
    shell.run_block(LATER_PACKAGE_COMMANDS)


def read_nodes(shell):
    return tomllib.loads((shell.home / "net/network.toml").read_text())["nodes"]


def create_hosts(shell):
    shell.run_block(CLIENT_HOST_COMMANDS)
    for node in [*read_nodes(shell), SPARE_HOST, *ADDED_REGION_HOSTS]:
        name = node["name"]
        ips = {address.split(":")[0] for address in node["addresses"] + node.get("bulk_addresses", [])}
        commands = [
            f"mkdir -p hosts/{name}/etc/feedrelay hosts/{name}/var/lib/feedrelay",
            f"mount -t tmpfs tmpfs hosts/{name}/var/lib/feedrelay",  # Archives on one disk count as one copy.
            f"ip netns add {name}",
            f"ip link add {name} up master switch type veth peer name uplink netns {name}",
            *(f"ip -n {name} link set {link} up" for link in ("lo", "uplink")),
            *(f"ip -n {name} address add {ip}/24 dev uplink" for ip in ips),
        ]
        shell.run_block("\n".join(commands))


@pytest.fixture
def shell():
    probe = subprocess.run([*AS_NON_ROOT_USER, *IN_NAMESPACES, "true"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"user namespaces are unavailable: {probe.stderr}")
    # pytest's temporary directories are closed to other users.
    with tempfile.TemporaryDirectory() as directory:
        home = Path(directory)
        shutil.copytree(Path(__file__).parent / "guide_hosts", home / "guide_hosts")
        if AS_NON_ROOT_USER:
            shutil.chown(home, "nobody", "nogroup")
        session = Shell(home)
        yield session
        session.process.kill()
        session.process.wait()
        for path in sorted(home.glob("hosts/*/unit.log")):
            print(f"--- {path.parent.name}\n{path.read_text()[-1500:]}")


@pytest.mark.parametrize("install", [install_package, pytest.param(install_from_source, marks=pytest.mark.compiles)])
def test_guides_run_as_written(shell, install):
    install(shell)
    shell.run_block('test "$(id -u)" != 0')
    describe, start, grant, publish, *changes, revoke = read_blocks("operations.md")
    record_srt, check, subscribe, site, reload, switch, replay, follow = read_blocks("rights-holders.md")
    events_path = shell.home / "events.jsonl"

    shell.run_block(describe)
    create_hosts(shell)
    for block in (start, grant, publish, ENCODER_COMMAND, check, subscribe, site):
        shell.run_block(block)
    listed_hosts = [shell.home / "hosts" / node["name"] for node in read_nodes(shell)]
    for host in listed_hosts:
        assert {path.name for path in (host / "etc").rglob("*.toml")} == {"network.toml", f"{host.name}.toml"}
    wait_until(lambda: read_events(events_path, "accepted"), "the subscription is accepted")
    shell.run_block(DECODE_COMMAND.format("udp://127.0.0.1:6000"))
    first_expiry = describe_profile(shell.home / "profile.toml")["expires"]

    create_later_package(shell)
    for block in (*changes, replay, DECODE_COMMAND.format("match-1.ts"), record_srt, DECODE_COMMAND.format("srt.ts")):
        shell.run_block(block)
    assert describe_profile(shell.home / "profile.toml")["expires"] > first_expiry
    assert describe_profile(shell.home / "profiles/tv-north.toml")["windows"] == "2"
    versions = (shell.home / "versions.txt").read_text()
    assert all(re.search(rf"{host.name} .* 99\.0\.0", versions) for host in listed_hosts), versions
    shell.run_block("feedrelay subscribe --profile canal-3.toml --feed match-1 --output udp://127.0.0.1:6006")
    shell.run_block(DECODE_COMMAND.format("udp://127.0.0.1:6006"))
    for host in listed_hosts:
        assert (host / "unit.log").read_text().count(" is running on ") == 2, f"{host.name} was not restarted once"
    assert read_events(events_path, "signal_lost") == []

    site_events_path = shell.home / "site.jsonl"
    shell.run_block(reload)
    wait_until(lambda: read_events(site_events_path, "outputs_reloaded"), "the site has reloaded its outputs")
    for block in (SECOND_PUBLISHER_COMMAND, ENCODER_COMMAND.replace("5000", "5002"), switch, follow):
        shell.run_block(block)
    [switch_event] = wait_until(lambda: read_events(site_events_path, "output_switched"), "the output has switched")
    assert (switch_event["output"], switch_event["feed"]) == ("studio-1", "match-2")
    for url in ("udp://127.0.0.1:6002", "udp://127.0.0.1:6004", "extra-time.ts"):
        shell.run_block(DECODE_COMMAND.format(url))
    assert_no_gap(site_events_path)

    shell.run_block(revoke)
    wait_until(
        lambda: any(event["reason"] == "certificate_revoked" for event in read_events(events_path, "refused")),
        "the subscriber reports its revocation",
    )
    assert_no_gap(events_path)


def test_the_readme_example_plays_a_video_file(shell):
    _, start, stop = read_blocks("../README.md")
    (shell.home / "build/release/bin").mkdir(parents=True)
    shutil.copy(BIN_DIRECTORY / "feedrelay", shell.home / "build/release/bin")
    for block in ("ip link set lo up\nexport TMPDIR=$HOME", RED_VIDEO_COMMAND, MOCK_PLAYER_FUNCTION, start):
        shell.run_block(block)
    colors = (shell.home / "colors.rgb").read_bytes()
    assert len(colors) == 25 * 3
    assert list(colors[-3:]) == pytest.approx([255, 0, 0], abs=16)

    [dashboard_url] = re.findall(r"<(http://127\.0\.0\.1:\d+/)>", (REPOSITORY / "README.md").read_text())
    shell.run_block(f"curl --silent --show-error --fail --output dashboard.html {dashboard_url}")
    shell.run_block(stop)
    shell.run_block('test -z "$(pgrep feedrelay)$(pgrep ffmpeg)"')


def test_systemd_accepts_the_units(tmp_path):
    subprocess.run(["cmake", "--install", BIN_DIRECTORY.parent, "--prefix", tmp_path], check=True)
    for subcommand in ("relay", "archive", "join"):
        unit_path = tmp_path / f"lib/systemd/system/feedrelay-{subcommand}@.service"
        unit_path.write_text(re.sub(r"(Exec\w+=)feedrelay", rf"\1{tmp_path}/bin/feedrelay", unit_path.read_text()))
        result = subprocess.run(["systemd-analyze", "verify", unit_path], capture_output=True, text=True)
        assert (result.returncode, result.stderr) == (0, "")


def test_options_override_the_spool_directory_of_the_publishers_unit(network):
    unit = (BIN_DIRECTORY.parent / "packaging/feedrelay-publish@.service").read_text()
    command = re.search(r"^ExecStart=feedrelay (.*) \$OPTIONS$", unit, re.MULTILINE)[1]
    arguments = command.replace("/var/lib/feedrelay", str(network.directory / "state")).split()
    arguments += ["--profile", network.grant_profile("venue", "--venue", "stadium"), "--feed", "feed-0"]
    arguments += ["--input", f"udp://{network.host}:7000", "--spool-dir", network.directory / "spool"]
    network.start_process("publisher", *arguments)
    wait_until((network.directory / "spool").exists, "the publisher has created its spool", timeout_s=10)
    assert not (network.directory / "state").exists()


def test_the_links_of_the_installed_documents_resolve(tmp_path):
    subprocess.run(["cmake", "--install", BIN_DIRECTORY.parent, "--prefix", tmp_path], check=True)
    links = [
        path.parent / target
        for path in (tmp_path / "share/doc/feedrelay").rglob("*.md")
        for target in re.findall(r"\]\(([\w./-]+)(?:#[^)]*)?\)", path.read_text())
        if path.parent.name != "journal"
    ]
    assert links and [link for link in links if not link.exists()] == []


def list_anchors(page_path):
    headings = re.findall(r"^#+ (.*)$", page_path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_the_links_within_the_manual_name_existing_headings():
    page_paths = [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *(REPOSITORY / "docs").rglob("*.md")]
    links = [
        (path.parent / (target or path.name), anchor)
        for path in page_paths
        for target, anchor in re.findall(r"\]\(([\w./-]*)#([^)]*)\)", path.read_text())
        if "journal/" not in target
    ]
    assert links and [(path, anchor) for path, anchor in links if anchor not in list_anchors(path)] == []


def test_the_guide_waits_until_an_archive_has_loaded_its_index(tmp_path):
    function = re.search(r"(?ms)^wait_until_running\(\) \{$.*?^\}$", read_blocks("operations.md")[1])[0]
    script = f"""
        get_status() {{ echo >>calls; [ $(wc -l <calls) -gt 40 ] || echo "it is loading its index"; echo ok; }}
        sleep() {{ :; }}
        {function}
        wait_until_running archive-east
    """
    subprocess.run(["bash", "-e", "-c", script], cwd=tmp_path, check=True, timeout=30)
    assert len((tmp_path / "calls").read_text().splitlines()) > 40
