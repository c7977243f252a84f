#!/bin/sh
# Usage: compile.sh GCC ARGUMENTS...
# Runs GCC through the compiler cache, with two settings that save it about a fifth of its time on a large file: it
# collects its garbage only past 2 GB, and gets huge pages. Neither changes the code, so the cache does not count them.
export CCACHE_IGNOREOPTIONS='--param=ggc-min-heapsize=*' GLIBC_TUNABLES=glibc.malloc.hugetlb=1
exec ccache "$@" --param=ggc-min-heapsize=1000000
