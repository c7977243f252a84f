#!/usr/bin/env bash
# Usage: run-tests.sh BUILD [CTEST OPTIONS]
# A cluster survives the death of a process, so a test can pass although a sanitizer stopped one. Every process
# therefore reports to a file, and any such file fails the run.
set -euo pipefail

build=$(realpath "$1")
reports=$build/sanitizer-reports
rm -rf "$reports"
mkdir "$reports"

export ASAN_OPTIONS="log_path='$reports/address':detect_stack_use_after_return=1:quarantine_size_mb=32"
export UBSAN_OPTIONS="log_path='$reports/undefined':print_stacktrace=1"
export TSAN_OPTIONS="log_path='$reports/thread':second_deadlock_stack=1"

# ctest starts the tests that took longest first. A copy of its timings outlives the build folder, for a fresh clone.
timings=$build/Testing/Temporary/CTestCostData.txt
kept_timings=${XDG_CACHE_HOME:-${HOME:-$build}/.cache}/hollowmere/test-timings-$(basename "$build")
[[ -e $timings || ! -e $kept_timings ]] || install -D -m 644 "$kept_timings" "$timings"

status=0
ctest --test-dir "$build" --output-on-failure --no-tests=error --timeout 1200 "${@:2}" || status=$?
install -D -m 644 "$timings" "$kept_timings" || true

# With HOLLOWMERE_NO_SKIPS set, a test may not skip itself for lack of a tool or a right.
if [[ -n ${HOLLOWMERE_NO_SKIPS-} ]]; then
  excused="a sanitizer |this machine is too busy "
  skipped=$(grep -aE "(^|\.\.\. )skipped ['\"]|^\[  SKIPPED \] .* ms\)" "$build/Testing/Temporary/LastTest.log" |
    grep -avE "skipped '($excused)" || true)
  if [[ -n $skipped ]]; then
    printf 'These tests have skipped themselves:\n%s\n' "$skipped"
    status=1
  fi
fi

shopt -s nullglob
for report in "$reports"/*; do
  echo "A sanitizer reported in $report:"
  head -n 80 "$report"
  status=1
done
exit "$status"
