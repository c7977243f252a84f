#include "ledger/lifecycle.h"

#include <fmt/core.h>
#include <algorithm>

namespace hollowmere::ledger {
namespace {

// A path is as bad as its worst part.
enum class Grade : std::uint8_t { good, held, evacuated, suspect, stranded, failed };

struct Ranked {
  const Holding* holding = nullptr;
  Grade grade = Grade::good;
  PartIndex worst_part = 0;

  [[nodiscard]] bool works() const { return grade < Grade::suspect; }
  [[nodiscard]] bool active() const { return holding->phase == Phase::active; }
  [[nodiscard]] bool delivers() const { return works() && active(); }
  // If the alarm is false, it is quicker than any new grant: it runs already, or its stages have been starting up.
  [[nodiscard]] bool awaits_verdict() const {
    return grade == Grade::suspect && (active() || startup_of(*holding->spec) > 0);
  }
};

Grade grade_of(const Health& health, Phase phase) {
  if (health.condition == Condition::failed) return Grade::failed;
  if (health.condition == Condition::suspect) return Grade::suspect;
  // An agent that no controller reaches goes on with what it has, but cannot take anything new.
  if (health.condition == Condition::unreachable && phase == Phase::installing) return Grade::stranded;
  if (health.mode == Mode::draining) return Grade::evacuated;
  return health.condition == Condition::held ? Grade::held : Grade::good;
}

Ranked rank(const Tables& tables, const Holding& holding) {
  Ranked ranked{&holding};
  if (tables.closed_parts == 0) return ranked;
  any_part(*tables.plant, *holding.grant, [&](PartIndex part) {
    const Grade grade = grade_of(tables.health[part], holding.phase);
    // A failed node explains more than the links that lead to it.
    if (grade > ranked.grade || (grade == ranked.grade && is_link_part(ranked.worst_part) && !is_link_part(part))) {
      ranked = {&holding, grade, part};
    }
    return false;
  });
  return ranked;
}

// The grants for the present spec that are not draining. The first `kept` are the ones that the chain should end up
// with: the best, and for a standby the best that is disjoint from it. Among equals the older wins, so a chain goes
// back to its own grant after a false alarm.
struct Roster {
  absl::InlinedVector<Ranked, 4> grants;
  std::size_t kept = 0;

  Roster(const Tables& tables, const Chain& chain) {
    for (const Holding& holding : chain.grants) {
      if (holding.generation == chain.generation && holding.phase != Phase::draining) {
        grants.push_back(rank(tables, holding));
      }
    }
    if (grants.empty()) return;
    std::ranges::sort(grants, {}, [](const Ranked& r) { return std::tuple(r.grade, !r.active(), r.holding->id); });
    kept = 1;
    const Holding& best = *grants[0].holding;
    const auto partner = std::find_if(grants.begin() + 1, grants.end(), [&](const Ranked& other) {
      return other.works() && (other.holding->twin == best.id || best.twin == other.holding->id);
    });
    if (partner == grants.end()) return;
    std::rotate(grants.begin() + 1, partner, partner + 1);
    kept = 2;
  }

  [[nodiscard]] bool works() const { return kept > 0 && grants[0].works(); }
  [[nodiscard]] bool delivers() const { return std::ranges::any_of(grants, &Ranked::delivers); }
  // Every grant that the chain is to keep is running.
  [[nodiscard]] bool complete() const { return kept > 0 && grants[0].delivers() && grants[kept - 1].delivers(); }
};

bool has_taken_over(const Chain& chain) { return chain.duty && chain.duty->generation == chain.generation; }

// The duty passes to the new spec at its next release. The old source cannot have heard of that earlier, so it has
// released everything before then, and no period is left without a frame.
void take_over(Chain& chain, const Holding& holding, Micros now) {
  const Spec& spec = *chain.spec;
  const Micros periods = ceil_div(std::max<Micros>(now - holding.start_us, 0), spec.period_us);
  chain.duty = {chain.generation, spec.sink, spec.period_us, spec.deadline_us,
                holding.start_us + periods * spec.period_us};
}

Holding drained_from(Holding holding, Micros stop_us) {
  holding.phase = Phase::draining;
  holding.stop_us = stop_us;
  return holding;
}

void keep_present_grants(const Roster& roster, Micros now, std::vector<Holding>& grants) {
  for (std::size_t index = 0; index < roster.grants.size(); ++index) {
    const Ranked& ranked = roster.grants[index];
    const Holding& holding = *ranked.holding;
    if (index >= roster.kept) {
      if (ranked.grade == Grade::failed && roster.delivers()) continue;
      if (!ranked.active() && !ranked.awaits_verdict() && roster.works()) continue;
      // A suspect grant runs on until the verdict, in case the alarm is false.
      if (ranked.delivers() && roster.complete()) {
        // The kept grant may have another phase, so they overlap by whole periods.
        const Micros started =
            std::max({now, roster.grants[0].holding->start_us, roster.grants[roster.kept - 1].holding->start_us});
        grants.push_back(drained_from(holding, started + 2 * Micros{holding.grant->period_us}));
        continue;
      }
    }
    grants.push_back(holding);
  }
}

void keep_leaving_grants(const Tables& tables, const Chain& chain, std::vector<Holding>& grants) {
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining) {
      if (drained_at(holding) > tables.time_us) grants.push_back(holding);
    } else if (holding.phase == Phase::active && chain.over()) {
      grants.push_back(drained_from(holding, tables.time_us));
    } else if (holding.phase == Phase::active && holding.generation != chain.generation && !is_dead(tables, holding)) {
      grants.push_back(has_taken_over(chain) ? drained_from(holding, chain.duty->from_us) : holding);
    }
  }
}

// Once a displaced chain has seen its path fail, that stays its reason: the two seconds do not start again.
void explain_displacement(const Tables& tables, const Roster& roster, Chain& chain) {
  if (roster.grants.empty()) return;
  const Ranked& worst = *std::ranges::max_element(roster.grants, {}, &Ranked::grade);
  const Reason reason = worst.grade == Grade::failed ? Reason::path_failed : Reason::path_suspect;
  if (chain.trouble && ((*chain.trouble)->reason == reason || reason == Reason::path_suspect)) return;
  Refusal trouble{.reason = reason, .part = worst.worst_part};
  trouble.message = fmt::format("{} {} on its path {}", is_link_part(worst.worst_part) ? "link" : "node",
                                tables.plant->part_id(worst.worst_part),
                                reason == Reason::path_failed ? "has failed" : "is not heard");
  chain.trouble = std::make_shared<const Refusal>(std::move(trouble));
}

State state_of(const Chain& chain, const Roster& roster) {
  if (!roster.works()) return State::displaced;
  if (!has_taken_over(chain)) return State::admitted;
  return roster.delivers() ? State::running : State::displaced;
}

}  // namespace

bool is_dead(const Tables& tables, const Holding& holding) { return rank(tables, holding).grade == Grade::failed; }

std::optional<Need> need_of(const Tables& tables, const Chain& chain) {
  if (chain.over()) return std::nullopt;
  if (tables.closed_parts == 0 && chain.state != State::displaced && !chain.spec->standby) return std::nullopt;
  const Roster roster(tables, chain);
  const Holding* best = roster.kept > 0 ? roster.grants[0].holding : nullptr;
  if (!roster.works()) {
    const bool may_recover = std::ranges::any_of(roster.grants, &Ranked::awaits_verdict);
    return Need{Need::path, chain.trouble && (*chain.trouble)->reason == Reason::path_failed && !may_recover, best};
  }
  if (roster.grants[0].grade == Grade::evacuated) return Need{Need::retreat, false, best};
  if (chain.spec->standby && (roster.kept < 2 || roster.grants[1].grade == Grade::evacuated)) {
    return Need{Need::standby, false, best};
  }
  return std::nullopt;
}

bool needs_path(const Tables& tables, const Chain& chain) {
  const auto need = need_of(tables, chain);
  return need && need->kind == Need::path;
}

void settle(const Tables& tables, Chain& chain) {
  std::vector<Holding> grants;
  grants.reserve(chain.grants.size());
  if (chain.over()) {
    chain.duty.reset();
    chain.standby_missing = false;
  } else {
    const Roster roster(tables, chain);
    if (!has_taken_over(chain) && roster.complete()) take_over(chain, *roster.grants[0].holding, tables.time_us);
    chain.state = state_of(chain, roster);
    if (chain.state == State::displaced) {
      explain_displacement(tables, roster, chain);
    } else {
      chain.trouble.reset();
    }
    chain.standby_missing = chain.spec->standby && (roster.kept < 2 || (has_taken_over(chain) && !roster.complete()));
    keep_present_grants(roster, tables.time_us, grants);
  }
  keep_leaving_grants(tables, chain, grants);
  const auto stays = [](const Holding& holding) { return holding.phase != Phase::draining; };
  if (!std::ranges::is_partitioned(grants, stays)) std::ranges::stable_partition(grants, stays);
  chain.grants = std::move(grants);
}

Micros end_of_duty(const Chain& before, const Chain& after) {
  if (after.duty) {
    const Micros from_us = after.duty->from_us;
    const Micros period_us = before.duty->period_us;
    for (const Holding& old : after.grants) {
      if (old.generation != before.duty->generation || old.stop_us != from_us || old.start_us >= from_us) continue;
      // A move to an earlier phase cuts the last period short, though its frame has left and no new one stands for it.
      const Micros last_us = from_us - 1 - (from_us - 1 - old.start_us) % period_us;
      if (last_us / period_us < from_us / period_us) return last_us + period_us;
    }
    return from_us;
  }
  // A chain that was retired without draining gave up the instances that were on their way.
  const bool cut_short =
      after.state == State::retired && std::ranges::none_of(after.grants, [&](const Holding& holding) {
        return holding.generation == before.duty->generation && holding.stop_us >= after.changed_us;
      });
  return after.changed_us - (cut_short ? before.duty->deadline_us : 0);
}

bool same_status(const Chain& a, const Chain& b) {
  const auto look = [](const Holding& holding) { return std::pair(holding.id, holding.phase); };
  return a.state == b.state && a.standby_missing == b.standby_missing && a.trouble == b.trouble && a.duty == b.duty &&
         std::ranges::equal(a.grants, b.grants, {}, look, look);
}

}  // namespace hollowmere::ledger
