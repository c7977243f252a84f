#include "converter/frozen/legacy/lifecycle.h"

#include <fmt/core.h>
#include <algorithm>
#include <tuple>

namespace frozen::legacy {
namespace {

enum class Grade : std::uint8_t { good, held, evacuated, suspect, stranded, failed };

struct Graded {
  Holding holding;
  Grade grade = Grade::good;
  Place worst = 0;
};

bool active(const Graded& one) { return one.holding.phase == Phase::active; }
bool works(const Graded& one) { return one.grade < Grade::suspect; }
bool delivers(const Graded& one) { return works(one) && active(one); }

bool may_recover(const Graded& one) {
  const auto starts_slowly = [](const Stage& stage) { return stage.startup_us > 0; };
  return one.grade == Grade::suspect && (active(one) || std::ranges::any_of(one.holding.spec->stages, starts_slowly));
}

Graded grade(const Head& head, const Holding& holding) {
  Graded graded{holding};
  for (const Place part : parts_of(head.layout, *holding.grant)) {
    const auto [condition, mode, since_us] = head.health.at(part);
    Grade here = condition == Condition::held ? Grade::held : Grade::good;
    if (mode == Mode::draining) here = Grade::evacuated;
    if (condition == Condition::unreachable && holding.phase == Phase::installing) here = Grade::stranded;
    if (condition == Condition::suspect) here = Grade::suspect;
    if (condition == Condition::failed) here = Grade::failed;
    if (std::pair(here, part % 2 == 0) <= std::pair(graded.grade, graded.worst % 2 == 0)) continue;
    graded.grade = here;
    graded.worst = part;
  }
  return graded;
}

// The present spec's grants that are not draining, the best first. The chain is to keep the first `kept`.
struct Ranking {
  std::vector<Graded> all;
  std::size_t kept = 0;
  bool usable = false;
  bool delivering = false;
  bool complete = false;
};

Ranking rank(const Head& head, const Chain& chain) {
  std::vector<Graded> all;
  for (const Holding& one : chain.grants) {
    if (one.generation == chain.generation && one.phase != Phase::draining) all.push_back(grade(head, one));
  }
  if (all.empty()) return {};
  std::ranges::sort(all, {}, [](const Graded& one) { return std::tuple(one.grade, !active(one), one.holding.id); });
  const auto twin = std::find_if(all.begin() + 1, all.end(), [&](const Graded& one) {
    return works(one) && (one.holding.twin == all[0].holding.id || one.holding.id == all[0].holding.twin);
  });
  const std::size_t kept = twin == all.end() ? 1 : 2;
  if (kept == 2) std::rotate(all.begin() + 1, twin, twin + 1);
  return {all, kept, works(all[0]), std::ranges::any_of(all, delivers), delivers(all[0]) && delivers(all[kept - 1])};
}

bool on_duty(const Chain& chain) { return chain.duty && chain.duty->generation == chain.generation; }

void explain(const Layout& layout, const Graded& graded, Chain& chain) {
  const bool failed = graded.grade == Grade::failed;
  if (chain.trouble && (!failed || (*chain.trouble)->reason == Reason::path_failed)) return;
  const std::string part =
      graded.worst % 2 == 1 ? "link " + layout.links[graded.worst / 2].id : "node " + layout.nodes[graded.worst / 2].id;
  chain.trouble = std::make_shared<const Refusal>(
      Refusal{.reason = failed ? Reason::path_failed : Reason::path_suspect,
              .message = fmt::format("{} on its path {}", part, failed ? "has failed" : "is not heard"),
              .part = graded.worst});
}

void drain(Holding& holding, Time stop_us) {
  holding.phase = Phase::draining;
  holding.stop_us = stop_us;
}

// Gives the present spec's grants that stay.
std::vector<Holding> settle_present(const Head& head, Chain& chain) {
  const auto [all, kept, usable, delivering, complete] = rank(head, chain);
  const Spec& spec = *chain.spec;
  if (complete && !on_duty(chain)) {
    const Time start_us = all[0].holding.start_us;
    const Time periods = (std::max<Time>(head.time_us - start_us, 0) + spec.period_us - 1) / spec.period_us;
    chain.duty = {chain.generation, spec.sink, spec.period_us, spec.deadline_us, start_us + periods * spec.period_us};
  }
  if (usable && (delivering || !on_duty(chain))) {
    chain.state = on_duty(chain) ? State::running : State::admitted;
    chain.trouble.reset();
  } else {
    chain.state = State::displaced;
    if (!all.empty()) explain(head.layout, *std::ranges::max_element(all, {}, &Graded::grade), chain);
  }
  chain.standby_missing = spec.standby && (kept < 2 || (on_duty(chain) && !complete));
  std::vector<Holding> staying;
  for (const Graded& one : all) {
    const bool spare = staying.size() >= kept;
    if (spare && ((one.grade == Grade::failed && delivering) || (usable && !active(one) && !may_recover(one))))
      continue;
    staying.push_back(one.holding);
    if (!spare || !complete || !delivers(one)) continue;
    drain(staying.back(), std::max({head.time_us, all[0].holding.start_us, all[kept - 1].holding.start_us}) +
                              2 * Time{one.holding.grant->period_us});
  }
  return staying;
}

}  // namespace

std::vector<Place> parts_of(const Layout& layout, const Grant& grant) {
  std::vector<Place> parts;
  for (const Hop& hop : grant.hops) {
    const Place index = hop.resource / 3;
    if (hop.resource % 3 == 0) {
      if (parts.empty()) parts.push_back(2 * index);
      continue;
    }
    const Link& link = layout.links.at(index);
    const bool from_a = hop.resource % 3 == 1;
    if (parts.empty()) parts.push_back(2 * (from_a ? link.a : link.b));
    parts.insert(parts.end(), {2 * index + 1, 2 * (from_a ? link.b : link.a)});
  }
  return parts;
}

bool is_dead(const Head& head, const Holding& holding) { return grade(head, holding).grade == Grade::failed; }

std::optional<Want> want_of(const Head& head, const Chain& chain) {
  if (chain.over()) return std::nullopt;
  const Ranking ranking = rank(head, chain);
  if (!ranking.usable) {
    return Want{chain.trouble && (*chain.trouble)->reason == Reason::path_failed &&
                std::ranges::none_of(ranking.all, may_recover)};
  }
  if (ranking.all[0].grade == Grade::evacuated) return Want{};
  if (!chain.spec->standby || (ranking.kept == 2 && ranking.all[1].grade != Grade::evacuated)) return std::nullopt;
  return Want{.twin = ranking.all[0].holding.id};
}

void settle(const Head& head, Chain& chain) {
  std::vector<Holding> staying;
  if (chain.over()) {
    chain.duty.reset();
    chain.standby_missing = false;
  } else {
    staying = settle_present(head, chain);
  }
  for (Holding& old : chain.grants) {
    if (old.phase == Phase::installing) continue;
    if (old.phase == Phase::draining) {
      if (drained_at(old) <= head.time_us) continue;
    } else if (chain.over()) {
      drain(old, head.time_us);
    } else if (old.generation == chain.generation || is_dead(head, old)) {
      continue;
    } else if (on_duty(chain)) {
      drain(old, chain.duty->from_us);
    }
    staying.push_back(old);
  }
  std::ranges::stable_partition(staying, [](const Holding& one) { return one.phase != Phase::draining; });
  chain.grants = std::move(staying);
}

Time end_of_duty(const Chain& before, const Chain& after) {
  const Duty& ending = *before.duty;
  const Time next_us = after.duty ? after.duty->from_us : 0;
  bool drains = false;
  for (const Holding& old : after.grants) {
    if (old.generation != ending.generation) continue;
    drains |= old.stop_us >= after.changed_us;
    if (!after.duty || old.stop_us != next_us || old.start_us >= next_us) continue;
    const Time release_us = next_us - 1 - (next_us - 1 - old.start_us) % ending.period_us;
    if (release_us / ending.period_us < next_us / ending.period_us) return release_us + ending.period_us;
  }
  if (after.duty) return next_us;
  return after.changed_us - (after.state == State::retired && !drains ? ending.deadline_us : 0);
}

}  // namespace frozen::legacy
