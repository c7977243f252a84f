#include "repair/untried.h"

#include <algorithm>
#include <memory>

#include "model/timers.h"

namespace hollowmere::repair {
namespace {

// An agent reports a chain after three failed frames that span kDoubtAfter, and the first may be a period away.
Micros time_to_be_doubted(const Spec& spec) {
  const Micros period_us = Cycles(spec).length_us();
  return 2 * period_us + std::max(period_us, micros(timers::kDoubtAfter)) + latest_deadline_us(spec) +
         micros(timers::kOverdueAfter);
}

GrantPtr grant_that_calls(const Version& version, const ProgramUse& copy) {
  const auto is_that_copy = [&](const ProgramUse& use) { return use.node == copy.node && use.program == copy.program; };
  for (const Holding& holding : version.grants) {
    if (holding.phase == Phase::active && holding.grant->attached && !holding.grant->is_fallback() &&
        std::ranges::any_of(holding.grant->programs, is_that_copy))
      return holding.grant;
  }
  return nullptr;
}

}  // namespace

std::vector<UntriedChain> untried_before(const ledger::Ledger& ledger, const ledger::Need& need) {
  std::vector<UntriedChain> found;
  if (!need.spec().attached) return found;
  const AttachedPrograms& programs = *ledger.tables().programs;
  for (const Holding& own : need.version->grants) {
    for (const ProgramUse& use : own.grant->programs) {
      if (!programs.is_in_doubt(use.node, use.program, own.grant->chain)) continue;
      const std::vector<Streak>& doubts = programs.find(use.node, ProgramRole::stage, use.program)->streaks;
      const Micros since_us = std::ranges::find(doubts, own.grant->chain, &Streak::chain)->from_us;
      for (const ChainPtr& other : ledger.chains_on({node_part(use.node)})) {
        const GrantPtr grant = grant_that_calls(other->leading(), use);
        const Micros until_us = since_us + time_to_be_doubted(*other->leading().spec);
        if (grant && ledger::priority_of(*other) > need.spec().priority && until_us > ledger.tables().time_us &&
            !programs.is_in_doubt(use.node, use.program, grant->chain))
          found.push_back({other, grant, use.node, use.program, until_us});
      }
    }
  }
  return found;
}

bool keep_room_for(const ledger::Tables& tables, Trial& trial, std::span<const UntriedChain> chains) {
  if (chains.empty()) return false;
  AttachedPrograms feared = *tables.programs;
  for (const UntriedChain& one : chains) {
    const AttachedProgram* known = feared.find(one.node, ProgramRole::stage, one.program);
    if (known == nullptr) continue;
    AttachedProgram doubted = *known;
    doubted.streaks.push_back({.chain = one.grant->chain});
    feared.set(doubted);
  }
  trial.planner().set_attached(std::make_shared<const AttachedPrograms>(std::move(feared)));
  const std::size_t before = trial.mark();
  for (const UntriedChain& one : chains) {
    const planner::Plan plan = trial.planner().plan(*one.chain->leading().spec, {.release_us = one.grant->release_us,
                                                                                 .alone = true,
                                                                                 .may_lack = one.grant->without,
                                                                                 .mends = one.grant,
                                                                                 .explain = false});
    if (const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan)) trial.book(grants->front());
  }
  trial.planner().set_attached(tables.programs);
  return trial.mark() > before;
}

}  // namespace hollowmere::repair
