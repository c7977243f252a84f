#include "controller/feature_gate.h"

#include <algorithm>
#include <utility>

namespace hollowmere::controller {
namespace {

// A member may go back to its older release, which offers nothing.
constexpr Micros kOfferValidFor = 200 * kMillisecond;

}  // namespace

FeatureGate::FeatureGate(replica::Member self, std::uint32_t members, std::uint32_t supported, ledger::CommandLog& log,
                         Send send)
    : self_(self), supported_(supported), log_(log), send_(std::move(send)), latest_(members) {}

void FeatureGate::on_offer(replica::Member from, FeatureOffer offer, Micros now) {
  latest_[from] = {offer.version, now};
}

void FeatureGate::tend(std::uint32_t in_use, replica::Member leader, Micros now,
                       absl::FunctionRef<bool(std::uint32_t)> agents_support) {
  if (supported_ <= in_use) return;
  if (leader != self_) return send_(leader, {supported_});
  on_offer(self_, {supported_}, now);
  std::uint32_t agreed = supported_;
  for (const Heard& heard : latest_) agreed = std::min(agreed, now - heard.at < kOfferValidFor ? heard.version : 0);
  if (agreed > in_use && agents_support(agreed)) log_.propose({ledger::RaiseFeatures{agreed}}, {});
}

}  // namespace hollowmere::controller
