#include "api/pages.h"

#include <algorithm>

namespace hollowmere::api {
namespace {

constexpr std::size_t kKeptRolls = 8;

}  // namespace

void Pages::keep(const RollPtr& roll) {
  const std::lock_guard lock(mutex_);
  kept_[{roll->revision, roll->with_retired}] = {roll, monotonic_now()};
  if (kept_.size() <= kKeptRolls) return;
  kept_.erase(std::ranges::min_element(kept_, {}, [](const auto& entry) { return entry.second.used_us; }));
}

RollPtr Pages::find(Revision revision, bool with_retired) {
  const std::lock_guard lock(mutex_);
  const auto found = kept_.find({revision, with_retired});
  return found == kept_.end() ? nullptr : found->second.roll;
}

void Pages::forget(Micros unused_since) {
  const std::lock_guard lock(mutex_);
  std::erase_if(kept_, [&](const auto& entry) { return entry.second.used_us < unused_since; });
}

}  // namespace hollowmere::api
