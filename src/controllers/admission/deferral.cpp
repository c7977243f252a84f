#include "admission/deferral.h"

#include <algorithm>

#include "ledger/grants/lifecycle.h"
#include "model/graph.h"

namespace hollowmere::admission {
namespace {

// Long enough for a verdict, and for what it frees to drain.
constexpr Micros kWaitForRoom = 1'200 * kMillisecond;
// Working it out reads the whole ledger.
constexpr Micros kVicinityLasts = 100 * kMillisecond;

bool awaits_verdict(const Health& health) {
  return health.condition == Condition::suspect || health.condition == Condition::down;
}

}  // namespace

void Deferrals::on_parts(std::span<const PartIndex> parts) {
  for (const PartIndex part : parts) {
    if (is_link_part(part) && awaits_verdict(context_.ledger().tables().health[part])) {
      silent_links_.insert(part);
    } else {
      silent_links_.erase(part);
    }
  }
}

void Deferrals::on_new_ledger() {
  silent_links_.clear();
  for (PartIndex part = 0; part < context_.ledger().tables().health.size(); ++part) on_parts({&part, 1});
}

// An agent that has been out of touch for long is not about to come back.
bool Deferrals::is_in_doubt(PartIndex part) const {
  const ledger::Tables& tables = context_.ledger().tables();
  if (part >= tables.health.size()) return false;
  const Health& health = tables.health[part];
  return (awaits_verdict(health) || health.condition == Condition::unreachable) &&
         context_.plant_now() - health.since_us < 2 * kWaitForRoom;
}

// It is closed, and its chains hold second grants, so room is short around it.
std::optional<PartIndex> Deferrals::silent_link_near(const Spec& spec) const {
  const Plant& plant = context_.ledger().plant();
  const auto is_near = [&](NodeIndex node) {
    return std::ranges::any_of(ends_of(spec), [&](NodeIndex end) { return plant.zone_of(end) == plant.zone_of(node); });
  };
  for (const PartIndex part : silent_links_) {
    const Link& link = plant.links()[index_of_part(part)];
    if ((is_near(link.a) || is_near(link.b)) && is_in_doubt(part)) return part;
  }
  return std::nullopt;
}

std::optional<Deferral> Deferrals::of(const Request& request, Micros arrived) const {
  const Micros until = arrived + kWaitForRoom;
  const ledger::Put* put = ledger::first_refused(request.decide);
  if (put == nullptr || context_.now() >= until) return std::nullopt;
  const Refusal& refusal = **put->refusal;
  if (refusal.reason == Reason::impossible) return std::nullopt;
  if (refusal.reason == Reason::path_unhealthy && refusal.part && !is_zone_part(*refusal.part))
    return is_in_doubt(*refusal.part) ? std::optional(Deferral{until, refusal.part}) : std::nullopt;
  if (const ChainPtr chain = context_.ledger().find(put->spec->id); chain && request.fits_once_drained) {
    for (const Holding& holding : chain->grants) {
      if (holding.phase != Phase::draining) continue;
      const Micros drained = ledger::drained_at(holding) - context_.plant_now() + context_.now();
      if (drained < until) return Deferral{drained};
    }
  }
  const std::optional<PartIndex> link = silent_link_near(*put->spec);
  return link ? std::optional(Deferral{until, link}) : std::nullopt;
}

// On a large plant with noisy hosts there is nearly always an alarm somewhere.
bool Deferrals::is_near_an_alarm(const ledger::Decide& decide) {
  if (!context_.is_alarmed() || !takes_room(decide)) return false;
  const ledger::Ledger& ledger = context_.ledger();
  if (!ledger.plant().has_segments() || decide.plant_version != ledger.tables().plant_version) return true;
  if (std::vector<NodeIndex> nodes = context_.alarmed_nodes(); nodes != alarmed_.nodes ||
                                                               alarmed_.plant != ledger.tables().plant ||
                                                               context_.now() > alarmed_.at + kVicinityLasts) {
    std::vector<PartIndex> parts(nodes.size());
    std::ranges::transform(nodes, parts.begin(), node_part);
    absl::flat_hash_map<std::string, SpecPtr> specs;
    for (const ChainPtr& chain : ledger.chains_on(parts)) specs[chain->id()] = chain->leading().spec;
    alarmed_.vicinity.reset();
    std::tie(alarmed_.plant, alarmed_.nodes, alarmed_.at) = std::tuple(ledger.tables().plant, nodes, context_.now());
    if (!specs.empty()) alarmed_.vicinity.emplace(ledger.tables(), ledger.occupancy(), specs);
  }
  return !alarmed_.vicinity || std::ranges::any_of(grants_of(decide), [&](const GrantPtr& grant) {
    return std::ranges::any_of(grant->hops, [&](const Hop& hop) { return alarmed_.vicinity->contains(hop.resource); });
  });
}

bool Deferrals::is_over(const Deferral& deferral, const Request* request) {
  if (deferral.outlasts_alarm) return request == nullptr || !is_near_an_alarm(request->decide);
  return context_.now() >= deferral.until || (deferral.doubted && !is_in_doubt(*deferral.doubted));
}

}  // namespace hollowmere::admission
