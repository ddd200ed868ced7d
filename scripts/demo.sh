#!/usr/bin/env bash
# Usage: demo.sh
# Builds the programs, runs a small real cluster through a path cut and a relay crash, and prints the verdict.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
exec build/release/bin/feedrelay-lab run scenarios/demo.toml
