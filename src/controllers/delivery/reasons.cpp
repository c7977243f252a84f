#include "delivery/reasons.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <functional>
#include <queue>
#include <string_view>
#include <tuple>

#include "model/graph.h"
#include "model/hosted.h"

namespace hollowmere::delivery {
namespace {

using protocol::Drop;
using protocol::Fate;
using protocol::MissedCycles;

constexpr Micros kLongestRun = Micros{10} * 365 * 86'400 * kSecond;

bool makes_sense(const MissedCycles& run, const Plant& plant) {
  return run.sink < plant.nodes().size() && run.sink_index < kMaxSinks && run.fate < Fate::on_time &&
         run.period_us > 0 && run.rate.is_valid_for(run.period_us) && is_instant(run.first_release_us) &&
         run.cycles > 0 && run.cycles < kLongestRun / run.period_us;
}

bool makes_sense(const Drop& drop, const Plant& plant) {
  return std::max({drop.hop.from, drop.hop.to, drop.witness}) < plant.nodes().size() &&
         (!drop.link || *drop.link < plant.links().size()) && drop.fate < Fate::on_time &&
         drop.mishap <= protocol::Mishap::held_back && is_instant(drop.first_release_us) &&
         is_instant(drop.last_release_us) && drop.first_release_us <= drop.last_release_us &&
         is_instant(drop.due_us.value_or(0)) && is_instant(drop.came_us.value_or(0));
}

std::vector<const Drop*> sensible_drops(const Testimony& testimony, const Plant& plant) {
  std::vector<const Drop*> drops;
  for (const auto& [address, answer] : testimony.answers) {
    for (const Drop& drop : answer.drops) {
      if (makes_sense(drop, plant)) drops.push_back(&drop);
    }
  }
  return drops;
}

// A sink counts the best fate of a frame's copies. If the news of a drop came late or never, it counts `host_lag` or
// `lost`, whatever the drop's own fate.
bool may_explain(const Drop& drop, const MissedCycles& run) {
  const bool is_sure = (drop.sinks >> run.sink_index & 1) != 0;
  if (drop.fate == run.fate) return is_sure || (drop.spared_sinks >> run.sink_index & 1) != 0;
  return is_sure && (run.fate == Fate::lost || (run.fate == Fate::host_lag && drop.fate == Fate::jitter));
}

// Of the drops that may explain a miss, the greatest does so best. A join lacks an input because of an earlier drop.
// If one copy has reached the sink, it does not matter what became of the others.
auto merit_of(const Drop& drop, const MissedCycles& run) {
  return std::tuple(drop.mishap == protocol::Mishap::sink, drop.mishap != protocol::Mishap::input_missing,
                    (drop.sinks >> run.sink_index & 1) != 0, drop.fate, drop.came_us.has_value(),
                    -drop.due_us.value_or(0));
}

// Finds the drops of a cycle. A record may cover many.
class DropIndex {
 public:
  DropIndex(const Testimony& testimony, const Plant& plant) : drops_(sensible_drops(testimony, plant)) {
    std::ranges::stable_sort(drops_, {}, &Drop::last_release_us);
    earliest_from_.resize(drops_.size() + 1, kNever);
    for (std::size_t index = drops_.size(); index-- > 0;)
      earliest_from_[index] = std::min(earliest_from_[index + 1], drops_[index]->first_release_us);
  }

  struct Found {
    const Drop* best = nullptr;
    std::int64_t first_cycle = 0;  // all cycles from this one on have the same drops
  };

  [[nodiscard]] Found find(const MissedCycles& run, std::int64_t cycle, std::int64_t least_cycle) const {
    const Cycles cycles(run);
    Found found{nullptr, least_cycle};
    std::size_t index =
        std::ranges::lower_bound(drops_, cycles.start_of(cycle), {}, &Drop::last_release_us) - drops_.begin();
    if (index > 0) found.first_cycle = std::max(least_cycle, cycles.containing(drops_[index - 1]->last_release_us) + 1);
    for (const Micros end_us = cycles.start_of(cycle + 1); earliest_from_[index] < end_us; ++index) {
      const Drop& drop = *drops_[index];
      if (drop.first_release_us >= end_us || !may_explain(drop, run)) continue;
      found.first_cycle = std::max(found.first_cycle, cycles.containing(drop.first_release_us));
      if (found.best == nullptr || merit_of(drop, run) > merit_of(*found.best, run)) found.best = &drop;
    }
    return found;
  }

 private:
  std::vector<const Drop*> drops_;     // by their last release
  std::vector<Micros> earliest_from_;  // the earliest first release of those from each index on
};

// The cycles of a run that have yet to be listed, by their numbers.
struct Rest {
  const MissedCycles* run;
  std::int64_t first;
  std::int64_t last;

  [[nodiscard]] Micros release_of(std::int64_t cycle) const {
    const Cycles cycles(*run);
    return cycles.start_of(cycle) + cycles.phase_of(run->first_release_us);
  }
  bool operator<(const Rest& other) const {
    return std::pair(release_of(last), run->sink) < std::pair(other.release_of(other.last), other.run->sink);
  }
};

Rest wanted_of(const MissedCycles& run, const MissFilter& filter) {
  const Cycles cycles(run);
  const std::int64_t first = cycles.containing(run.first_release_us);
  const auto count_before = [&](Micros time) {
    if (time <= run.first_release_us) return std::int64_t{0};
    const bool is_after_all = time > cycles.after(run.first_release_us, run.cycles);
    return is_after_all ? run.cycles : std::min(run.cycles, cycles.between(run.first_release_us, time - 1) + 1);
  };
  return {&run, first + count_before(filter.from_us), first + count_before(filter.until_us) - 1};
}

// Takes the latest cycles that have the same reason off the rest.
Miss take_latest(Rest& rest, const DropIndex& drops) {
  const std::int64_t last = rest.last;
  DropIndex::Found found = drops.find(*rest.run, last, rest.first);
  const Drop* const drop = found.best;
  while (found.best == drop) {
    rest.last = found.first_cycle - 1;
    if (rest.last < rest.first) break;
    found = drops.find(*rest.run, rest.last, rest.first);
  }
  return {
      rest.run->sink, rest.release_of(rest.last + 1), rest.release_of(last), last - rest.last, rest.run->fate, drop};
}

}  // namespace

MissList list_misses(const Testimony& testimony, const Plant& plant, const MissFilter& filter) {
  std::priority_queue<Rest> latest_first;
  for (const auto& [address, answer] : testimony.answers) {
    for (const MissedCycles& run : answer.missed) {
      if (!makes_sense(run, plant)) continue;
      if (const Rest rest = wanted_of(run, filter); rest.first <= rest.last) latest_first.push(rest);
    }
  }
  const DropIndex drops(testimony, plant);
  MissList list;
  while (!latest_first.empty()) {
    Rest rest = latest_first.top();
    latest_first.pop();
    if (list.misses.size() == filter.limit) {
      list.omitted += rest.last - rest.first + 1;
      continue;
    }
    list.misses.push_back(take_latest(rest, drops));
    if (rest.first <= rest.last) latest_first.push(rest);
  }
  std::ranges::sort(list.misses, {}, [](const Miss& miss) { return std::pair(miss.first_release_us, miss.sink); });
  return list;
}

Testimony with_uncounted_misses(Testimony testimony, const Plant& plant, const Chain& chain) {
  if (chain.duty) return testimony;
  std::vector<const Drop*> drops = sensible_drops(testimony, plant);
  std::erase_if(drops, [&](const Drop* drop) {
    return drop->first_release_us < chain.duty_ended_us || drop->fate == Fate::no_grant;
  });
  std::ranges::stable_sort(drops, {}, &Drop::first_release_us);
  const Spec& spec = *chain.spec;
  const Cycles cycles(spec);
  for (std::uint8_t index = 0; const Sink& sink : sinks_of(spec)) {
    Micros unlisted_us = -kNever;
    for (const Drop* drop : drops) {
      if ((drop->sinks >> index & 1) == 0 || drop->last_release_us < unlisted_us) continue;
      const Micros first_us = std::max(drop->first_release_us, unlisted_us);
      const std::int64_t count = cycles.containing(drop->last_release_us) - cycles.containing(first_us) + 1;
      testimony.answers.begin()->second.missed.push_back(
          {drop->chain, sink.node, index, spec.period_us, spec.rate, first_us, count, drop->fate});
      unlisted_us = cycles.after(first_us, count);
    }
    ++index;
  }
  return testimony;
}

std::vector<NodeIndex> unanswered_nodes(const Testimony& testimony, const ledger::Tables& tables) {
  std::vector<NodeIndex> nodes;
  absl::flat_hash_set<std::string_view> named;
  for (NodeIndex node = 0; node < tables.addresses.size(); ++node) {
    const std::string& address = tables.addresses[node];
    if (address.empty() || !tables.plant->has_part(node_part(node)) || !has_own_agent(*tables.plant, node)) continue;
    if (!testimony.answers.contains(address) && named.insert(address).second) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace hollowmere::delivery
