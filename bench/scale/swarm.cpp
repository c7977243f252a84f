// Thousands of agents in a few processes, for agents.py. Each has its own certificate, and its own TLS connection to
// every controller. A `full` one is the product's agent::Agent, except that its datagrams pass through memory,
// unsealed. light_agent.h has the `light` ones.
//
//   swarm full|light AGENTS STATE CONTROLLERS PROCESSES TRAFFIC SECONDS
//
// The file AGENTS has a line "credentials node,node,..." for each. STATE holds the rows of swarm_memory.h. Each
// connection that fails leaves a line with its reason.

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "agent/agent.h"
#include "light_agent.h"
#include "net/handshakes.h"
#include "protocol/lone_messages.h"

namespace hollowmere::swarm {
namespace {

struct Setup {
  struct Agent {
    std::string credentials;
    std::vector<std::string> nodes;
    std::string contact;
  };

  // Neighbours mostly share a process.
  [[nodiscard]] std::size_t process_of(std::uint32_t agent) const {
    return agent / std::max<std::size_t>(1, agents.size() / processes / 64) % processes;
  }

  std::vector<Agent> agents;
  std::vector<net::Address> controllers;
  std::size_t processes = 1;
  double traffic = 0;
};

// One process's agents, on one thread. Only their handshakes are computed on others, or each would delay all.
template <class Core>
class Process {
 public:
  Process(const Setup& setup, const Shared& shared, std::size_t number)
      : setup_(setup), shared_(shared), number_(number), places_(setup.agents.size()), outgoing_(setup.processes) {
    for (std::uint32_t agent = 0; agent < setup.agents.size(); ++agent) {
      if (setup.process_of(agent) != number) continue;
      places_[agent] = members_.size();
      members_.push_back({agent, shared.agents[agent], net::Credentials(setup.agents[agent].credentials),
                          std::vector<net::ConnectionPtr>(setup.controllers.size())});
    }
    due_.assign(members_.size(), kNever);
    row_.pid = getpid();
  }

  void run_until(Micros end) {
    constexpr Micros kShortestRound = 700;
    for (std::int64_t orders = 0; monotonic_now() < end;) {
      if (std::exchange(orders, row_.orders.load()) != orders) {
        for (Member& member : members_) obey(member);
      }
      const Micros began = monotonic_now();
      poll_all_due(began);
      serve_sockets(monotonic_now() - began);
      if (const Micros left = began + kShortestRound - monotonic_now(); left > 0) usleep(left);
    }
  }

 private:
  static constexpr bool kIsLight = std::is_same_v<Core, LightAgent>;

  struct Member {
    std::uint32_t number;
    AgentRow& row;
    net::Credentials credentials;
    std::vector<net::ConnectionPtr> connections;
    Order order = kOff;
    std::unique_ptr<Core> core;
    std::string datagrams;  // that wait for its next poll
    bool listens = false;
    Micros next_look_at_connections = 0;
    std::vector<std::pair<std::uint32_t, std::optional<std::string>>> unread;  // by controller, while it is paused
  };

  Micros& due(const Member& member) { return due_[places_[member.number]]; }
  void wake(const Member& member, Micros at) { due(member) = std::min(due(member), at); }

  void obey(Member& member) {
    const auto order = static_cast<Order>(member.row.order.load());
    if (std::exchange(member.order, order) == order) return;
    member.row.stopped_at = order == kRun ? 0 : monotonic_now();
    ++shared_.stops_and_starts;
    if constexpr (kIsLight) {
      if (member.core) member.core->set_fed(false);
    }
    due(member) = order == kRun ? monotonic_now() : kNever;
    if (order == kOff) {
      for (std::uint32_t controller = 0; controller < member.connections.size(); ++controller)
        hang_up(member, controller);
      member.core.reset();
      member.unread.clear();
      member.datagrams.clear();
    } else if (order == kRun) {
      if (!member.core) start(member);
      for (const auto& [controller, frame] : std::exchange(member.unread, {})) hear(member, controller, frame);
    }
  }

  void start(Member& member) {
    const agent::Settings settings{.nodes = setup_.agents[member.number].nodes,
                                   .address = setup_.agents[member.number].contact,
                                   .controllers = static_cast<std::uint32_t>(setup_.controllers.size()),
                                   .boot = net::random_number(),
                                   .traffic = setup_.traffic};
    if constexpr (kIsLight) {
      member.core = std::make_unique<Core>(settings, monotonic_now(), shared_);
    } else {
      member.core = std::make_unique<Core>(settings, monotonic_now());
    }
  }

  void poll_all_due(Micros began) {
    Micros exchanged_at = 0;
    for (std::size_t place = 0; place < due_.size(); ++place) {
      if (due_[place] > began) continue;
      const Micros now = monotonic_now();
      if (now - exchanged_at > kMillisecond / 2) {
        exchange_datagrams();
        exchanged_at = now;
      }
      const Micros lateness = now - due_[place];
      ++row_.polls;
      if (lateness > 10 * kMillisecond) ++row_.late_polls;
      if (lateness > row_.worst_lateness_us) row_.worst_lateness_us = lateness;
      poll(members_[place], now);
      due_[place] = std::max(now, members_[place].core->next_poll());
    }
    exchange_datagrams();
  }

  // They get as much time as they need, up to what the agents have had.
  void serve_sockets(Micros most_us) {
    const Micros enough = monotonic_now() + most_us;
    for (bool has_more = true; has_more;) {
      const Micros before = monotonic_now();
      loop_.turn(0);
      const Micros now = monotonic_now();
      has_more = now - before >= kMillisecond && now < enough;
    }
  }

  void poll(Member& member, Micros now) {
    for_each_datagram(member.datagrams, [&](const Envelope& envelope, std::string_view bytes) {
      member.core->on_datagram(setup_.agents[envelope.from].contact, bytes, now, now - envelope.sent);
    });
    member.datagrams.clear();
    look_at_connections(member, now);
    const agent::Output output = member.core->poll(now);
    for (const agent::Datagram& datagram : output.datagrams) {
      constexpr Micros kOnItsWay = 20;
      const Envelope envelope{agent_at(datagram.to), member.number, datagram.bytes.size(), now + kOnItsWay};
      const std::size_t process = setup_.process_of(envelope.to);
      process == number_ ? deliver(envelope, datagram.bytes)
                         : append_datagram(outgoing_[process], envelope, datagram.bytes);
    }
    if (output.rejected) fmt::print(stderr, "agent {} is rejected: {}\n", member.number, *output.rejected);
    for (const std::uint32_t controller : output.hang_up) hang_up(member, controller);
    for (const std::uint32_t controller : output.connect) dial(member, controller);
    for (const auto& [controller, frame] : output.to_controllers) {
      net::Connection& connection = *member.connections[controller];
      protocol::is_lone_beat(frame) ? connection.ask(frame) : connection.send(frame);
    }
    if (!output.remarks.empty()) member.row.tables = member.core->counters().tables;
    member.listens = member.core->listens();
  }

  void look_at_connections(Member& member, Micros now) {
    for (const net::ConnectionPtr& connection : member.connections) {
      if (connection) connection->ask_again_if_overdue(now);
    }
    if (now < member.next_look_at_connections) return;
    member.next_look_at_connections = now + micros(timers::kConnectionTimeout) / 5;
    for (std::uint32_t controller = 0; controller < member.connections.size(); ++controller) {
      const net::ConnectionPtr& connection = member.connections[controller];
      if (connection && connection->is_confirmed()) member.core->on_controller_confirmed(controller);
    }
  }

  void dial(Member& member, std::uint32_t controller) {
    ++member.row.dials;
    net::Handlers handlers{
        .on_open = [&member, controller] { member.row.connections |= 1 << controller; },
        .on_frame = [this, &member, controller](std::string_view frame) { hear(member, controller, frame); },
        .on_close =
            [this, &member, controller](const std::string& why) {
              fmt::print(stderr, "{}\n", why);
              hear(member, controller, std::nullopt);
            },
        .on_progress = [&member, controller] { member.core->on_controller_progress(controller); }};
    member.connections[controller] =
        net::connect(loop_, setup_.controllers[controller], net::Channel::agent, member.credentials, net::Limits{},
                     std::move(handlers), member.core->rank_of(controller), &handshakes_);
  }

  void hang_up(Member& member, std::uint32_t controller) {
    if (const auto connection = std::exchange(member.connections[controller], nullptr)) connection->close();
    member.row.connections &= ~(1 << controller);
  }

  // Without a frame, the connection has closed.
  void hear(Member& member, std::uint32_t controller, std::optional<std::string_view> frame) {
    if (member.order == kPaused) return void(member.unread.emplace_back(controller, frame));
    const Micros now = monotonic_now();
    if (frame) {
      member.core->on_controller(controller, *frame, now);
    } else {
      member.row.connections &= ~(1 << controller);
      member.core->on_controller_closed(controller, now);
    }
    constexpr std::size_t kLongestAck = 40;  // which can wait for the agent's tick
    if (!frame || frame->size() > kLongestAck) wake(member, now);
  }

  void deliver(const Envelope& envelope, std::string_view bytes) {
    Member& to = members_[places_[envelope.to]];
    if (to.order != kRun) return;
    append_datagram(to.datagrams, envelope, bytes);
    if (to.listens) wake(to, envelope.sent + kMillisecond / 2);
  }

  void exchange_datagrams() {
    for (std::size_t other = 0; !kIsLight && other < setup_.processes; ++other) {
      if (other == number_) continue;
      shared_.rings[number_ * setup_.processes + other].push(outgoing_[other]);
      outgoing_[other].clear();
      shared_.rings[other * setup_.processes + number_].pop_all(incoming_);
      for_each_datagram(incoming_, std::bind_front(&Process::deliver, this));
    }
  }

  const Setup& setup_;
  const Shared& shared_;
  std::size_t number_;
  ProcessRow& row_ = shared_.processes[number_];
  net::Loop loop_;
  std::vector<Member> members_;
  std::vector<Micros> due_;            // beside members_, since all are looked at in each round
  std::vector<std::uint32_t> places_;  // in members_, by agent
  std::vector<std::string> outgoing_;  // datagrams, by process
  std::string incoming_;
  net::Handshakes handshakes_{2};
};

Setup read_setup(std::span<char*> words) {
  Setup setup{.controllers = net::parse_addresses(words[4], net::kClusterPort),
              .processes = std::stoul(words[5]),
              .traffic = std::stod(words[6])};
  std::ifstream list(words[2]);
  for (std::string credentials, nodes; list >> credentials >> nodes;)
    setup.agents.push_back({credentials, absl::StrSplit(nodes, ','), contact_of(setup.agents.size())});
  return setup;
}

Shared share_memory(const Setup& setup, const char* state_file) {
  constexpr std::size_t kMostNodes = 1'000'000;
  static_assert(sizeof(AgentRow) == sizeof(ProcessRow));
  const int file = open(state_file, O_RDWR);
  CHECK(file >= 0);
  const auto rows = map_shared<AgentRow>(setup.agents.size() + setup.processes, file);
  return {rows.first(setup.agents.size()),
          {reinterpret_cast<ProcessRow*>(&rows[setup.agents.size()]), setup.processes},
          map_shared<Ring>(setup.processes * setup.processes),
          map_shared<std::atomic<bool>>(kMostNodes),
          map_shared<Cell>(1).front()};
}

// Returns in each process, with its number. All end with the first.
std::size_t fork_into(std::size_t processes) {
  for (std::size_t number = 1; number < processes; ++number) {
    if (fork() != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return number;
  }
  return 0;
}

int run(std::span<char*> words) {
  if (words.size() != 8) {
    fmt::print(stderr, "usage: swarm full|light AGENTS STATE CONTROLLERS PROCESSES TRAFFIC SECONDS\n");
    return 2;
  }
  const Setup setup = read_setup(words);
  const Shared shared = share_memory(setup, words[3]);
  const Micros end = monotonic_now() + std::stoll(words[7]) * kSecond;
  net::raise_open_file_limit();
  const std::size_t number = fork_into(setup.processes);
  if (words[1] == std::string_view("light")) {
    Process<LightAgent>(setup, shared, number).run_until(end);
  } else {
    Process<agent::Agent>(setup, shared, number).run_until(end);
  }
  return 0;
}

}  // namespace
}  // namespace hollowmere::swarm

int main(int argc, char** argv) { return hollowmere::swarm::run(std::span(argv, argc)); }
