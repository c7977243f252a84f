#!/usr/bin/env bash
# Installs the Debian 12 packages that are missing for the given purposes: build, test, lint, package.
set -euo pipefail

declare -A packages=(
  [build]="g++ cmake ninja-build ccache mold libraft-dev libuv1-dev liblz4-dev libboost1.81-dev libboost-json1.81-dev
           libyaml-cpp-dev libsqlite3-dev libxxhash-dev libssl-dev libabsl-dev libfmt-dev libcli11-dev
           libjemalloc-dev libprotozero-dev libgtest-dev libgmock-dev librapidcheck-dev python3"
  [test]="chromium chromium-driver curl iproute2"
  [lint]="git clang-format-16 clang-tidy-16 flake8 mypy shellcheck npm"
  [package]="dpkg-dev file"
)
readonly raft_version=0.22.1 # Debian 12 itself has 0.15, which lacks raft_step.
readonly backports=/etc/apt/sources.list.d/hollowmere-backports.sources

fail() {
  echo "setup: $*" >&2
  exit 1
}

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

apt_get() {
  as_root env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300 "$@"
}

install() {
  apt_get install --yes --no-install-recommends --no-remove "$@" ||
    fail "apt could not install these without removing anything (its reason is above): $*"
}

# Every installed package, and every name that one provides.
installed_names() {
  dpkg-query --show --showformat '${db:Status-Status} ${Package} ${Provides}\n' | sed -n 's/^installed //p' | tr ' ,' '\n'
}

raft_is_current() {
  local state version
  read -r state version < <(dpkg-query --show --showformat '${db:Status-Status} ${Version}\n' libraft-dev 2>/dev/null) &&
    [[ $state == installed ]] && [[ $version == "$raft_version"[-~+]* ]]
}

# Asking apt, not its files, covers both formats of source.
source_of() {
  # shellcheck disable=SC2016 # apt expands the field.
  apt-get indextargets --format '$(REPO_URI)' "Codename: $1" "Component: main" "${@:2}" | sed '/^cdrom:/d' | sed -n 1p
}

enable_backports() {
  [[ -z $(source_of bookworm-backports) ]] || return 0
  local uri
  uri=$(source_of bookworm "Origin: Debian")
  [[ -n $uri ]] || fail "apt has no source for Debian 12 (bookworm), so libraft $raft_version cannot come from its backports"
  echo "setup: adding bookworm-backports, from this machine's own Debian source, as $backports"
  printf '%s\n' "Types: deb" "URIs: $uri" "Suites: bookworm-backports" "Components: main" \
    "Signed-By: /usr/share/keyrings/debian-archive-keyring.gpg" | as_root tee "$backports" >/dev/null
  apt_get update || true
}

if ! command -v dpkg-query >/dev/null; then
  echo "setup: this is not Debian, so nothing is installed; $0 lists what is needed" >&2
  exit 0
fi

present=$(installed_names)
from_main=()
from_backports=()
for purpose in "$@"; do
  for name in ${packages[$purpose]:?is not one of: ${!packages[*]}}; do
    if [[ $name == libraft-dev ]]; then
      raft_is_current || from_backports+=("$name")
    elif ! grep -qxF "$name" <<<"$present"; then
      from_main+=("$name")
    fi
  done
done
((${#from_main[@]} + ${#from_backports[@]} > 0)) || exit 0

echo "setup: installing with apt:" "${from_main[@]}" "${from_backports[@]/%/ (from bookworm-backports)}"
((EUID == 0)) || command -v sudo >/dev/null || fail "that needs root, and sudo is missing: run '$0 $*' as root"
# One broken source of some other software fails the update; the install says so if it matters.
apt_get update || true
((${#from_main[@]} == 0)) || install "${from_main[@]}"
if ((${#from_backports[@]} > 0)); then
  enable_backports
  install --target-release bookworm-backports "${from_backports[@]}"
fi
