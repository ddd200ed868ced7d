#!/usr/bin/env bash
# Installs missing packages, builds everything, and runs the unit tests and then the end-to-end tests.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build package test
cmake --preset release
cmake --build build/release --parallel "$(nproc)"
ctest --preset release --parallel "$(nproc)"
# With these, pytest prints every byte of a failed comparison in its summary, which hides the names of the failed tests.
unset CI BUILD_NUMBER
# An end-to-end test runs a cluster in real time, so it gets a higher priority where permitted.
renice --priority -10 $$ &>/dev/null || true
worker_count=$(($(nproc) < 16 ? $(nproc) / 2 : 8))
# One test compiles on every core. The others wait until it has done so, or on a small host until it has ended.
marker_path=build/release/source-installation-compiled
rm -f "$marker_path"
FEEDRELAY_COMPILED_MARKER=$marker_path env --default-signal=INT,QUIT /usr/bin/python3 -m pytest -m compiles &
compiling_pid=$!
while [[ -n $(jobs -pr) && (! -e $marker_path || $worker_count -lt 2) ]]; do sleep 1; done
exit_status=0
/usr/bin/python3 -m pytest -m 'not compiles' --numprocesses "$worker_count" || exit_status=1
wait "$compiling_pid" || exit_status=1
exit "$exit_status"
