#include "ledger/grants/stints.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "base/sorted.h"
#include "ledger/grants/orders.h"
#include "ledger/grants/roster.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/segment.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// A grant that has a term, and whose spec has the end in question.
struct Bearer {
  Ranked ranked;
  Micros version_from_us = 0;
  std::optional<NodeIndex> host;  // none if it is without that end
  bool is_unconfirmed = false;    // by its new sources, so the version before has yet to be told to stop

  [[nodiscard]] const Holding& holding() const { return *ranked.holding; }
  [[nodiscard]] Cycles cycles() const { return Cycles(*holding().grant); }
  [[nodiscard]] bool runs_at(Micros at_us) const {
    return holding().from_us <= at_us && at_us < end_of_term(holding());
  }
};

std::vector<HostedEnd> hosted_ends_of(const Plant& plant, const Spec& spec) {
  std::vector<HostedEnd> ends;
  if (!spec.attached) return ends;
  for (const Source& source : sources_of(spec)) {
    if (plant.is_hosted(source.node)) ends.push_back({source.node, true});
  }
  for (const Sink& sink : sinks_of(spec)) {
    if (plant.is_hosted(sink.node)) ends.push_back({sink.node, false});
  }
  return ends;
}

std::map<HostedEnd, std::vector<Bearer>> bearers_of(const Tables& tables, Draft& chain) {
  std::map<HostedEnd, std::vector<Bearer>> bearers;
  for (const Version* version : chain.all_versions()) {
    const bool is_unconfirmed =
        chain.immediate && chain.immediate->awaits_new_sources && version == &*chain.immediate->version;
    for (const Holding& holding : version->grants) {
      if (holding.is_held || holding.grant->is_fallback()) continue;
      for (const HostedEnd& end : hosted_ends_of(*tables.plant, *holding.spec)) {
        const NodeIndex host = (end.is_source ? source_host(*tables.plant, *holding.grant, end.device)
                                              : sink_host(*tables.plant, *holding.grant, end.device));
        bearers[end].push_back({rank(tables, *version, holding), version->from_us,
                                host != end.device ? std::optional(host) : std::nullopt, is_unconfirmed});
      }
    }
  }
  return bearers;
}

// Null if none runs then. A device does not leave its host for a grant that does not work either.
const Bearer* best_bearer_at(std::span<const Bearer> bearers, Micros at_us, std::optional<NodeIndex> host) {
  const auto order = [&](const Bearer& one) {
    const Ranked& ranked = one.ranked;
    return std::tuple(!one.runs_at(at_us), !one.host, one.holding().phase == Phase::draining, one.is_unconfirmed,
                      -one.version_from_us, ranked.works() ? ranked.lacks : SIZE_MAX,
                      !ranked.works() && one.host != host, ranked.grade, !ranked.active(), one.holding().id);
  };
  const Bearer& best = *std::ranges::min_element(bearers, {}, order);
  return best.runs_at(at_us) ? &best : nullptr;
}

// A host may serve any earlier instance before it hears of this revision. A source has its turn a cycle ahead.
Micros first_open_instant(const Tables& tables, const HostedEnd& end, std::span<const Bearer> bearers) {
  const Micros heard_us = tables.time_us + micros(timers::kTimeToHear);
  Micros open_us = heard_us;
  for (const Bearer& one : bearers) {
    const Micros turns_until_us = std::min(heard_us + one.cycles().length_us(), end_of_term(one.holding()));
    if (end.is_source && one.holding().from_us < turns_until_us) open_us = std::max(open_us, turns_until_us);
  }
  return open_us;
}

// Where the best grant can change. One that runs at the first open instant keeps the cycle that it is in.
std::vector<Micros> turning_points(std::span<const Bearer> bearers, Micros open_us) {
  std::vector<Micros> points;
  if (const Bearer* running = best_bearer_at(bearers, open_us, {}))
    points.push_back(running->cycles().first_release(0, open_us));
  for (const Bearer& one : bearers) points.insert(points.end(), {one.holding().from_us, end_of_term(one.holding())});
  std::erase_if(points, [&](Micros at_us) { return at_us < open_us || at_us == kNever; });
  sort_and_drop_repeats(points);
  return points;
}

// When the last result from before that instant has to leave the sink's host.
Micros last_result_us(const Plant& plant, std::span<const Bearer> bearers, const Stint& stint, Micros until_us) {
  Micros last_us = until_us;
  for (const Bearer& one : bearers) {
    // A fallback that carries the frames may bring them later than its twin would.
    const Grant& grant = *(one.ranked.fallback != nullptr ? *one.ranked.fallback : one.holding()).grant;
    const Micros end_us = std::min(until_us, end_of_term(one.holding()));
    const Micros release_us = one.cycles().after(one.cycles().first_release(grant.release_us, end_us), -1);
    if (!one.runs_at(release_us)) continue;
    // A host that has lost its grant holds the news of that just as long.
    for (const Sink& sink : sinks_of(*one.holding().spec)) {
      if (sink.node == stint.end.device) last_us = std::max(last_us, release_us + sink.deliver_at_us);
    }
    if (one.host != stint.host) continue;
    const Micros wait_us = grant.rate ? grant.rate.wait_us(latest_deadline_us(*one.holding().spec)) : 0;
    for (HopIndex hop = 0; hop < grant.hops.size(); ++hop) {
      const Hop& own = grant.hops[hop];
      if (own.runs.empty() || !own.is_paced() || segment_at(grant.hops, hop).receiver(plant) != stint.end.device)
        continue;
      const Micros sent_us = (Micros{own.runs.back().first} + own.runs.back().count) * plant.timing().slot_us;
      last_us = std::max(last_us, release_us - grant.release_us + wait_us + sent_us);
    }
  }
  return last_us;
}

// When the host has served all of its stint, which ends at that instant. A short one may wait for the host before.
Micros last_served_us(const Plant& plant, std::span<const Bearer> bearers, const Stint& stint, Micros until_us) {
  const Bearer* last = best_bearer_at(bearers, until_us - 1, stint.host);
  const Micros lead_us = (last != nullptr ? last : best_bearer_at(bearers, until_us, {}))->cycles().length_us();
  return std::max(stint.end.is_source ? until_us - lead_us : last_result_us(plant, bearers, stint, until_us),
                  begin_after(plant.timing(), stint.after_us));
}

// See Stint::former_lead_us. A host that has started none of its present grants may still run one that has gone.
std::int32_t lead_of(NodeIndex host, std::span<const Bearer> bearers, const Grant& next) {
  std::int32_t lead_us = 0;
  bool has_started = false;
  for (const Bearer& one : bearers) {
    if (one.host != host) continue;
    const Grant& grant = *one.holding().grant;
    if (grant.period_us != next.period_us || grant.rate || next.rate) return 0;
    lead_us = std::max(lead_us, grant.period_us - grant.release_us);
    // The hosts of a triggered camera share out its frames by the phase of the grant that is handed over.
    const Holding& holding = one.holding();
    has_started |= holding.phase == Phase::active ||
                   (holding.spec->trigger && holding.phase == Phase::draining && holding.until_us == holding.stop_us);
  }
  return has_started ? lead_us : 0;
}

// No host catches up on what is so long ago.
void drop_old_stints(const Tables& tables, std::vector<Stint>& stints) {
  while (stints.size() > 1 && stints[1].from_us < tables.time_us - micros(timers::kStintsKeptFor))
    stints.erase(stints.begin());
}

// `stints` are those of one end.
void follow_bearers(const Tables& tables, const HostedEnd& end, std::span<const Bearer> bearers, Micros open_us,
                    std::vector<Stint>& stints) {
  const std::vector<Stint> known = stints;
  std::erase_if(stints, [&](const Stint& one) { return one.from_us >= open_us; });
  // The first host has had its grant, and tells of the frames of a source that hears late. Any next one must wait for
  // that, so the first stint goes only if another takes its place.
  const auto replaces_first = [&](Micros at_us) {
    return at_us <= known.front().from_us && best_bearer_at(bearers, at_us, {}) != nullptr;
  };
  if (stints.empty() && !known.empty() && std::ranges::none_of(turning_points(bearers, tables.time_us), replaces_first))
    stints.push_back(known.front());
  for (const Micros at_us : turning_points(bearers, stints.empty() ? tables.time_us : open_us)) {
    const auto former = stints.empty() ? std::nullopt : std::optional(stints.back().host);
    const Bearer* best = best_bearer_at(bearers, at_us, former);
    // A sink that its graph is without still hears of each frame, from the host that it has had.
    if (best == nullptr || (!best->host && former && may_run_on(*tables.plant, end.device, *former))) continue;
    const NodeIndex host = best->host.value_or(tables.plant->nodes()[end.device].hosts.front());
    if (host == former) continue;
    Micros after_us = former ? last_served_us(*tables.plant, bearers, stints.back(), at_us) : 0;
    // After an abort, no grant tells any more of the term that it had before the instant.
    if (const auto same = std::ranges::find(known, at_us, &Stint::from_us); same != known.end())
      after_us = std::max(after_us, same->after_us);
    const bool names_lead = end.is_source && former;
    stints.push_back({end, host, at_us, after_us, names_lead ? lead_of(*former, bearers, *best->holding().grant) : 0});
  }
  if (stints != known) drop_old_stints(tables, stints);
}

}  // namespace

void give_stints(const Tables& tables, const Chain* before, Draft& chain) {
  if (!tables.plant->has_segments() || tables.programs->assumed) return chain.stints.clear();
  std::map<HostedEnd, std::vector<Bearer>> bearers = bearers_of(tables, chain);
  // A chain that is over keeps them, since it may be put again at once.
  for (const Version* version : chain.all_versions()) {
    for (const HostedEnd& end : hosted_ends_of(*tables.plant, *version->spec)) bearers.try_emplace(end);
  }
  // A duty is known by its first cycle, which it therefore keeps.
  const bool keeps_duty =
      before != nullptr && before->duty && chain.duty && before->duty->from_us == chain.duty->from_us;
  const std::vector<Stint> known = std::exchange(chain.stints, {});
  for (const auto& [end, own] : bearers) {
    std::vector<Stint> stints;
    for (const Stint& stint : known) {
      if (stint.end == end) stints.push_back(stint);
    }
    if (!stints.empty() && !may_run_on(*tables.plant, end.device, stints.back().host)) stints.clear();
    const Micros counted_us = keeps_duty && !end.is_source ? chain.duty->from_us + 1 : 0;
    if (!own.empty())
      follow_bearers(tables, end, own, std::max(first_open_instant(tables, end, own), counted_us), stints);
    chain.stints.insert(chain.stints.end(), stints.begin(), stints.end());
  }
}

}  // namespace hollowmere::ledger
