#include "simulation/breakdowns.h"

#include <array>

#include "job_pool/mirror.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/protection.h"
#include "model/state.h"
#include "model/timers.h"

namespace hollowmere::simulation {
namespace {

using agent::Fault;
using attachment::Program;
using attachment::Role;
using Kind = Breakdowns::Kind;

constexpr Micros kPromise = 2 * kSecond;
constexpr Micros kWatchEvery = 10 * kMillisecond;
// A mended part may still be blamed for this long: evidence, and the frames that it held, are on their way.
constexpr Micros kAftermath = 500 * kMillisecond;
// Until an agent has found a controller again, and has its table.
constexpr Micros kCatchUp = 700 * kMillisecond;
// It looks like a failure for a while, but loses no simulated frame.
constexpr Micros kLongestBriefStall = 150 * kMillisecond;
// A frame may pass one agent five times, and is dropped when it is 250 ms late.
constexpr Micros kLongestBacklog = 50 * kMillisecond;

// By Kind.
constexpr std::array kFeaturesOfKinds{
    Feature::agent_killed,    Feature::agent_paused,  Feature::node_silent,         Feature::link_silent,
    Feature::clock_skewed,    Feature::agent_deaf,    Feature::link_one_way,        Feature::program_dies,
    Feature::program_hangs,   Feature::program_fails, Feature::program_overruns,    Feature::process_dies,
    Feature::program_crashes, Feature::end_off,       Feature::camera_cold,         Feature::camera_late,
    Feature::agent_cut_off,   Feature::bad_link,      Feature::agent_clock_stepped, Feature::agent_stalled};
static_assert(kFeaturesOfKinds.size() == static_cast<std::size_t>(Kind::stall) + 1);

Feature feature_of(Kind kind) { return kFeaturesOfKinds[static_cast<std::size_t>(kind)]; }

bool is_of_a_program(Kind kind) { return kind >= Kind::program_dies && kind <= Kind::camera_late; }

Programs::State sickened(Kind kind, std::size_t processes) {
  switch (kind) {
    case Kind::program_hangs:
      return {processes, Mood::hung};
    case Kind::program_fails:
    case Kind::camera_cold:
      return {processes, Mood::failing};
    case Kind::program_overruns:
    case Kind::camera_late:
      return {processes, Mood::overrunning};
    case Kind::program_crashes:
      return {processes, Mood::crashing};
    case Kind::process_dies:
      return {processes - 1};
    default:
      return {};
  }
}

bool answers_badly(Kind kind) { return kind == Kind::program_fails || kind == Kind::program_overruns; }

bool hides_the_ledger(Kind kind) {
  return kind <= Kind::pause || kind == Kind::deaf || kind == Kind::cut_management || kind >= Kind::clock_step;
}

bool calls(const Plant& plant, const Holding& holding, const Program& program) {
  if (!holding.spec->attached) return false;
  const NodeIndex node = *plant.find_node(program.node);
  if (program.role != Role::stage)
    return program.name == holding.spec->id && uses(plant, *holding.grant, node_part(node));
  return std::ranges::any_of(holding.grant->programs, [&](const ProgramUse& use) {
    return use.node == node && use.program == key_of_name(program.name);
  });
}

}  // namespace

Kind Breakdowns::kind_of(Feature feature) {
  return static_cast<Kind>(std::ranges::find(kFeaturesOfKinds, feature) - kFeaturesOfKinds.begin());
}

Breakdowns::Breakdowns(World& world, Mix& mix, Record& record, Controllers& controllers, Agents& agents)
    : world_(world),
      mix_(mix),
      record_(record),
      controllers_(controllers),
      agents_(agents),
      plant_(record.tables().plant) {
  record.on_revision.emplace_back([this](const ledger::StatusChange& change) {
    require_no_grant_on_the_dead(change);
    dues_.note(world_, change);
    if (change.before && change.after->grants.size() < change.before->grants.size() + new_holdings(change).size())
      freed_at_ = world_.now();
  });
  watch();
}

void Breakdowns::heal() {
  healed_at_ = world_.now();
  for (Breakdown* breakdown : present_) mend(*breakdown);
}

void Breakdowns::strike_for_good(std::optional<NodeIndex> edge) {
  constexpr std::array kKinds{Kind::kill, Kind::pause,        Kind::silence_node,   Kind::skew,
                              Kind::deaf, Kind::silence_link, Kind::cut_management, Kind::one_way};
  constexpr std::size_t kOfANode = 5;
  if (!edge) return strike(world_.any_of(kKinds), nullptr, kPromise + kWatchEvery);
  mend_after(inflict(kKinds[world_.below(kOfANode)], *edge), kPromise + kWatchEvery);
}

void Breakdowns::strike(Kind kind, const Holding* aim, Micros lasts) {
  const World::Aside aside(world_);
  mend_after(is_of_a_program(kind) ? sicken(kind, aim) : strike_part(kind, aim), lasts);
}

void Breakdowns::strike(Kind kind, const Program& program, Micros lasts) {
  const World::Aside aside(world_);
  mend_after(sicken(kind, program), lasts);
}

void Breakdowns::cut_off_hall(NodeIndex cell, Micros lasts) {
  const World::Aside aside(world_);
  mix_.note(Feature::hall_cut_off);
  for (NodeIndex node = switch_of(cell); node < switch_of(cell + 1); ++node) {
    if (has_own_agent(*plant_, node)) mend_after(inflict(Kind::cut_management, node), lasts);
  }
}

void Breakdowns::mend_after(Breakdown* breakdown, Micros lasts) {
  if (breakdown != nullptr) world_.cue_after(lasts, [this, breakdown] { mend(*breakdown); });
}

Breakdowns::Breakdown* Breakdowns::strike_part(Kind kind, const Holding* aim) {
  const bool of_a_link = kind == Kind::silence_link || kind == Kind::one_way || kind == Kind::bad_link;
  // A deaf switch still serves the chains between its own devices, so only edge nodes go deaf.
  const bool of_an_edge = kind == Kind::deaf || world_.percent(kind == Kind::cut_management ? 30 : 70);
  std::vector<PartIndex> parts = aim != nullptr ? parts_on(*plant_, *aim->grant) : std::vector<PartIndex>();
  std::erase_if(parts, [&](PartIndex part) {
    if (of_a_link || is_link_part(part)) return of_a_link != is_link_part(part);
    return plant_->nodes()[index_of_part(part)].kind != (of_an_edge ? NodeKind::edge : NodeKind::network_switch);
  });
  const NodeIndex cell = world_.below(cells_of(*plant_));
  std::uint32_t index = !parts.empty() ? index_of_part(world_.any_by_name(parts))
                        : of_a_link    ? world_.below(plant_->links().size())
                                       : std::uint32_t{of_an_edge ? edge_of(cell) : switch_of(cell)};
  if (!of_a_link) index = victim_near(index, kind);
  if (kind == Kind::kill && aim != nullptr && has_state(*aim->spec) && world_.percent(70))
    index = agents_.host_of(senders_of(*aim->spec).back().node).node;  // a keeper's
  switch (kind) {
    case Kind::silence_link:
      return inflict(kind, plant_->links()[index].a, index);
    case Kind::one_way:
      return cut_one_way(index);
    case Kind::bad_link: {
      const double loss = world_.percent(60) ? static_cast<double>(world_.spread(1, 80)) / 100 : 0;
      const Micros delay_us = loss == 0 || world_.percent(30) ? world_.spread(kMillisecond, 600 * kMillisecond) : 0;
      return impair(index, {loss, delay_us}, world_.percent(50));
    }
    case Kind::clock_step:
      return step_clock(index);
    case Kind::stall:
      stall(agents_.host_of(index), world_.spread(20 * kMillisecond, 300 * kMillisecond));
      return nullptr;
    default:
      return inflict(kind, index);
  }
}

// Mostly a stage. A source or a sink can only die or crash.
Breakdowns::Breakdown* Breakdowns::sicken(Kind kind, const Holding* aim) {
  const bool of_an_end = (kind == Kind::program_dies || kind == Kind::program_crashes) && world_.percent(25);
  std::vector<Program> programs;
  for (const auto& [program, state] : agents_.programs.all()) {
    const bool is_well = state.mood == Mood::well && state.processes > (kind == Kind::process_dies ? 1U : 0U);
    if (is_well && (program.role != Role::stage) == of_an_end) programs.push_back(program);
  }
  const auto is_aside = [&](const Program& program) { return aim != nullptr && !calls(*plant_, *aim, program); };
  if (!std::ranges::all_of(programs, is_aside)) std::erase_if(programs, is_aside);
  const auto name_of = [](const Program& program) { return program.node + program.name; };
  return programs.empty() ? nullptr : sicken(kind, world_.any_by_name(programs, name_of));
}

Breakdowns::Breakdown* Breakdowns::sicken(Kind kind, const Program& program) {
  const NodeIndex node = *plant_->find_node(program.node);
  if (std::ranges::any_of(present_, [&](const Breakdown* each) {
        return each->program == program && (!each->mended || each->mended_at + kRestartedWithin >= world_.now());
      }))
    return nullptr;
  const Programs::State was = agents_.programs.state_of(program);
  agents_.programs.set(program, sickened(kind, was.processes));
  Agents::Host& place = plant_->is_hosted(node) ? agents_.stand_in_for(node) : agents_.host_of(node);
  return &begin({kind, &place, {}, {node_part(node)}, nullptr, program, was});
}

void Breakdowns::stall(Agents::Host& host, Micros duration) {
  host.process.pause();
  // A starved host has hundreds of stalls, which count as one.
  const auto last = std::ranges::find_if(present_, [&](const Breakdown* each) {
    return each->host == &host && each->kind == Kind::stall && each->mended;
  });
  if (last != present_.end()) {
    std::tie((*last)->mended, (*last)->is_brief, (*last)->over_at) = std::tuple(false, false, kNever);
    (*last)->stalled_again_at = world_.now();
    on_begin(**last);
    return world_.after(duration, [this, again = *last] { mend(*again); });
  }
  Breakdown& breakdown = begin({.kind = Kind::stall,
                                .host = &host,
                                .parts = parts_in(host),
                                .is_brief = present_.empty() && duration <= kLongestBriefStall});
  world_.after(duration, [this, &breakdown] { mend(breakdown); });
}

bool Breakdowns::is_broken(const Agents::Host& host) const {
  return std::ranges::any_of(present_, [&](const Breakdown* each) {
    return (each->host == &host || each->other == &host) && !each->mended && each->kind != Kind::stall &&
           !each->program;
  });
}

std::vector<PartIndex> Breakdowns::parts_in(const Agents::Host& host) const {
  std::vector<PartIndex> parts;
  for (NodeIndex node = 0; node < plant_->nodes().size(); ++node) {
    if (plant_->home(node) == host.node) parts.push_back(node_part(node));
  }
  return parts;
}

std::vector<PartIndex> Breakdowns::links_between(const Agents::Host& one, const Agents::Host& other) const {
  std::vector<PartIndex> links;
  for (LinkIndex link = 0; link < plant_->links().size(); ++link) {
    const NodeIndex a = plant_->home(plant_->links()[link].a);
    const NodeIndex b = plant_->home(plant_->links()[link].b);
    if (std::minmax(a, b) == std::minmax(one.node, other.node)) links.push_back(link_part(link));
  }
  return links;
}

Breakdowns::Breakdown* Breakdowns::inflict(Kind kind, NodeIndex node, LinkIndex link) {
  if (kind == Kind::silence_link && plant_->is_paced(link_resource(link, false)))
    return break_network(kind, link_part(link));
  if (plant_->is_passive(node) || plant_->is_hosted(node))
    return kind <= Kind::silence_node ? break_network(Kind::silence_node, node_part(node)) : nullptr;
  Breakdown breakdown{kind, &agents_.host_of(node), {.nodes = {plant_->nodes()[node].id}}, {node_part(node)}};
  Agents::Host& host = *breakdown.host;
  if (is_broken(host)) return nullptr;

  if (kind == Kind::kill || kind == Kind::pause) {
    breakdown.parts = parts_in(host);
    if (kind == Kind::kill) dues_.keep_counts(host.core->tallies(host.process.now()));
    // If only the process dies, its machine closes its sockets and keeps its files.
    const bool is_machine_dead = kind == Kind::kill && !world_.percent(50);
    kind == Kind::kill ? agents_.kill(host, !is_machine_dead) : host.process.pause();
    if (is_machine_dead && mix_.state_seed) agents_.programs.states.lose_power(host.node);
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
  return &begin(std::move(breakdown));
}

Breakdowns::Breakdown* Breakdowns::cut_one_way(LinkIndex link) {
  if (plant_->is_paced(link_resource(link, false))) return break_network(Kind::one_way, link_part(link), {1 - 1e-9});
  Agents::Host* from = &agents_.host_of(plant_->links()[link].a);
  Agents::Host* to = &agents_.host_of(plant_->links()[link].b);
  if (from == to || is_broken(*from) || is_broken(*to)) return nullptr;
  if (world_.percent(50)) std::swap(from, to);
  if (has_way(*from, *to)) {
    const Fault fault{
        .kind = Fault::Kind::impair, .links = {plant_->links()[link].id}, .loss = 1, .only_from = from->node};
    return agents_.inject(*from, fault) ? &begin({Kind::one_way, from, fault, {link_part(link)}}) : nullptr;
  }
  agents_.impair(*from, *to, {.loss = 1});
  return &begin({Kind::one_way, from, {}, links_between(*from, *to), to});
}

Breakdowns::Breakdown* Breakdowns::impair(LinkIndex link, const Agents::Impairment& impairment, bool injected) {
  if (plant_->is_paced(link_resource(link, false))) return break_network(Kind::bad_link, link_part(link), impairment);
  Agents::Host& near = agents_.host_of(plant_->links()[link].a);
  Agents::Host& far = agents_.host_of(plant_->links()[link].b);
  Breakdown breakdown{Kind::bad_link,
                      &near,
                      {Fault::Kind::impair, {}, {plant_->links()[link].id}, 0, impairment.loss, impairment.delay_us},
                      {link_part(link)}};
  if (is_broken(near) || is_broken(far)) return nullptr;
  if (injected || &near == &far || has_way(near, far)) {
    if (!agents_.inject(near, breakdown.fault)) return nullptr;
  } else {
    breakdown.other = &far;
    breakdown.parts = links_between(near, far);
    agents_.impair(near, far, impairment);
    agents_.impair(far, near, impairment);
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
  const Feature feature = feature_of(breakdown.kind);
  world_.count(fmt::format("fault: {}", name_of(feature)));
  world_.trace("{}: {} {}{}{} {}", name_of(feature), plant_->nodes()[breakdown.host->node].id,
               fmt::join(breakdown.fault.links, ""), breakdown.other ? plant_->nodes()[breakdown.other->node].id : "",
               breakdown.program ? breakdown.program->name : "", breakdown.fault.offset_us);
  for (Breakdown* earlier : present_) earlier->is_brief = false;
  Breakdown& kept = breakdowns_.emplace_back(std::move(breakdown));
  kept.struck_at = changed_at_ = world_.now();
  present_.push_back(&kept);
  on_begin(kept);
  std::vector<ChainPtr> hit;
  for (const ChainPtr& chain : record_.tables().sorted_chains()) {
    if (std::ranges::any_of(chain->grants, [&](const Holding& holding) { return touches(kept, holding); }))
      mix_.note(feature, chain->id());
    if (chain->state == State::running && stops(kept, chain->grants.front())) hit.push_back(chain);
  }
  const bool is_of_an_end = kept.program && kept.program->role != Role::stage;
  if (kept.kind < Kind::process_dies && !is_of_an_end) check_two_seconds(kept, std::move(hit));
  return kept;
}

void Breakdowns::mend(Breakdown& breakdown) {
  if (std::exchange(breakdown.mended, true)) return;
  breakdown.mended_at = changed_at_ = world_.now();
  Agents::Host& host = *breakdown.host;
  world_.trace("mended: {} {}", name_of(feature_of(breakdown.kind)), plant_->nodes()[host.node].id);
  // One that was sick is restarted, since nothing else would give it chains again soon.
  if (answers_badly(breakdown.kind) || breakdown.kind == Kind::program_crashes)
    return agents_.programs.restart(*breakdown.program, breakdown.program_was);
  if (breakdown.program) return agents_.programs.set(*breakdown.program, breakdown.program_was);
  if (breakdown.fault.if_crossed) {
    breakdown.fault.kind = Fault::Kind::restore;
    for (Agents::Host& each : agents_.hosts()) agents_.tell_of_network(each, breakdown.fault);
    return;
  }
  if (breakdown.other != nullptr) {
    agents_.impair(host, *breakdown.other, {});
    return agents_.impair(*breakdown.other, host, {});
  }
  if (breakdown.kind == Kind::clock_step) return;
  if (breakdown.kind == Kind::kill) return agents_.start(host);
  const bool stays_paused = std::ranges::any_of(present_, [&](const Breakdown* each) {
    return each->host == &host && !each->mended && each->kind == Kind::pause;
  });
  if (!stays_paused) host.process.resume();
  if (breakdown.kind == Kind::pause || breakdown.kind == Kind::stall) return;
  host.deaf = false;
  breakdown.fault.kind = Fault::Kind::restore;
  agents_.inject(host, breakdown.fault);
}

// Without a majority the ledger cannot hear that the part is back, and may yet act on what it heard before.
bool Breakdowns::is_cleared(const Breakdown& breakdown) const {
  const bool serves =
      !has_own_agent(*plant_, breakdown.host->node) || (breakdown.host->core && breakdown.host->core->serving());
  if (!breakdown.mended || !serves || world_.now() - no_majority_at_ <= kAftermath) return false;
  // Once the clock has been put right and its links have seen so, doubt of them needs another cause.
  if (const Micros set_at = breakdown.host->clock_set_at;
      breakdown.kind == Kind::clock_step && set_at >= breakdown.struck_at && set_at + kSecond < world_.now())
    return true;
  const auto is_well = [&](PartIndex part) {
    const bool of_a_stage = breakdown.program && breakdown.program->role == Role::stage;
    const auto program = of_a_stage ? std::optional(key_of_name(breakdown.program->name)) : std::nullopt;
    return record_.tables().health_of(part, program).condition < Condition::unreachable;
  };
  // Its links are in doubt for as long as their agents say so.
  const auto is_link_well = [&](const Plant::Port& port) { return is_well(link_part(port.link)); };
  return is_well(node_part(breakdown.host->node)) && std::ranges::all_of(breakdown.parts, is_well) &&
         (breakdown.program || std::ranges::all_of(plant_->ports(breakdown.host->node), is_link_well));
}

// A busy agent that gets more datagrams than it can read is no better than one that stalls.
void Breakdowns::note_overload(Agents::Host& host) {
  if (!mix_.has(Feature::busy_agents) || !host.process.running() || host.socket.empty() ||
      std::get<1>(host.socket.front()) + kLongestBacklog > world_.now())
    return;
  if (std::ranges::count(present_, &host, &Breakdown::host) == 0)
    world_.count("excused: an agent that got more datagrams than it could read (K23)");
  stall(host, 0);
  world_.require(world_.now() - kPromise < healed_at_, "the overload of {} does not end by itself",
                 plant_->nodes()[host.node].id);
}

void Breakdowns::note_silences(const Agents::Host& host) {
  const Micros now = world_.now();
  const Micros since = now - micros(timers::kLease);
  for (const auto& [id, until] : host.silent_until) {
    if (until < now - kWatchEvery || (controller_harmed_at_ < since && !was_broken(host.node, since, now))) continue;
    const Plant& present = *record_.tables().plant;  // the device may have been added
    const NodeIndex device = present.find_node(id).value();
    if (std::ranges::any_of(present.nodes()[device].hosts, [&](NodeIndex one) { return was_mute(one, since, now); }))
      silences_of_hosts_.emplace_back(device, Span{now - kWatchEvery - kCatchUp, now + kCatchUp});
  }
}

bool Breakdowns::was_mute(NodeIndex node, Micros from, Micros until) const {
  return std::ranges::any_of(breakdowns_, [&](const Breakdown& each) {
    const bool stops_words =
        each.kind <= Kind::pause || each.kind == Kind::deaf || each.kind >= Kind::clock_step || each.other != nullptr;
    return stops_words && (is_in(node, *each.host) || (each.other != nullptr && is_in(node, *each.other))) &&
           each.struck_at <= until && from <= each.over_at;
  });
}

void Breakdowns::watch() {
  const Micros now = world_.now();
  if (!time_was_bent()) straight_until_ = now;
  if (!controllers_.majority_works()) no_majority_at_ = now;
  if (!controllers_.all_work()) controller_harmed_at_ = now;
  std::erase_if(present_, [&](const Breakdown* breakdown) { return breakdown->over_at < now; });
  for (Breakdown* breakdown : present_) {
    // Nobody mends a step of a clock. It has not been corrected if the links are still to notice it.
    if (breakdown->kind == Kind::clock_step && !is_cleared(*breakdown)) breakdown->over_at = kNever;
    if (breakdown->over_at == kNever && is_cleared(*breakdown)) breakdown->over_at = now + kAftermath;
  }
  for (Agents::Host& host : agents_.hosts()) {
    note_overload(host);
    note_silences(host);
    const auto hides = [&](const Breakdown* each) { return each->host == &host && hides_the_ledger(each->kind); };
    if (no_majority_at_ != now && std::ranges::none_of(present_, hides)) continue;
    std::vector<Span>& spans = out_of_touch_[host.node];
    if (spans.empty() || spans.back().until < now) spans.push_back({now - kWatchEvery});
    spans.back().until = now + kCatchUp;
  }
  world_.after(kWatchEvery, [this] { watch(); });
}

bool Breakdowns::crosses(const Holding& holding, const std::vector<PartIndex>& parts) const {
  // The grant may use links that a change of the plant has added.
  return any_part(*record_.tables().plant, *holding.grant,
                  [&](PartIndex part) { return std::ranges::count(parts, part) > 0; });
}

bool Breakdowns::harms(const Breakdown& breakdown, const Holding& holding) const {
  return breakdown.program ? calls(*plant_, holding, *breakdown.program) : crosses(holding, breakdown.parts);
}

bool Breakdowns::touches(const Breakdown& breakdown, const Holding& holding) const {
  if (breakdown.kind != Kind::cut_management) return harms(breakdown, holding);
  return holding.phase == Phase::installing && crosses(holding, parts_in(*breakdown.host));
}

bool Breakdowns::is_broken_model(const Stage& stage, Micros at) const {
  return agents_.programs.is_broken_model(stage.program, std::min(at, world_.now()) - kAftermath);
}

bool Breakdowns::has_broken_model(const Spec& spec, Micros at) const {
  return spec.attached &&
         std::ranges::any_of(spec.stages, [&](const Stage& stage) { return is_broken_model(stage, at); });
}

bool Breakdowns::is_one_part(const Breakdown& breakdown) {
  return breakdown.kind < Kind::process_dies && (breakdown.kind != Kind::one_way || breakdown.parts.size() == 1);
}

bool Breakdowns::explains(const Plant& plant, PartIndex part) const {
  const std::uint32_t index = index_of_part(part);
  // No fault is drawn for a device that has been added since, or for its cable. They fare as its switch and hosts do.
  if (!plant_->has_part(part)) {
    const NodeIndex device = is_link_part(part) ? plant.links()[index].b : NodeIndex(index);
    const auto is_explained = [&](NodeIndex node) { return explains(plant, node_part(node)); };
    return is_explained(plant.ports(device).front().to) ||
           std::ranges::any_of(plant.nodes()[device].hosts, is_explained);
  }
  const auto leads_to_silence = [&](const Plant::Port& port) {
    return std::ranges::any_of(present_, [&](const Breakdown* each) {
      return each->kind <= Kind::silence_node && std::ranges::count(each->parts, node_part(port.to)) > 0;
    });
  };
  if (!is_link_part(part) && plant.is_hosted(index) && std::ranges::all_of(plant.ports(index), leads_to_silence))
    return true;
  const auto is_near = [&](NodeIndex node, const Agents::Host* host) {
    const NodeIndex home = plant_->home(node);
    return host != nullptr && (home == host->node || !links_between(agents_.host_of(home), *host).empty());
  };
  // A link that has really been bad stays degraded for a while, by its own fault.
  const auto was_bad = [&](const Breakdown& each) {
    return each.kind == Kind::bad_link && std::ranges::count(each.parts, part) > 0 &&
           each.over_at > world_.now() - micros(timers::kHoldFor);
  };
  if (std::ranges::any_of(breakdowns_, was_bad) || (plant_->has_segments() && hides(part))) return true;
  return std::ranges::any_of(present_, [&](const Breakdown* each) {
    const NodeIndex a = is_link_part(part) ? plant_->links()[index].a : NodeIndex(index);
    const NodeIndex b = is_link_part(part) ? plant_->links()[index].b : NodeIndex(index);
    // An edge node's neighbours do not depend on it.
    if (plant_->nodes()[each->host->node].kind == NodeKind::edge && each->other == nullptr)
      return plant_->home(a) == each->host->node || plant_->home(b) == each->host->node;
    return is_near(a, each->host) || is_near(b, each->host) || is_near(a, each->other) || is_near(b, each->other);
  });
}

bool Breakdowns::is_in(NodeIndex node, const Agents::Host& host) const { return plant_->home(node) == host.node; }

bool Breakdowns::has_lost_controllers(NodeIndex node) const {
  return std::ranges::any_of(
      present_, [&](const Breakdown* each) { return each->kind == Kind::cut_management && is_in(node, *each->host); });
}

bool Breakdowns::is_cut_off(NodeIndex node) const {
  std::vector<NodeIndex> region{plant_->home(node)};
  for (std::size_t next = 0; next < region.size(); ++next) {
    for (const Plant::Port& port : plant_->ports(region[next])) {
      const NodeIndex far = plant_->home(port.to);
      const auto breaks = [&](const Breakdown* each) {
        const auto has = [&](PartIndex part) { return std::ranges::count(each->parts, part) > 0; };
        return !each->program && (has(link_part(port.link)) || has(node_part(far)));
      };
      if (std::ranges::count(region, far) == 0 && !plant_->is_hosted(far) && std::ranges::none_of(present_, breaks))
        region.push_back(far);
    }
  }
  std::erase_if(region, [&](NodeIndex one) { return !has_own_agent(*plant_, one); });
  return region.size() <= 1 || (std::ranges::all_of(region, std::bind_front(&Breakdowns::has_lost_controllers, this)) &&
                                region.size() < agents_.hosts().size());
}

bool Breakdowns::was_broken(NodeIndex node, Micros from, Micros until) const {
  return std::ranges::any_of(breakdowns_, [&](const Breakdown& each) {
    return is_in(node, *each.host) && each.struck_at <= until && from <= each.over_at;
  });
}

Micros Breakdowns::stepped_at(NodeIndex node) const {
  const auto step = std::ranges::find_if(
      breakdowns_, [&](const Breakdown& each) { return each.kind == Kind::clock_step && is_in(node, *each.host); });
  return step == breakdowns_.end() ? kNever : step->struck_at;
}

bool Breakdowns::has_stepped_a_clock(Micros since) const {
  return std::ranges::any_of(
      breakdowns_, [&](const Breakdown& each) { return each.kind == Kind::clock_step && each.over_at >= since; });
}

Micros Breakdowns::last_in_touch(NodeIndex node, Micros at) const {
  for (const Span& span : out_of_touch_.at(plant_->home(node))) {
    if (span.from <= at && at <= span.until) return span.from;
  }
  return at;
}

// Its devices' links say nothing, so a dead switch must be in doubt as soon as its links to other agents are.
void Breakdowns::require_no_grant_on_the_dead(const ledger::StatusChange& change) const {
  for (const Breakdown* breakdown : present_) {
    if (breakdown->kind > Kind::silence_node || !is_promised(*breakdown)) continue;
    const NodeIndex node = breakdown->host->node;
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
  const bool alone = std::ranges::all_of(breakdowns_, [&](const Breakdown& other) {
    return &other == &breakdown || other.kind == Kind::stall || other.over_at < breakdown.struck_at;
  });
  return !breakdown.mended && alone && no_majority_at_ < breakdown.struck_at && !time_was_bent();
}

// A stage's time to load comes on top of the two seconds.
bool Breakdowns::is_dealt_with(const Chain& before, const Breakdown& breakdown) const {
  const ChainPtr chain = record_.status_at(before.id(), record_.revision());
  if (chain->generation != before.generation || chain->over()) return true;
  return std::ranges::any_of(chain->grants, [&](const Holding& holding) {
    // A stall on its new path is another alarm, with its own two seconds.
    const bool is_stalled = std::ranges::any_of(present_, [&](const Breakdown* each) {
      return each->kind == Kind::stall &&
             std::max(each->struck_at, each->stalled_again_at) > world_.now() - kAftermath && harms(*each, holding);
    });
    // After an abort it says `admitted` until its sources have confirmed the way back.
    const auto may_not_have_heard = [&](NodeIndex source) {
      return chain->changed_us + kAftermath > record_.plant_now() || last_in_touch(source, world_.now()) < world_.now();
    };
    const bool goes_back = chain->state == State::admitted && !chain->aborting.empty() &&
                           std::ranges::any_of(chain->unconfirmed, may_not_have_heard);
    const bool runs = (chain->state == State::running || is_stalled || goes_back) && holding.phase == Phase::active;
    // A chain stays with a program that answers badly until there is another place, which may have opened only now.
    const bool may_begin_late = startup_of(*chain->spec) > 0 ||
                                (answers_badly(breakdown.kind) && chain->changed_us + kAftermath > record_.plant_now());
    const bool loads = holding.phase == Phase::installing && !holding.grant->is_fallback() && may_begin_late;
    return (runs || loads) && !chain->is_upcoming(holding) && !stops(breakdown, holding);
  });
}

// Whether enough of the cameras behind that message have been sending since then.
bool Breakdowns::is_fed(const Spec& spec, Message message, Micros since) const {
  if (is_from_source(message)) return !agents_.programs.was_stopped(plant_->nodes()[source_of(message)].id, since);
  const std::size_t fed = std::ranges::count_if(inputs_of(spec, stage_of(message)),
                                                [&](Message input) { return is_fed(spec, input, since); });
  return fed >= inputs_needed(spec, stage_of(message));
}

// Until another node has succeeded, a stage that answers badly cannot be told from bad frames. So it is only marked,
// and its chains stay if they have no other place.
bool Breakdowns::may_stay(const Spec& spec, const Breakdown& breakdown) const {
  if (breakdown.kind < Kind::program_hangs || breakdown.kind > Kind::program_overruns) return false;
  // Nobody can know that a program is sick while no frame gets to it.
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (spec.stages[stage].program == breakdown.program->name && !is_fed(spec, made_by(stage), breakdown.struck_at))
      return true;
  }
  if (has_broken_model(spec)) return true;
  if (breakdown.kind == Kind::program_hangs) return false;
  const ledger::Tables& tables = record_.tables();
  const NodeIndex node = index_of_part(breakdown.parts.front());
  const ProgramKey key = key_of_name(breakdown.program->name);
  const AttachedProgram* program = tables.programs->find(node, ProgramRole::stage, key);
  if (program->ailment == Ailment::none && !tables.programs->is_in_doubt(node, key, chain_key(spec.id))) return false;
  // The last node that has the program takes chains, however it does.
  const bool is_the_last = std::ranges::none_of(tables.programs->all, [&](const AttachedProgram& other) {
    return other.role == ProgramRole::stage && other.node != node && other.name == program->name && other.processes > 0;
  });
  return is_the_last || std::holds_alternative<Refusal>(job_pool::planner_for(tables).plan(spec, {.explain = false}));
}

// The spec that has the frames is the one to repair, whatever waits behind it.
void Breakdowns::require_frames_off_the_path(const Breakdown& breakdown) const {
  for (const ChainPtr& chain : record_.tables().sorted_chains()) {
    if (!chain->duty || chain->leading().source_missing || chain->leading().sink_missing) continue;
    std::vector<Holding> own = chain->grants;
    std::erase_if(own, [&](const Holding& holding) {
      return holding.generation != chain->duty->generation || holding.phase == Phase::draining;
    });
    const auto ran_then = [&](const Holding& holding) {
      return holding.phase == Phase::active &&
             std::max(holding.start_us, holding.from_us) < record_.plant_now() - kPromise;
    };
    const bool is_stuck = std::ranges::any_of(own, ran_then) &&
                          std::ranges::all_of(own, [&](const Holding& holding) { return stops(breakdown, holding); });
    world_.require(!is_stuck || may_stay(*own.front().spec, breakdown),
                   "the spec that has the frames of {} is on a failed path after two seconds", chain->id());
    if (chain->duty->generation == chain->generation) continue;
    // Of several stages, the search may miss a place that it finds beside other chains.
    const Spec& old = *chain->leading().spec;
    world_.require(!own.empty() || !is_line(old) || old.stages.size() > 1 ||
                       chain->changed_us + kAftermath > record_.plant_now() || freed_at_ + kAftermath > world_.now() ||
                       std::holds_alternative<Refusal>(
                           job_pool::planner_for(record_.tables()).plan(old, {.alone = true, .explain = false})),
                   "the spec that has the frames of {} is not repaired, though there is room", chain->id());
    world_.count("moving chains checked two seconds after a failure");
  }
}

void Breakdowns::check_two_seconds(const Breakdown& breakdown, std::vector<ChainPtr> hit) {
  const Micros age = world_.now() - breakdown.struck_at;
  if (!is_promised(breakdown)) return void(took_ = 0);
  for (const ChainPtr& chain : hit) {
    if (is_dealt_with(*chain, breakdown)) continue;
    took_ = age + kWatchEvery;
    world_.require(age < kPromise || may_stay(*chain->spec, breakdown), "{} is on a failed path after two seconds: {}",
                   chain->id(), name_of(feature_of(breakdown.kind)));
  }
  if (age >= kPromise) require_frames_off_the_path(breakdown);
  if (age >= kPromise) return world_.count("chains checked two seconds after their path failed", hit.size());
  world_.after(kWatchEvery, [this, &breakdown, hit = std::move(hit)] { check_two_seconds(breakdown, hit); });
}

void Breakdowns::require_each_cycle_counted_once() {
  world_.run_for(micros(timers::kMaxLag) + 150 * kMillisecond);  // until the last misses count
  std::map<NodeIndex, Micros> unwatched;
  std::vector<Dues::Lapse> lapses;
  for (const Breakdown& each : breakdowns_) {
    if (each.kind != Kind::kill && each.kind != Kind::clock_step) continue;
    const Micros heard_until = last_in_touch(each.host->node, each.struck_at) - kCatchUp;
    for (NodeIndex node = 0; node < plant_->nodes().size(); ++node) {
      if (!is_in(node, *each.host)) continue;
      lapses.push_back({node, heard_until, each.over_at});
      // The cycles that were on their way count too.
      if (each.kind == Kind::kill)
        unwatched[node] += std::min(each.over_at, world_.now()) - each.struck_at + kAftermath;
    }
  }
  // Nothing can be said of cycles that a sink may still have been counting when plant time was bent.
  dues_.require_counted(world_, agents_.deliveries(), unwatched, lapses, [this](NodeIndex sink) {
    return time_was_bent() ? last_in_touch(sink, straight_until_) - kSecond : kNever;
  });
}

}  // namespace hollowmere::simulation
