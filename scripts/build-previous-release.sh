#!/usr/bin/env bash
# Usage: build-previous-release.sh
# Builds the releases that can be upgraded one process at a time from this repository's history, for the tests of that.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly folder=build-previous

# Usage: build COMMIT PROGRAM
build() {
  [[ ! -x $folder/$2 ]] || return 0
  if ! git cat-file -e "$1^{commit}" 2>/dev/null; then
    echo "This copy lacks the history, so the upgrade from an earlier release is not tested." >&2
    return 0
  fi
  mkdir -p "$folder/$1"
  git archive "$1" | tar -x -C "$folder/$1"
  make -C "$folder/$1"
  cp "$folder/$1/build/bin/hollowmere" "$folder/$2"
}

build 796ca0371e9118ca80210a9a474a1778b68c2105 hollowmere # 0.2.0
build eab1138fdae24c668adf02e270b287672aee9837 hollowmere-0.3.0
