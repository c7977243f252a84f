#include "repair/what_if.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>
#include <optional>

#include "model/hosts.h"
#include "model/protection.h"
#include "model/remnant.h"
#include "model/routed_way.h"
#include "model/walk.h"
#include "model/ways.h"
#include "repair/connectivity.h"
#include "repair/rehearsal.h"
#include "repair/wiring.h"

namespace hollowmere::repair {
namespace {

// From a failure until the first result on a grant that was made at the first alarm, as docs/figures.md measures it.
constexpr Micros kUsualRepair = 100 * kMillisecond;

// For a chain that goes on without a controller.
Micros switch_over_gap(const Plant& plant, const Chain& chain, const std::vector<PartIndex>& silent) {
  const auto is_silent = [&](PartIndex part) { return std::ranges::binary_search(silent, part); };
  std::optional<Micros> least;
  for (const Holding& holding : chain.grants) {
    const Grant& grant = *holding.grant;
    if (holding.phase == Phase::draining || chain.is_upcoming(holding) || any_part(plant, grant, is_silent)) continue;
    if (!grant.is_fallback()) return 0;
    const auto twin = std::ranges::find(chain.grants, holding.twin, &Holding::id);
    if (twin == chain.grants.end() || std::ranges::none_of(grant.covers, is_silent)) continue;
    Micros gap = 0;
    for (const PartIndex part : grant.covers) {
      if (is_silent(part)) gap = std::max(gap, gap_us(plant, *twin->grant, grant, part));
    }
    least = std::min(least.value_or(gap), gap);
  }
  return least.value_or(chain.gap_us);
}

// The stages load side by side, and only where their program is not there already.
Micros loading_time(const LoadedPrograms& loaded, const Holding& holding) {
  const Spec& spec = *holding.spec;
  Micros longest = 0;
  for (const WalkedHop& job : jobs_of(*holding.grant)) {
    if (!loaded.find(index_of_resource(job.resource), program_key(spec, job.stage())))
      longest = std::max<Micros>(longest, spec.stages[job.stage()].startup_us);
  }
  return longest;
}

Micros in_whole_periods(const Grant& grant, Micros us) {
  const Cycles cycles(grant);
  return cycles.start_of(cycles.containing(us - 1) + 1);
}

// Whether that much of the chain has no way, wherever its stages run. In doubt, a loss is put down to room.
bool rules_out(const Wiring& wiring, const Spec& spec, std::span<const NodeIndex> without,
               absl::FunctionRef<bool(const Remnant&)> is_enough) {
  const auto any = [](const Spec& /*bound*/, const Remnant& /*left*/) { return true; };
  return wiring.bind_stages(spec, without, is_enough, any) == Wiring::Found::none;
}

// The ends that a chain is without, and its hosted devices whose trees lead to none of their hosts any more.
std::vector<NodeIndex> with_stranded_devices(const Plant& plant, const Spec& spec, std::span<const PartIndex> silent,
                                             std::vector<NodeIndex> without) {
  const auto is_cut = [&](ResourceIndex link) {
    return std::ranges::binary_search(silent, part_of(link)) ||
           std::ranges::binary_search(silent, node_part(plant.to(link)));
  };
  for (const NodeIndex end : ends_of(spec)) {
    const auto is_reached = [&](NodeIndex host) {
      return std::ranges::any_of(bookable_ways(plant, end, host, spec.attached),
                                 [&](const Way& way) { return std::ranges::none_of(links_of(plant, way), is_cut); });
    };
    if (plant.is_hosted(end) && std::ranges::none_of(plant.nodes()[end].hosts, is_reached)) without.push_back(end);
  }
  return without;
}

// Each of the two sees obstacles that the other overlooks.
bool is_unavoidable(const Forecast::Loss& loss, std::span<const NodeIndex> without, const Connectivity& left,
                    const Wiring& wiring) {
  const Spec& spec = *loss.chain->spec;
  return (is_line(spec) ? left.why_cut_off(spec).has_value() : left.remnants_of(spec, {}).empty()) ||
         rules_out(wiring, spec, without, [](const Remnant& rest) { return !rest.sinks.empty(); });
}

// How many of the ends that `lacked` lists count for a result in `other`. A source that leads to none is no gain.
std::ptrdiff_t gains(const Remnant& other, std::span<const NodeIndex> lacked) {
  return std::ranges::count_if(lacked, [&](NodeIndex end) {
    return std::ranges::count(other.without, end) == 0 &&
           (other.has(sent_by(end)) || std::ranges::count(other.sinks, end, &Sink::node) > 0);
  });
}

bool is_unavoidable(const Forecast::Reduced& graph, std::span<const NodeIndex> without, const Connectivity& left,
                    const Wiring& wiring) {
  const Chain& chain = *graph.chain;
  const Remnant kept = remnant_of(*chain.spec, graph.without);
  const auto is_more = [&](const Remnant& other) { return gains(other, graph.without) > gains(kept, other.without); };
  return std::ranges::none_of(left.remnants_of(*chain.spec, without), is_more) ||
         rules_out(wiring, *chain.spec, without, is_more);
}

void mark_unavoidable(const PlantPtr& plant, const std::vector<PartIndex>& silent, Forecast& forecast) {
  if (forecast.lost.empty() && forecast.reduced.empty()) return;
  const auto otherwise_sound = std::make_shared<ledger::Tables>(ledger::genesis(plant, 1, true));
  for (const PartIndex part : silent) otherwise_sound->set_health(part, {Condition::failed});
  const Connectivity left(otherwise_sound);
  const Wiring wiring(*plant, silent);
  for (Forecast::Loss& loss : forecast.lost)
    loss.unavoidable = is_unavoidable(loss, with_stranded_devices(*plant, *loss.chain->spec, silent, {}), left, wiring);
  for (Forecast::Reduced& graph : forecast.reduced)
    graph.unavoidable = is_unavoidable(
        graph, with_stranded_devices(*plant, *graph.chain->spec, silent, graph.chain->without), left, wiring);
}

// Why no move can free the chain of these parts, although its path avoids them.
RefusalPtr tie_to(const Plant& plant, const Chain& chain, const std::vector<PartIndex>& parts) {
  for (const NodeIndex device : devices_off_their_hosts(plant, chain)) {
    const PartIndex host = node_part(plant.home(device));
    if (std::ranges::count(parts, host) == 0) continue;
    Refusal refusal{.reason = Reason::path_unhealthy, .part = host};
    refusal.message = fmt::format("its path avoids {0}, but {1} lives in the agent of {0} and stops with it",
                                  plant.part_id(host), plant.nodes()[device].id);
    return std::make_shared<const Refusal>(std::move(refusal));
  }
  return nullptr;
}

// Tells each stuck chain that would leave without its protection how to ask for that. It takes the rehearsal that far.
void advise_giving_up_protection(Rehearsal& rehearsal, const std::vector<PartIndex>& parts,
                                 std::span<Forecast::Loss> stuck) {
  const auto is_protected = [](const Forecast::Loss& loss) { return asks_for_protection(*loss.chain->spec); };
  if (std::ranges::none_of(stuck, is_protected)) return;
  rehearsal.apply({ledger::SetMode{parts, Mode::draining_unprotected}});
  absl::flat_hash_set<std::string> left;
  for (const ChainPtr& chain : rehearsal.ledger().chains_on(parts)) left.insert(chain->id());
  for (Forecast::Loss& loss : stuck) {
    if (!is_protected(loss) || left.contains(loss.chain->id()) ||
        tie_to(rehearsal.ledger().plant(), *loss.chain, parts))
      continue;
    Refusal advised = *loss.why;
    advised.message += "; it would leave if it gave up its protection until `uncordon` (drain --give-up-protection)";
    loss.why = std::make_shared<const Refusal>(std::move(advised));
  }
}

Forecast forecast_drain(Rehearsal& rehearsal, const std::vector<PartIndex>& parts, Mode mode,
                        job_pool::Progress& progress) {
  const ledger::Ledger& ledger = rehearsal.ledger();
  const std::vector<ChainPtr> riders = ledger.chains_on(parts);
  rehearsal.apply({ledger::SetMode{parts, mode}});
  const std::vector<ChainPtr> left = ledger.chains_on(parts);
  absl::flat_hash_set<std::string_view> stuck;
  Forecast forecast;
  ledger.tables().chains.for_each([&](const ChainPtr& chain) {
    if (RefusalPtr why = chain ? tie_to(ledger.plant(), *chain, parts) : nullptr) {
      stuck.insert(chain->id());
      forecast.lost.push_back({chain, std::move(why)});
    }
  });
  for (const ChainPtr& chain : left) {
    const auto need = need_of(ledger.tables(), *chain);
    if (!need || stuck.contains(chain->id()) || progress.abandoned) continue;
    RefusalPtr why;
    if (stuck.size() < Rehearsal::kMostExplained) why = explain(ledger.tables(), rehearsal.planner(), *chain, *need);
    if (!why) why = make_refusal(Reason::no_room, "there is no room elsewhere now");
    stuck.insert(chain->id());
    forecast.lost.push_back({chain, why});
    ++progress.done;
  }
  std::ranges::copy_if(riders, std::back_inserter(forecast.replaced),
                       [&](const ChainPtr& chain) { return !chain->over() && !stuck.contains(chain->id()); });
  if (!progress.abandoned) advise_giving_up_protection(rehearsal, parts, forecast.lost);
  return forecast;
}

}  // namespace

Micros Forecast::longest_gap_us() const { return gaps.empty() ? 0 : std::ranges::max(gaps, {}, &Gap::us).us; }

Forecast forecast_failure(Rehearsal& rehearsal, const std::vector<PartIndex>& parts) {
  const ledger::Ledger& ledger = rehearsal.ledger();
  const Micros since_us = ledger.tables().time_us;
  struct Fate {
    ChainPtr at_alarm;
    ChainPtr at_end;
    Micros placed_us;
    ChainPtr at_switch;  // if its timed change has found no other place
  };
  std::vector<Fate> fates;
  rehearsal.mark();
  for (const ChainPtr& hit : rehearsal.fail(parts)) {
    if (hit->over()) continue;
    const ChainPtr after = ledger.find(hit->id());
    Micros placed_us = kNever;
    for (const Holding& holding : after->grants)
      placed_us = std::min(placed_us, rehearsal.made_at(holding.id).value_or(kNever));
    fates.push_back({hit, after, placed_us == kNever ? since_us : placed_us});
  }
  // Such a change has a last try at its instant, when the old specs make room.
  std::vector<Fate*> hindered;
  for (Fate& fate : fates) {
    const Chain& chain = *fate.at_end;
    if (chain.timed && chain.next().spec && !chain.over() && chain.all_versions().back()->state == State::displaced)
      hindered.push_back(&fate);
  }
  std::ranges::sort(hindered, {}, [](const Fate* fate) { return fate->at_end->next().at.plant_us; });
  for (Fate* fate : hindered) {
    rehearsal.pass_until(fate->at_end->next().at.plant_us);
    fate->at_switch = ledger.find(fate->at_end->id());
  }
  rehearsal.undo();

  const std::vector<PartIndex> silent = silenced_by(ledger.plant(), parts);
  Forecast forecast;
  for (const auto& [at_alarm, at_end, placed_us, at_switch] : fates) {
    const ChainPtr chain = ledger.find(at_alarm->id());
    const Spec& spec = *chain->spec;
    if (at_end->state == State::revoked) {
      forecast.lost.push_back({chain, *at_end->trouble});
    } else if (at_switch && at_switch->state == State::revoked) {
      Refusal why = **at_switch->trouble;
      why.message = "at its timed change, " + why.message;
      forecast.lost.push_back({chain, std::make_shared<const Refusal>(std::move(why))});
    } else if (at_end->without.size() > chain->without.size()) {
      forecast.reduced.push_back({chain, at_end->without});
    } else if (at_alarm->state == State::displaced || at_alarm->without != chain->without) {
      forecast.replaced.push_back(chain);
      if (at_end->grants.empty()) continue;  // it was waiting for the verdict on another part
      const Holding& best = at_end->grants.front();
      const Micros us = placed_us - since_us + kUsualRepair + loading_time(ledger.occupancy().programs(), best);
      forecast.gaps.push_back({chain, in_whole_periods(*best.grant, us)});
    } else if (asks_for_protection(spec)) {
      forecast.covered.push_back(chain);
      forecast.gaps.push_back({chain, switch_over_gap(ledger.plant(), *chain, silent)});
    }
  }
  mark_unavoidable(ledger.tables().plant, silent, forecast);
  return forecast;
}

Forecast what_if(const ledger::Tables& tables, const std::vector<PartIndex>& parts, bool drain,
                 job_pool::Progress* progress, Mode kind_of_drain) {
  job_pool::Progress unwatched;
  job_pool::Progress& watched = progress != nullptr ? *progress : unwatched;
  // A drain waits for chains that are displaced, and their verdict would never come here.
  Rehearsal rehearsal(scratch_copy(tables, !drain), watched);
  watched.total = rehearsal.ledger().chains_on(parts).size();
  return drain ? forecast_drain(rehearsal, parts, kind_of_drain, watched) : forecast_failure(rehearsal, parts);
}

}  // namespace hollowmere::repair
