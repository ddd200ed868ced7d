#!/usr/bin/env bash
# Usage: install-packages.sh GROUP...
# Installs the missing packages of the given groups of packages.txt, through sudo unless run as root.
set -euo pipefail

missing_packages=()
for group in "$@"; do
  packages=$(grep -E "^$group(:$(dpkg --print-architecture))? " "$(dirname "$0")/packages.txt" | cut -d ' ' -f 2-)
  for package in $packages; do
    if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing_packages+=("$package")
    fi
  done
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
