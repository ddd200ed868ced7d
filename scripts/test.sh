#!/usr/bin/env bash
# Installs missing packages, builds everything, and runs the unit tests and then the end-to-end tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build package test
cmake --preset release
cmake --build build/release --parallel "$(nproc)"
ctest --preset release --parallel "$(nproc)"
/usr/bin/python3 -m pytest -m compiles
# An end-to-end test runs a cluster in real time, so each gets four cores, and a higher priority where permitted.
renice --priority -10 $$ &>/dev/null || true
/usr/bin/python3 -m pytest -m 'not compiles' --numprocesses "$(($(nproc) / 4))"
