#include "simulation/agents.h"

#include "agent/host_checks.h"
#include "agent/host_post.h"
#include "base/codec.h"
#include "model/graph.h"
#include "model/hosted.h"
#include "model/timers.h"
#include "protocol/lone_messages.h"
#include "protocol/neighbour.h"
#include "simulation/tables.h"

namespace hollowmere::simulation {
namespace {

constexpr Micros kLeastStep = kMillisecond / 2;
constexpr std::size_t kSocketDatagrams = 200;

void trace_frames(const World& world, const std::string& sender, const std::string& datagram) {
  if (agent::HostChecks::is_check(datagram)) return;
  if (agent::HostPost::is_word(datagram)) return;
  Decoder decoder(datagram);
  for (decoder.get<protocol::Header>(); !decoder.done();) {
    const auto record = decoder.get<protocol::Record>();
    if (const auto* frame = std::get_if<protocol::Frame>(&record)) {
      world.trace("frame {} of grant {} leaves {} for place {}{}", frame->release_us, frame->grant, sender, frame->hop,
                  frame->fate == protocol::Fate::on_time ? "" : ", dropped");
    }
  }
}

// A way brings two datagrams in each tick, since its keep-alives have a class of their own. An agent that could not
// read those of all the others would be overloaded for good in a healthy plant.
Micros longest_read(const Plant& plant) {
  if (!plant.has_segments()) return kNever;
  Micros others = -1;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) others += has_own_agent(plant, node) ? 1 : 0;
  return micros(timers::kTick) / std::max<Micros>(2 * others, 1);
}

}  // namespace

Agents::Agents(World& world, const Mix& mix, PlantPtr plant, Controllers& controllers)
    : programs(world),
      world_(world),
      mix_(mix),
      time_for_a_datagram_(mix.has(Feature::busy_agents) ? std::min(world.spread(50, 800), longest_read(*plant)) : 0),
      plant_(std::move(plant)),
      controllers_(controllers) {
  if (time_for_a_datagram_ == longest_read(*plant_))
    world.count("excused: runs whose busy agents were made quick enough for their keep-alives (W21)");
  for (NodeIndex node = 0; node < plant_->nodes().size(); ++node) {
    if (plant_->is_passive(node) || plant_->is_hosted(node)) without_agents_.emplace_back(world, node, [] {});
    if (has_own_agent(*plant_, node))
      start(hosts_.emplace_back(world, node, [this, number = hosts_.size()] { turn(number); }));
  }
  programs.on_change = [this](const attachment::Program& program) {
    for (const NodeIndex node : possible_hosts(*plant_, *plant_->find_node(program.node))) {
      if (const Host& host = host_of(node); host.machine) host.machine->on_program(program);
    }
  };
  if (mix.has(Feature::attached)) programs.start_models(*plant_);
  if (mix.has(Feature::attached) && mix.has(Feature::broken_model)) programs.start_broken_models(*plant_);
}

Agents::Host& Agents::stand_in_for(NodeIndex node) { return *std::ranges::find(without_agents_, node, &Host::node); }

Agents::Host& Agents::host_of(NodeIndex node) {
  if (plant_->is_passive(node)) return stand_in_for(node);
  return *std::ranges::find(hosts_, possible_hosts(*plant_, plant_->home(node)).front(), &Host::node);
}

// Machines differ, and some are so slow that they limit what is admitted. Each timing is off as on a busy host.
static hollowmere::Machine timed_machine(World& world, const std::string& node) {
  const std::uint64_t kind = key_of_name(node);
  hollowmere::Machine machine = default_machine();
  machine.kind = kind;
  machine.millicores = static_cast<std::int32_t>(500 << kind % 5);
  machine.turn_ns = static_cast<std::int32_t>(20'000 << kind / 5 % 5);
  Chance noise = world.chance_for("timing", node);
  for (const auto [name, cost] : kMachineCosts)
    machine.*cost += machine.*cost / 100 * static_cast<std::int32_t>(noise.below(100));
  return machine;
}

void Agents::start(Host& host) {
  if (host.process.up()) return;
  host.process.start();
  const auto number = std::ranges::find(hosts_, &host, [](const Host& one) { return &one; }) - hosts_.begin();
  host.core = std::make_unique<agent::Agent>(
      agent::Settings{.nodes = {plant_->nodes()[host.node].id},
                      .address = std::to_string(number),
                      .controllers = host.known_controllers.value_or(controllers_.group.size()),
                      .boot = world_.bits(),
                      .tick_us = 10 * kMillisecond,
                      .time_mark = host.time_mark,
                      .has_booted = true,
                      .machine = timed_machine(world_, plant_->nodes()[host.node].id)},
      host.process.now());
  for (const agent::Fault& fault : host.network_faults) host.core->on_fault(fault, host.process.now());
  if (!mix_.has(Feature::attached)) return;
  const auto send = [this, number](const std::string& to, std::string parcel) {
    carry(number, to, [number, parcel = std::move(parcel)](Host& neighbour) mutable {
      neighbour.machine->on_parcel(std::to_string(number), std::move(parcel));
    });
  };
  host.machine =
      std::make_unique<Machine>(world_, host.process, programs, host.node, plant_->nodes()[host.node].lanes, send);
  if (plant_->has_segments()) host.machine->on_sent = std::ref(on_parcel);
  host.machine->on_call = [this, node = host.node](const Machine::Called& call) { on_call(node, call); };
  for (const auto& [program, state] : programs.all()) {
    if (may_run_on(*plant_, plant_->home(*plant_->find_node(program.node)), host.node))
      host.machine->on_program(program);
  }
}

Agents::Host& Agents::start_spare(NodeIndex node) {
  Host& spare = hosts_.emplace_back(world_, node, [this, number = hosts_.size()] { turn(number); });
  spare.has_rival = host_of(node).has_rival = true;
  start(spare);
  return spare;
}

template <class Arrive>
void Agents::carry(std::size_t from, const std::string& to, Arrive arrive) {
  Host& neighbour = hosts_.at(std::stoul(to));
  auto reach = [&neighbour, arrive = std::move(arrive)]() mutable {
    if (neighbour.process.up() && !neighbour.deaf) arrive(neighbour);
  };
  const auto found = impairments_.find({hosts_[from].node, neighbour.node});
  if (found == impairments_.end()) return reach();
  Chance chance = world_.noise_for("datagram", from * hosts_.size() + std::stoul(to));
  if (chance.below(1'000'000) >= found->second.loss * 1e6) world_.after(found->second.delay_us, std::move(reach));
}

void Agents::kill(Host& host, bool closes_socket) {
  for (const auto& [member, session] : std::exchange(host.sessions, {})) {
    if (closes_socket) controllers_.hang_up(*session);
  }
  host.socket.clear();
  host.silent_until.clear();
  host.process.kill();
  host.core.reset();
  host.machine.reset();
}

bool Agents::inject(Host& host, const agent::Fault& fault) {
  if (!host.process.running() || host.core->counters().tables == 0) return false;
  host.process.give([&] { host.core->on_fault(fault, host.process.now()); });
  return true;
}

void Agents::hear(Host& host, Member member, const std::string& frame) {
  const agent::Counters before = host.core->counters();
  host.core->on_controller(member, frame, host.process.now());
  if (host.core->counters().tables == before.tables) return;
  if (host.core->counters().grants_kept > before.grants_kept) world_.count("tables resumed from a bookmark");
  require_whole_table(world_, controllers_.record(), host.node, *host.core);
}

void Agents::hear_late(Host& host, Member member, const std::string& frame) {
  std::string answers;
  std::string news;
  for (Decoder decoder(frame); !decoder.done();) {
    const auto message = decoder.get<protocol::ToAgent>();
    (std::holds_alternative<protocol::Ack>(message) ? answers : news) += encode(message);
  }
  hear(host, member, answers);
  world_.after(host.news_delay_us, [this, &host, member, news] {
    host.process.give([this, &host, member, news] { hear(host, member, news); });
  });
}

void Agents::tell_of_network(Host& host, const agent::Fault& fault) {
  host.network_faults.push_back(fault);
  host.process.give([&host, fault] { host.core->on_fault(fault, host.process.now()); });
}

void Agents::connect(Host& host, Member member) {
  const auto session = host.sessions[member] = std::make_shared<Controllers::Session>();
  *session = controllers_.connect(
      member, host.core->rank_of(member),
      [this, &host, member, held = std::weak_ptr(session)](const std::optional<std::string>& frame) {
        if (held.expired()) return;
        host.process.give([this, &host, member, held, frame] {
          if (held.expired()) return;
          if (frame) return host.news_delay_us > 0 ? hear_late(host, member, *frame) : hear(host, member, *frame);
          host.core->on_controller_closed(member, host.process.now());
        });
      });
}

void Agents::turn(std::size_t number) {
  Host& host = hosts_[number];
  const Micros now = host.process.now();
  for (const auto& [from, came, bytes] : host.socket)
    host.core->on_datagram(std::to_string(from), bytes, now, world_.now() - came);
  host.process.occupy(time_for_a_datagram_ * std::ssize(host.socket));
  host.socket.clear();
  for (const auto& [member, session] : host.sessions) {
    if (controllers_.is_confirmed(*session)) host.core->on_controller_confirmed(member);
  }
  if (host.machine) {
    const carrier::Report report = host.machine->take_report();
    for (const auto& [device, is_silent] : report.silences) {
      world_.trace("{}: {} {}", plant_->nodes()[host.node].id, is_silent ? "is silent to" : "again serves", device);
      host.silent_until[device] = is_silent ? kNever : world_.now();
    }
    host.core->on_carrier(report, now);
  }
  agent::Output output = host.core->poll(now);
  if (host.has_disk && output.time_mark) host.time_mark = output.time_mark;
  if (host.machine) host.machine->obey(output.for_carrier);
  for (const carrier::Order& order : output.for_carrier) {
    const auto* clock = std::get_if<carrier::SetClock>(&order);
    if (clock != nullptr &&
        std::abs(clock->offset_us - std::exchange(host.clock_offset_us, clock->offset_us)) >= kLeastStep)
      host.clock_set_at = world_.now();
  }
  for (const std::string& remark : output.remarks) world_.trace("{}: {}", plant_->nodes()[host.node].id, remark);
  if (output.rejected && host.has_rival) return world_.after(0, [this, &host] { kill(host, true); });
  world_.require(!output.rejected, "an agent is rejected: {}", output.rejected.value_or(""));
  for (const Member member : output.hang_up) controllers_.hang_up(*host.sessions.extract(member).mapped());
  for (const Member member : output.connect) connect(host, member);
  for (auto& [member, frame] : output.to_controllers) {
    // It went by postcard, and the reply was lost.
    if (protocol::is_lone_beat(frame) && host.process.noise_for("postcard").between(1, 100) == 1)
      controllers_.send(*host.sessions.at(member), frame);
    controllers_.send(*host.sessions.at(member), std::move(frame));
  }
  for (agent::Datagram& datagram : output.datagrams) {
    if (world_.traces_frames) trace_frames(world_, plant_->nodes()[host.node].id, datagram.bytes);
    carry(number, datagram.to, [this, number, bytes = std::move(datagram.bytes)](Host& neighbour) mutable {
      arrive(neighbour, number, std::move(bytes));
    });
  }
  host.process.wake(host.core->next_poll() - now);
}

void Agents::impair(const Host& from, const Host& to, const Impairment& impairment) {
  impairments_[{from.node, to.node}] = impairment;
}

void Agents::arrive(Host& host, std::size_t from, std::string bytes) {
  if (host.socket.size() == kSocketDatagrams) return;
  host.socket.emplace_back(from, world_.now(), std::move(bytes));
  if (host.core->listens()) host.process.wake(host.process.noise_for("listen").between(50, 300));
}

std::string Agents::mismatch(const ledger::Tables& tables) const {
  for (const Host& host : hosts_) {
    std::vector<GrantId> expected;
    for (const ChainPtr& chain : tables.sorted_chains()) {
      for (const Holding& holding : chain->grants) {
        const auto is_here = [&](PartIndex part) {
          return !is_link_part(part) && plant_->home(index_of_part(part)) == host.node;
        };
        const auto is_told = [&](const Sink& sink) {
          const bool is_left_out = std::ranges::count(holding.grant->without, sink.node) > 0;
          return holding.spec->attached && is_left_out && may_run_on(*plant_, plant_->home(sink.node), host.node);
        };
        if (any_part(*plant_, *holding.grant, is_here) || std::ranges::any_of(sinks_of(*holding.spec), is_told))
          expected.push_back(holding.id);
      }
    }
    std::ranges::sort(expected);
    if (host.core->serving() && host.core->grants() == expected) continue;
    return fmt::format("the agent of {} holds grants {} instead of {}", plant_->nodes()[host.node].id,
                       fmt::join(host.core->grants(), " "), fmt::join(expected, " "));
  }
  return {};
}

std::vector<Delivery> Agents::deliveries() {
  std::vector<Delivery> all;
  for (Host& host : hosts_) {
    if (host.process.running()) std::ranges::move(host.core->tallies(host.process.now()), std::back_inserter(all));
  }
  return all;
}

}  // namespace hollowmere::simulation
