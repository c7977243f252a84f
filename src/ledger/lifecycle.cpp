#include "ledger/lifecycle.h"

#include <fmt/core.h>
#include <algorithm>

#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// A path is as bad as its worst part.
enum class Grade : std::uint8_t { good, cuts_frames, held, evacuated, degraded, suspect, stranded, down, failed };

struct Ranked {
  const Holding* holding = nullptr;
  Grade grade = Grade::good;
  PartIndex worst_part = 0;

  [[nodiscard]] bool works() const { return grade < Grade::suspect; }
  [[nodiscard]] bool active() const { return holding->phase == Phase::active; }
  [[nodiscard]] bool delivers() const { return works() && active(); }
  // If the alarm is false, it is quicker than any new grant: it runs already, or its stages have been starting up.
  [[nodiscard]] bool awaits_verdict() const {
    return (grade == Grade::suspect || grade == Grade::down) && (active() || startup_of(*holding->spec) > 0);
  }
  [[nodiscard]] bool should_move() const {
    return grade == Grade::cuts_frames || grade == Grade::evacuated || grade == Grade::degraded;
  }
};

Grade grade_of(const Health& health, Phase phase) {
  if (health.condition == Condition::failed) return Grade::failed;
  if (health.condition == Condition::down) return Grade::down;
  if (health.condition == Condition::suspect) return Grade::suspect;
  // An agent that no controller reaches goes on with what it has, but cannot take anything new.
  if (is_out_of_touch(health.condition) && phase == Phase::installing) return Grade::stranded;
  if (health.condition == Condition::degraded) return Grade::degraded;
  if (health.mode == Mode::draining) return Grade::evacuated;
  return health.condition == Condition::held ? Grade::held : Grade::good;
}

// A silent switch explains the silence of the nodes on it, and any node that of its links.
int blame_of(const Plant& plant, PartIndex part) {
  if (is_link_part(part)) return 0;
  const NodeKind kind = plant.nodes()[index_of_part(part)].kind;
  return kind == NodeKind::network_switch ? 3 : kind == NodeKind::edge ? 2 : 1;
}

Ranked rank(const Tables& tables, const Holding& holding) {
  Ranked ranked{&holding, holding.grant->cuts_frames ? Grade::cuts_frames : Grade::good};
  if (tables.closed_parts == 0) return ranked;
  const Plant& plant = *tables.plant;
  any_part(plant, *holding.grant, [&](PartIndex part) {
    const Grade grade = grade_of(tables.health[part], holding.phase);
    if (grade > ranked.grade || (grade == ranked.grade && grade >= Grade::suspect &&
                                 blame_of(plant, part) > blame_of(plant, ranked.worst_part))) {
      ranked = {&holding, grade, part};
    }
    return false;
  });
  return ranked;
}

bool has_failed(const Tables& tables, const Holding& holding) { return rank(tables, holding).grade == Grade::failed; }

bool awaits_verdict(const Health& health) {
  return health.condition == Condition::suspect || health.condition == Condition::down;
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
    if (!chain.spec->standby) return;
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
    } else if (holding.phase == Phase::active && holding.generation != chain.generation &&
               !has_failed(tables, holding)) {
      grants.push_back(has_taken_over(chain) ? drained_from(holding, chain.duty->from_us) : holding);
    }
  }
}

// Once a displaced chain has seen its path fail, that stays its reason: the two seconds do not start again.
void explain_displacement(const Tables& tables, const Roster& roster, Chain& chain) {
  if (roster.grants.empty()) return;
  if (const Ranked& best = roster.grants[0]; !best.works()) {
    const bool is_known =
        chain.displacement && is_silent(tables.health[chain.displacement->cause].condition) &&
        (best.grade == Grade::stranded || uses(*tables.plant, *best.holding->grant, chain.displacement->cause));
    if (!is_known) chain.displacement = {best.worst_part, tables.health[best.worst_part].since_us};
  }
  const Ranked& worst = *std::ranges::max_element(roster.grants, {}, &Ranked::grade);
  const Reason reason = worst.grade >= Grade::down ? Reason::path_failed : Reason::path_suspect;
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

void note_health(const Tables& tables, const Roster& roster, Chain& chain) {
  if (tables.closed_parts == 0 || roster.grants.empty()) return;
  // It suffers from the link for as long as no better grant runs.
  const auto carrier = std::ranges::find_if(roster.grants, &Ranked::delivers);
  const Ranked& best = carrier != roster.grants.end() ? *carrier : roster.grants[0];
  if (best.grade == Grade::degraded) chain.degraded = index_of_part(best.worst_part);
  chain.unheard = !any_part(*tables.plant, *best.holding->grant, [&](PartIndex part) {
    return !is_link_part(part) && tables.health[part].condition != Condition::unheard;
  });
}

// The verdict is final once no part that could bring the chain a path back is still in doubt.
Condition verdict_on(const Tables& tables, const Chain& chain, const Roster& roster) {
  if (!chain.trouble || (*chain.trouble)->reason != Reason::path_failed)
    return std::ranges::count(roster.grants, Grade::suspect, &Ranked::grade) > 0 ? Condition::suspect
                                                                                 : Condition::healthy;
  const bool in_doubt = (chain.displacement && awaits_verdict(tables.health[chain.displacement->cause])) ||
                        std::ranges::any_of(roster.grants, &Ranked::awaits_verdict);
  return in_doubt ? Condition::down : Condition::failed;
}

bool touches(const Plant& plant, PartIndex part, NodeIndex node) {
  if (!is_link_part(part)) return index_of_part(part) == node;
  const Link& link = plant.links()[index_of_part(part)];
  return link.a == node || link.b == node;
}

// Whether the first is the same failure as the second, or came before it. One failure's silences are dated apart by at
// most the agents' patience, unless they are those of one node that was dying for longer.
bool came_no_later(const Tables& tables, const Displacement& first, const Displacement& second) {
  if (first.since_us <= second.since_us + micros(timers::kMostPatience)) return true;
  const Plant& plant = *tables.plant;
  const auto is_common = [&](NodeIndex node) {
    return is_silent(tables.health[node_part(node)].condition) && touches(plant, second.cause, node);
  };
  if (!is_link_part(first.cause)) return is_common(index_of_part(first.cause));
  const Link& link = plant.links()[index_of_part(first.cause)];
  return is_common(link.a) || is_common(link.b);
}

}  // namespace

std::optional<Need> need_of(const Tables& tables, const Chain& chain) {
  if (chain.over()) return std::nullopt;
  if (tables.closed_parts == 0 && chain.state != State::displaced && !chain.spec->standby &&
      !chain.grants.front().grant->cuts_frames) {
    return std::nullopt;
  }
  const Roster roster(tables, chain);
  const Holding* best = roster.kept > 0 ? roster.grants[0].holding : nullptr;
  if (!roster.works()) return Need{Need::path, verdict_on(tables, chain, roster), best};
  if (roster.grants[0].should_move())
    return Need{.kind = roster.grants[0].grade == Grade::degraded ? Need::escape : Need::retreat, .best = best};
  if (!chain.spec->standby || (roster.kept == 2 && !roster.grants[1].should_move())) return std::nullopt;
  // Until its own grant is down the alarm may be false, and other chains of the same failure may be unreported.
  if (std::ranges::count(roster.grants, Grade::suspect, &Ranked::grade) > 0) return std::nullopt;
  return Need{.kind = Need::standby, .best = best};
}

bool is_lost(const Tables& tables, const Holding& holding) {
  const Ranked ranked = rank(tables, holding);
  return ranked.grade >= Grade::down ||
         (!ranked.works() && holding.phase == Phase::installing && !ranked.awaits_verdict());
}

bool is_forfeit(const Tables& tables, const Chain& chain, const Holding& holding) {
  const Grade grade = rank(tables, holding).grade;
  // A chain whose stages are slow to start would be out for long if it gave up its own grant for a false alarm.
  return grade == Grade::failed ||
         (grade == Grade::down && startup_of(*chain.spec) == 0 && !chain.over() && Roster(tables, chain).works());
}

bool is_provisional(const Tables& tables, const Holding& holding) {
  return holding.repairs && holding.phase != Phase::draining &&
         tables.time_us < holding.repairs->since_us + micros(timers::kPromise);
}

bool may_preempt(const Tables& tables, const Chain& chain, const Chain& other, const Holding& holding) {
  return chain.displacement && other.spec->priority < chain.spec->priority && is_provisional(tables, holding) &&
         came_no_later(tables, *chain.displacement, *holding.repairs);
}

void settle(const Tables& tables, Chain& chain) {
  std::vector<Holding> grants;
  grants.reserve(chain.grants.size());
  chain.degraded.reset();
  chain.unheard = false;
  if (chain.over()) {
    chain.duty.reset();
    chain.displacement.reset();
    chain.standby_missing = false;
  } else {
    const Roster roster(tables, chain);
    if (!has_taken_over(chain) && roster.complete()) take_over(chain, *roster.grants[0].holding, tables.time_us);
    chain.state = state_of(chain, roster);
    if (chain.state == State::displaced) {
      explain_displacement(tables, roster, chain);
    } else {
      chain.trouble.reset();
      chain.displacement.reset();
    }
    note_health(tables, roster, chain);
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

bool is_consistent(const Chain& chain) {
  const auto has_grant = [&](Phase phase) { return std::ranges::count(chain.grants, phase, &Holding::phase) > 0; };
  switch (chain.state) {
    case State::admitted:
      return !chain.trouble && (has_grant(Phase::installing) || has_grant(Phase::active));
    case State::running:
      return !chain.trouble && has_grant(Phase::active) && has_taken_over(chain);
    case State::displaced:
      return chain.trouble.has_value();
    case State::revoked:
      return chain.trouble && chain.grants.empty() && !chain.duty;
    case State::retired:
      return !has_grant(Phase::installing) && !has_grant(Phase::active) && !chain.duty;
  }
  return false;
}

bool same_status(const Chain& a, const Chain& b) {
  const auto look = [](const Holding& holding) { return std::pair(holding.id, holding.phase); };
  return a.state == b.state && a.standby_missing == b.standby_missing && a.trouble == b.trouble && a.duty == b.duty &&
         a.displacement == b.displacement && a.degraded == b.degraded && a.unheard == b.unheard &&
         std::ranges::equal(a.grants, b.grants, {}, look, look);
}

}  // namespace hollowmere::ledger
