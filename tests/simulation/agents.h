#pragma once

#include <deque>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "agent/agent.h"
#include "simulation/controllers.h"

namespace hollowmere::simulation {

// Real agent cores, one process for each switch and edge node, with frames flowing between them.
class Agents {
 public:
  struct Host {
    Host(World& world, NodeIndex home, World::Action turn) : node(home), process(world, std::move(turn)) {}

    NodeIndex node;
    Process process;
    std::unique_ptr<agent::Agent> core;
    std::map<Member, std::shared_ptr<Controllers::Session>> sessions;
    bool deaf = false;                                                 // it sends, and no datagram reaches it
    std::vector<std::tuple<std::size_t, Micros, std::string>> socket;  // datagrams that wait: from whom, since when
  };

  // All are started.
  Agents(World& world, PlantPtr plant, Controllers& controllers);

  [[nodiscard]] Host& host_of(NodeIndex node);
  [[nodiscard]] std::deque<Host>& hosts() { return hosts_; }

  void start(Host& host);
  void kill(Host& host, bool closes_socket);
  // Lost if the process is down or has no plant yet. Returns whether it was done.
  bool inject(Host& host, const agent::Fault& fault);

  // What is wrong with some agent's table, or nothing.
  [[nodiscard]] std::string mismatch(const ledger::Tables& tables) const;
  [[nodiscard]] std::vector<Delivery> deliveries();

 private:
  void turn(std::size_t number);
  void connect(Host& host, Member member);

  World& world_;
  PlantPtr plant_;
  Controllers& controllers_;
  std::deque<Host> hosts_;
};

}  // namespace hollowmere::simulation
