// The calls below /v1/changes.

#include "api/changes.h"

#include <fmt/format.h>
#include <algorithm>

#include "api/attention.h"
#include "api/routes.h"
#include "api/survey.h"
#include "api/writes.h"
#include "format/write.h"
#include "model/waits.h"

namespace hollowmere::api {
namespace {

using ledger::Change;
using ledger::ChangePtr;

constexpr std::size_t kDefaultLimit = 1'000;
constexpr Micros kWaitForConfirmations = kSecond;
// On top of that, once they have all come: an aborted spec's last frame may still have a period and a deadline to go.
constexpr Micros kWaitForLastResults = 8 * kSecond;
constexpr Micros kLookEvery = 20 * kMillisecond;

void note_wait(Outstanding& outstanding, const Chain& chain, const ledger::Tables& tables) {
  const Plant& plant = *tables.plant;
  for (const NodeIndex node : unconfirmed_of(chain)) outstanding.unconfirmed.insert(plant.nodes()[node].id);
  std::string words = cause_of_wait(tables, chain);
  if (words.empty() || (outstanding.waiting++ > 0 && chain.id() > outstanding.waiting_chain)) return;
  outstanding.waiting_chain = chain.id();
  outstanding.waits_for = std::move(words);
}

void note_candidate(Outstanding& outstanding, const Chain& chain, const Candidate& candidate,
                    const ledger::Tables& tables) {
  outstanding.members.insert(chain.id());
  // Until its instant, an armed change waits for nothing that the chain's present spec lacks.
  if (candidate.state != ChangeState::armed || !chain.unconfirmed.empty() || chain.hindrance)
    note_wait(outstanding, chain, tables);
  if (!candidate.version && candidate.kind != Candidate::interruption) return;
  const Version& version = candidate.version ? *candidate.version : chain.committed();
  for (std::string& name : untested_names(version, *tables.plant)) outstanding.untested.insert(std::move(name));
  outstanding.is_idle |= candidate.state == ChangeState::trial && is_trial_idle(chain);
  outstanding.startup_us = std::max(outstanding.startup_us, startup_of(*version.spec));
}

void add_change(Object& out, const Change& change, const Outstanding& outstanding, std::size_t most_chains = SIZE_MAX) {
  out.add("id", change.id)
      .add("state", name_of(change.state))
      .list("chains", std::span(change.chains).first(std::min(change.chains.size(), most_chains)))
      .add("chains_count", change.chains.size())
      .list("unconfirmed", outstanding.unconfirmed)
      .list("untested", outstanding.untested);
  const std::vector<std::string> left =
      ledger::chains_that_left(change, [&](const std::string& name) { return outstanding.members.contains(name); });
  if (!left.empty()) out.list("left", std::span(left).first(std::min(left.size(), most_chains)));
  if (const std::vector<std::string>& done = change.done_at_once; !done.empty())
    out.list("done_at_once", std::span(done).first(std::min(done.size(), most_chains)));
  if (change.at) format::write_time(out.key("at"), change.at->wall_us);
  if (change.reason) {
    const Refusal& why = **change.reason;
    out.add("reason", name_of(why.reason)).add("message", why.message);
    if (why.reason == Reason::no_result && !why.chains.empty()) out.add("failed_chain", why.chains.front());
  }
  if (change.interrupts) out.add("interrupts", true);
  if (change.is_open() && outstanding.waiting > 0) out.add("waiting", outstanding.account());
  format::write_stamp(out.key("made"), change.made);
  if (change.decided) format::write_stamp(out.key("decided"), *change.decided);
  format::write_time(out.key("since"), change.changed_wall_us);
}

void add_list(Object& out, const std::vector<ChangePtr>& changes, const OutstandingByChange& outstanding,
              std::size_t most_chains = SIZE_MAX) {
  out.objects("changes", changes, [&](Object& entry, const ChangePtr& change) {
    add_change(entry, *change, outstanding.of(change->id), most_chains);
  });
}

// `ended` is the state to which a request has brought the change. A retry of that request may outlast the change's
// record.
void answer_change(Call& call, const ledger::Tables& tables, ChangeId id, std::optional<ChangeState> ended = {},
                   unsigned status = 200) {
  ChangePtr change = tables.find_change(id);
  if (!change && ended) change = std::make_shared<const Change>(Change{.id = id, .state = *ended});
  if (!change)
    return call.refuse(Reason::not_found, fmt::format("there is no change {}, or no longer", id), tables.revision);
  const OutstandingByChange outstanding(tables, call.context.surveys.census(tables));
  call.answer(http::Response{status, json([&](Object& out) {
                               add_change(out, *change, outstanding.of(id));
                               out.add("revision", tables.revision);
                             })});
}

void answer_present_change(Call& call, ChangeId id, std::optional<ChangeState> ended = {}) {
  call.with_ledger([=](Call& call, const ledger::View& view) { answer_change(call, *view, id, ended); });
}

void look_for_aborts(Call& call, const std::vector<ChangeId>& changes, Micros until_us, const AfterAbort& then) {
  call.with_ledger([=](Call& call, const ledger::View& view) {
    const bool is_aborting = std::ranges::any_of(changes, [&](ChangeId id) {
      const ChangePtr change = view->find_change(id);
      return change && change->is_open();
    });
    const auto is_confirmed = [&] {
      const OutstandingByChange outstanding(*view, call.context.surveys.census(*view));
      return std::ranges::all_of(changes, [&](ChangeId id) { return outstanding.of(id).unconfirmed.empty(); });
    };
    const Micros late_us = monotonic_now() - until_us;
    if (!is_aborting || late_us >= kWaitForLastResults || (late_us >= 0 && !is_confirmed()))
      return then(call, *view, is_aborting ? 202 : 200);
    call.executor->post_after(kLookEvery, [=, self = call.shared_from_this()] {
      self->run([&](Call& call) { look_for_aborts(call, changes, until_us, then); });
    });
  });
}

}  // namespace

std::string cause_of_wait(const ledger::Tables& tables, const Chain& chain) {
  const Plant& plant = *tables.plant;
  const bool is_preparing = chain.immediate() != nullptr && !chain.immediate()->is_ready;
  std::optional<PartIndex> unheard;
  const auto is_unheard = [&](PartIndex part) {
    if (!is_link_part(part) && is_out_of_touch(tables.health[part].condition)) unheard = part;
    return unheard.has_value();
  };
  for (const Holding& holding : chain.grants) {
    const bool holds_it_up = holding.phase == Phase::installing || (is_preparing && holding.phase == Phase::active);
    if (holds_it_up && chain.unconfirmed.empty() && any_part(plant, *holding.grant, is_unheard))
      return fmt::format("the agent of {} to be heard", plant.part_id(*unheard));
  }
  return waits_for(chain, plant);
}

std::string Outstanding::account() const {
  if (waiting == 0) return {};
  const std::string others = waiting == 1   ? ""
                             : waiting == 2 ? "; 1 more chain waits too"
                                            : fmt::format("; {} more chains wait too", waiting - 1);
  return fmt::format("{} waits for {}{}", waiting_chain, waits_for, others);
}

OutstandingByChange::OutstandingByChange(const ledger::Tables& tables, const Census& census) {
  for (const ChainPtr& chain : census.of_note) {
    for (const ChangeId id : chain->aborting) note_wait(by_change_[id], *chain, tables);
    // A change can end before a source has confirmed it: a retire, an operator's commit, or one whose source has
    // failed.
    if (chain->change_id() == 0 && !chain->unconfirmed.empty())
      note_wait(by_change_[chain->last_change], *chain, tables);
    if (!chain->versions) continue;
    for (const auto* candidate : {&(*chain->versions)->immediate, &(*chain->versions)->timed}) {
      if (*candidate) note_candidate(by_change_[(*candidate)->change], *chain, **candidate, tables);
    }
  }
}

const Outstanding& OutstandingByChange::of(ChangeId change) const {
  static const Outstanding kNothing;
  const auto found = by_change_.find(change);
  return found == by_change_.end() ? kNothing : found->second;
}

std::vector<ChangePtr> open_changes(const ledger::Tables& tables) {
  std::vector<ChangePtr> changes;
  tables.open_changes.for_each([&](const ChangePtr& change) {
    if (change) changes.push_back(change);
  });
  std::ranges::sort(changes, {}, &Change::id);
  return changes;
}

void add_open_changes(Object& out, const ledger::Tables& tables, const Census& census, std::size_t most) {
  std::vector<ChangePtr> changes = open_changes(tables);
  out.add("changes_count", changes.size());
  changes.resize(std::min(changes.size(), most));
  add_list(out, changes, OutstandingByChange(tables, census), most);
}

void add_ended_changes(Object& out, const ledger::Tables& tables, const Census& census, std::size_t most) {
  const SharedVector<ChangePtr>& notable = tables.ended_changes[1];
  std::vector<ChangePtr> changes;
  for (auto at = notable.end_position(); at > notable.begin_position() && changes.size() < most; --at) {
    const ChangePtr& change = notable[at - 1];
    if (change->changed_wall_us != change->made.wall_us) changes.push_back(change);
  }
  const OutstandingByChange outstanding(tables, census);
  out.objects("ended_changes", changes, [&](Object& entry, const ChangePtr& change) {
    add_change(entry, *change, outstanding.of(change->id), Problem::kMostNames);
  });
}

void add_changes(Object& out, const Context& context, const ledger::Tables& tables, const std::vector<ChangeId>& ids) {
  std::vector<ChangePtr> changes;
  for (const ChangeId id : ids) {
    if (ChangePtr change = tables.find_change(id)) changes.push_back(std::move(change));
  }
  add_list(out, changes, OutstandingByChange(tables, context.surveys.census(tables)));
}

void await_aborts(Call& call, const std::vector<ChangeId>& changes, const AfterAbort& then) {
  look_for_aborts(call, changes, monotonic_now() + kWaitForConfirmations, then);
}

void list_changes(Call& call) {
  const std::size_t limit = call.target.number("limit").value_or(kDefaultLimit);
  call.with_ledger([limit](Call& call, const ledger::View& view) {
    std::vector<ChangePtr> changes;
    if (limit > 0) {
      view->for_each_change([&](const ChangePtr& change) {
        if (!change->is_open()) changes.push_back(change);
      });
    }
    std::ranges::sort(changes, std::greater(),
                      [](const ChangePtr& one) { return std::pair(one->changed_wall_us, one->id); });
    const std::size_t omitted = changes.size() - std::min(changes.size(), limit);
    changes.resize(changes.size() - omitted);
    std::ranges::copy(open_changes(*view), std::back_inserter(changes));
    std::ranges::sort(changes, {}, &Change::id);
    call.answer(json([&](Object& out) {
      out.add("revision", view->revision).add("omitted", omitted);
      add_list(out, changes, OutstandingByChange(*view, call.context.surveys.census(*view)));
    }));
  });
}

void get_change(Call& call) { answer_present_change(call, parse_number(call.id, "id")); }

void cancel_change(Call& call) {
  const ChangeId id = parse_number(call.id, "id");
  const auto describe = [&] { return fmt::format("cancel change {}\n", id); };
  call.ask(unconditional_options(call).write(ledger::Cancel{.change = id}, describe),
           [id](Call& call, controller::Reply& /*reply*/) {
             await_aborts(call, {id}, [id](Call& call, const ledger::Tables& tables, unsigned status) {
               answer_change(call, tables, id, ChangeState::aborted, status);
             });
           });
}

void commit_change(Call& call) {
  const ChangeId id = parse_number(call.id, "id");
  const auto describe = [&] { return fmt::format("commit change {}\n", id); };
  call.ask(unconditional_options(call).write(ledger::Commit{id}, describe),
           [id](Call& call, controller::Reply& /*reply*/) { answer_present_change(call, id, ChangeState::committed); });
}

}  // namespace hollowmere::api
