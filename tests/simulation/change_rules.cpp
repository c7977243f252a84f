#include "simulation/change_rules.h"

#include "model/graph.h"
#include "model/state_copy.h"
#include "model/waits.h"

namespace hollowmere::simulation {
namespace {

using attachment::Role;
using Kind = Breakdowns::Kind;

// A breakdown may still cost a chain its place so long after it is over.
constexpr Micros kPromise = 2 * kSecond;
// A timed change that is not armed so long before its time is aborted.
constexpr Micros kNotice = kSecond;

bool is_same(const SpecPtr& one, const SpecPtr& other) { return one && other ? *one == *other : one == other; }

std::string name_of(const SpecPtr& spec) { return spec ? fmt::format("spec {}", serial_of(*spec)) : "no spec"; }

bool is_in(const Chain& status, ChangeId change) {
  return (status.immediate() != nullptr && status.immediate()->change == change) ||
         (status.timed && status.next().change == change);
}

// The spec that the chain's timed one takes the place of. An immediate change that is open then ends in either way.
bool is_replaced(const Chain& status, const SpecPtr& spec) {
  const Version& old = status.committed();
  const Candidate* open = status.immediate();
  if (open != nullptr && (is_same(spec, status.spec) || is_same(spec, open->previous.value_or(status.spec))))
    return true;
  return is_same(spec, old.state == State::retired ? nullptr : old.spec);
}

bool is_aborted(const ledger::Change& change) { return change.state >= ChangeState::aborting; }

// Whether its new specs are the ones that statuses show.
bool is_shown(const ledger::Change& change) { return !change.at || change.state == ChangeState::trial; }

bool has_source(const SpecPtr& old, const Spec& spec, const Source& source) {
  return old && old->attached && old->params == spec.params && std::ranges::count(sources_of(*old), source) > 0;
}

bool has_sink(const SpecPtr& old, const Spec& spec, const Sink& sink) {
  return old && old->attached && std::ranges::any_of(sinks_of(*old), [&](const Sink& was) {
           return was.node == sink.node && program_bytes_of(*old, was.from) == program_bytes_of(spec, sink.from);
         });
}

bool runs_stage(const Holding& old, const Stage& stage, ResourceIndex node) {
  for (const WalkedHop& job : jobs_of(*old.grant)) {
    const Stage& was = old.spec->stages[job.stage()];
    if (old.spec->attached && job.resource == node && was.program == stage.program && was.wcet_us == stage.wcet_us &&
        was.out_bytes == stage.out_bytes && was.state_bytes == stage.state_bytes)
      return true;
  }
  return false;
}

bool would_revoke(const ledger::Command* cause, const std::string& id) {
  const auto* repair = action_of<ledger::Repair>(cause);
  return repair != nullptr && std::ranges::any_of(repair->items, [&](const ledger::Repair::Item& item) {
           return item.id == id && item.revocation;
         });
}

}  // namespace

ChangeRules::ChangeRules(World& world, Record& record, const Programs& programs, const Breakdowns& breakdowns)
    : world_(world), record_(record), programs_(programs), breakdowns_(breakdowns) {
  record.on_revision.emplace_back(std::bind_front(&ChangeRules::on_revision, this));
  record.on_applied.emplace_back(std::bind_front(&ChangeRules::on_applied, this));
}

void ChangeRules::on_revision(const ledger::StatusChange& change) {
  touched_.insert(change.after->id());
  Account& account = accounts_[change.after->id()];
  for (auto& [holding, listed_until] : account.grants) {
    if (listed_until == kNever && std::ranges::count(change.after->grants, holding.id, &Holding::id) == 0)
      listed_until = world_.now();
  }
  for (const Holding& holding : new_holdings(change)) account.grants.emplace_back(holding, kNever);
}

// Clients see the ledger only between commands.
void ChangeRules::on_applied(const ledger::Command* command, const ledger::Outcome& outcome) {
  if (ended_) return;
  const auto* request = action_of<ledger::Decide>(command);
  if (request != nullptr && !outcome.changes.empty() && outcome.changes.front() > revision_)
    accept(*request, record_.find_change(outcome.changes.front()));
  // An immediate change may end the same chain's timed one, so it goes first.
  for (const bool is_timed : {false, true}) {
    for (auto& [id, change] : changes_) {
      if (change.told->at.has_value() == is_timed) follow(change, record_.find_change(id), command);
    }
  }
  std::erase_if(changes_, [](const auto& entry) { return !entry.second.told->is_open(); });
  for (const std::string& id : std::exchange(touched_, {})) review(id);
  retired_.clear();
  revision_ = record_.revision();
}

void ChangeRules::accept(const ledger::Decide& request, const ledger::ChangePtr& change) {
  std::map<std::string, SpecPtr> asked;
  bool may_interrupt = false;
  for (const ledger::Step& step : request.steps) {
    const auto* put = std::get_if<ledger::Put>(&step);
    if (!request.at && asked.contains(ledger::id_of(step))) commit(ledger::id_of(step), nullptr);
    may_interrupt |= put != nullptr && (put->interrupt || asked.contains(put->spec->id));
    asked[ledger::id_of(step)] = put != nullptr ? put->spec : nullptr;
  }
  world_.require(may_interrupt || !change->interrupts ||
                     std::ranges::any_of(changes_, [](const auto& entry) { return entry.second.told->interrupts; }),
                 "change {} interrupts its chains unasked", change->id);
  const bool retires_a_line =
      std::ranges::any_of(asked, [&](const auto& entry) { return !entry.second && accounts_[entry.first].has_run; });
  OpenChange& own = changes_[change->id];
  own.told = std::make_shared<const ledger::Change>(
      ledger::Change{.id = change->id, .at = change->at, .interrupts = change->interrupts});
  // A timed change inherits the chains that one which it supersedes has asked for as they are.
  for (const auto& [earlier_id, earlier] : changes_) {
    const auto is_asked = [&](const auto& wish) { return asked.contains(wish.first); };
    if (!request.at || earlier_id == change->id || is_aborted(*earlier.told) ||
        !is_aborted(*record_.find_change(earlier_id)))
      continue;
    if (earlier.wishes.empty() ? std::ranges::none_of(earlier.as_they_are, is_asked)
                               : std::ranges::none_of(earlier.wishes, is_asked))
      continue;
    std::ranges::copy_if(earlier.as_they_are, std::inserter(own.as_they_are, own.as_they_are.end()),
                         std::not_fn(is_asked));
  }
  for (const auto& [id, spec] : asked) {
    if (!status_of(id)) continue;
    touched_.insert(id);
    if (request.at && !is_in(*status_of(id), change->id)) own.as_they_are.emplace(id, spec);
    // A put that alters such a chain brings it into the timed change.
    for (auto& [timed_id, timed] : changes_) {
      const auto kept = timed.as_they_are.find(id);
      if (!request.at && spec && kept != timed.as_they_are.end() && is_in(*status_of(id), timed_id))
        timed.wishes.try_emplace(id, Wish{kept->second, world_.now(), false, kept->second});
    }
    if (std::ranges::count(change->chains, id) > 0)
      accept(
          id,
          {spec, world_.now(), retires_a_line || accounts_[id].has_run, accounts_[id].committed, accounts_[id].proven},
          own);
  }
}

void ChangeRules::accept(const std::string& id, Wish wish, OpenChange& change) {
  const bool is_timed = change.told->at.has_value();
  for (auto& [earlier_id, earlier] : changes_) {
    const auto before = earlier.wishes.find(id);
    if (before == earlier.wishes.end() || is_aborted(*earlier.told) || is_shown(*earlier.told) == is_timed) continue;
    world_.require(is_aborted(*record_.find_change(earlier_id)) || (!wish.spec && !is_timed),
                   "{} is in the changes {} and {} at once", id, earlier_id, change.told->id);
    // What was tried for a change that this one supersedes need not be tried again.
    wish.asked_at = before->second.asked_at;
    earlier.wishes.erase(before);
  }
  // Nothing takes this retire back, so it ends the chain's timed change at once.
  if (change.told->interrupts && !wish.spec) retired_.insert(id);
  // An interrupted chain has no way back, so its new spec is the one that it keeps.
  if (const Candidate* own = status_of(id)->immediate();
      change.told->interrupts && own != nullptr && own->kind == Candidate::interruption)
    std::tie(accounts_[id].committed, accounts_[id].has_run) = std::pair(wish.spec, false);
  change.wishes.emplace(id, wish);
}

void ChangeRules::follow(OpenChange& change, const ledger::ChangePtr& told, const ledger::Command* cause) {
  world_.require(told != nullptr, "change {} is forgotten while it is open", change.told->id);
  const ledger::ChangePtr before = change.told;
  world_.require(told->state >= before->state, "change {} has gone back from {} to {}", told->id,
                 name_of(before->state), name_of(told->state));
  if (told->state != before->state) {
    world_.trace("  change {} is {}: {} {}", told->id, name_of(told->state), fmt::join(told->chains, " "),
                 told->reason ? (*told->reason)->message : "");
  }
  if (told->at && !is_aborted(*told)) {
    const Micros left_us = told->at->plant_us - record_.tables().time_us;
    world_.require((told->state >= ChangeState::trial) == (left_us <= 0) &&
                       (told->state != ChangeState::preparing || left_us > kNotice),
                   "change {} is {}, {} us before its time", told->id, name_of(told->state), left_us);
    if (before->state < ChangeState::trial && told->state >= ChangeState::trial) world_.count("timed changes made");
  }
  if (!is_aborted(*before)) drop_those_that_left(change, cause);
  if (is_aborted(*told) && !is_aborted(*before)) require_reason_to_abort(change, *told, cause);
  change.told = told;
  if (told->state == before->state) return;
  const auto* by_operator = action_of<ledger::Commit>(cause);
  for (const auto& [id, wish] : change.wishes) {
    touched_.insert(id);
    // An interrupted chain has no way back, and keeps its new spec.
    if (told->state == ChangeState::aborted && wish.spec && !is_same(wish.spec, accounts_[id].committed))
      terms_.end_as_aborted(wish.spec, record_.tables(), world_.now());
    if (told->state != ChangeState::committed) continue;
    if (by_operator == nullptr || by_operator->change != told->id) require_tried(id, wish);
    commit(id, wish.spec);
  }
  if (by_operator != nullptr && by_operator->change == told->id) world_.count("changes committed by an operator");
}

// Retires apart, a chain leaves a change in only these ways. If it leaves in any other, its status is found wrong.
void ChangeRules::drop_those_that_left(OpenChange& change, const ledger::Command* cause) {
  const ledger::Change& told = *record_.find_change(change.told->id);
  const bool is_made = told.interrupts || (told.at && told.at->plant_us <= record_.tables().time_us);
  for (const std::string& id : touched_) {
    const auto wish = change.wishes.find(id);
    if (wish == change.wishes.end() || is_in(*status_of(id), told.id)) continue;
    // An abort takes all other chains back.
    const bool may_have_left = !is_aborted(told) || std::ranges::count(told.left, id) > 0;
    const bool is_overtaken_alone = told.interrupts && may_have_left && has_timed_change_due(id, told.id);
    if (!told.at && !wish->second.spec && !is_aborted(told) && (!is_overtaken_alone || told.id > revision_))
      retired_.insert(id);
    const bool is_retired = told.at && retired_.contains(id);
    const bool has_it_already = told.id > revision_ && is_same(wish->second.spec, accounts_[id].committed);
    const bool has_lost_its_place = is_made && may_have_left && would_revoke(cause, id);
    const bool is_interrupted = told.interrupts && !wish->second.spec && told.id > revision_;
    const Candidate* was = accounts_[id].status ? accounts_[id].status->immediate() : nullptr;
    const bool had_the_frames = is_overtaken_alone && was != nullptr && was->version && was->has_switched;
    const bool is_revoked_before_switch = told.interrupts && was != nullptr && was->version && !was->has_switched &&
                                          status_of(id)->state == State::revoked;
    if ((has_lost_its_place && !is_revoked_before_switch) || is_interrupted || had_the_frames)
      commit(id, wish->second.spec);
    if (is_retired || has_it_already || has_lost_its_place || is_interrupted || is_overtaken_alone)
      change.wishes.erase(wish);
  }
}

void ChangeRules::commit(const std::string& id, const SpecPtr& spec) {
  Account& account = accounts_[id];
  account.committed = spec;
  account.has_run = false;
  account.proven.clear();
  account.status = nullptr;
  if (!spec) retired_.insert(id);
}

void ChangeRules::review(const std::string& id) {
  Account& account = accounts_[id];
  const ChainPtr status = status_of(id);
  SpecPtr expected = account.committed;
  std::optional<SpecPtr> next;
  std::vector<SpecPtr> in_force{account.committed};
  // A chain passes from a timed change that has just been made or called off to a later one that has asked for the
  // same, or for the spec that the earlier one replaces.
  const auto has_passed_to = [&](ChangeId timed_id, const SpecPtr& spec) {
    const ChainPtr before =
        status->timed && status->next().change == timed_id ? record_.status_at(id, revision_) : nullptr;
    if (!before || !before->timed || before->next().at.wall_us > status->next().at.wall_us) return false;
    const ledger::ChangePtr earlier = record_.find_change(before->next().change);
    if (!earlier || earlier->state <= ChangeState::armed) return false;
    const SpecPtr wish = before->next().spec.value_or(nullptr);
    return is_same(wish, spec) || (wish && !is_aborted(*earlier) && is_replaced(*before, spec));
  };
  for (auto& [timed_id, timed] : changes_) {
    const auto kept = timed.as_they_are.find(id);
    if (kept != timed.as_they_are.end() && has_passed_to(timed_id, kept->second))
      timed.wishes.try_emplace(id, Wish{kept->second, world_.now(), false, kept->second});
  }
  for (const auto& [change_id, change] : changes_) {
    const auto wish = change.wishes.find(id);
    if (wish == change.wishes.end()) continue;
    in_force.push_back(wish->second.spec);
    if (change.told->at && wish->second.spec && !change.as_they_are.contains(id))
      terms_.set_start(wish->second.spec, change.told->at->plant_us);
    if (is_aborted(*change.told)) continue;
    world_.require(is_in(*status, change_id), "{} has left change {} for no reason", id, change_id);
    (is_shown(*change.told) ? expected : next.emplace()) = wish->second.spec;
  }
  const SpecPtr shown =
      status->state == State::retired || is_retiring(*status) || status->is_waiting() ? nullptr : status->spec;
  world_.require(is_same(shown, expected), "{} has {}, though by what clients were told it has {}", id, name_of(shown),
                 name_of(expected));
  world_.require(
      status->timed.has_value() == next.has_value() && (!next || is_same(*next, status->next().spec.value_or(nullptr))),
      "{} has another timed change than clients have set", id);
  terms_.keep_only(*record_.tables().plant, *status, in_force, world_.now());
  require_old_room(account, *status);
  for (const Holding& holding : status->grants) {
    if (is_same(holding.spec, account.committed) && std::ranges::count(account.proven, holding.id, &Holding::id) == 0)
      account.proven.push_back(holding);
  }
  account.has_run |= status->state == State::running && is_same(shown, account.committed);
  const auto has_only_failed = [&](const Holding& one) {
    return is_same(one.spec, account.committed) && one.checklist.failed != 0;
  };
  account.has_run &= status->state != State::revoked && std::ranges::none_of(status->grants, has_only_failed);
  account.status = status;
}

// Whether anything has happened to one of the chain's paths that can cost a spec its place or its results. A source or
// a sink whose program is off, cold or late can do neither.
bool ChangeRules::was_harmed(const std::string& id, Micros since) const {
  for (const auto& [holding, listed_until] : accounts_.at(id).grants) {
    if (listed_until < since) continue;
    if (breakdowns_.has_broken_model(*holding.spec, since - kPromise)) return true;
    for (const Breakdowns::Breakdown& breakdown : breakdowns_.all()) {
      const bool is_of_an_end = breakdown.program && breakdown.program->role != Role::stage;
      if (breakdown.over_at >= since - kPromise && breakdown.struck_at <= listed_until &&
          (!is_of_an_end || breakdown.kind == Kind::program_crashes) && breakdowns_.touches(breakdown, holding))
        return true;
    }
    if (breakdowns_.is_cut_off(holding.spec->source)) return true;
  }
  return breakdowns_.time_was_bent();
}

bool ChangeRules::may_have_failed(const std::string& id, const Wish& wish) const {
  if (!wish.spec) return false;
  const Account& account = accounts_.at(id);
  const auto is_changed = [&](const attachment::Program& program) {
    if (program.role == Role::stage) return std::ranges::count(wish.spec->stages, program.name, &Stage::program) > 0;
    return std::ranges::any_of(sources_of(*wish.spec), [&](const Source& source) {
      return record_.tables().plant->nodes()[source.node].id == program.node &&
             !(account.has_run && has_source(account.committed, *wish.spec, source) &&
               has_source(wish.before, *wish.spec, source));
    });
  };
  std::map<attachment::Program, int> bad_answers;
  for (const auto& [program, at, end, instance_us, stage] : programs_.log_of(id).answers) {
    const bool is_bad =
        end == attachment::Cause::failed || (program.role == Role::stage && end != attachment::Cause::none);
    if (at >= wish.asked_at && is_bad && is_changed(program) && ++bad_answers[program] == 3) return true;
  }
  return was_harmed(id, wish.asked_at);
}

bool ChangeRules::has_timed_change_due(const std::string& id, ChangeId other_than) const {
  return std::ranges::any_of(changes_, [&](const auto& entry) {
    const std::optional<Instant>& at = entry.second.told->at;
    return entry.first != other_than && !is_aborted(*entry.second.told) && at &&
           at->plant_us <= record_.tables().time_us && entry.second.wishes.contains(id);
  });
}

void ChangeRules::require_reason_to_abort(const OpenChange& change, const ledger::Change& told,
                                          const ledger::Command* cause) const {
  world_.require(told.reason.has_value(), "change {} is aborted, and does not say why", told.id);
  const auto* cancel = action_of<ledger::Cancel>(cause);
  const auto has_failed = [&](const auto& entry) { return may_have_failed(entry.first, entry.second); };
  const auto is_due = [&](const auto& entry) { return has_timed_change_due(entry.first, told.id); };
  const char* why = nullptr;
  if (cancel != nullptr && cancel->change.value_or(told.id) == told.id &&
      (!cancel->wall_us || (told.at && told.at->wall_us == cancel->wall_us))) {
    why = "were cancelled";
  } else if (change.wishes.empty() || (!told.interrupts && std::ranges::any_of(change.wishes, is_due))) {
    why = "were superseded";
  } else if (told.at && change.told->state == ChangeState::preparing) {
    if (told.at->plant_us - kNotice <= record_.tables().time_us) why = "were not ready for their time";
  } else if ((!told.at || told.at->plant_us <= record_.tables().time_us) &&
             std::ranges::any_of(change.wishes, has_failed)) {
    why = change.wishes.size() > 1 ? "failed, with several chains" : "failed";
  }
  world_.require(why != nullptr, "change {} of {} is aborted without a cause: {}", told.id, fmt::join(told.chains, " "),
                 (*told.reason)->message);
  world_.count(fmt::format("changes that {}", why));
}

void ChangeRules::require_tried(const std::string& id, const Wish& wish) const {
  if (!wish.spec || !wish.spec->attached || !wish.must_be_tried) return;
  const Account& account = accounts_.at(id);
  const Programs::Log& log = programs_.log_of(id);
  const auto require_answer = [&](Role role, NodeIndex node, const std::string& name) {
    const attachment::Program program{role, record_.tables().plant->nodes()[node].id, name};
    // A frame that has been pushed waits for its instance.
    const Micros from = wish.asked_at - (role == Role::source && wish.spec->trigger ? wish.spec->deadline_us : 0);
    const auto passes = [&](const Programs::Answer& answer) {
      return answer.at >= from && answer.end == attachment::Cause::none && answer.program == program;
    };
    world_.require(std::ranges::any_of(log.answers, passes),
                   "a change of {} is committed, though {} on {} has answered no frame", id, name, program.node);
    world_.count("changed programs that had answered before their commit");
  };
  for (const Source& source : sources_of(*wish.spec)) {
    if (!has_source(wish.before, *wish.spec, source) && !has_source(account.committed, *wish.spec, source))
      require_answer(Role::source, source.node, id);
  }
  for (const Sink& sink : sinks_of(*wish.spec)) {
    if (!has_sink(wish.before, *wish.spec, sink) && !has_sink(account.committed, *wish.spec, sink))
      require_answer(Role::sink, sink.node, id);
  }
  const ChainPtr status = status_of(id);
  const auto best =
      std::ranges::find_if(status->grants, [&](const Holding& one) { return is_same(one.spec, wish.spec); });
  // An edit keeps its grants, and a repair that comes meanwhile is no part of the change.
  if (best == status->grants.end() || std::ranges::count(wish.proven, best->generation, &Holding::generation) > 0)
    return;
  for (const WalkedHop& job : jobs_of(*best->grant)) {
    const Stage& stage = wish.spec->stages[job.stage()];
    if (is_copy(stage)) continue;  // no program runs it
    const auto ran_it = [&](const Holding& old) {
      return old.spec->params == wish.spec->params && runs_stage(old, stage, job.resource);
    };
    if (std::ranges::none_of(account.proven, ran_it) && std::ranges::none_of(wish.proven, ran_it))
      require_answer(Role::stage, index_of_resource(job.resource), stage.program);
  }
}

// Only the room of a simulated chain that is being retired may go to the rest of its changeover.
void ChangeRules::require_old_room(const Account& account, const Chain& status) const {
  if (account.status && account.status->old_room && !status.old_room && status.committed().has_no_place) {
    const auto is_usable = [&](const GrantPtr& grant) { return record_.tables().takes_grant(*grant); };
    world_.require(!std::ranges::all_of((*account.status->old_room)->grants, is_usable),
                   "{} has not got back the room that its changeover had taken", status.id());
  }
  if (!account.status || !account.has_run || (status.change_id() == 0 && account.status->change_id() == 0) ||
      (status.state == State::retired && !account.committed->attached))
    return;
  const auto holds_room = [&](const Holding& holding) {
    return holding.phase != Phase::draining && holding.generation == account.proven.back().generation;
  };
  if (std::ranges::none_of(account.status->grants, holds_room)) return;
  world_.require(std::ranges::any_of(status.grants, holds_room) || was_harmed(status.id(), world_.now() - kPromise),
                 "{} has lost its old room before the commit", status.id());
}

void ChangeRules::require_frames_of_specs_in_force() {
  ended_ = true;
  terms_.require_kept(world_, *record_.tables().plant, programs_, breakdowns_);
}

}  // namespace hollowmere::simulation
