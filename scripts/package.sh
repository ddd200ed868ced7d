#!/usr/bin/env bash
# Installs missing packages, and builds the Debian package build/release/feedrelay_VERSION_ARCHITECTURE.deb.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh package
scripts/build.sh
cd build/release
cpack
