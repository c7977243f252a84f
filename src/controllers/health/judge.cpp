#include "health/judge.h"

#include <algorithm>

#include "health/judge_deaths.h"
#include "health/judge_parts.h"
#include "health/judge_programs.h"
#include "model/timers.h"

namespace hollowmere::health {
namespace {

// No rule for a failure waits longer than the two seconds.
constexpr Duration kAwakeFor = timers::kPromise + timers::kOverdueAfter;

}  // namespace

Ruling Judge::take(Changes changes) {
  has_changed_ |= !changes.evidence.is_empty() || !changes.chains.empty() || !changes.parts.empty();
  const bool starts_afresh = changes.has_new_plant || changes.evidence.has_forgotten;
  const std::vector<NodeIndex> changed_nodes = evidence_.follow(std::move(changes.evidence));
  follow_ways(changes);
  if (changes.has_new_plant) {
    begin(*changes.view);
  } else {
    unwell_.insert(changes.parts.begin(), changes.parts.end());
    for (const PartIndex part : changes.parts) {
      if (!is_link_part(part)) to_review_.insert(index_of_part(part));
    }
  }
  for (NodeIndex node = 0; starts_afresh && node < plant_->nodes().size(); ++node) note_node(node);
  for (const NodeIndex node : changed_nodes) note_node(node);
  if (!changes.question) return {};

  const ledger::Tables& tables = *changes.view;
  const PlantTime now = changes.question->now;
  reviews_all_ |= changes.question->is_first;
  if (std::exchange(has_changed_, false) || reviews_all_) changed_at_ = now;
  Ruling ruling;
  const std::optional<PlantTime> due = rule_on_parts(tables, *changes.question, ruling.set);
  rule_on_programs(tables, now, ruling.set);
  has_changed_ = !ruling.is_empty() || !tables.programs->suspects.empty();
  ruling.stands_for = has_changed_ || std::chrono::abs(now - changed_at_) < kAwakeFor ? kLookEvery : kRestFor;
  if (due) ruling.stands_for = std::min(ruling.stands_for, *due - now);
  for (const auto& verdict : ruling.set.verdicts)
    ruling.records.push_back(record_of(verdict, *plant_, evidence_, now, ways_.get()));
  for (const auto& verdict : ruling.set.ways) ruling.records.push_back(record_of_way(verdict, *plant_, evidence_, now));
  return ruling;
}

void Judge::begin(const ledger::Tables& tables) {
  plant_ = tables.plant;
  homes_ = count_homes(*plant_);
  has_changed_ = reviews_all_ = true;
  unsteady_.clear();
  ailing_.clear();
  unwell_.clear();
  for (PartIndex part = 0; part < tables.health.size(); ++part) {
    if (tables.health[part].condition != Condition::healthy) unwell_.insert(unwell_.end(), part);
  }
}

void Judge::follow_ways(const Changes& changes) {
  if (!changes.keeps_ways()) {
    const ledger::Tables& tables = *changes.view;
    ways_ = tables.plant->has_segments() ? std::make_unique<WaysInUse>(tables.plant) : nullptr;
    if (ways_) tables.chains.for_each([&](const ChainPtr& chain) { ways_->follow(nullptr, chain.get()); });
  }
  if (!ways_) return;
  for (const PlantChangePtr& addition : changes.additions) ways_->follow(*addition);
  for (const auto& [before, after] : changes.chains) ways_->follow(before.get(), after.get());
}

void Judge::note_node(NodeIndex node) {
  if (node >= plant_->nodes().size()) return;
  const auto keep_if = [node](bool belongs, absl::btree_set<NodeIndex>& set) {
    belongs ? static_cast<void>(set.insert(node)) : static_cast<void>(set.erase(node));
  };
  keep_if(!evidence_.is_steady(node) && !plant_->is_passive(node) && !plant_->is_hosted(node), unsteady_);
  keep_if(has_ailing_program(evidence_.of(node)), ailing_);
  if (!reviews_all_) to_review_.insert(node);
}

std::optional<PlantTime> Judge::rule_on_parts(const ledger::Tables& tables, const Changes::Question& question,
                                              ledger::SetHealth& set) {
  absl::erase_if(unwell_, [&](PartIndex part) { return tables.health[part].condition == Condition::healthy; });
  const std::vector<NodeIndex> unsteady(unsteady_.begin(), unsteady_.end());
  const std::vector<PartIndex> unwell(unwell_.begin(), unwell_.end());
  const Scope scope{unsteady, unwell, homes_};
  const PlantTime now = question.now;
  std::optional<PlantTime> ripe;
  if (ways_) {
    const WayWords words(*ways_, evidence_, now, question.alarm_delay.at(now));
    const PassiveEvidence passive{words, tables.bad_ways, question.plant_age < timers::kLease,
                                  question.plant_age < timers::kHoldFor};
    set = judge_parts(*plant_, evidence_, tables.health, scope, now, &passive);
    ripe = words.next_ripe();
  } else {
    set = judge_parts(*plant_, evidence_, tables.health, scope, now);
  }
  const std::optional<PlantTime> held = question.alarm_delay.hold_back(set, tables.health, now, suspected_at_);
  return ripe && held ? std::min(ripe, held) : std::max(ripe, held);
}

// An ailing program is judged by how the others do, and they by it. So all are reviewed then, and once more afterwards.
void Judge::rule_on_programs(const ledger::Tables& tables, PlantTime now, ledger::SetHealth& set) {
  const bool ails = std::ranges::any_of(ailing_, [&](NodeIndex node) { return evidence_.of(node).has_lease(now); });
  const bool reviews_all = std::exchange(reviews_all_, ails) || ails;
  const absl::btree_set<NodeIndex> witnesses = std::exchange(to_review_, {});
  set.programs = judge_programs(*plant_, evidence_, *tables.programs, now, starting_grants(tables),
                                lost_hosts(tables, now), reviews_all ? nullptr : &witnesses);
  std::ranges::move(judge_unheard_losses(tables, evidence_, now), std::back_inserter(set.programs));
  // The ledger may not get these.
  for (const AttachedProgram& verdict : set.programs) to_review_.insert(verdict.witness());
  if (ails || !tables.programs->suspects.empty())
    set.suspects = judge_deaths(tables, evidence_, set.programs, now, set.verdicts);
}

}  // namespace hollowmere::health
