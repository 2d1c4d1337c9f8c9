#!/bin/bash
# Usage: lint.sh BUILD_DIRECTORY JOBS. Runs every formatter check and linter, and fails if any of them does.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
build_directory=$1
job_count=$2
failed_linters=()

run_linter() {
  echo "== $1"
  "${@:2}" || failed_linters+=("$1")
}

check_format() {
  find src tests \( -name '*.h' -o -name '*.cc' \) -print0 |
    xargs -0 -P "$job_count" -n 16 clang-format-19 --dry-run --Werror
}

run_linter clang-format check_format
run_linter journal-index tools/index_journal.py --check
run_linter flake8 /usr/bin/python3 -m flake8 .
run_linter mypy /usr/bin/python3 -m mypy
run_linter clang-tidy tools/run_clang_tidy.py "$build_directory" "$job_count"

if ((${#failed_linters[@]} > 0)); then
  echo "Lint failed: ${failed_linters[*]}"
  exit 1
fi
echo "Lint passed."
