#include "api/counts.h"

#include <algorithm>

namespace hollowmere::api {
namespace {

// 0.6 s for the steelworks' 3,000 chains.
constexpr Micros kKeptPerChain = 200;
constexpr Micros kKeptAtMost = 10 * kSecond;

}  // namespace

std::shared_ptr<const Counts> CountsCache::find() {
  const std::lock_guard lock(mutex_);
  return monotonic_now() < good_until_us_ ? counts_ : nullptr;
}

void CountsCache::keep(std::shared_ptr<const Counts> counts) {
  const std::lock_guard lock(mutex_);
  good_until_us_ = monotonic_now() + std::min(kKeptAtMost, kKeptPerChain * std::ssize(counts->deliveries));
  counts_ = std::move(counts);
}

void with_recent_counts(Call& call, std::function<void(Call&, const Counts&)> then) {
  if (const auto counts = call.context.counts.find()) return then(call, *counts);
  call.ask_anyway(controller::ReadDelivery{}, [then = std::move(then)](Call& call, controller::Reply& reply) {
    const auto counts =
        std::make_shared<const Counts>(Counts{reply.refusal, delivery::add_up(reply.tallies), reply.unheard_agents});
    call.context.counts.keep(counts);
    then(call, *counts);
  });
}

}  // namespace hollowmere::api
