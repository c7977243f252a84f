#include "simulation/record.h"

#include "analysis/audit.h"
#include "base/codec.h"
#include "controller/log_entry.h"
#include "model/graph.h"
#include "model/state_copy.h"
#include "simulation/small_plant.h"
#include "support/recorded_log.h"

namespace hollowmere::simulation {
namespace {

constexpr std::size_t kMostRevisions = 1'000;  // of one chain
constexpr std::size_t kEntriesBetweenReloads = 16;

std::vector<std::uint32_t> serials_in(const ledger::Command* command) {
  std::vector<std::uint32_t> serials;
  if (const auto* request = action_of<ledger::Decide>(command); request != nullptr && request->moves.empty()) {
    for (const ledger::Step& step : request->steps) {
      if (const auto* put = std::get_if<ledger::Put>(&step)) serials.push_back(serial_of(*put->spec));
    }
  }
  return serials;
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

std::vector<Holding> new_holdings(const ledger::StatusChange& change) {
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
  const controller::ProposedEntry& logged = *commands_.at(*entry.data);
  // It began after the world did, and only a leader's clock may move it.
  world_.require(logged.plant_us <= world_.now() || time_was_bent(), "plant time has jumped to {}", logged.plant_us);
  // An entry may be old when it is first applied, so the least lag is the true one.
  if (plant_began_at_ == 0 || plant_now() < logged.plant_us) plant_began_at_ = world_.now() - logged.plant_us;
  const std::uint64_t plant_version = tables().plant_version;
  ledger_.advance(logged.plant_us, logged.wall_us);
  if (reloaded_) reloaded_->advance(logged.plant_us, logged.wall_us);
  take_changes(nullptr, {});
  std::size_t left = 0;
  for (const controller::Batch& batch : logged.batches) left += batch.commands.size();
  for (const controller::Batch& batch : logged.batches) {
    for (const ledger::Command& command : batch.commands) apply(command, --left > 0);
  }
  if (++entries_since_reload_ >= kEntriesBetweenReloads || tables().plant_version != plant_version)
    check_whole_ledger();
}

void Record::check_whole_ledger() {
  const analysis::Audit audit = analysis::audit(ledger_.plant(), tables().sorted_chains(), tables().programs->machines);
  world_.require(audit.faults.empty(), "the ledger fails its audit at revision {}: {}", revision(),
                 fmt::join(audit.faults, "; "));
  world_.require(!reloaded_ || ledger::encode_tables(reloaded_->tables()) == ledger::encode_tables(tables()),
                 "a ledger that was loaded from a snapshot has decided otherwise, by revision {}", revision());
  reloaded_.emplace(ledger::decode_tables(ledger::save_tables(tables())));
  entries_since_reload_ = 0;
  world_.count("whole ledgers audited and loaded again");
}

// As the leader does, it leaves the upkeep of old rooms to the last of an entry's reports.
void Record::apply(const ledger::Command& command, bool more_follow) {
  // The clients put their secret where a message would be.
  const bool is_authorized = !command.author || std::ranges::count(tables().access->tokens, (*command.author)->message,
                                                                   &ledger::Token::sha256) > 0;
  if (const auto* request = action_of<ledger::Decide>(&command); request != nullptr && world_.tracing())
    trace(*request);
  const Revision before = revision();
  const ledger::Outcome outcome = ledger_.apply(command, more_follow);
  if (reloaded_) reloaded_->apply(command, more_follow);
  world_.require(is_authorized || outcome.refusal, "a revoked token has made a change");
  if (!is_authorized) mix_.note(Feature::token);
  if (outcome.again) world_.count("races lost in the log");
  if (std::holds_alternative<ledger::SetPlant>(command.action) && !outcome.refusal) {
    mix_.note(Feature::plant_change);
    for (const Link& link : ledger_.plant().links()) world_.trace("  {} has {} Mbit/s", link.id, link.mbps);
  }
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
      world_.trace("  a round would {} {} of {}, with {} grants", item.revocation ? "revoke" : "mend", item.id,
                   item.generation, item.grants.size());
  }
  const std::vector<std::uint32_t> serials = serials_in(&command);
  // The leader puts a spec of release 0.5.0 again, to give it the copy that it lacks.
  const auto adds_a_copy = [&] {
    const auto* put = std::get_if<ledger::Put>(&action_of<ledger::Decide>(&command)->steps.front());
    const ChainPtr was = put != nullptr && serials.size() == 1 ? status_at(put->spec->id, before) : nullptr;
    return was && put->if_match == was->revision && with_copy(*was->spec) == *put->spec;
  };
  world_.require(revision() == before || serials.empty() || adds_a_copy() ||
                     !std::ranges::all_of(serials, std::bind_front(&Record::was_admitted, this)),
                 "the request for spec {} took effect twice", fmt::join(serials, ", "));
  take_changes(&command, outcome);
}

std::string Record::recorded_as(std::string name) const {
  return encode(testing::RecordedLog::of(std::move(name), genesis_, entries_));
}

void Record::restore(const ledger::Tables& tables) {
  ledger_ = ledger::Ledger(ledger::decode_tables(ledger::encode_tables(tables)));
  reloaded_.reset();
  applied_ = replica::kGenesisIndex;
  last_ = revision();
  boundaries_ = {last_};
  statuses_.clear();
  bookings_.clear();
  ports_.clear();
  const auto keep = [this](const ChainPtr& status) {
    if (!status) return;
    note(status);
    bookings_.book(ledger_.plant(), *status);
    ports_.book(ledger_.plant(), *status);
  };
  std::ranges::for_each(ledger_.tables().retired_chains(), keep);
  ledger_.tables().chains.for_each(keep);
}

void Record::note(const ChainPtr& status) {
  encoded_[status->revision] = encode(*status);
  statuses_[status->id()].push_back({status, world_.now()});
}

std::vector<ledger::ChangePtr> Record::open_changes() const {
  std::vector<ledger::ChangePtr> changes;
  tables().open_changes.for_each([&](const ledger::ChangePtr& change) {
    if (change) changes.push_back(change);
  });
  return changes;
}

void Record::note_features(const ledger::StatusChange& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const auto note_if = [&](bool holds, Feature feature) { holds ? mix_.note(feature, after.id()) : void(); };
  const auto* decide = action_of<ledger::Decide>(cause);
  const bool moves = change.before && change.before->duty && change.before->generation != after.generation;
  mix_.note(after);
  note_if(moves, Feature::move);
  note_if(moves && change.before->spec->source != after.spec->source, Feature::other_camera);
  note_if(after.timed || (change.before && change.before->timed), Feature::timed_change);
  note_if(action_of<ledger::Cancel>(cause) != nullptr, Feature::cancel);
  note_if(action_of<ledger::Commit>(cause) != nullptr, Feature::commit);
  note_if(decide != nullptr && decide->changeover, Feature::changeover);
  note_if(decide != nullptr && !decide->moves.empty() && decide->moves.front().purpose == Purpose::rebalance,
          decide != nullptr && decide->steps.empty() ? Feature::rebalance : Feature::make_room);
  const auto is_drained = [&](PartIndex part) { return is_draining(tables().health[part].mode); };
  for (const Holding& holding : after.grants)
    note_if(any_part(ledger_.plant(), *holding.grant, is_drained), Feature::drain);
}

void Record::trace(const ledger::Decide& request) const {
  std::string text;
  for (const ledger::Step& step : request.steps) {
    const auto* put = std::get_if<ledger::Put>(&step);
    text += put == nullptr ? " retire " + ledger::id_of(step)
                           : fmt::format(" put {} (spec {}{})", put->spec->id, serial_of(*put->spec),
                                         put->interrupt ? ", may interrupt" : "");
  }
  world_.trace("  a client asks to{}{}", text, request.at ? fmt::format(" at {}", request.at->plant_us) : "");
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
  if (const Candidate* own = chain.immediate())
    text += fmt::format(" in change {} ({}, from {})", own->change, name_of(own->state), own->from_us);
  for (const NodeIndex node : chain.unconfirmed) text += " ?" + plant.nodes()[node].id;
  if (chain.protection_missing) text += " unprotected";
  if (chain.duty) text += fmt::format(" duty {} from {}", chain.duty->generation, chain.duty->from_us);
  if (chain.timed) text += fmt::format(" until {}", chain.next().at.plant_us);
  if (chain.trouble) text += ": " + (*chain.trouble)->message;
  for (const PartIndex part : chain.exposed) text += " ~" + plant.part_id(part);
  for (const Stint& stint : chain.stints)
    text += fmt::format(" {}@{}:{}", plant.nodes()[stint.end.device].id, plant.nodes()[stint.host].id, stint.from_us);
  for (const Holding& holding : chain.grants) {
    text += fmt::format("\n{:16}{} of {} {} {}..{} +{}", "", holding.id, holding.generation, name_of(holding.phase),
                        holding.start_us, holding.stop_us, holding.grant->release_us);
    if (holding.is_held) text += " held";
    if (holding.from_us != 0 || holding.until_us != 0)
      text += fmt::format(" term {}..{}", holding.from_us, holding.until_us);
    if (const Checklist& list = holding.checklist; list.untested != 0)
      text += fmt::format(" untested {:x} idle {:x} failed {:x}", list.untested, list.idle, list.failed);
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

void Record::take_changes(const ledger::Command* cause, const ledger::Outcome& outcome) {
  const Revision first = last_;
  cause_ = cause;
  for (const ledger::StatusChange& change : ledger_.take_changes()) {
    const Chain& after = *change.after;
    world_.require(after.revision == ++last_, "revision {} is out of order", after.revision);
    if (world_.tracing()) trace(after);
    if (statuses_[after.id()].size() > kMostRevisions)
      throw Violation(fmt::format("{} never comes to rest", after.id()));
    if (change.before) bookings_.release(ledger_.plant(), *change.before);
    bookings_.book(ledger_.plant(), after);
    ports_.book(ledger_.plant(), after);
    check_transition(change, cause);
    note(change.after);
    note_features(change, cause);
    for (const auto& observer : on_revision) observer(change);
  }
  if (std::exchange(plant_version_, tables().plant_version) != plant_version_)
    ports_.require_room(ledger_.plant(), revision());
  world_.count("revisions checked", revision() - first);
  boundaries_.insert(revision());
  for (const auto& observer : on_applied) observer(cause, outcome);
}

void Record::check_transition(const ledger::StatusChange& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const ChainPtr& before = change.before;
  world_.require(before == status_at(after.id(), after.revision), "{} does not go on from its last status", after.id());
  bool is_new = false;
  for (const SpecPtr& spec : {after.spec, after.timed ? after.next().spec.value_or(after.spec) : after.spec}) {
    if (!admitted_.insert(serial_of(*spec)).second) continue;
    world_.require(std::ranges::count(serials_in(cause), serial_of(*spec)) > 0,
                   "{} has a spec that nobody has asked for", after.id());
    is_new = true;
  }
  if (is_new)
    world_.count(!before || before->over()      ? "admissions"
                 : new_holdings(change).empty() ? "edits that kept their grants"
                                                : "moves");
  if (before && before->state != after.state) {
    if (before->state == State::revoked && !after.over() && after.spec == before->committed().spec) {
      world_.require(after.spec->readmit, "{} came back without a request", after.id());
      world_.count("chains admitted again by themselves");
    }
    const auto keeps_budget = [&](const Holding& holding) {
      return holding.phase != Phase::draining && holding.spec == after.committed().spec;
    };
    world_.require(after.state != State::revoked || (after.trouble && std::ranges::none_of(after.grants, keeps_budget)),
                   "{} was revoked without a reason, or keeps its budget", after.id());
    if (after.state != State::running && after.state != State::admitted)
      world_.count(fmt::format("chains {}", name_of(after.state)));
  }
  if (is_new || !new_holdings(change).empty()) check_new_grants(change, cause);
}

void Record::check_new_grants(const ledger::StatusChange& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const bool is_repair = action_of<ledger::Repair>(cause) != nullptr;
  if (is_repair) world_.count("grants from repairs and drains");
  for (const Holding& holding : new_holdings(change)) {
    if (holding.purpose < Purpose::heal) continue;
    world_.count(holding.purpose == Purpose::heal ? "moves that healed a chain" : "moves that yielded to a worn chain");
    if (is_repair) continue;
    world_.require(change.before->change_id() == 0, "{} is healed while its spec is changing", after.id());
    world_.require(holding.purpose == Purpose::yield || !change.before->home.empty(), "{} is healed of nothing",
                   after.id());
  }
  for (const Holding& holding : new_holdings(change)) {
    if (!holding.grant->attached) continue;
    for (const NodeIndex node : agents_on(ledger_.plant(), *holding.grant)) {
      if (ledger_.occupancy().agent_loads().use_at(node, tables().programs->machines).share > 0.75)
        world_.count("grants on agents that are nearly full");
    }
  }
  const analysis::Audit audit = analysis::audit(ledger_.plant(), {&change.after, 1}, tables().programs->machines);
  world_.require(audit.faults.empty(), "revision {} fails its audit: {}", after.revision,
                 fmt::join(audit.faults, "; "));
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
  const bool is_true = truth != encoded_.end() && encode(status) == truth->second;
  if (!is_true && world_.tracing()) trace(status);
  world_.require(is_true, "replicas disagree: {} has a status of {} at revision {} that is not the history's", where,
                 status.id(), status.revision);
}

}  // namespace hollowmere::simulation
