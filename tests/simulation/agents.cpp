#include "simulation/agents.h"

namespace hollowmere::simulation {
namespace {

constexpr std::size_t kSocketDatagrams = 200;

}  // namespace

Agents::Agents(World& world, PlantPtr plant, Controllers& controllers)
    : world_(world), plant_(std::move(plant)), controllers_(controllers) {
  for (NodeIndex node = 0; node < plant_->nodes().size(); ++node) {
    if (plant_->home(node) == node)
      start(hosts_.emplace_back(world, node, [this, number = hosts_.size()] { turn(number); }));
  }
}

Agents::Host& Agents::host_of(NodeIndex node) { return *std::ranges::find(hosts_, plant_->home(node), &Host::node); }

void Agents::start(Host& host) {
  if (host.process.up()) return;
  host.process.start();
  const auto number = std::ranges::find(hosts_, host.node, &Host::node) - hosts_.begin();
  host.core = std::make_unique<agent::Agent>(agent::Settings{.nodes = {plant_->nodes()[host.node].id},
                                                             .address = std::to_string(number),
                                                             .controllers = controllers_.group.size(),
                                                             .boot = world_.bits(),
                                                             .tick_us = 10 * kMillisecond},
                                             host.process.now());
}

void Agents::kill(Host& host, bool closes_socket) {
  for (const auto& [member, session] : std::exchange(host.sessions, {})) {
    if (closes_socket) controllers_.hang_up(*session);
  }
  host.socket.clear();
  host.process.kill();
  host.core.reset();
}

bool Agents::inject(Host& host, const agent::Fault& fault) {
  if (!host.process.running() || host.core->counters().tables == 0) return false;
  host.process.give([&] { host.core->on_fault(fault, host.process.now()); });
  return true;
}

void Agents::connect(Host& host, Member member) {
  const auto session = host.sessions[member] = std::make_shared<Controllers::Session>();
  *session =
      controllers_.connect(member, [&host, member, held = std::weak_ptr(session)](std::optional<std::string> frame) {
        if (held.expired()) return;
        host.process.give([&host, member, held, frame = std::move(frame)] {
          if (held.expired()) return;
          if (frame) return host.core->on_controller(member, *frame, host.process.now());
          host.core->on_controller_closed(member, host.process.now());
        });
      });
}

void Agents::turn(std::size_t number) {
  Host& host = hosts_[number];
  const Micros now = host.process.now();
  for (const auto& [from, came, bytes] : host.socket)
    host.core->on_datagram(std::to_string(from), bytes, now, world_.now() - came);
  host.socket.clear();
  agent::Output output = host.core->poll(now);
  for (const std::string& remark : output.remarks) world_.trace("{}: {}", plant_->nodes()[host.node].id, remark);
  world_.require(!output.rejected, "an agent is rejected: {}", output.rejected.value_or(""));
  for (const Member member : output.hang_up) controllers_.hang_up(*host.sessions.extract(member).mapped());
  for (const Member member : output.connect) connect(host, member);
  for (auto& [member, frame] : output.to_controllers) controllers_.send(*host.sessions.at(member), std::move(frame));
  for (agent::Datagram& datagram : output.datagrams) carry(number, std::move(datagram));
  host.process.wake(host.core->next_poll() - now);
}

void Agents::impair(const Host& one, const Host& other, const Impairment& impairment) {
  impairments_[std::minmax(one.node, other.node)] = impairment;
}

void Agents::carry(std::size_t from, agent::Datagram datagram) {
  Host& neighbour = hosts_.at(std::stoul(datagram.to));
  const auto found = impairments_.find(std::minmax(hosts_[from].node, neighbour.node));
  if (found == impairments_.end()) return arrive(neighbour, from, std::move(datagram.bytes));
  if (world_.below(1'000'000) < found->second.loss * 1e6) return;
  world_.after(found->second.delay_us,
               [this, &neighbour, from, bytes = std::move(datagram.bytes)] { arrive(neighbour, from, bytes); });
}

void Agents::arrive(Host& host, std::size_t from, std::string bytes) {
  if (!host.process.up() || host.deaf || host.socket.size() == kSocketDatagrams) return;
  host.socket.emplace_back(from, world_.now(), std::move(bytes));
  if (host.core->listens()) host.process.wake(world_.between(50, 300));
}

std::string Agents::mismatch(const ledger::Tables& tables) const {
  for (const Host& host : hosts_) {
    std::vector<GrantId> expected;
    for (const ChainPtr& chain : tables.sorted_chains()) {
      for (const Holding& holding : chain->grants) {
        const auto is_here = [&](PartIndex part) {
          return !is_link_part(part) && plant_->home(index_of_part(part)) == host.node;
        };
        if (any_part(*plant_, *holding.grant, is_here)) expected.push_back(holding.id);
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
