#include "simulation/record.h"

#include "analysis/audit.h"
#include "base/codec.h"
#include "controller/log_entry.h"
#include "model/graph.h"
#include "simulation/small_plant.h"
#include "support/recorded_log.h"

namespace hollowmere::simulation {
namespace {

constexpr std::size_t kMostRevisions = 1'000;  // of one chain

bool retires(const ledger::Command* command, const std::string& id) {
  const auto* decide = command != nullptr ? std::get_if<ledger::Decide>(&command->action) : nullptr;
  return decide != nullptr && std::ranges::any_of(decide->steps, [&](const ledger::Step& step) {
           return std::holds_alternative<ledger::Retire>(step) && ledger::id_of(step) == id;
         });
}

Revision undone_by(const ledger::Command* command) {
  const auto* decide = command != nullptr ? std::get_if<ledger::Decide>(&command->action) : nullptr;
  return decide != nullptr ? decide->undoes : 0;
}

// Such as " s0(cam0 cam1)/1@edge2 plc0(s0)", for a stage that needs one input and is bound to a node.
std::string shape_of(const Plant& plant, const Spec& spec) {
  const auto name = [&](Message message) {
    return is_from_source(message) ? plant.nodes()[source_of(message)].id : fmt::format("s{}", stage_of(message));
  };
  std::string text;
  for (std::size_t index = 0; index < spec.stages.size(); ++index) {
    const Stage& stage = spec.stages[index];
    std::vector<std::string> inputs;
    for (const Message input : inputs_of(spec, index)) inputs.push_back(name(input));
    text += fmt::format(" s{}({})", index, fmt::join(inputs, " "));
    if (stage.min_inputs > 0) text += fmt::format("/{}", stage.min_inputs);
    for (const NodeIndex node : stage.on) text += "@" + plant.nodes()[node].id;
  }
  for (const Sink& sink : sinks_of(spec)) text += fmt::format(" {}({})", plant.nodes()[sink.node].id, name(sink.from));
  return text;
}

}  // namespace

std::vector<Holding> new_holdings(const ledger::Change& change) {
  std::vector<Holding> holdings = change.after->grants;
  std::erase_if(holdings, [&](const Holding& holding) {
    return change.before && std::ranges::count(change.before->grants, holding.id, &Holding::id) > 0;
  });
  return holdings;
}

Record::Record(World& world, Mix& mix, const PlantPtr& plant)
    : world_(world), mix_(mix), ledger_(ledger::genesis(plant, 1)) {}

void Record::apply(const replica::Entry& entry) {
  if (entry.index <= applied_) return;
  applied_ = entry.index;
  if (entry.data->empty()) return;
  entries_.push_back(*entry.data);
  const auto logged = controller::decode_entry(*entry.data);
  // It began after the world did, and only a leader's clock may move it.
  world_.require(logged.plant_us <= world_.now() || time_was_bent(), "plant time has jumped to {}", logged.plant_us);
  // An entry may be old when it is first applied, so the least lag is the true one.
  if (plant_began_at_ == 0 || plant_now() < logged.plant_us) plant_began_at_ = world_.now() - logged.plant_us;
  ledger_.advance(logged.plant_us, logged.wall_us);
  take_changes(nullptr);
  for (const controller::Batch& batch : logged.batches) {
    for (const ledger::Command& command : batch.commands) apply(command);
  }
}

void Record::apply(const ledger::Command& command) {
  // The clients put their secret where a message would be.
  const bool is_authorized = !command.author || std::ranges::count(tables().access->tokens, (*command.author)->message,
                                                                   &ledger::Token::sha256) > 0;
  const Revision before = revision();
  const ledger::Outcome outcome = ledger_.apply(command);
  world_.require(is_authorized || outcome.refusal, "a revoked token has made a change");
  if (!is_authorized) mix_.note(Feature::token);
  if (outcome.again) world_.count("races lost in the log");
  if (std::holds_alternative<ledger::SetPlant>(command.action) && !outcome.refusal) mix_.note(Feature::plant_change);
  if (const auto* set = std::get_if<ledger::SetHealth>(&command.action); set != nullptr && world_.tracing()) {
    for (const auto& verdict : set->verdicts)
      world_.trace("  {} is {}", ledger_.plant().part_id(verdict.part), name_of(verdict.condition));
    for (const AttachedProgram& program : set->programs) {
      world_.trace("  {} {} on {} is {}, with {} processes", name_of(program.role), program.name,
                   ledger_.plant().nodes()[program.node].id, name_of(program.condition), program.processes);
    }
  }
  if (const auto* set = std::get_if<ledger::SetMode>(&command.action); set != nullptr && !outcome.refusal) {
    for (const PartIndex part : set->parts)
      world_.trace("  {} is {}", ledger_.plant().part_id(part), name_of(set->mode));
  }
  if (const auto* repair = std::get_if<ledger::Repair>(&command.action); repair != nullptr && world_.tracing()) {
    for (const ledger::Repair::Item& item : repair->items)
      world_.trace("  a round would {} {}", item.revocation ? "revoke" : "mend", item.id);
  }
  take_changes(&command);
  if (const auto* request = std::get_if<ledger::Decide>(&command.action);
      request != nullptr && request->undoes == 0 && !outcome.refusal && !outcome.again && revision() != before)
    on_accepted(*request);
  on_command(command);
}

std::string Record::recorded_as(std::string name) const {
  return encode(testing::RecordedLog::of(std::move(name), genesis_, entries_));
}

void Record::restore(const ledger::Tables& tables) {
  ledger_ = ledger::Ledger(ledger::decode_tables(ledger::encode_tables(tables)));
  applied_ = replica::kGenesisIndex;
  last_ = revision();
  boundaries_ = {last_};
  last_failed_trial_ = last_;
  for (const ledger::WayBackPtr& way : tables.ways_back) {
    for (const ledger::WayBack::Member& member : way->members) {
      ChainPtr status = status_before_changeover(member.id, way->revision);
      before_restores_[{way->revision, member.id}] = std::move(status);
    }
  }
  statuses_.clear();
  bookings_.clear();
  const auto keep = [this](const ChainPtr& status) {
    if (!status) return;
    note(status);
    bookings_.book(ledger_.plant(), *status);
  };
  std::ranges::for_each(ledger_.tables().retired_chains(), keep);
  ledger_.tables().chains.for_each(keep);
}

void Record::note(const ChainPtr& status) {
  encoded_[status->revision] = encode(*status);
  statuses_[status->id()].push_back({status, world_.now()});
  if (status->state == State::retired) in_force_.erase(status->id());
  if (status->state != State::retired && !status->is_waiting() && !status->over())
    in_force_[status->id()] = status->spec;
}

SpecPtr Record::spec_in_force(const std::string& id) const {
  const auto found = in_force_.find(id);
  return found == in_force_.end() ? nullptr : found->second;
}

void Record::note_features(const ledger::Change& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const auto note_if = [&](bool holds, Feature feature) { holds ? mix_.note(feature, after.id()) : void(); };
  const auto* decide = cause != nullptr ? std::get_if<ledger::Decide>(&cause->action) : nullptr;
  const bool moves = change.before && change.before->duty && change.before->generation != after.generation;
  mix_.note(after);
  note_if(moves, Feature::move);
  note_if(moves && change.before->spec->source != after.spec->source, Feature::other_camera);
  note_if(after.timed || (change.before && change.before->timed), Feature::timed_change);
  note_if(cause != nullptr && std::holds_alternative<ledger::Cancel>(cause->action), Feature::cancel);
  note_if(decide != nullptr && decide->changeover, Feature::changeover);
  note_if(decide != nullptr && !decide->moves.empty() && decide->moves.front().purpose == Purpose::rebalance,
          decide != nullptr && decide->steps.empty() ? Feature::rebalance : Feature::make_room);
  const auto is_drained = [&](PartIndex part) { return tables().health[part].mode == Mode::draining; };
  for (const Holding& holding : after.grants)
    note_if(any_part(ledger_.plant(), *holding.grant, is_drained), Feature::drain);
}

void Record::trace(const Chain& chain) const {
  const Plant& plant = ledger_.plant();
  const Spec& spec = *chain.spec;
  std::string text = fmt::format("spec {} ({}/{}{}{}{}{})", serial_of(spec), spec.period_us, spec.deadline_us,
                                 spec.attached ? " attached" : "", spec.standby ? " standby" : "",
                                 spec.protection != Protection::none ? fmt::format(" gap {}", chain.gap_us) : "",
                                 startup_of(spec) > 0 ? fmt::format(" loads {}", startup_of(spec)) : "");
  if (!is_line(spec)) text += " graph" + shape_of(plant, spec);
  for (const NodeIndex node : chain.without) text += " -" + plant.nodes()[node].id;
  if (chain.handover_us) text += fmt::format(" hands over at {}", *chain.handover_us);
  if (chain.protection_missing) text += " unprotected";
  if (chain.duty) text += fmt::format(" duty {} from {}", chain.duty->generation, chain.duty->from_us);
  if (chain.timed) text += fmt::format(" until {}", chain.next().at.plant_us);
  if (chain.trouble) text += ": " + (*chain.trouble)->message;
  for (const PartIndex part : chain.exposed) text += " ~" + plant.part_id(part);
  for (const Holding& holding : chain.grants) {
    text += fmt::format("\n{:16}{} of {} {} {}..{} +{}", "", holding.id, holding.generation, name_of(holding.phase),
                        holding.start_us, holding.stop_us, holding.grant->release_us);
    for (const PartIndex part : holding.grant->covers) text += " !" + plant.part_id(part);
    for (const NodeIndex node : holding.grant->without) text += " -" + plant.nodes()[node].id;
    for (const WalkedHop& job : jobs_of(*holding.grant)) {
      text += fmt::format(" [s{} {}@{} {}+{}{}]", job.stage(), holding.spec->stages[job.stage()].program,
                          plant.part_id(part_of(job.resource)), job.runs().front().first, job.runs().front().count,
                          job.hop->seats > 1 ? fmt::format(" {} seats", job.hop->seats) : "");
    }
    any_part(plant, *holding.grant, [&](PartIndex part) { return text += " " + plant.part_id(part), false; });
  }
  world_.trace("  revision {} at {}: {} {} {}", chain.revision, chain.changed_us, chain.id(), name_of(chain.state),
               text);
}

void Record::take_changes(const ledger::Command* cause) {
  const Revision first = last_;
  cause_ = cause;
  for (const ledger::Change& change : ledger_.take_changes()) {
    const Chain& after = *change.after;
    world_.require(after.revision == ++last_, "revision {} is out of order", after.revision);
    if (world_.tracing()) trace(after);
    if (statuses_[after.id()].size() > kMostRevisions)
      throw Violation(fmt::format("{} never comes to rest", after.id()));
    if (change.before) bookings_.release(ledger_.plant(), *change.before);
    bookings_.book(ledger_.plant(), after);
    check_transition(change, cause);
    if (cause != nullptr && change.before && change.before->handover_us && !after.handover_us &&
        (after.failed_change || after.state == State::revoked ||
         std::holds_alternative<ledger::FailTrial>(cause->action)))
      last_failed_trial_ = after.revision;
    note(change.after);
    note_features(change, cause);
    for (const auto& observer : on_change) observer(change);
  }
  world_.count("revisions checked", revision() - first);
  boundaries_.insert(revision());
}

// True if a timed change accounts for the revision. Its spec counts as admitted from when it is set.
bool Record::check_timed(const ledger::Change& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const Timed* was = change.before && change.before->timed ? &change.before->next() : nullptr;
  const Timed* is = after.timed ? &after.next() : nullptr;
  world_.require(is == nullptr || after.changed_us < is->at.plant_us, "{} has missed its time", after.id());
  if (was == is) return false;
  if (was != nullptr && after.is_waiting() && change.before->state == State::revoked && was->spec == is->spec) {
    world_.count("timed changes that outlived a revocation");
    return true;
  }
  if (cause != nullptr && std::holds_alternative<ledger::Retime>(cause->action) && was != nullptr && is != nullptr) {
    world_.require(is->spec == was->spec && is->at.wall_us == was->at.wall_us && is->at.plant_us < was->at.plant_us &&
                       after.spec == change.before->spec && after.state == change.before->state,
                   "{} has changed by more than its plant time", after.id());
    return true;
  }
  const auto* decide = cause != nullptr ? std::get_if<ledger::Decide>(&cause->action) : nullptr;
  if (is != nullptr) {
    world_.require(decide != nullptr && decide->at, "{} has a timed change unasked", after.id());
    if (decide->undoes != 0) {
      const ChainPtr then = status_before_changeover(after.id(), decide->undoes);
      const auto serial = [](const Timed& one) {
        return one.spec ? std::optional(serial_of(**one.spec)) : std::nullopt;
      };
      world_.require(was == nullptr && then && then->timed && serial(then->next()) == serial(*is) &&
                         then->next().at.wall_us == is->at.wall_us && then->next().changeover == is->changeover,
                     "{} had no such timed change before revision {}", after.id(), decide->undoes);
      world_.count("timed changes that an undo set again");
    } else if (was != nullptr && was->spec && was->generation == is->generation) {
      world_.require(is->spec == was->spec && is->at.wall_us == was->at.wall_us &&
                         is->at.plant_us == was->at.plant_us && decide->at->wall_us == is->at.wall_us &&
                         decide->steps.size() > 1 && is->changeover < was->changeover,
                     "{} has done more than join another changeover", after.id());
      world_.count("timed changes that joined another changeover");
    } else {
      world_.require(!is->spec || admitted_.insert(serial_of(**is->spec)).second, "a request for {} took effect twice",
                     after.id());
    }
    world_.require(after.is_waiting() || (after.spec == change.before->spec && after.state == change.before->state),
                   "{} has changed before its time", after.id());
    return true;
  }
  if (cause == nullptr) {
    world_.require(after.changed_us >= was->at.plant_us &&
                       (was->spec ? after.spec == *was->spec && !after.over() : after.state == State::retired),
                   "{} has not switched as it was set to", after.id());
    world_.count("timed changes made");
    return true;
  }
  const bool is_cancelled = std::holds_alternative<ledger::Cancel>(cause->action);
  world_.require(is_cancelled || decide != nullptr, "{} has lost its timed change unasked", after.id());
  world_.require(!is_cancelled || after.state != State::retired || !spec_in_force(after.id()),
                 "{} is retired by a cancel", after.id());
  return is_cancelled && change.before->is_waiting();
}

// It goes back to what it was before that changeover, and only since a trial has failed.
void Record::check_undo(const ledger::Change& change, Revision undone, const ledger::Command& cause) {
  const Chain& after = *change.after;
  const auto& steps = std::get<ledger::Decide>(cause.action).steps;
  world_.require(last_failed_trial_ > undone, "the changeover of {} is undone, though no trial has failed", after.id());
  // One with moves only makes room, and puts nothing back yet.
  if (const auto& moves = std::get<ledger::Decide>(cause.action).moves; !moves.empty()) {
    const ChainPtr& before = change.before;
    world_.require(std::ranges::count(moves, after.id(), &ledger::Move::id) > 0 && before && !before->over() &&
                       !after.over() && after.spec_revision == before->spec_revision &&
                       after.generation == before->generation,
                   "{} is changed by an undo that only makes room", after.id());
    return world_.count("chains that made room for an undo");
  }
  const ChainPtr then = status_before_changeover(after.id(), undone);
  const bool is_interrupted = std::ranges::count(steps, after.id(), ledger::id_of) > 1;
  const bool was_in_force = then && !then->over() && !then->is_waiting();
  // The spec that had the frames comes back first.
  const bool is_earlier = was_in_force && then->earlier && *after.spec == **then->earlier;
  if (is_earlier) world_.count("specs that an undo put back before a waiting one");
  world_.require(after.state == State::retired ? is_interrupted || !was_in_force
                                               : is_earlier || (was_in_force && *after.spec == *then->spec),
                 "{} is not put back as it was before revision {}", after.id(), undone);
  world_.count("chains that an undo put back");
}

void Record::check_transition(const ledger::Change& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const ChainPtr& before = change.before;
  world_.require(before == status_at(after.id(), after.revision), "{} does not go on from its last status", after.id());
  const bool is_new = !before || before->spec_revision != after.spec_revision;
  const bool comes_back = !is_new && before->state == State::revoked && after.state == State::admitted;
  if (check_timed(change, cause)) {
    world_.count("revisions of timed changes");
  } else if (const Revision undone = undone_by(cause); undone != 0) {
    check_undo(change, undone, *cause);
  } else if (comes_back && after.spec->readmit) {
    world_.count("chains admitted again by themselves");
  } else if (before && before->is_waiting() && before->next().revoked == after.spec) {
    world_.require(after.spec->readmit || after.state == State::revoked, "{} came back without a request", after.id());
    world_.count("waiting chains that went back to the spec that they had lost");
  } else if (is_new && after.failed_change && after.failed_change != before->failed_change) {
    world_.require(before->duty && after.generation == before->duty->generation,
                   "{} has gone back to a spec that did not run", after.id());
    world_.count("changes that were taken back");
  } else if (is_new) {
    world_.require(admitted_.insert(serial_of(*after.spec)).second, "a request for {} took effect twice", after.id());
    const bool edited = after.generation != after.spec_revision;
    world_.require(!edited || !before->over(), "{} came back with no new grant", after.id());
    world_.count(edited ? "edits that kept their grants" : before && !before->over() ? "moves" : "admissions");
  } else if (before->state != after.state) {
    world_.require(!before->over() || after.state == State::retired, "{} came back without a request", after.id());
    world_.require(after.state != State::retired || retires(cause, after.id()), "{} was retired unasked", after.id());
    world_.require(after.state != State::revoked || (after.trouble && after.grants.empty()),
                   "{} was revoked without a reason, or keeps its budget", after.id());
    if (after.state != State::running && after.state != State::admitted)
      world_.count(fmt::format("chains {}", name_of(after.state)));
  }
  if (new_holdings(change).empty() && !is_new) return;
  if (!is_new) world_.count("grants from repairs and drains");
  for (const Holding& holding : after.grants) {
    if (!before || holding.purpose < Purpose::heal || std::ranges::count(before->grants, holding.id, &Holding::id) > 0)
      continue;
    world_.count(holding.purpose == Purpose::heal ? "moves that healed a chain" : "moves that yielded to a worn chain");
    if (cause != nullptr && std::holds_alternative<ledger::Repair>(cause->action)) continue;
    world_.require(!before->timed && !before->handover_us, "{} is healed while its spec is changing", after.id());
    world_.require(holding.purpose == Purpose::yield || !before->home.empty(), "{} is healed of nothing", after.id());
  }
  const analysis::Audit audit = analysis::audit(ledger_.plant(), {&change.after, 1});
  world_.require(audit.faults.empty(), "revision {} fails its audit: {}", after.revision,
                 fmt::join(audit.faults, "; "));
}

ChainPtr Record::status_before_changeover(const std::string& id, Revision changeover) const {
  const auto kept = before_restores_.find({changeover, id});
  return kept != before_restores_.end() ? kept->second : status_at(id, changeover - 1);
}

ChainPtr Record::status_at(const std::string& id, Revision revision) const {
  const auto found = statuses_.find(id);
  if (found == statuses_.end()) return nullptr;
  const auto after = std::ranges::upper_bound(found->second, revision, {},
                                              [](const Status& status) { return status.chain->revision; });
  return after == found->second.begin() ? nullptr : std::prev(after)->chain;
}

std::vector<ChainPtr> Record::statuses_at(Revision revision) const {
  std::vector<ChainPtr> statuses;
  for (const auto& [id, all] : statuses_) {
    if (ChainPtr status = status_at(id, revision)) statuses.push_back(std::move(status));
  }
  return statuses;
}

void Record::require_true(const Chain& status, std::string_view where) const {
  const auto truth = encoded_.find(status.revision);
  world_.require(truth != encoded_.end() && encode(status) == truth->second,
                 "replicas disagree: {} has a status of {} at revision {} that is not the history's", where,
                 status.id(), status.revision);
}

}  // namespace hollowmere::simulation
