#!/usr/bin/env bash
# Usage: lint.sh [FILE...]
# Checks the format and style of the given files, or of all files that git tracks. Reports every failure.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh build lint
cmake --preset asan >/dev/null # Its compilation database is for clang, and covers every source file.
files=$(git ls-files --cached --others --exclude-standard -- "$@")
exit_status=0

# Usage: check_files PATTERN XARGS_ARGUMENT...
check_files() {
  { grep -E "$1" <<<"$files" || true; } | xargs --no-run-if-empty "${@:2}" || exit_status=1
}

# Prints each source of `files`, or the unity source that includes it (cmake/unity_build.cmake).
list_translation_units() {
  local unity_paths path
  mapfile -t unity_paths < <(grep -oP '"file": "\K.*/Unity/[^"]*' build/asan/compile_commands.json)
  { grep '\.cpp$' <<<"$files" || true; } | while read -r path; do
    grep --files-with-matches --fixed-strings "#include \"$PWD/$path\"" "${unity_paths[@]}" || echo "$path"
  done | sort --unique
}

check_files '\.(cpp|h)$' clang-format --dry-run --Werror
check_files '\.py$' /usr/bin/python3 -m black --check --diff --quiet
check_files '\.py$' /usr/bin/python3 -m flake8
check_files '^(bench|lab|packaging|scripts|src|tests/independent/verifier)/.*\.py$' /usr/bin/python3 -m mypy
check_files '\.sh$|^\.ci/run$|^packaging/debian/|^tests/e2e/guide_hosts/' shellcheck
list_translation_units | xargs --no-run-if-empty --delimiter='\n' --max-args=1 --max-procs="$(nproc)" \
  clang-tidy-22 -p build/asan --quiet --extra-arg=-fno-caret-diagnostics || exit_status=1
exit "$exit_status"
