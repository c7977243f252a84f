#include "simulation/breakdowns.h"

#include <array>

#include "model/timers.h"
#include "simulation/small_plant.h"

namespace hollowmere::simulation {
namespace {

using agent::Fault;

constexpr std::array<std::string_view, 9> kNames = {  // by Kind
    "agent killed",         "agent paused",
    "node silent",          "link silent",
    "node's clock skewed",  "agent cut off from controllers",
    "agent deaf",           "bad link",
    "agent's clock stepped"};
constexpr Micros kPromise = 2 * kSecond;
// A silence dates from the last keep-alive, which on a starved host may be well before the fault.
constexpr Micros kSoonestRevocation = 750 * kMillisecond;
constexpr Micros kWatchEvery = 10 * kMillisecond;
// A mended part may still be blamed for this long: evidence, and the frames that it held, are on their way.
constexpr Micros kAftermath = 500 * kMillisecond;

// A changeover may take the budget of a chain that it retires at once, with frames of an earlier spec still on it.
bool cuts_a_drain_short(const ledger::Change& change) {
  const Chain& after = *change.after;
  return after.state == State::retired && std::ranges::any_of(change.before->grants, [&](const Holding& holding) {
           return holding.phase == Phase::draining && holding.stop_us + holding.spec->deadline_us > after.changed_us &&
                  std::ranges::find(after.grants, holding.id, &Holding::id) == after.grants.end();
         });
}

}  // namespace

Breakdowns::Breakdowns(World& world, Record& record, Controllers& controllers, Agents& agents)
    : world_(world), record_(record), controllers_(controllers), agents_(agents), plant_(record.tables().plant) {
  record.on_change.emplace_back([this](const ledger::Change& change) { note(change); });
  watch();
}

void Breakdowns::rage(Micros mean_gap) {
  world_.after(world_.between(0, 2 * mean_gap), [this, mean_gap] {
    if (healed_) return;
    strike(false);
    rage(mean_gap);
  });
}

void Breakdowns::heal() {
  healed_ = true;
  for (Breakdown& breakdown : breakdowns_) mend(breakdown);
}

void Breakdowns::stall(Agents::Host& host, Micros duration, bool harmless) {
  stalled_ |= !harmless;
  host.process.pause();
  world_.after(duration, [this, &host] {
    const auto is_paused = [&](const Breakdown& each) {
      return each.host == &host && !each.mended && each.kind == Kind::pause;
    };
    if (std::ranges::none_of(breakdowns_, is_paused)) host.process.resume();
  });
}

void Breakdowns::strike(bool lasting, std::optional<NodeIndex> edge) {
  const auto kind =
      edge ? world_.any_of(std::array{Kind::kill, Kind::pause, Kind::silence_node, Kind::skew, Kind::deaf})
           : static_cast<Kind>(world_.below(lasting ? static_cast<std::size_t>(Kind::bad_link) : kNames.size()));
  const LinkIndex link = world_.below(plant_->links().size());
  const NodeIndex cell = world_.below(cells_of(*plant_));
  // A deaf switch still serves the chains between its own devices, so only edge nodes go deaf.
  const NodeIndex node = edge                                       ? *edge
                         : kind == Kind::silence_link               ? plant_->links()[link].a
                         : world_.percent(70) || kind == Kind::deaf ? edge_of(cell)
                                                                    : switch_of(cell);
  Breakdown* breakdown = nullptr;
  if (kind == Kind::bad_link) {
    const double loss = world_.percent(60) ? static_cast<double>(world_.spread(1, 80)) / 100 : 0;
    const Micros delay_us = loss == 0 || world_.percent(30) ? world_.spread(kMillisecond, 600 * kMillisecond) : 0;
    breakdown = impair(link, {loss, delay_us}, world_.percent(50));
  } else {
    breakdown = kind == Kind::clock_step ? step_clock(node) : inflict(kind, node, link);
  }
  if (breakdown == nullptr) return;
  const Micros lasts =
      lasting || world_.percent(50) ? kPromise + kWatchEvery : world_.spread(10 * kMillisecond, kPromise);
  world_.after(lasts, [this, breakdown] { mend(*breakdown); });
}

bool Breakdowns::is_broken(const Agents::Host& host) const {
  return std::ranges::any_of(
      breakdowns_, [&](const Breakdown& each) { return (each.host == &host || each.other == &host) && !each.mended; });
}

std::vector<PartIndex> Breakdowns::parts_in(const Agents::Host& host) const {
  std::vector<PartIndex> parts;
  for (NodeIndex node = 0; node < plant_->nodes().size(); ++node) {
    if (plant_->home(node) == host.node) parts.push_back(node_part(node));
  }
  return parts;
}

Breakdowns::Breakdown* Breakdowns::inflict(Kind kind, NodeIndex node, LinkIndex link) {
  Breakdown breakdown{kind, &agents_.host_of(node), {.nodes = {plant_->nodes()[node].id}}, {node_part(node)}};
  Agents::Host& host = *breakdown.host;
  if (is_broken(host)) return nullptr;

  if (kind == Kind::kill || kind == Kind::pause) {
    breakdown.parts = parts_in(host);
    for (const PartIndex part : breakdown.parts) {
      if (kind == Kind::kill) dues_.forget_counts_at(index_of_part(part));
    }
    kind == Kind::kill ? agents_.kill(host, world_.percent(50)) : host.process.pause();
  } else {
    if (kind == Kind::silence_link) breakdown = {kind, &host, {.links = {plant_->links()[link].id}}, {link_part(link)}};
    if (kind == Kind::skew)
      breakdown.fault = {
          Fault::Kind::skew, breakdown.fault.nodes, {}, world_.between(plant_->timing().clock_error_us + 1, 5000)};
    if (kind == Kind::cut_management) breakdown = {kind, &host, {Fault::Kind::cut, breakdown.fault.nodes}};
    if (kind == Kind::deaf) breakdown.fault.kind = Fault::Kind::cut;
    if (!agents_.inject(host, breakdown.fault)) return nullptr;
    host.deaf = kind == Kind::deaf;
  }
  Breakdown& kept = begin(std::move(breakdown));
  std::vector<ChainPtr> hit = record_.tables().sorted_chains();
  std::erase_if(hit, [&](const ChainPtr& chain) {
    return chain->state != State::running || !crosses(chain->grants.front(), kept.parts);
  });
  check_two_seconds(kept, std::move(hit));
  return &kept;
}

Breakdowns::Breakdown* Breakdowns::impair(LinkIndex link, const Agents::Impairment& impairment, bool injected) {
  const auto homes = [&](LinkIndex each) {
    return std::pair<NodeIndex, NodeIndex>(
        std::minmax({plant_->home(plant_->links()[each].a), plant_->home(plant_->links()[each].b)}));
  };
  const auto [near, far] = homes(link);
  Breakdown breakdown{Kind::bad_link,
                      &agents_.host_of(near),
                      {Fault::Kind::impair, {}, {plant_->links()[link].id}, 0, impairment.loss, impairment.delay_us},
                      {link_part(link)}};
  if (is_broken(*breakdown.host) || is_broken(agents_.host_of(far))) return nullptr;
  if (injected || near == far) {
    if (!agents_.inject(*breakdown.host, breakdown.fault)) return nullptr;
  } else {
    breakdown.other = &agents_.host_of(far);
    agents_.impair(*breakdown.host, *breakdown.other, impairment);
    for (LinkIndex each = 0; each < plant_->links().size(); ++each) {
      if (each != link && homes(each) == homes(link)) breakdown.parts.push_back(link_part(each));
    }
  }
  world_.trace("loss {} and a delay of {} us, {}", impairment.loss, impairment.delay_us,
               breakdown.other != nullptr ? "in the network" : "injected");
  return &begin(std::move(breakdown));
}

Breakdowns::Breakdown* Breakdowns::step_clock(NodeIndex node) {
  Agents::Host& host = agents_.host_of(node);
  if (is_broken(host) || (stepped_ != nullptr && stepped_ != &host)) return nullptr;
  stepped_ = &host;
  const Micros step = world_.spread(kMillisecond, 3'600 * kSecond);
  world_.trace("a step of {} us", step);
  host.process.step_clock(step);
  return &begin({Kind::clock_step, &host, {}, parts_in(host)});
}

Breakdowns::Breakdown& Breakdowns::begin(Breakdown breakdown) {
  const std::string_view name = kNames[static_cast<std::size_t>(breakdown.kind)];
  world_.count(fmt::format("fault: {}", name));
  world_.trace("{}: {} {} {}", name, plant_->nodes()[breakdown.host->node].id, fmt::join(breakdown.fault.links, ""),
               breakdown.fault.offset_us);
  Breakdown& kept = breakdowns_.emplace_back(std::move(breakdown));
  kept.struck_at = world_.now();
  // An agent that hears no controller runs on with grants that the ledger has ended, and its sinks go on counting.
  for (const Agents::Host& each : agents_.hosts()) {
    for (const GrantId grant : each.core ? each.core->grants() : std::vector<GrantId>()) {
      if (crosses(holdings_.at(grant), kept.parts)) excuse(holdings_.at(grant).spec->id);
    }
  }
  for (const ChainPtr& chain : record_.tables().sorted_chains()) excuse_if_hit(*chain);
  return kept;
}

void Breakdowns::mend(Breakdown& breakdown) {
  if (std::exchange(breakdown.mended, true)) return;
  world_.trace("mended: {}", plant_->nodes()[breakdown.host->node].id);
  if (breakdown.other != nullptr) return agents_.impair(*breakdown.host, *breakdown.other, {});
  if (breakdown.kind == Kind::clock_step) return;
  agents_.start(*breakdown.host);
  breakdown.host->process.resume();
  breakdown.host->deaf = false;
  breakdown.fault.kind = Fault::Kind::restore;
  if (breakdown.kind != Kind::kill && breakdown.kind != Kind::pause) agents_.inject(*breakdown.host, breakdown.fault);
}

void Breakdowns::watch() {
  if (!controllers_.majority_works()) no_majority_at_ = world_.now();
  for (Breakdown& breakdown : breakdowns_) {
    if (!breakdown.mended || breakdown.over_at != kNever || !breakdown.host->core) continue;
    // Without a majority the ledger cannot hear that the part is back, and may yet act on what it heard before.
    const bool cleared = std::ranges::all_of(breakdown.parts, [&](PartIndex part) {
      return record_.tables().health[part].condition < Condition::unreachable;
    });
    if (breakdown.host->core->serving() && cleared && world_.now() - no_majority_at_ > kAftermath) {
      breakdown.over_at = world_.now() + kAftermath;
    }
  }
  world_.after(kWatchEvery, [this] { watch(); });
}

bool Breakdowns::crosses(const Holding& holding, const std::vector<PartIndex>& parts) const {
  return any_part(*plant_, *holding.grant, [&](PartIndex part) { return std::ranges::count(parts, part) > 0; });
}

void Breakdowns::excuse_if_hit(const Chain& chain) {
  for (const Breakdown& breakdown : breakdowns_) {
    if (world_.now() > breakdown.over_at) continue;
    for (const Holding& holding : chain.grants) {
      if (crosses(holding, breakdown.parts)) excuse(chain.id());
    }
  }
}

void Breakdowns::note(const ledger::Change& change) {
  const Chain& after = *change.after;
  excuse_if_hit(after);
  require_no_grant_on_the_dead(change);
  dues_.note(change);
  for (const Holding& holding : after.grants) holdings_.try_emplace(holding.id, holding);
  if (change.before && cuts_a_drain_short(change)) excuse(after.id());
  // Its status has said so. The old spec stops all the same.
  if (change.before && change.before->timed && change.before->next().at.plant_us <= after.changed_us &&
      !is_ready_to_switch(*change.before)) {
    excuse(after.id());
  }
  if (world_.tracing()) {
    std::string grants;
    for (const Holding& holding : after.grants) {
      grants += fmt::format(" [{} {} {}..{}", holding.id, name_of(holding.phase), holding.start_us, holding.stop_us);
      for (const PartIndex part : holding.grant->covers) grants += " !" + plant_->part_id(part);
      any_part(*plant_, *holding.grant, [&](PartIndex part) { return grants += " " + plant_->part_id(part), false; });
      grants += "]";
    }
    if (after.timed) grants += fmt::format(" until {}", after.next().at.plant_us);
    world_.trace("  revision {} at {}: {} {}{}", after.revision, after.changed_us, after.id(), name_of(after.state),
                 grants);
  }
  // A chain that has yet to start needs its agents to hear a controller, and may be given up if they do not.
  const bool was_running = change.before && change.before->duty && change.before->duty->generation == after.generation;
  if (!was_running) {
    if (after.state == State::revoked) excuse(after.id());
    return;
  }
  world_.require(after.state != State::revoked || excused_.contains(after.id()) || time_was_bent(),
                 "{} is revoked, though its path is healthy", after.id());
  if (after.state != State::revoked || change.before->state == State::revoked || time_was_bent()) return;
  world_.require(!breakdowns_.empty() && world_.now() - breakdowns_.front().struck_at > kSoonestRevocation,
                 "{} is revoked before its path has had time to come back", after.id());
}

// Its devices' links say nothing, so a dead switch must be in doubt as soon as its links to other agents are.
void Breakdowns::require_no_grant_on_the_dead(const ledger::Change& change) const {
  for (const Breakdown& breakdown : breakdowns_) {
    if (breakdown.kind > Kind::silence_node || !is_promised(breakdown)) continue;
    const NodeIndex node = breakdown.host->node;
    const bool in_doubt = std::ranges::all_of(plant_->ports(node), [&](const Plant::Port& port) {
      return plant_->home(port.to) == node || is_silent(record_.tables().health[link_part(port.link)].condition);
    });
    if (!in_doubt) continue;
    for (const Holding& holding : new_holdings(change)) {
      world_.require(!crosses(holding, {node_part(node)}), "{} is granted on {}, which is dead and in doubt",
                     change.after->id(), plant_->nodes()[node].id);
      world_.count("grants that avoided a dead node");
    }
  }
}

// Only for a breakdown that stands alone: with a second one, a replacement may fail in turn, or no witness be left.
bool Breakdowns::is_promised(const Breakdown& breakdown) const {
  const bool alone = std::ranges::all_of(
      breakdowns_, [&](const Breakdown& other) { return &other == &breakdown || other.over_at < breakdown.struck_at; });
  return !breakdown.mended && alone && no_majority_at_ < breakdown.struck_at && !time_was_bent();
}

bool Breakdowns::is_dealt_with(const Chain& before, const Breakdown& breakdown) const {
  const ChainPtr chain = record_.status_at(before.id(), record_.revision());
  if (chain->generation != before.generation || chain->over()) return true;
  return chain->state == State::running && std::ranges::any_of(chain->grants, [&](const Holding& holding) {
           return holding.phase == Phase::active && !chain->is_upcoming(holding) && !crosses(holding, breakdown.parts);
         });
}

void Breakdowns::check_two_seconds(const Breakdown& breakdown, std::vector<ChainPtr> hit) {
  const Micros age = world_.now() - breakdown.struck_at;
  if (!is_promised(breakdown)) return void(took_ = 0);
  const auto waiting =
      std::ranges::find_if(hit, [&](const ChainPtr& chain) { return !is_dealt_with(*chain, breakdown); });
  if (waiting != hit.end()) {
    world_.require(age < kPromise, "{} is on a failed path after two seconds", (*waiting)->id());
    took_ = age + kWatchEvery;
  }
  if (age >= kPromise) return world_.count("chains checked two seconds after their path failed", hit.size());
  world_.after(kWatchEvery, [this, &breakdown, hit = std::move(hit)] { check_two_seconds(breakdown, hit); });
}

void Breakdowns::require_each_cycle_counted_once() {
  if (time_was_bent()) return;
  world_.run_for(micros(timers::kMaxLag) + 150 * kMillisecond);  // until the last misses count
  dues_.require_counted(world_, agents_.deliveries());
}

void Breakdowns::require_no_lost_cycle() {
  if (time_was_bent() || stalled_) return;
  for (const Delivery& delivery : agents_.deliveries()) {
    if (excused_.contains(delivery.id)) continue;
    world_.require(delivery.on_time == delivery.cycles(),
                   "{} lost cycles on a healthy path: {} without a grant, {} to lag, {} to jitter, {} unexplained",
                   delivery.id, delivery.no_grant, delivery.host_lag, delivery.jitter, delivery.lost);
    world_.count("cycles checked on healthy paths", delivery.on_time);
  }
}

}  // namespace hollowmere::simulation
