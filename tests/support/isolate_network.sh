#!/usr/bin/env bash
# Usage: isolate_network.sh COMMAND...
# Runs COMMAND in a network namespace that has only a loopback interface. A port that one test frees can then never be
# bound by another test while the first one's peers still send to it.
set -euo pipefail

options=(--net)
# Root gets no user namespace, in which it would lose real-time priority and large socket buffers.
((EUID == 0)) || options+=(--map-current-user --keep-caps)
if ! unshare "${options[@]}" ip link set lo up; then
  echo "warning: cannot create a network namespace, so $1 shares the host's ports" >&2
  exec "$@"
fi
exec unshare "${options[@]}" sh -c 'ip link set lo up && exec setpriv --inh-caps=-all -- "$@"' sh "$@"
