#include "simulation/record.h"

#include <absl/container/btree_map.h>

#include "analysis/audit.h"
#include "base/codec.h"
#include "controller/log_entry.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

bool retires(const ledger::Command* command, const std::string& id) {
  const auto* decide = command != nullptr ? std::get_if<ledger::Decide>(&command->action) : nullptr;
  return decide != nullptr && std::ranges::any_of(decide->steps, [&](const ledger::Step& step) {
           return std::holds_alternative<ledger::Retire>(step) && ledger::id_of(step) == id;
         });
}

}  // namespace

Record::Record(World& world, const PlantPtr& plant)
    : world_(world), ledger_(ledger::genesis(plant, 1)), booked_(plant->resource_bound() * plant->timing().slots()) {}

void Record::apply(const replica::Entry& entry) {
  if (entry.index <= applied_) return;
  applied_ = entry.index;
  if (entry.data->empty()) return;
  const auto logged = controller::decode_entry(*entry.data);
  ledger_.advance(logged.plant_us);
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

void Record::check_transition(const ledger::Change& change, const ledger::Command* cause) {
  const Chain& after = *change.after;
  const ChainPtr& before = change.before;
  world_.require(before == status_at(after.id(), after.revision), "{} does not go on from its last status", after.id());
  const bool is_new = !before || before->spec_revision != after.spec_revision;
  if (is_new) {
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
  const bool has_new_grant = std::ranges::any_of(after.grants, [&](const Holding& holding) {
    return !before || std::ranges::find(before->grants, holding.id, &Holding::id) == before->grants.end();
  });
  if (!has_new_grant && !is_new) return;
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

// The capacity rule of docs/model.md, written out again so that a mistake in the ledger's sums cannot hide.
void Record::book(const Chain& chain, std::int64_t sign) {
  const Timing& timing = ledger_.plant().timing();
  // By resource, period, phase and slot. Grants that agree on all four carry the instance there once.
  using Amounts = absl::btree_map<std::tuple<ResourceIndex, std::int32_t, std::int32_t, std::int32_t>, std::int64_t>;
  Amounts most;
  for (const Holding& holding : chain.grants) {
    Amounts own;
    for (const Hop& hop : holding.grant->hops) {
      for (const Run& run : hop.runs) {
        for (std::int32_t slot = run.first; slot < run.first + run.count; ++slot)
          own[{hop.resource, holding.spec->period_us / timing.slot_us, holding.grant->release_us, slot}] += run.amount;
      }
    }
    for (const auto& [key, amount] : own) most[key] = std::max(most[key], amount);
  }
  load_programs(chain, sign);
  for (const auto& [key, amount] : most) {
    const auto [resource, period, release_us, slot] = key;
    for (std::int32_t shift = 0; shift < timing.slots(); shift += period) {
      std::int64_t& sum = booked_[resource * timing.slots() + (slot + shift) % timing.slots()];
      sum += sign * amount;
      world_.require(sign < 0 || sum <= ledger_.plant().capacity(resource), "revision {} overbooks {}", chain.revision,
                     ledger_.plant().part_id(part_of(resource)));
    }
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
