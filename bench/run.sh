#!/usr/bin/env bash
# Usage: run.sh compare_peers|large_feed|site_cost|size_nodes|time_endpoints [OPTION...]
# Installs and builds what a benchmark in media/ needs, and runs it. --help lists its options.
set -euo pipefail
repository=$(dirname "$0")/..
benchmark=${1:?expected compare_peers, large_feed, site_cost, size_nodes or time_endpoints}

"$repository/scripts/build.sh"
"$repository/scripts/install-packages.sh" bench
cmake --build "$repository/build/release" --target peer_node stream_probe udp_roofline
exec /usr/bin/python3 "$repository/bench/media/$benchmark.py" "${@:2}"
