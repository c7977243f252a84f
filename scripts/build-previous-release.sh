#!/usr/bin/env bash
# Usage: build-previous-release.sh
# Builds the last release from this repository's history, as build-previous/hollowmere. The test of an upgrade needs it.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly release=796ca0371e9118ca80210a9a474a1778b68c2105 # 0.2.0
readonly folder=build-previous

[[ ! -x $folder/hollowmere ]] || exit 0
if ! git cat-file -e "$release^{commit}" 2>/dev/null; then
  echo "This copy lacks the history, so the upgrade from the last release is not tested." >&2
  exit 0
fi
mkdir -p "$folder/source"
git archive "$release" | tar -x -C "$folder/source"
make -C "$folder/source"
cp "$folder/source/build/bin/hollowmere" "$folder/"
