// The ledger's answer to a client's request.

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/ledger/drained_hosts.h"
#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/roster.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/graph.h"

namespace frozen::ledger {
namespace {

constexpr std::string_view kGaveWay = "a newer put came before it had a frame to work on";

// The planner has proven the new spec on just the grants that the chain has now.
bool can_keep(const ChainPtr& chain, const Put& put) { return chain && present_grants(*chain) == put.keeps; }

// Such a grant may prove the new spec, and then the chain is to keep it.
bool has_unseen_grant(const Chain& chain, GrantId seen_below) {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) { return holding.id >= seen_below; });
}

// A timed change outlasts other puts, unless they do at once what it was going to do.
void drop_if_overtaken(Chain& chain, const Spec& spec) {
  if (chain.timed && chain.next().spec && **chain.next().spec == spec) drop_timed(chain);
}

// The spec that has the frames, and keeps them while a new one waits.
std::optional<SpecPtr> spec_on_duty(const Chain& chain) {
  const bool is_own = chain.duty && chain.duty->generation == chain.generation;
  return is_own && !chain.source_missing && !chain.sink_missing ? chain.spec : chain.earlier;
}

// What has not started gives way to a new spec, which may take its room. But not the repair that the frames wait for.
bool is_superseded(const Tables& tables, const Chain& chain, const Holding& holding) {
  if (holding.phase != Phase::installing || chain.is_upcoming(holding)) return false;
  return !tables.has_rules_of(kRelease040) || !spec_on_duty(chain) || holding.generation != chain.duty->generation ||
         Roster(tables, chain, holding.generation).delivers();
}

void supersede(const Tables& tables, const Chain& before, Chain& chain) {
  std::erase_if(chain.grants, [&](const Holding& holding) { return is_superseded(tables, before, holding); });
  for (Holding& holding : chain.grants) holding.superseded = false;
}

std::optional<std::shared_ptr<const FailedChange>> failed_change_of(const auto& step, const ChainPtr& before) {
  if (!step.why_undone) return std::nullopt;
  return std::make_shared<const FailedChange>(FailedChange{before ? before->spec_revision : 0, *step.why_undone});
}

// The chains whose stalled trials give way to a changeover's new specs. For a put of the old spec, that is all it does.
std::vector<ChainPtr> stalled_in(const Ledger& ledger, const Decide& decide, const std::vector<bool>& same) {
  std::vector<ChainPtr> chains;
  absl::flat_hash_set<std::string_view> retired;
  for (std::size_t index = 0; decide.changeover && index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put == nullptr) retired.insert(id_of(decide.steps[index]));
    if (put == nullptr || same[index] || !put->keeps.empty() || retired.contains(put->spec->id)) continue;
    const ChainPtr chain = ledger.find(put->spec->id);
    if (!chain || !has_stalled_trial(ledger.tables(), *chain)) continue;
    if (*spec_to_go_back_to(ledger.tables(), *chain) != *put->spec) chains.push_back(chain);
  }
  return chains;
}

// The chains that a changeover retires only to make way for their own next specs.
absl::flat_hash_set<std::string_view> interrupted_by(const Decide& decide) {
  absl::flat_hash_set<std::string_view> ids;
  for (const Step& step : decide.steps) {
    const Put* put = std::get_if<Put>(&step);
    if (put != nullptr && put->interrupt && decide.changeover) ids.insert(put->spec->id);
  }
  return ids;
}

}  // namespace

std::vector<GrantId> present_grants(const Chain& chain) {
  std::vector<GrantId> ids;
  if (chain.state != State::admitted && chain.state != State::running) return ids;
  if (chain.is_waiting()) return ids;
  for (const Holding& holding : chain.grants) {
    if (holding.generation == chain.generation && holding.phase != Phase::draining) ids.push_back(holding.id);
  }
  return ids;
}

RefusalPtr Ledger::mismatch(const Step& step) const {
  const std::optional<Revision> wanted = std::visit([](const auto& change) { return change.if_match; }, step);
  const bool retires = std::holds_alternative<Retire>(step);
  const auto& spec = std::visit([](const auto& change) -> auto& { return change.if_spec; }, step);
  if (!wanted && !spec && !retires) return nullptr;
  const ChainPtr chain = find(id_of(step));
  if (!chain && retires) return make_refusal(Reason::not_found, fmt::format("there is no chain {}", id_of(step)));
  const Revision revision = chain ? chain->revision : 0;
  const bool absent = !chain || chain->state == State::retired;
  if (spec && (absent || *chain->spec != **spec)) {
    return make_refusal(Reason::stale_revision, fmt::format("chain {} {}", id_of(step),
                                                            absent ? "is gone" : "has another spec than was expected"));
  }
  if (!wanted || *wanted == revision || (*wanted == 0 && absent)) return nullptr;
  return make_refusal(Reason::stale_revision,
                      fmt::format("chain {} is at revision {}, not {}", id_of(step), revision, *wanted));
}

std::vector<bool> Ledger::unchanged(const Decide& decide) const {
  std::vector<bool> same;
  absl::flat_hash_set<std::string_view> retired;
  for (const Step& step : decide.steps) {
    const Put* put = std::get_if<Put>(&step);
    if (put == nullptr && decide.changeover) retired.insert(id_of(step));
    const ChainPtr chain = put != nullptr ? find(id_of(step)) : nullptr;
    same.push_back(chain && !retired.contains(id_of(step)) &&
                   (decide.at ? has_spec_then(*chain, *put->spec)
                              : !chain->over() && !chain->is_waiting() && *chain->spec == *put->spec));
  }
  return same;
}

// Everything but capacity that keeps a request from taking effect.
std::optional<Outcome> Ledger::objection(const Decide& decide, const std::vector<bool>& same) const {
  const Outcome again{.again = true};
  // Its controller may have read it against an old plant, and then even "unchanged" can be wrong.
  const bool is_outdated = decide.basis && decide.plant_version != tables_.plant_version;
  if (is_outdated && std::ranges::count(same, true) > 0 && tables_.has_rules_of(kRelease040)) return again;
  if (decide.if_ledger && *decide.if_ledger != tables_.revision) {
    return Outcome{.refusal = make_refusal(Reason::stale_revision, fmt::format("the ledger is at revision {}, not {}",
                                                                               tables_.revision, *decide.if_ledger))};
  }
  for (std::uint32_t index = 0; index < decide.steps.size(); ++index) {
    if (RefusalPtr refusal = drained_host_of(*this, decide, decide.steps[index]))
      return Outcome{.refusal = refusal, .refused_step = index};
    if (RefusalPtr refusal = mismatch(decide.steps[index])) return Outcome{.refusal = refusal, .refused_step = index};
    if (RefusalPtr refusal = untimely(decide, index)) return Outcome{.refusal = refusal, .refused_step = index};
  }
  for (std::uint32_t index = 0; index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put == nullptr || same[index] || !put->refusal) continue;
    // The planner may have missed room that was freed before the client asked.
    if (decide.basis && *decide.basis != tables_.openings) return again;
    return Outcome{.refusal = put->refusal, .refused_step = index};
  }
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put == nullptr || same[index]) continue;
    if (decide.plant_version != tables_.plant_version) return again;
    const ChainPtr chain = find(put->spec->id);
    if (chain && is_on_trial(*chain) && !decide.at && !has_stalled_trial(tables_, *chain))
      return Outcome{.again = true, .waits = true};
    if (put->saw_timed && chain && !chain->timed) return again;
    if (put->keeps.empty() ? put->grants.empty() : decide.at || !can_keep(chain, *put)) return again;
    if (decide.basis && chain && has_unseen_grant(*chain, decide.seen_below)) return again;
    if (!std::ranges::all_of(put->grants, [&](const GrantPtr& grant) { return tables_.takes_grant(*grant); })) {
      return again;
    }
  }
  return std::nullopt;
}

std::vector<GrantPtr> Ledger::reusable(const Decide& decide) const {
  std::vector<GrantPtr> grants;
  if (decide.at) return grants;
  const auto interrupted = interrupted_by(decide);
  for (const Step& step : decide.steps) {
    const Put* put = std::get_if<Put>(&step);
    const ChainPtr chain = decide.changeover == (put == nullptr) ? find(id_of(step)) : nullptr;
    if (!chain || (put != nullptr && !put->keeps.empty())) continue;
    const bool keeps_timed = put != nullptr || (interrupted.contains(chain->id()) && tables_.has_rules_of(kRelease040));
    for (const Holding& holding : chain->grants) {
      const bool goes = chain->is_upcoming(holding)
                            ? !keeps_timed
                            : put == nullptr || put->interrupt || is_superseded(tables_, *chain, holding) ||
                                  holding.tenure == Tenure::in_line;
      if (goes) grants.push_back(holding.grant);
    }
  }
  return grants;
}

// Books the grants, and gives the resources on which the reusable grants must make way for them at once. Those stay
// booked until their chains' new statuses are published. Gives nothing, and books nothing, if that is not enough.
std::optional<Ledger::Resources> Ledger::make_room(const Decide& decide, const std::vector<GrantPtr>& grants) {
  Resources contested;
  if (book_all(grants)) return contested;
  if (!book_instead(grants, reusable(decide))) return std::nullopt;
  for (const GrantPtr& grant : grants) {
    for (const Hop& hop : grant->hops) {
      if (occupancy_.is_overbooked(hop.resource)) contested.insert(hop.resource);
    }
  }
  return contested;
}

ChainPtr Ledger::edit(const Put& put) {
  const ChainPtr before = find(put.spec->id);
  Chain chain = *before;
  if (!tables_.has_rules_of(kRelease040)) drop_if_overtaken(chain, *put.spec);
  chain.spec = put.spec;
  chain.spec_revision = tables_.revision + 1;
  chain.failed_change = failed_change_of(put, before);
  chain.is_successor |= put.is_successor && tables_.has_rules_of(kRelease040);
  for (Holding& holding : chain.grants) {
    if (std::ranges::count(put.keeps, holding.id) > 0) holding.spec = put.spec;
  }
  if (chain.duty && chain.duty->generation == chain.generation) set_deadlines(*chain.duty, *put.spec);
  add_grants(chain, put.grants, put.keeps.front());
  return publish(before, std::move(chain));
}

ChainPtr Ledger::admit(const Put& put, bool interrupts) {
  if (!put.keeps.empty()) return edit(put);
  ChainPtr before = find(put.spec->id);
  if (before && has_stalled_trial(tables_, *before)) {
    take_back(before, no_result(kGaveWay));
    before = find(put.spec->id);
    if (*before->spec == *put.spec) {
      for (const GrantPtr& grant : put.grants) occupancy_.release(*grant);
      return before;
    }
  }
  Chain chain;
  if (before) {
    chain = {.generation = before->generation,
             .grants = before->grants,
             .duty = before->duty,
             .timed = before->timed,
             .hindrance = before->hindrance,
             .hindered_us = before->hindered_us};
    tables_.has_rules_of(kRelease040) ? supersede(tables_, *before, chain) : drop_if_overtaken(chain, *put.spec);
    if (interrupts) std::erase_if(chain.grants, [&](const Holding& holding) { return !chain.is_upcoming(holding); });
    if (!interrupts && tables_.has_rules_of(kRelease040)) {
      chain.earlier = spec_on_duty(*before);
      const bool is_own = before->duty && before->duty->generation == before->generation;
      if (!chain.earlier) chain.dormant = is_own ? before->spec : before->dormant;
    }
    // Its two seconds go on.
    if (chain.earlier && before->state == State::displaced)
      std::tie(chain.trouble, chain.displacement) = std::tie(before->trouble, before->displacement);
    if (put.interrupt && is_interrupted(*before, tables_.time_us)) chain.due_us = before->due_us;
  }
  if (needs_handover(tables_, chain, *put.spec)) chain.handover_us = 0;
  chain.spec = put.spec;
  chain.generation = chain.spec_revision = tables_.revision + 1;
  chain.failed_change = failed_change_of(put, before);
  chain.is_successor = (put.is_successor || (before && before->is_successor)) && tables_.has_rules_of(kRelease040);
  add_grants(chain, put.grants);
  return publish(before, std::move(chain));
}

Outcome Ledger::run(const Decide& decide) {
  const std::vector<bool> same = unchanged(decide);
  if (std::optional<Outcome> outcome = objection(decide, same)) {
    if (!outcome->again && first_refused(decide) != nullptr) end_nominations_of(decide);
    return std::move(*outcome);
  }
  if (!decide.moves.empty()) return decide.steps.empty() ? move_each(decide) : nominate(decide, same);
  std::vector<GrantPtr> grants;
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    const Put* put = std::get_if<Put>(&decide.steps[index]);
    if (put != nullptr && !same[index]) grants.insert(grants.end(), put->grants.begin(), put->grants.end());
  }
  if (!tables_.nominations.empty() && !spares_nominations(decide, grants, reusable(decide))) return {.again = true};
  const std::optional<Resources> contested = make_room(decide, grants);
  if (!contested) return {.again = true};
  if (yields(grants)) return {.again = true, .waits = true};
  const auto in_the_way = [&](const Holding& holding) {
    return std::ranges::any_of(holding.grant->hops, [&](const Hop& hop) { return contested->contains(hop.resource); });
  };

  end_nominations_of(decide);
  if (decide.at) return set_time(decide, same);

  // Before the first step, so that the steps have consecutive revisions.
  for (const ChainPtr& chain : stalled_in(*this, decide, same)) take_back(chain, no_result(kGaveWay));
  // A chain that is retired only to make way for its own next spec stays due, so that its gap is counted.
  const auto interrupted = interrupted_by(decide);
  // Those that free come first, so that no revision is overbooked.
  Outcome outcome{.statuses = std::vector<ChainPtr>(decide.steps.size())};
  std::ranges::transform(decide.steps, outcome.statuses.begin(), [&](const Step& step) {
    return std::holds_alternative<Retire>(step) ? find(id_of(step)) : nullptr;
  });
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    if (!std::holds_alternative<Retire>(decide.steps[index])) continue;
    const ChainPtr before = find(id_of(decide.steps[index]));
    if (!before) continue;  // it was retired long ago, and an earlier step has pushed it out of the remembered ones
    Chain chain = *before;
    const bool comes_back = interrupted.contains(chain.id()) && tables_.has_rules_of(kRelease030);
    undergo(chain, comes_back && tables_.has_rules_of(kRelease040) ? LifeEvent::interrupt : LifeEvent::retire);
    if (const auto& retire = std::get<Retire>(decide.steps[index]); retire.why_undone)
      chain.failed_change = failed_change_of(retire, before);
    if (chain.duty && comes_back) chain.due_us = tables_.time_us;
    std::erase_if(chain.grants,
                  [&](const Holding& holding) { return !chain.is_upcoming(holding) && in_the_way(holding); });
    outcome.statuses[index] = publish(before, std::move(chain));
  }
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    if (const Put* put = std::get_if<Put>(&decide.steps[index])) {
      const bool interrupts = put->interrupt && !decide.changeover && !contested->empty();
      outcome.statuses[index] = same[index] ? find(put->spec->id) : admit(*put, interrupts);
    }
  }
  return outcome;
}

}  // namespace frozen::ledger
