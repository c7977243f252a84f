#pragma once

#include <absl/container/inlined_vector.h>
#include <string_view>

#include "base/prefetch.h"
#include "ledger/command.h"

namespace hollowmere::ledger {

// What a wave of work is going to touch.
struct Wave {
  template <class T>
  using List = absl::InlinedVector<T, 2 * kWave>;

  List<std::string_view> ids;
  List<const Grant*> grants;

  // Only a single request is worth looking into.
  void add(const Decide& decide);
  void add(const Command& command);
};

// For requests that another thread has written.
Wave wave_of(std::span<const Decide* const> decides);

// Each as far as copying it needs.
void prefetch_chains(std::span<const Chain* const> chains);
// As far as encoding or freeing needs.
void prefetch_whole(std::span<const ChainPtr> chains);
void prefetch_whole(std::span<const Outcome> outcomes);

}  // namespace hollowmere::ledger
