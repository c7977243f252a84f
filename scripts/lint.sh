#!/usr/bin/env bash
# Usage: lint.sh BUILD JOBS [CHECK...]
# Runs every check, or the named ones, and fails at the end if any of them found something.
set -uo pipefail
cd "$(dirname "$0")/.." || exit

build=$1
jobs=$2
checks=("${@:3}")
((${#checks[@]} > 0)) || checks=(format python types shell javascript tidy)

# Usage: each PATHSPEC... -- XARGS-ARGUMENTS...
each() {
  local paths=()
  while [[ $1 != -- ]]; do
    paths+=("$1")
    shift
  done
  git ls-files -z --cached --others --exclude-standard -- "${paths[@]}" | xargs -0 --no-run-if-empty "${@:2}"
}

check() {
  case $1 in
    format) each '*.c' '*.cpp' '*.h' -- clang-format-16 --dry-run --Werror ;;
    python) each '*.py' -- flake8 --max-line-length 120 ;;
    types)
      # One at a time, since each script imports from its own folder.
      MYPYPATH=sdk:tests/e2e:tests/faults:tests/networks:bench each '*.py' ':!tests' -- \
        -n 1 mypy --strict --follow-imports silent --cache-dir "$build/mypy"
      ;;
    shell) each '*.sh' .ci/run packaging/debian ':!*/copyright' -- shellcheck ;;
    javascript)
      npm ci --prefix .ci --loglevel error --no-audit --no-fund &&
        each 'web/*.js' -- .ci/node_modules/.bin/eslint --config .ci/eslint.config.mjs --max-warnings 0
      ;;
    tidy)
      # The frozen code never changes. Its files have no compile commands of their own, nor has clang-tidy's plugin.
      each '*.cpp' ':!converter/frozen' ':!scripts' -- -n 1 -P "$jobs" python3 -B scripts/tidy.py "$build" 2>&1 |
        sed '/^[0-9]* warnings\? generated\.$/d'
      ;;
    *) false ;;
  esac
}

failed=()
for name in "${checks[@]}"; do
  began=$SECONDS
  check "$name" || failed+=("$name")
  echo "lint: $name took $((SECONDS - began)) s"
done
((${#failed[@]} == 0)) || {
  echo "lint: failed: ${failed[*]}" >&2
  exit 1
}
