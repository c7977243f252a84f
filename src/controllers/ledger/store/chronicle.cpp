#include "ledger/store/chronicle.h"

#include <algorithm>

#include "ledger/grants/lifecycle.h"
#include "ledger/grants/roster.h"
#include "ledger/store/change_store.h"
#include "model/protection.h"
#include "model/waits.h"

namespace hollowmere::ledger {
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
  return before.on_fallback ? stand_in_of(tables, before) : nullptr;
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
    const Health health = tables.health_on(grant, part);
    return std::tuple(is_silent(health.condition), !health.takes_grants(), !is_link_part(part), health.condition);
  };
  const PartIndex worst = std::ranges::max(parts_on(*tables.plant, grant), {}, badness);
  const Health health = tables.health_on(grant, worst);
  for (const ProgramUse& use : grant.programs) {
    if (!grant.attached || is_silent(health.condition) || tables.programs->serves(use.node, use.program, grant.chain))
      continue;
    return Displacement{node_part(use.node), tables.health_of(node_part(use.node), use.program).since_us, use.program};
  }
  return health.takes_grants() ? std::nullopt : std::optional(Displacement{worst, health.since_us});
}

// The history tells of a retire when it is asked for, since only that revision knows who asked.
bool is_given_up(const Chain& chain) { return chain.state == State::retired || is_retiring(chain); }

std::optional<HistoryEntry::Kind> request_in(const Chain* before, const Chain& after, Micros now_us) {
  if (after.timed && (before == nullptr || !before->timed || before->next().change != after.next().change))
    return HistoryEntry::timed;
  if (before == nullptr) return HistoryEntry::added;
  const bool was_waiting = before->is_waiting() && !after.is_waiting();
  const bool is_called_off = before->timed && !after.timed && before->next().at.plant_us > now_us;
  if (is_given_up(after)) {
    if (is_given_up(*before)) return std::nullopt;
    return was_waiting && is_called_off ? HistoryEntry::cancelled : HistoryEntry::retired;
  }
  if (before->spec_revision != after.spec_revision || is_given_up(*before))
    return before->over() || is_given_up(*before) || was_waiting ? HistoryEntry::added : HistoryEntry::changed;
  if (after.state == State::revoked && before->state != State::revoked) return std::nullopt;
  if (is_called_off) return HistoryEntry::cancelled;
  if (was_waiting) return HistoryEntry::added;
  if (before->state == State::revoked && !after.over()) return HistoryEntry::readmitted;
  return std::nullopt;
}

std::optional<HistoryEntry::Kind> upset_in(const Tables& tables, const Chain& before, const Chain& after) {
  if (before.state == after.state || (before.is_releasing() && after.is_releasing())) {
    if (!before.is_releasing() || !after.is_releasing()) return std::nullopt;
    // Taking a grant on the nodes where its fallback runs is no further move.
    const Holding* stood_in = former_stand_in_of(tables, before);
    const bool has_moved = carrier_of(before)->id != carrier_of(after)->id
                               ? stood_in == nullptr || edge_nodes_of(stood_in) != edge_nodes_of(carrier_of(after))
                               : stood_in == nullptr && stand_in_of(tables, after) != nullptr;
    return has_moved || before.without != after.without ? std::optional(HistoryEntry::moved) : std::nullopt;
  }
  if (after.state == State::displaced) return HistoryEntry::displaced;
  if (after.state == State::revoked) return HistoryEntry::revoked;
  if (before.state == State::displaced) return HistoryEntry::recovered;
  return std::nullopt;
}

// A silence is no news until it is final, since each chain that it displaces has an entry of its own.
bool is_news(const Health& health) {
  const bool never_heard = health.condition == Condition::unreachable && health.since_us == 0;
  return !is_well(health.condition) && health.condition != Condition::suspect && health.condition != Condition::down &&
         !never_heard;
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

void Chronicle::record_revision(const Chain* before, Chain& after, Telling telling) const {
  after.changed = stamp_;
  after.on_fallback = stand_in_of(tables_, after) != nullptr;
  if (telling == Telling::nothing) return;
  if (const auto request =
          telling == Telling::as_changed ? HistoryEntry::changed : request_in(before, after, tables_.time_us)) {
    const bool is_new = before == nullptr || (stamp_.author && request != HistoryEntry::cancelled);
    after.applied = is_new ? stamp_ : before->applied;
    // An abort can leave the chain with a spec that has lost its place meanwhile.
    const bool is_revocation = before != nullptr && before->state != State::revoked && after.state == State::revoked;
    if (before != nullptr && before->state == State::displaced && after.state != State::displaced && !is_revocation)
      record({.kind = HistoryEntry::overtaken,
              .name = after.id(),
              .spec = after.over() ? std::nullopt : std::optional(after.spec)});
    HistoryEntry entry{.kind = *request, .change_id = after.last_change};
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
    record(std::move(entry));
    if (!is_revocation) return;
  }
  if (before->state == State::displaced && after.state == State::retired)
    return record({.kind = HistoryEntry::overtaken, .name = after.id()});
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
    // A spec that was set for a time lost nothing before then.
    entry.since_us = std::max(cause->since_us, std::min(after.leading().from_us, tables_.time_us));
    entry.program = program_of(*after.spec, *cause);
    entry.condition = tables_.health_of(*cause).condition;
    entry.mode = tables_.health_of(*cause).mode;
  }
  const Holding* carrier = upset != HistoryEntry::displaced ? carrier_of(after) : nullptr;
  if (carrier != nullptr) {
    const Holding* stand_in = stand_in_of(tables_, after);
    entry.went_to = edge_nodes_of(stand_in != nullptr ? stand_in : carrier);
    entry.without = after.without;
    entry.on_fallback = stand_in != nullptr;
    entry.until_us = carrier->start_us;
    if (!cause) entry.purpose = carrier->purpose;
  }
  record(std::move(entry));
}

void Chronicle::record_change(const Change& change) const {
  if (!is_notable(change)) return;
  record({.kind = HistoryEntry::change,
          .name = change.chains.size() == 1 ? change.chains.front() : "",
          .why = change.reason,
          .due_us = change.at ? change.at->wall_us : 0,
          .change_id = change.id,
          .change_state = change.state});
}

void Chronicle::record_refusal(const Command& command, const Outcome& outcome) const {
  if ((*outcome.refusal)->reason == Reason::not_found) return;
  HistoryEntry entry{.kind = HistoryEntry::refused, .why = outcome.refusal};
  const auto* decide = std::get_if<Decide>(&command.action);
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
    if (is_news(is_well(condition) ? tables_.health[part] : Health{condition, Mode::open, since_us}))
      by_condition[static_cast<std::size_t>(condition)].push_back(part);
  }
  for (std::size_t condition = 0; condition < by_condition.size(); ++condition) {
    if (by_condition[condition].empty()) continue;
    record({.kind = HistoryEntry::verdict,
            .condition = static_cast<Condition>(condition),
            .parts = std::move(by_condition[condition])});
  }
}

}  // namespace hollowmere::ledger
