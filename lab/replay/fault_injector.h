#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/process.h"
#include "model/scenario.h"

namespace hollowmere::lab {

// Such as "pause 8 nodes and the leader".
std::string describe_fault(const Event& event, const Plant& plant);

// Does a scenario's faults to the processes of a local cluster. It tells no controller: they must notice.
class FaultInjector {
 public:
  struct Done {
    Micros at = 0;  // on the monotonic clock, just before the first effect
    std::vector<std::size_t> controllers;
  };

  FaultInjector(cluster::Manifest manifest, PlantPtr plant);

  // Throws InputError if the event names a controller or a node that has no process here.
  void check(const Event& event) const;
  // For fail, cut, skew and restore. Blocks until it is done.
  Done apply(const Event& event);

 private:
  struct Named {
    std::vector<NodeIndex> nodes;
    std::vector<LinkIndex> links;
  };
  // What should hold in one agent. It is told again whenever it comes back.
  struct AgentFaults {
    std::set<NodeIndex> silent_nodes;
    std::set<LinkIndex> silent_links;
    std::map<NodeIndex, Micros> skews;
    Named to_restore;  // it has not been told yet
    bool cut = false;
    bool halted = false;  // the whole process is paused or killed
  };

  [[nodiscard]] std::map<std::size_t, Named> by_agent(const Event& event) const;
  [[nodiscard]] bool wholly_silent(std::size_t agent) const;
  std::vector<std::size_t> resolve(const Event& event);
  std::size_t find_leader();
  void note(const Event& event, std::size_t agent, const Named& named);
  void signal_controller(const Event& event, std::size_t index);
  void signal_agent(const Event& event, std::size_t agent);
  void halt(const cluster::Process& process, bool kill);
  void revive(cluster::Process& process);
  void instruct(std::size_t agent, const char* op, const Named& named, Micros offset_us = 0) const;
  void instruct_in_full(std::size_t agent) const;

  cluster::Manifest manifest_;
  PlantPtr plant_;
  std::map<NodeIndex, std::size_t> agent_of_;  // for hosts
  std::vector<AgentFaults> agents_;
  std::map<std::size_t, std::string> faulty_controllers_;  // with the name by which the scenario chose each
  std::map<std::string, cluster::Instance> killed_;        // by the process's log
  std::set<const cluster::Process*> restarted_;            // by the present event, so they have no fault to undo
};

}  // namespace hollowmere::lab
