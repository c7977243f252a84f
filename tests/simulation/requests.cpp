// What the clients ask for.

#include <array>
#include <span>

#include "admission/plant_change.h"
#include "format/read.h"
#include "healing/rebalance.h"
#include "job_pool/mirror.h"
#include "simulation/clients.h"
#include "simulation/conveyors.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {

namespace {

constexpr Micros kDistant = 3'600 * kSecond;
constexpr std::string_view kTokenName = "ci";

}  // namespace

Spec Clients::with_extras(Spec spec) const {
  if (mix_.state_seed) spec = with_states(*record_.tables().plant, std::move(spec), *mix_.state_seed);
  return mix_.trigger_seed ? with_trigger(std::move(spec), *mix_.trigger_seed) : spec;
}

Spec Clients::random_spec(std::string id) {
  return with_extras(simulation::random_spec(world_, mix_, cells(), std::move(id), next_serial()));
}

SpecPtr Clients::edited_spec(const Spec& spec) {
  const World::Aside aside(world_);
  return std::make_shared<const Spec>(
      with_extras(*simulation::edited_spec(world_, mix_, cells(), spec, next_serial())));
}

// It is named after its request, so an id more or less leaves the later ones as they were.
std::string Clients::new_id() {
  const std::string first = fmt::format("c{}", requests_);
  std::string id = first;
  for (char letter = 'b'; std::ranges::count(ids_, id) > 0; ++letter) id = first + letter;
  return ids_.emplace_back(std::move(id));
}

// Two ids are hot. The others are mostly recent ones, and so alive.
std::string Clients::some_id() {
  const World::Aside aside(world_);
  // A scene keeps its steady chains to itself.
  if (const std::vector<ChainPtr> chains = record_.tables().sorted_chains();
      world_.percent(50) && mix_.has_any(kShapes) && !chains.empty())
    return world_.any_by_name(chains, &Chain::id)->id();
  if (world_.percent(25) || ids_.empty()) return fmt::format("hot{}", world_.below(2));
  return world_.any_by_name(std::span(ids_).last(std::min<std::size_t>(ids_.size(), 25)));
}

std::optional<Revision> Clients::some_condition(const std::string& id) {
  if (!world_.percent(20)) return std::nullopt;
  const ChainPtr status =
      record_.status_at(id, record_.revision() - std::min<Revision>(record_.revision(), world_.below(3)));
  return status ? status->revision : 0;
}

ledger::Put Clients::put(const std::string& id) {
  const World::Aside aside(world_);
  const ChainPtr known = world_.percent(65) ? record_.status_at(id, record_.revision()) : nullptr;
  ledger::Put put{known ? edited_spec(*known->spec) : std::make_shared<const Spec>(random_spec(id)), some_condition(id),
                  mix_.percent(Feature::interrupt, 15)};
  if (put.interrupt) outages_.allow_gap(*put.spec);
  return put;
}

ledger::Command Clients::changeover() {
  ledger::Decide decide{.changeover = true};
  const bool large = world_.percent(10);  // enough to be planned in the background
  std::set<std::string> named;
  for (std::uint32_t left = large ? 20 : 2 + world_.below(5); left > 0; --left) {
    const World::Aside aside(world_);
    const std::string id = some_id();
    if (!named.insert(id).second) continue;
    const bool retires = world_.percent(60) && record_.status_at(id, record_.revision());
    if (retires) decide.steps.emplace_back(ledger::Retire{id});
    if (retires && mix_.percent(Feature::successor, 50)) {
      Spec successor = *edited_spec(*record_.status_at(id, record_.revision())->spec);
      successor.id = *named.insert(new_id()).first;
      decide.steps.emplace_back(ledger::Put{std::make_shared<const Spec>(std::move(successor))});
      mix_.note(Feature::successor, id);
      continue;
    }
    if (!retires || world_.percent(20)) decide.steps.emplace_back(put(id));
    if (const auto* again = std::get_if<ledger::Put>(&decide.steps.back()); retires && again != nullptr)
      outages_.allow_gap(*again->spec);
  }
  if (world_.percent(15)) decide.if_ledger = record_.revision();
  return {std::move(decide)};
}

Instant Clients::instant_in(Micros delay) {
  const Micros hyperperiod_us = record_.tables().plant->timing().hyperperiod_us;
  const Micros plant_us = ceil_div(record_.plant_now() + delay, hyperperiod_us) * hyperperiod_us;
  return instants_.emplace_back(Instant{plant_us, std::ssize(instants_) + 1});
}

ledger::Command Clients::timed_change() {
  if (!instants_.empty() && mix_.percent(Feature::cancel, 20))
    return {ledger::Cancel{(world_.percent(60) ? instants_.back() : world_.any_of(instants_)).wall_us}};
  ledger::Command command = world_.percent(30) ? changeover() : ledger::Command{ledger::Decide{{put(some_id())}, true}};
  auto& decide = std::get<ledger::Decide>(command.action);
  const Micros delay = mix_.percent(Feature::cancel, 20) ? kDistant : world_.between(800 * kMillisecond, 3 * kSecond);
  decide.at = instants_.empty() || world_.percent(50) ? instant_in(delay) : instants_.back();
  return command;
}

// An operator cancels or commits it, or corrects it by sending all of its chains again.
std::optional<ledger::Command> Clients::word_on_open_change() {
  const std::vector<ledger::ChangePtr> changes = record_.open_changes();
  const World::Aside aside(world_);
  if (changes.empty()) return std::nullopt;
  const auto first_chain = [](const ledger::ChangePtr& one) { return one->chains.empty() ? "" : one->chains.front(); };
  const ledger::Change& change = *world_.any_by_name(changes, first_chain);
  if (mix_.percent(Feature::commit, change.state == ChangeState::trial ? 30 : 2)) return {{ledger::Commit{change.id}}};
  if (mix_.percent(Feature::cancel, 8)) return {{ledger::Cancel{.change = change.id}}};
  if (!mix_.has_any(kShapes) || !mix_.percent(Feature::changeover, 4)) return std::nullopt;
  ledger::Decide decide{.changeover = true, .at = change.state < ChangeState::trial ? change.at : std::nullopt};
  for (const std::string& id : change.chains)
    decide.steps.push_back(world_.percent(20) ? ledger::Step(ledger::Retire{id}) : put(id));
  return {{std::move(decide)}};
}

void Clients::cancel_distant_changes() {
  for (const Instant& instant : instants_) {
    if (instant.plant_us >= kDistant) ask({ledger::Cancel{instant.wall_us}});
  }
}

// The name is used again and again, each time with a new secret.
ledger::Command Clients::token_change() {
  if (!record_.tables().access->tokens.empty()) return {ledger::RevokeToken{std::string(kTokenName)}};
  tokens_.push_back({std::string(kTokenName), fmt::format("{:064x}", tokens_.size()), ledger::Role::write});
  return {ledger::CreateToken{tokens_.back()}};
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

namespace {

// Beside the link's switch. It needs no agent of its own, since it lives in the switch's or has a host.
void add_spare_device(Layout& layout, const Link& cable) {
  const NodeIndex on = layout.nodes[cable.a].kind == NodeKind::network_switch ? cable.a : cable.b;
  const bool would_count_as_a_cell = (layout.nodes.size() + 1) % kNodesInCell == 0;
  if (layout.nodes[on].kind != NodeKind::network_switch || would_count_as_a_cell) return;
  Node device{fmt::format("spare{}", layout.nodes.size())};
  if (layout.nodes[on].passive)
    device.hosts.emplace_back(std::ranges::find(layout.nodes, NodeKind::edge, &Node::kind) - layout.nodes.begin());
  layout.links.push_back(
      {device.id, on, NodeIndex(layout.nodes.size()), cable.mbps, cable.reservable, cable.slot_bytes});
  layout.nodes.push_back(std::move(device));
}

}  // namespace

std::optional<ledger::Command> Clients::plant_change() {
  Layout wanted = record_.tables().plant->layout();
  Link& link = wanted.links[world_.below(wanted.links.size())];
  link.mbps = world_.any_of(std::array{15, 20, 50, 100});
  link.slot_bytes = static_cast<std::int32_t>(format::slot_bytes(link.mbps, link.reservable, wanted.timing.slot_us));
  if (wanted == record_.tables().plant->layout()) add_spare_device(wanted, link);
  const auto change = admission::change_plant(record_.tables(), wanted);
  const auto* set = std::get_if<ledger::SetPlant>(&change);
  return set != nullptr ? std::optional(ledger::Command{*set}) : std::nullopt;
}

ledger::Command Clients::rebalance() {
  const ledger::Tables& tables = record_.tables();
  planner::Planner planner = job_pool::planner_for(tables);
  job_pool::Progress progress;
  return {ledger::Decide{.plant_version = tables.plant_version,
                         .moves = healing::plan_rebalance(planner, tables, progress)}};
}

std::optional<ledger::Command> Clients::rare_command() {
  if (auto command = word_on_open_change()) return command;
  if (mix_.percent(Feature::drain, 6)) return maintenance();
  if (mix_.percent(Feature::token, 6)) return token_change();
  if (mix_.percent(Feature::rebalance, 3)) return rebalance();
  return mix_.percent(Feature::plant_change, 2) ? plant_change() : std::nullopt;
}

controller::Request Clients::random_request() {
  const World::Aside aside(world_);
  ++requests_;
  if (const auto command = rare_command()) return controller::Write{*command};
  const std::uint32_t draw = world_.below(100);
  if (draw < 10) return controller::ReadChain{some_id()};
  if (draw < 13) return controller::ReadLedger{};
  controller::Write write{.make_room = mix_.percent(Feature::make_room, 40)};
  if (mix_.percent(Feature::timed_change, 30)) {
    write.command = timed_change();
  } else if (mix_.percent(Feature::changeover, 10)) {
    write.command = changeover();
    write.dry_run = world_.percent(10);
  } else if (draw < 28) {
    const std::string id = some_id();
    write.command = {ledger::Decide{{ledger::Retire{id, some_condition(id)}}}};
  } else {
    const bool moves = mix_.percent(Feature::move, 70);
    write.command = {ledger::Decide{{put(moves ? some_id() : new_id())}}};
    write.dry_run = world_.percent(3);
    write.wait_running = world_.percent(10);
  }
  // A controller that has not heard of its revocation lets any of them in.
  if (!tokens_.empty() && world_.percent(25)) {
    const ledger::Token& token = world_.percent(60) ? tokens_.back() : world_.any_of(tokens_);
    write.command.author = std::make_shared<const Author>(Author{token.name, token.sha256});
    write.command.token = token.key();
  }
  return write;
}

}  // namespace hollowmere::simulation
