#!/usr/bin/env bash
# Installs the packages that are missing for the given purposes: build, test, devices, lint, package, demo-real, bench.
# It does so on Debian 12 and 13. On any other system it lists them, and the build says which are not found.
set -euo pipefail

declare -A packages=(
  [build]="g++ cmake ninja-build ccache mold libraft-dev libuv1-dev liblz4-dev libboost-json-dev
           libyaml-cpp-dev libxxhash-dev libssl-dev zlib1g-dev libzstd-dev libabsl-dev libfmt-dev libcli11-dev
           libjemalloc-dev libprotozero-dev libgtest-dev libgmock-dev librapidcheck-dev python3"
  [test]="chromium chromium-driver curl iproute2 nftables nginx openssl procps promtool python3-torch strace systemd"
  [devices]="gcc make pkgconf libaravis-dev libusb-1.0-0-dev libopen62541-1.4-dev libssl-dev"
  [lint]="git clang-format-16 clang-tidy-16 libclang-16-dev llvm-16-dev flake8 mypy shellcheck npm"
  [package]="dpkg-dev file"
  [demo-real]="python3-opencv python3-numpy libmodbus-dev mbpoll iproute2 nftables procps"
  [bench]="python3-pulp coinor-cbc"
)
readonly least_boost=81 # 1.81
readonly raft_version=0.22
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
    fail "apt could not install these, for the reason above (it may remove nothing): $*"
}

# Every installed package, and every name that one provides.
installed_names() {
  dpkg-query --show --showformat '${db:Status-Status} ${Package} ${Provides}\n' | sed -n 's/^installed //p' | tr ' ,' '\n'
}

# The number that a header defines, from /usr/local if it is there, as for the compiler. 0 if there is none.
defined_in() {
  { sed -n "s/^#define $2 \([0-9]*\).*/\1/p" {/usr/local,/usr}/include/"$1" 2>/dev/null || true; echo 0; } | sed -n 1p
}

# Debian's Boosts exclude each other, so one that is new enough is kept, and an older one is the user's to remove.
boost_packages() {
  local minor=$(($(defined_in boost/version.hpp BOOST_VERSION) / 100 % 1000))
  if ((minor == 0)); then
    [[ $debian == 12 ]] && echo "libboost-json1.$least_boost-dev" || echo libboost-json-dev
  elif [[ -e /usr/local/include/boost/version.hpp ]]; then
    return
  elif ((minor >= least_boost)); then
    echo "libboost-json1.$minor-dev"
  else
    fail "Boost 1.$minor is installed, and 1.$least_boost or later is needed. Debian cannot have both. To replace it, run" \
      "'apt-get install libboost-json1.$least_boost-dev libboost1.$minor-dev-' as root; apt lists what that removes, and asks first."
  fi
}

has_raft() {
  [[ $(defined_in raft.h RAFT_VERSION_MAJOR).$(defined_in raft.h RAFT_VERSION_MINOR) == "$raft_version" ]]
}

# Asking apt, not its files, covers both formats of source.
source_of() {
  # shellcheck disable=SC2016 # apt expands the field.
  apt-get indextargets --format '$(REPO_URI)' "Codename: $1" "Component: main" "${@:2}" | sed '/^cdrom:/d' | sed -n 1p
}

backports_have_raft() {
  [[ $(apt-cache madison libraft-dev) == *" $raft_version."*bookworm-backports* ]]
}

# Debian 12 itself has libraft 0.15, which lacks raft_step.
install_raft_from_backports() {
  local uri
  uri=$(source_of bookworm "Origin: Debian")
  if ! backports_have_raft && [[ -n $uri && -z $(source_of bookworm-backports) ]]; then
    echo "setup: adding bookworm-backports, from this machine's own Debian source, as $backports"
    printf '%s\n' "Types: deb" "URIs: $uri" "Suites: bookworm-backports" "Components: main" \
      "Signed-By: /usr/share/keyrings/debian-archive-keyring.gpg" | as_root tee "$backports" >/dev/null
    apt_get update || true
    # A source that is gone would fail every later update.
    backports_have_raft || as_root rm "$backports"
  fi
  backports_have_raft || fail "apt's sources have no bookworm-backports with libraft $raft_version. Once Debian has" \
    "taken them off its mirrors, they are in its archive. Run this as root, and then make again:
  echo 'deb [check-valid-until=no] http://archive.debian.org/debian bookworm-backports main' >/etc/apt/sources.list.d/backports-archive.list
Or build libraft $raft_version from https://github.com/cowsql/raft and install it in /usr/local, or use Debian 13."
  install --target-release bookworm-backports libraft-dev
}

# Usage: unpack PACKAGE PATH-IN-IT NAME
# Takes one program out of a server's package, since the server would start to listen once the package is installed.
unpack() {
  local folder
  folder=$(mktemp -d)
  (cd "$folder" && apt-get -q download "$1" && dpkg-deb --extract ./*.deb .) || fail "apt could not fetch $1"
  as_root cp "$folder/$2" "/usr/local/bin/$3"
  rm -r "$folder"
}

# Debian 12 has no open62541, and the package of Debian 13 needs a newer libc. So this compiles that package's source,
# which takes about a minute. apt keeps Debian 13's lists in a folder of their own, so the system never sees them.
build_open62541() {
  local folder uri
  uri=$(source_of bookworm "Origin: Debian")
  [[ -n $uri ]] || fail "apt has no source of Debian's own from which to take open62541"
  folder=$(mktemp -d)
  mkdir -p "$folder/lists/partial" "$folder/cache" "$folder/source"
  echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $uri trixie main" >"$folder/sources.list"
  local apt=(apt-get -qq -o Dir::Etc::SourceList="$folder/sources.list" -o Dir::Etc::SourceParts=/dev/null
    -o Dir::State::Lists="$folder/lists" -o Dir::Cache="$folder/cache")
  (cd "$folder" && "${apt[@]}" update && "${apt[@]}" source --download-only open62541) ||
    fail "apt could not fetch the source of open62541 from Debian 13"
  tar -xf "$folder"/open62541_*.orig.tar.* -C "$folder/source" --strip-components=1
  cmake -S "$folder/source" -B "$folder/build" -G Ninja --log-level=ERROR -DCMAKE_BUILD_TYPE=MinSizeRel \
    -DUA_ENABLE_ENCRYPTION=OPENSSL -DUA_FORCE_WERROR=OFF -DCMAKE_INTERPROCEDURAL_OPTIMIZATION=OFF
  cmake --build "$folder/build" --parallel "$("$(dirname "$0")/jobs.sh")" >"$folder/log" ||
    fail "open62541 does not compile; see $folder/log"
  as_root cmake --install "$folder/build" --prefix /usr/local >/dev/null
  # The package's sink has the library compiled in, so it must bring its licence.
  as_root mkdir -p /usr/local/share/doc/open62541
  as_root cp "$folder/source/LICENSE" /usr/local/share/doc/open62541/
  rm -r "$folder"
}

wanted=()
for purpose in "$@"; do
  # shellcheck disable=SC2206 # The list is split on purpose.
  wanted+=(${packages[$purpose]:?is not one of: ${!packages[*]}})
done

# shellcheck disable=SC1091 # It is the system's.
debian=$([[ -r /etc/os-release ]] && . /etc/os-release && [[ ${ID-} == debian ]] && echo "${VERSION_ID-}") || true
if [[ $debian != 1[23] ]]; then
  echo "setup: this is not Debian 12 or 13, so nothing is installed. Install your system's packages for these, which" \
    "have Debian's names: ${wanted[*]}. The versions must be g++ 12, CMake 3.25 and Boost 1.$least_boost (with" \
    "Boost.JSON) or later, and libraft $raft_version (https://github.com/cowsql/raft)." | fold -s -w 120 >&2
  exit 0
fi

present=$(installed_names)
missing=()
needs_backports=false
needs_promtool=false
needs_nginx=false
needs_open62541=false
for name in "${wanted[@]}"; do
  case $debian:$name in
    *:libboost-json-dev) name=$(boost_packages) ;;
    *:libraft-dev)
      has_raft && continue
      [[ $debian == 12 ]] && needs_backports=true && continue
      ;;
    12:promtool)
      command -v promtool >/dev/null || needs_promtool=true
      continue
      ;;
    *:nginx) # under a name of its own, so that it hides no nginx that the machine serves with
      command -v hollowmere-test-nginx >/dev/null || needs_nginx=true
      continue
      ;;
    12:libopen62541-1.4-dev)
      [[ -e /usr/local/include/open62541/client.h ]] && continue
      needs_open62541=true
      for tool in cmake ninja-build python3; do grep -qxF $tool <<<"$present" || missing+=("$tool"); done
      continue
      ;;
    12:zlib1g-dev | 12:libzstd-dev) continue ;; # only the OpenSSL of Debian 13 needs them
    13:clang-*-16) fail "the linters are those of LLVM 16, which only Debian 12 has" ;;
  esac
  [[ -z $name ]] || grep -qxF "$name" <<<"$present" || missing+=("$name")
done
((${#missing[@]} > 0)) || $needs_backports || $needs_promtool || $needs_nginx || $needs_open62541 || exit 0

echo "setup: installing with apt: ${missing[*]}$($needs_backports && echo " libraft-dev (from bookworm-backports)")$(
  $needs_promtool && echo " promtool (in /usr/local/bin)")$($needs_nginx && echo " nginx (in /usr/local/bin)")$(
  $needs_open62541 && echo " open62541 (compiled from Debian 13's source, in /usr/local)")"
((EUID == 0)) || command -v sudo >/dev/null || fail "that needs root, and sudo is missing: run '$0 $*' as root"
# One broken source of some other software fails the update; the install says so if it matters.
apt_get update || true
((${#missing[@]} == 0)) || install "${missing[@]}"
! $needs_backports || install_raft_from_backports
! $needs_promtool || unpack prometheus usr/bin/promtool promtool
! $needs_nginx || unpack nginx usr/sbin/nginx hollowmere-test-nginx
! $needs_open62541 || build_open62541
