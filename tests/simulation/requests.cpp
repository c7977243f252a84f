// What the clients ask for.

#include <array>

#include "admission/plant_change.h"
#include "admission/rebalance.h"
#include "format/read.h"
#include "planning/mirror.h"
#include "simulation/clients.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {

// Two ids are hot. The others are mostly recent ones, and so alive.
std::string Clients::some_id() {
  if (ids_.empty() || world_.percent(25)) return fmt::format("hot{}", world_.below(2));
  return ids_[ids_.size() - 1 - world_.below(std::min<std::size_t>(ids_.size(), 25))];
}

std::optional<Revision> Clients::some_condition(const std::string& id) {
  if (!world_.percent(20)) return std::nullopt;
  const ChainPtr status =
      record_.status_at(id, record_.revision() - std::min<Revision>(record_.revision(), world_.below(3)));
  return status ? status->revision : 0;
}

ledger::Put Clients::put(const std::string& id) {
  const ChainPtr known = world_.percent(25) ? record_.status_at(id, record_.revision()) : nullptr;
  const std::uint32_t serial = next_serial();
  ledger::Put put{known ? edited_spec(world_, *known->spec, serial)
                        : std::make_shared<const Spec>(random_spec(world_, cells(), id, serial)),
                  some_condition(id), world_.percent(5)};
  if (timed_ && world_.percent(50)) {
    Spec spec = *put.spec;
    spec.readmit = true;
    put.spec = std::make_shared<const Spec>(std::move(spec));
  }
  if (put.interrupt) breakdowns_.excuse(id);
  return put;
}

ledger::Command Clients::changeover() {
  ledger::Decide decide{.changeover = true};
  const bool large = world_.percent(10);  // enough to be planned in the background
  std::set<std::string> named;
  for (std::uint32_t left = large ? 20 : 2 + world_.below(5); left > 0; --left) {
    const std::string id = some_id();
    if (!named.insert(id).second) continue;
    const bool retires = record_.status_at(id, record_.revision()) && world_.percent(60);
    if (retires) decide.steps.emplace_back(ledger::Retire{id});
    if (!retires || world_.percent(20)) decide.steps.emplace_back(put(id));
  }
  if (world_.percent(15)) decide.if_ledger = record_.revision();
  return {std::move(decide)};
}

Instant Clients::instant_in(Micros delay) {
  const Micros hyperperiod_us = record_.tables().plant->timing().hyperperiod_us;
  const Micros plant_us = ceil_div(world_.now() + delay, hyperperiod_us) * hyperperiod_us;
  return instants_.emplace_back(Instant{plant_us, std::ssize(instants_) + 1});
}

ledger::Command Clients::timed_change() {
  if (!instants_.empty() && world_.percent(15)) return {ledger::Cancel{world_.any_of(instants_).wall_us}};
  ledger::Command command = changeover();
  auto& decide = std::get<ledger::Decide>(command.action);
  if (world_.percent(50)) decide.steps.resize(1);
  decide.at = instants_.empty() || world_.percent(30) ? instant_in(world_.between(500 * kMillisecond, 3 * kSecond))
                                                      : instants_.back();
  return command;
}

ledger::Command Clients::maintenance() {
  const PartIndex part = world_.percent(70) ? node_part(edge_of(world_.below(cells())))
                                            : link_part(world_.below(record_.tables().plant->links().size()));
  if (world_.percent(50)) return {ledger::SetMode{{part}, world_.percent(70) ? Mode::draining : Mode::cordoned}};
  ledger::SetMode open;
  for (PartIndex each = 0; each < record_.tables().plant->part_bound(); ++each) {
    if (record_.tables().health[each].mode != Mode::open) open.parts.push_back(each);
  }
  return {std::move(open)};
}

std::optional<ledger::Command> Clients::plant_change() {
  Layout wanted = record_.tables().plant->layout();
  Link& link = wanted.links[world_.below(wanted.links.size())];
  link.mbps = world_.any_of(std::array{15, 20, 50, 100});
  link.slot_bytes = static_cast<std::int32_t>(format::slot_bytes(link.mbps, link.reservable, wanted.timing.slot_us));
  const auto change = admission::change_plant(record_.tables(), wanted);
  const auto* set = std::get_if<ledger::SetPlant>(&change);
  return set != nullptr ? std::optional(ledger::Command{*set}) : std::nullopt;
}

ledger::Command Clients::rebalance() {
  const ledger::Tables& tables = record_.tables();
  planner::Planner planner = planning::planner_for(tables);
  planning::Progress progress;
  return {ledger::Decide{.plant_version = tables.plant_version,
                         .moves = admission::plan_rebalance(planner, tables, progress)}};
}

controller::Request Clients::random_request() {
  if (timed_ && world_.percent(30))
    return controller::Write{.command = timed_change(), .make_room = world_.percent(20)};
  const std::uint32_t draw = world_.below(100);
  if (draw < 20) return controller::ReadChain{some_id()};
  if (draw < 23) return controller::ReadLedger{};
  if (draw < 24) return controller::ReadDelivery{};
  if (draw < 27) return controller::Write{maintenance()};
  if (draw < 28) {
    if (const auto command = plant_change()) return controller::Write{*command};
  }
  if (draw < 29) return controller::Write{rebalance()};
  if (draw < 36)
    return controller::Write{.command = changeover(), .dry_run = world_.percent(10), .make_room = world_.percent(30)};
  if (draw < 55) {
    const std::string id = some_id();
    return controller::Write{{ledger::Decide{{ledger::Retire{id, some_condition(id)}}}}};
  }
  const std::string id = draw < 80 ? some_id() : ids_.emplace_back(fmt::format("c{}", ids_.size()));
  return controller::Write{.command = {ledger::Decide{{put(id)}}},
                           .dry_run = world_.percent(3),
                           .wait_running = world_.percent(10),
                           .make_room = world_.percent(30)};
}

}  // namespace hollowmere::simulation
