#!/usr/bin/env bash
# Installs missing packages, builds everything, and runs the unit tests and then the end-to-end tests.
# Arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build package test
cmake --preset release
cmake --build build/release --parallel "$(nproc)"
ctest --preset release --parallel "$(nproc)"
/usr/bin/python3 -m pytest "$@"
