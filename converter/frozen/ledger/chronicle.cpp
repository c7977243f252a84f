#include "converter/frozen/ledger/chronicle.h"

#include <algorithm>

#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/roster.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/protection.h"

namespace frozen::ledger {
namespace {

// The best grant on which it releases, or else the one that is about to start. Null if it has none.
const Holding* carrier_of(const Chain& chain) {
  const auto found = std::ranges::find_if(chain.grants, [&](const Holding& one) {
    return one.phase == Phase::active && !one.grant->is_fallback() && !chain.is_upcoming(one);
  });
  return found != chain.grants.end() ? &*found : chain.grants.empty() ? nullptr : chain.grants.data();
}

// The fallback on which it runs in place of that grant, if any.
const Holding* stand_in_of(const Tables& tables, const Chain& chain) {
  if (!chain.protection_missing || chain.state != State::running) return nullptr;
  return rank(tables, chain, *carrier_of(chain)).fallback;
}

// The same for the status that is being replaced. The tables alone cannot tell, since they have the newest verdicts.
const Holding* former_stand_in_of(const Tables& tables, const Chain& before) {
  return before.on_fallback || !tables.has_rules_of(kRelease030) ? stand_in_of(tables, before) : nullptr;
}

std::vector<NodeIndex> edge_nodes_of(const Holding* holding) {
  std::vector<NodeIndex> nodes;
  if (holding == nullptr) return nodes;
  for (const Hop& hop : holding->grant->hops) {
    if (!is_link_resource(hop.resource)) nodes.push_back(index_of_resource(hop.resource));
  }
  return nodes;
}

// Of the parts and programs that take no grants. A node explains the links around it, and the programs on it.
std::optional<Displacement> worst_on(const Tables& tables, const Grant& grant) {
  const auto badness = [&](PartIndex part) {
    const Health& health = tables.health[part];
    return std::tuple(is_silent(health.condition), !health.takes_grants(), !is_link_part(part), health.condition);
  };
  const PartIndex worst = std::ranges::max(parts_on(*tables.plant, grant), {}, badness);
  const Health& health = tables.health[worst];
  for (const ProgramUse& use : grant.programs) {
    if (!grant.attached || is_silent(health.condition) || tables.programs->serves(use.node, use.program, grant.chain))
      continue;
    return Displacement{node_part(use.node), tables.health_of(node_part(use.node), use.program).since_us, use.program};
  }
  return health.takes_grants() ? std::nullopt : std::optional(Displacement{worst, health.since_us});
}

std::optional<HistoryEntry::Kind> request_in(const Chain* before, const Chain& after, Micros now_us) {
  if (after.timed && (before == nullptr || before->timed != after.timed)) return HistoryEntry::timed;
  if (before == nullptr) return HistoryEntry::added;
  // A chain that is retired only to make way for its own next spec has one entry, for the change.
  if (is_interrupted(after, now_us) && !before->over()) return std::nullopt;
  if (is_interrupted(*before, now_us) && after.due_us == now_us) return HistoryEntry::changed;
  const bool was_waiting = before->is_waiting() && !after.timed;
  if (before->is_waiting() && revoked_spec(*before) == after.spec)
    return after.over() ? HistoryEntry::cancelled : HistoryEntry::readmitted;
  if (before->spec_revision != after.spec_revision)
    return before->over() || was_waiting ? HistoryEntry::added : HistoryEntry::changed;
  const bool is_called_off = before->timed && !after.timed && before->next().at.plant_us > now_us;
  if (after.state == State::retired && before->state != State::retired)
    return was_waiting && is_called_off ? HistoryEntry::cancelled : HistoryEntry::retired;
  if (after.state == State::revoked && before->state != State::revoked) return std::nullopt;
  if (is_called_off) return HistoryEntry::cancelled;
  if (was_waiting) return HistoryEntry::added;
  if (before->state == State::revoked && !after.over()) return HistoryEntry::readmitted;
  return std::nullopt;
}

std::optional<HistoryEntry::Kind> upset_in(const Tables& tables, const Chain& before, const Chain& after) {
  if (before.state == after.state) {
    if (after.state != State::running) return std::nullopt;
    // Taking a grant on the nodes where its fallback runs is no further move.
    const Holding* stood_in = former_stand_in_of(tables, before);
    const bool has_moved = carrier_of(before)->id != carrier_of(after)->id
                               ? stood_in == nullptr || edge_nodes_of(stood_in) != edge_nodes_of(carrier_of(after))
                               : stood_in == nullptr && stand_in_of(tables, after) != nullptr;
    return has_moved ? std::optional(HistoryEntry::moved) : std::nullopt;
  }
  if (after.state == State::displaced) return HistoryEntry::displaced;
  if (after.state == State::revoked) return HistoryEntry::revoked;
  if (before.state == State::displaced) return HistoryEntry::recovered;
  return std::nullopt;
}

// A silence is no news until it is final, since each chain that it displaces has an entry of its own.
bool is_news(const Health& health) {
  const bool never_heard = health.condition == Condition::unreachable && health.since_us == 0;
  return health.condition != Condition::healthy && health.condition != Condition::suspect &&
         health.condition != Condition::down && !never_heard;
}

}  // namespace

void Chronicle::record(HistoryEntry entry) const {
  // A ledger with no wall clock is a rehearsal or an offline one, whose story nobody reads.
  if (stamp_.wall_us == 0) return;
  entry.stamp = stamp_;
  entry.plant_us = tables_.time_us;
  if (entry.revision == 0) entry.revision = tables_.revision;
  tables_.history.add(std::move(entry), most_);
}

void Chronicle::record_revision(const Chain* before, Chain& after) const {
  after.changed = stamp_;
  after.on_fallback = tables_.has_rules_of(kRelease030) && stand_in_of(tables_, after) != nullptr;
  if (const auto request = request_in(before, after, tables_.time_us)) {
    const bool is_new = before == nullptr || (stamp_.author && request != HistoryEntry::cancelled);
    after.applied = is_new ? stamp_ : before->applied;
    if (before != nullptr && before->state == State::displaced && after.state != State::displaced)
      record({.kind = HistoryEntry::overtaken,
              .name = after.id(),
              .spec = after.over() ? std::nullopt : std::optional(after.spec)});
    HistoryEntry entry{.kind = *request};
    if (request == HistoryEntry::timed || request == HistoryEntry::cancelled) {
      const Timed& next = (request == HistoryEntry::timed ? after : *before).next();
      entry.due_us = next.at.wall_us;
      entry.spec = next.spec;
    } else if (request != HistoryEntry::retired) {
      entry.spec = after.spec;
      if (request == HistoryEntry::changed) entry.previous = before->spec;
    }
    if (after.failed_change && (before == nullptr || after.failed_change != before->failed_change))
      entry.why = (*after.failed_change)->why;
    if (!entry.spec) entry.name = after.id();
    return record(std::move(entry));
  }
  const auto upset = stamp_.wall_us != 0 ? upset_in(tables_, *before, after) : std::nullopt;
  if (!upset) return;
  HistoryEntry entry{.kind = *upset, .spec = after.spec};
  if (upset == HistoryEntry::revoked) entry.why = after.trouble;
  const Holding* left =
      upset == HistoryEntry::displaced || upset == HistoryEntry::moved ? carrier_of(*before) : nullptr;
  // The failure that it left has been told already.
  if (const Holding* stood_in = upset == HistoryEntry::moved ? former_stand_in_of(tables_, *before) : nullptr)
    left = stood_in;
  entry.was_on = edge_nodes_of(left);
  std::optional<Displacement> cause = before->trouble ? before->displacement : std::nullopt;
  if (after.trouble && after.displacement) cause = after.displacement;
  if (!cause && left != nullptr) cause = worst_on(tables_, *left->grant);
  if (cause) {
    entry.parts = {cause->cause};
    entry.since_us = cause->since_us;
    entry.program = program_of(*after.spec, *cause);
    entry.condition = tables_.health_of(*cause).condition;
    entry.mode = tables_.health_of(*cause).mode;
  }
  const Holding* carrier = upset != HistoryEntry::displaced ? carrier_of(after) : nullptr;
  if (carrier != nullptr) {
    const Holding* stand_in = stand_in_of(tables_, after);
    entry.went_to = edge_nodes_of(stand_in != nullptr ? stand_in : carrier);
    entry.on_fallback = stand_in != nullptr;
    entry.until_us = carrier->start_us;
    if (!cause) entry.purpose = carrier->purpose;
  }
  record(std::move(entry));
}

void Chronicle::record_refusal(const Command& command, const Outcome& outcome) const {
  if ((*outcome.refusal)->reason == Reason::not_found) return;
  HistoryEntry entry{.kind = HistoryEntry::refused, .why = outcome.refusal};
  const auto* decide = std::get_if<Decide>(&command.action);
  if (decide != nullptr && decide->undoes != 0) return;  // it is tried again, or given up by a refusal of its own
  if (decide != nullptr && outcome.refused_step < decide->steps.size() &&
      (!decide->if_ledger || decide->if_ledger == tables_.revision)) {
    entry.name = id_of(decide->steps[outcome.refused_step]);
  }
  record(std::move(entry));
}

// Before they take effect, so that a failure is told before the outages that it ends.
void Chronicle::record_verdicts(const SetHealth& set) const {
  std::array<std::vector<PartIndex>, static_cast<std::size_t>(Condition::failed) + 1> by_condition;
  for (const auto& [part, condition, since_us] : set.verdicts) {
    if (!tables_.plant->has_part(part) || tables_.health[part].condition == condition || condition > Condition::failed)
      continue;
    if (is_news(condition == Condition::healthy ? tables_.health[part] : Health{condition, Mode::open, since_us}))
      by_condition[static_cast<std::size_t>(condition)].push_back(part);
  }
  for (std::size_t condition = 0; condition < by_condition.size(); ++condition) {
    if (by_condition[condition].empty()) continue;
    record({.kind = HistoryEntry::verdict,
            .condition = static_cast<Condition>(condition),
            .parts = std::move(by_condition[condition])});
  }
}

}  // namespace frozen::ledger
