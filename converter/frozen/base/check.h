#pragma once

namespace frozen {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace frozen

// Catches our own mistakes, in release builds too. Bad input gets an InputError instead.
#define FROZEN_CHECK(...) \
  (__builtin_expect(!!(__VA_ARGS__), 1) ? void() : ::frozen::check_failed(#__VA_ARGS__, __FILE__, __LINE__))
