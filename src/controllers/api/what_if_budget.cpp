#include "api/what_if_budget.h"

#include <fmt/core.h>
#include <algorithm>
#include <atomic>
#include <utility>

#include "base/machine.h"
#include "repair/sweep.h"

namespace hollowmere::api {
namespace {

std::atomic<std::int64_t> shared_in_use = 0;

// No limit may refuse a question about the stored plant. On another plant, a what-if has up to two rehearsals at once,
// and its own copy of each chain's spec and grants. This is twice the estimate of all that.
std::int64_t bytes_for_copies_of(const ledger::Tables& stored) {
  constexpr std::size_t kBytesOfAChain = 8 << 10;
  return static_cast<std::int64_t>(2 *
                                   (2 * repair::bytes_of_rehearsal(stored) + stored.chains.size() * kBytesOfAChain));
}

}  // namespace

WhatIfBudget::WhatIfBudget(const ledger::Tables& stored, job_pool::Progress& progress, Micros longest)
    : progress_(progress),
      longest_(longest),
      began_(monotonic_now()),
      free_up_to_(bytes_held_by_thread() + bytes_for_copies_of(stored)) {}

WhatIfBudget::~WhatIfBudget() { shared_in_use -= shared_; }

void WhatIfBudget::look() {
  if (progress_.abandoned) give_up(Reason::busy, "this what-if was given up; ask again");
  const Micros now = monotonic_now();
  if (now < next_look_) return;
  next_look_ = now + kMillisecond;
  if (now - began_ >= longest_)
    give_up(Reason::too_large, fmt::format("a what-if may take {} s; ask about fewer chains", longest_ / kSecond));
  const std::int64_t before = std::exchange(shared_, std::max<std::int64_t>(bytes_held_by_thread() - free_up_to_, 0));
  const std::int64_t of_all = shared_in_use += shared_ - before;
  if (shared_ > kSharedBytes) {
    give_up(Reason::too_large,
            fmt::format("a what-if may take {} MiB beyond its copies of the present ledger; ask about a smaller plant, "
                        "fewer chains or fewer slots",
                        kSharedBytes >> 20));
  }
  // A small question is not given up for the large ones beside it.
  if (of_all > kSharedBytes && shared_ > kSharedBytes / 16)
    give_up(Reason::busy, "the what-ifs in progress take too much memory together; ask again");
}

// The other threads of a sweep end too.
void WhatIfBudget::give_up(Reason reason, const std::string& message) {
  progress_.abandoned = true;
  throw WhatIfGivenUp(reason, message);
}

}  // namespace hollowmere::api
