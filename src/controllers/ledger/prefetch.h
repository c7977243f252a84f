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
};

// These load the requests themselves, which another thread may have written. Only those of one step are looked into.
Wave wave_of(std::span<const Decide* const> decides);
Wave wave_of(std::span<const Command> commands);

// Each as far as copying it needs.
void prefetch_chains(std::span<const Chain* const> chains);
// With their grants' hops, for a thread that leaves the reference counts to their owner.
void prefetch_to_read(std::span<const Chain* const> chains);

}  // namespace hollowmere::ledger
