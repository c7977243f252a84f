# N2701: frames were copied byte by byte

**It showed** in a count of instructions: `Buffer::fill` took 14,000 of a small frame's 107,000.

**Cause.** GCC 12 makes `std::ranges::copy` a call of `memmove` only if both sides have the same type. From constant bytes it makes a loop over single ones. That hit every frame under 1 MiB, each state, and each string that was encoded.

**Fix.** `memcpy` in `attachment/buffer.cpp`, and `std::copy_n` in `base/wire_buffer.cpp`. No test can see the difference, but `bench/ingest` does.
