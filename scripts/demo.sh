#!/usr/bin/env bash
# Builds the programs, runs a small real cluster through a path cut and a relay crash, and prints the verdict.
# With --stay-up the cluster runs until Ctrl-C, or for an hour, so that the printed dashboard address can be visited.
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ $# != 0 && $* != --stay-up ]]; then
  echo "Usage: $0 [--stay-up]" >&2
  exit 2
fi
scripts/build.sh

scenario=scenarios/demo.toml
if [[ $# != 0 ]]; then
  # Archives would write 14 GB in that hour.
  sed -e '0,/^duration_s = .*/ s//duration_s = 3600/' -e 's/^archives = .*/archives = 0/' $scenario >build/long-demo.toml
  scenario=build/long-demo.toml
fi
exec build/release/bin/feedrelay-lab run $scenario
