#pragma once

#include "fixture.h"
#include "repair/rehearsal.h"
#include "workload/generate.h"
#include "workload/plan_put.h"

namespace hollowmere::repair {

// A steelworks with so many chains offered, and by default three areas.
class Works {
 public:
  explicit Works(int chains, int edge_nodes = 120)
      : Works({.edge_nodes = edge_nodes, .chains = chains, .seconds = 0}) {}
  // Or any other plant.
  explicit Works(const workload::Recipe& recipe) : workload_(workload::generate(recipe)) {
    for (const hollowmere::Event& event : workload_.scenario)
      rehearsal_.apply({lab::plan_put(rehearsal_.ledger(), rehearsal_.planner(), event.chain)});
  }

  [[nodiscard]] const Tables& tables() const { return rehearsal_.ledger().tables(); }
  [[nodiscard]] Tables copy() const { return decode_tables(encode_tables(tables())); }
  [[nodiscard]] NodeIndex node(const std::string& id) const { return workload_.plant->find_node(id).value(); }

  // One verdict for each link of the node, in the order given, and then the node's.
  void silence(Leader& leader, NodeIndex node, Condition condition, bool backwards) const {
    std::vector<Plant::Port> ports(workload_.plant->ports(node).begin(), workload_.plant->ports(node).end());
    if (backwards) std::ranges::reverse(ports);
    for (const Plant::Port& port : ports) {
      leader.apply({SetHealth{{{link_part(port.link), condition, tables().time_us}}}});
      leader.pass(100);
      EXPECT_FALSE(leader.plan());
    }
    leader.apply({SetHealth{{{node_part(node), condition, tables().time_us}}}});
  }

 private:
  workload::Workload workload_;
  job_pool::Progress progress_;
  Rehearsal rehearsal_{genesis(workload_.plant, 1, true), progress_};
};

}  // namespace hollowmere::repair
