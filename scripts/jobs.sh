#!/usr/bin/env bash
# Usage: jobs.sh [FOR-EACH-CORE]
# Prints how many compilers can run at once: one for each core, as far as memory goes. A container's limits count.
set -euo pipefail

readonly bytes_per_job=$((1536 * 1024 * 1024))

cores=$(nproc)
memory=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))

if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
  allowed=$(((quota + period - 1) / period))
  cores=$((allowed < cores ? allowed : cores))
fi
if read -r allowed 2>/dev/null </sys/fs/cgroup/memory.max && [[ $allowed != max ]]; then
  memory=$((allowed < memory ? allowed : memory))
fi

jobs=$((memory / bytes_per_job))
wanted=$((cores * ${1-1}))
echo $((jobs < 1 ? 1 : jobs < wanted ? jobs : wanted))
