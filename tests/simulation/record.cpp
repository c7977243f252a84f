#include "simulation/record.h"

#include <absl/container/btree_map.h>

#include "analysis/audit.h"
#include "base/codec.h"
#include "controller/log_entry.h"
#include "model/pattern.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

bool retires(const ledger::Command* command, const std::string& id) {
  const auto* decide = command != nullptr ? std::get_if<ledger::Decide>(&command->action) : nullptr;
  return decide != nullptr && std::ranges::any_of(decide->steps, [&](const ledger::Step& step) {
           return std::holds_alternative<ledger::Retire>(step) && ledger::id_of(step) == id;
         });
}

// By resource, period, phase and slot. Grants that agree on all four carry the instance there once.
using Amounts = absl::btree_map<std::tuple<ResourceIndex, std::int32_t, std::int32_t, std::int32_t>, std::int64_t>;

void include(Amounts& most, const Holding& holding, const Timing& timing) {
  Amounts own;
  for (const Grant& grant : instances_of(*holding.grant)) {
    for (const Hop& hop : grant.hops) {
      for (const Run& run : hop.runs) {
        for (std::int32_t slot = run.first; slot < run.first + run.count; ++slot)
          own[{hop.resource, grant.period_us / timing.slot_us, grant.release_us, slot}] += run.amount;
      }
    }
  }
  for (const auto& [key, amount] : own) most[key] = std::max(most[key], amount);
}

}  // namespace

std::vector<Holding> new_holdings(const ledger::Change& change) {
  std::vector<Holding> holdings = change.after->grants;
  std::erase_if(holdings, [&](const Holding& holding) {
    return change.before && std::ranges::count(change.before->grants, holding.id, &Holding::id) > 0;
  });
  return holdings;
}

Record::Record(World& world, const PlantPtr& plant)
    : world_(world),
      ledger_(ledger::genesis(plant, 1)),
      booked_(plant->resource_bound() * plant->timing().slots()),
      drawn_(booked_.size()) {}

void Record::apply(const replica::Entry& entry) {
  if (entry.index <= applied_) return;
  applied_ = entry.index;
  if (entry.data->empty()) return;
  const auto logged = controller::decode_entry(*entry.data);
  // It began after the world did, and only a leader's clock may move it.
  world_.require(logged.plant_us <= world_.now() || world_.counts().contains("fault: clock step"),
                 "plant time has jumped to {}", logged.plant_us);
  ledger_.advance(logged.plant_us, logged.wall_us);
  take_changes(nullptr);
  for (const controller::Batch& batch : logged.batches) {
    for (const ledger::Command& command : batch.commands) {
      if (ledger_.apply(command).again) world_.count("races lost in the log");
      if (const auto* set = std::get_if<ledger::SetHealth>(&command.action); set != nullptr && world_.tracing()) {
        for (const auto& verdict : set->verdicts) {
          world_.trace("  {} is {}", ledger_.plant().part_id(verdict.part), name_of(verdict.condition));
        }
      }
      take_changes(&command);
    }
  }
}

void Record::restore(const ledger::Tables& tables) {
  ledger_ = ledger::Ledger(ledger::decode_tables(ledger::encode_tables(tables)));
  applied_ = replica::kGenesisIndex;
  last_ = revision();
  boundaries_ = {last_};
  statuses_.clear();
  std::ranges::fill(booked_, 0);
  drawn_.assign(drawn_.size(), {});
  loaded_.clear();
  const auto keep = [this](const ChainPtr& status) {
    if (!status) return;
    note(status);
    book(*status, 1);
  };
  std::ranges::for_each(ledger_.tables().retired_chains(), keep);
  ledger_.tables().chains.for_each(keep);
}

void Record::note(const ChainPtr& status) {
  encoded_[status->revision] = encode(*status);
  statuses_[status->id()].push_back(status);
}

void Record::take_changes(const ledger::Command* cause) {
  const Revision first = last_;
  for (const ledger::Change& change : ledger_.take_changes()) {
    const Chain& after = *change.after;
    world_.require(after.revision == ++last_, "revision {} is out of order", after.revision);
    if (change.before) book(*change.before, -1);
    book(after, 1);
    check_transition(change, cause);
    note(change.after);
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
  const auto* decide = cause != nullptr ? std::get_if<ledger::Decide>(&cause->action) : nullptr;
  if (is != nullptr) {
    world_.require(decide != nullptr && decide->at, "{} has a timed change unasked", after.id());
    world_.require(!is->spec || admitted_.insert(serial_of(**is->spec)).second, "a request for {} took effect twice",
                   after.id());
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
  return is_cancelled && change.before->is_waiting();
}

void Record::check_transition(const ledger::Change& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const ChainPtr& before = change.before;
  world_.require(before == status_at(after.id(), after.revision), "{} does not go on from its last status", after.id());
  const bool is_new = !before || before->spec_revision != after.spec_revision;
  const bool comes_back = !is_new && before->state == State::revoked && after.state == State::admitted;
  if (check_timed(change, cause)) {
    world_.count("revisions of timed changes");
  } else if (comes_back && after.spec->readmit) {
    world_.count("chains admitted again by themselves");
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
  const analysis::Audit audit = analysis::audit(ledger_.plant(), {&change.after, 1});
  world_.require(audit.faults.empty(), "revision {} fails its audit: {}", after.revision,
                 fmt::join(audit.faults, "; "));
}

// By the programs' names, and not by the keys that the grants carry.
void Record::load_programs(const Chain& chain, std::int64_t sign) {
  for (const Holding& holding : chain.grants) {
    std::size_t index = 0;
    for (const Hop& hop : holding.grant->hops) {
      if (is_link_resource(hop.resource)) continue;
      const Stage& stage = holding.spec->stages[index++];
      const Node& node = ledger_.plant().nodes()[index_of_resource(hop.resource)];
      auto& programs = loaded_[node.id];
      auto& sizes = programs[stage.program.empty() ? fmt::format("{} {}", chain.id(), index) : stage.program];
      sign > 0 ? sizes.insert(stage.memory_mb) : sizes.erase(sizes.find(stage.memory_mb));
      if (sign < 0 || !node.memory_mb) continue;
      std::int64_t used_mb = 0;
      for (const auto& [name, stated] : programs) used_mb += stated.empty() ? 0 : *stated.rbegin();
      world_.require(used_mb <= *node.memory_mb, "revision {} overbooks the memory of {}", chain.revision, node.id);
    }
  }
}

// The rules of capacity and the reserve in docs/model.md, written out again so that a mistake in the ledger's sums
// cannot hide.
void Record::book(const Chain& chain, std::int64_t sign) {
  const Timing& timing = ledger_.plant().timing();
  Amounts granted;
  std::map<PartIndex, Amounts> wanted;
  for (const Holding& holding : chain.grants) {
    if (holding.grant->covers.empty()) include(granted, holding, timing);
    for (const PartIndex part : holding.grant->covers) include(wanted[part], holding, timing);
  }
  load_programs(chain, sign);
  const auto add = [&](const Amounts::key_type& key, std::int64_t amount, std::optional<PartIndex> failed) {
    const auto [resource, period, release_us, slot] = key;
    for (std::int32_t shift = 0; shift < timing.slots(); shift += period) {
      const std::size_t cell = resource * timing.slots() + (slot + shift) % timing.slots();
      (failed ? drawn_[cell][*failed] : booked_[cell]) += sign * amount;
      if (sign > 0) require_room(cell, chain.revision);
    }
  };
  for (const auto& [key, amount] : granted) add(key, amount, std::nullopt);
  for (const auto& [part, amounts] : wanted) {
    for (const auto& [key, amount] : amounts) {
      if (amount > granted[key]) add(key, amount - granted[key], part);
    }
  }
}

void Record::require_room(std::size_t cell, Revision revision) const {
  const Plant& plant = ledger_.plant();
  const auto resource = static_cast<ResourceIndex>(cell / plant.timing().slots());
  const std::int64_t free = plant.capacity(resource) - booked_[cell];
  if (free < 0) world_.require(false, "revision {} overbooks {}", revision, plant.part_id(part_of(resource)));
  for (const auto& [part, amount] : drawn_[cell]) {
    if (amount <= free) continue;
    world_.require(false, "revision {} overbooks the reserve of {} for a failure of {}", revision,
                   plant.part_id(part_of(resource)), plant.part_id(part));
  }
}

ChainPtr Record::status_at(const std::string& id, Revision revision) const {
  const auto found = statuses_.find(id);
  if (found == statuses_.end()) return nullptr;
  const auto after = std::ranges::upper_bound(found->second, revision, {}, &Chain::revision);
  return after == found->second.begin() ? nullptr : *std::prev(after);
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
