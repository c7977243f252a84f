#pragma once

// On a large plant most of the time goes to cache misses, one after another along an item's pointers. Asking for the
// same step of many items at once lets the misses overlap. None of this changes a result.

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <span>

namespace hollowmere {

// So many items hide the wait for each step, and all that they touch still fits the nearest caches.
inline constexpr std::size_t kWave = 32;

enum class Access : std::uint8_t { read, write };

template <Access kAccess = Access::read, class T>
void prefetch(const T* first, std::size_t count = 1) {
  constexpr std::uintptr_t kLine = 64;
  asm volatile("");  // otherwise GCC takes a function that only prefetches for one without effect, and drops its calls
  const auto* bytes = reinterpret_cast<const char*>(first);
  const auto* end = reinterpret_cast<const char*>(first + count);
  for (bytes -= reinterpret_cast<std::uintptr_t>(bytes) % kLine; bytes < end; bytes += kLine)
    __builtin_prefetch(bytes, kAccess == Access::write ? 1 : 0);
}

// An object from make_shared, and the reference counts just before it.
template <class T>
void prefetch_shared(const T* object) {
  prefetch<Access::write>(reinterpret_cast<const std::uint64_t*>(object) - 1);
  prefetch(object);
}

// Calls `visit` with consecutive spans of at most kWave items.
template <class Items, class Visit>
void in_waves(Items& items, Visit visit) {
  const std::span all(items);
  for (std::size_t at = 0; at < all.size(); at += kWave) visit(all.subspan(at, std::min(kWave, all.size() - at)));
}

}  // namespace hollowmere
