#!/usr/bin/env bash
# Installs missing packages, and builds build/release/bin/feedrelay and build/release/bin/feedrelay-lab.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build
cmake --preset release
cmake --build build/release --parallel "$(nproc)" --target feedrelay feedrelay-lab
