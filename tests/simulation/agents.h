#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <vector>

#include "agent/agent.h"
#include "simulation/controllers.h"
#include "simulation/machine.h"

namespace hollowmere::simulation {

// Real agent cores, one process for each node that has an agent, with frames flowing between them.
class Agents {
 public:
  struct Host {
    Host(World& world, NodeIndex home, World::Action turn) : node(home), process(world, std::move(turn)) {}

    NodeIndex node;
    Process process;
    std::unique_ptr<agent::Agent> core;
    std::unique_ptr<Machine> machine;  // if the run has attached chains
    std::map<Member, std::shared_ptr<Controllers::Session>> sessions;
    bool deaf = false;                                                 // it sends, and no datagram reaches it
    std::map<std::string, Micros> silent_until;                        // by hosted device, as its carrier has reported
    std::vector<std::tuple<std::size_t, Micros, std::string>> socket;  // datagrams that wait: from whom, since when
    std::vector<agent::Fault> network_faults;
    std::optional<Member> known_controllers;  // the first so many, from its next start on
    Micros news_delay_us = 0;  // what a controller sends it waits for so long, but for the answers to its heartbeats
    bool has_disk = false;
    bool has_rival = false;                       // another machine claims its node, so a controller may reject it
    std::optional<protocol::TimeMark> time_mark;  // on that disk
    Micros clock_offset_us = 0;
    Micros clock_set_at = -kNever;  // when a controller last moved its plant time by more than the network explains
  };

  // What the network does to the datagrams from one agent to another.
  struct Impairment {
    double loss = 0;  // a share
    Micros delay_us = 0;
  };

  // All are started.
  Agents(World& world, const Mix& mix, PlantPtr plant, Controllers& controllers);

  // For a passive switch, it is one whose process never starts.
  [[nodiscard]] Host& host_of(NodeIndex node);
  // The place of the breakdowns of a passive switch or a hosted device. It runs nothing.
  [[nodiscard]] Host& stand_in_for(NodeIndex node);
  [[nodiscard]] std::deque<Host>& hosts() { return hosts_; }

  void start(Host& host);
  // Starts another machine for the node. Whichever of the two is rejected stops.
  Host& start_spare(NodeIndex node);
  void set_time_for_a_datagram(Micros time) { time_for_a_datagram_ = time; }
  void kill(Host& host, bool closes_socket);
  // Lost if the process is down or has no plant yet. Returns whether it was done.
  bool inject(Host& host, const agent::Fault& fault);
  // A fault of a passive network, or its end. The agent has it again when it restarts.
  void tell_of_network(Host& host, const agent::Fault& fault);
  void impair(const Host& from, const Host& to, const Impairment& impairment);

  // What is wrong with some agent's table, or nothing.
  [[nodiscard]] std::string mismatch(const ledger::Tables& tables) const;
  // At the sinks of the agents that run.
  [[nodiscard]] std::vector<Delivery> deliveries();

  Programs programs;
  std::function<void(const Machine::Sent&)> on_parcel = [](const Machine::Sent&) {};  // only in a plant with segments
  std::function<void(NodeIndex, const Machine::Called&)> on_call = [](NodeIndex, const Machine::Called&) {};

 private:
  void turn(std::size_t number);
  void hear(Host& host, Member member, const std::string& frame);
  void hear_late(Host& host, Member member, const std::string& frame);
  void connect(Host& host, Member member);
  template <class Arrive>
  void carry(std::size_t from, const std::string& to, Arrive arrive);
  void arrive(Host& host, std::size_t from, std::string bytes);

  World& world_;
  const Mix& mix_;
  Micros time_for_a_datagram_;
  PlantPtr plant_;
  Controllers& controllers_;
  std::deque<Host> hosts_;
  std::deque<Host> without_agents_;
  std::map<std::pair<NodeIndex, NodeIndex>, Impairment> impairments_;
};

}  // namespace hollowmere::simulation
