#pragma once

// A restore or a change of the plant can give a device a host that its present one does not know, and so keeps no pact
// with (ends/host_pact.h). If the present one has no controller, it would go on for ever. So such a host asks its
// neighbours whether it knows all hosts of its devices. Each asks its own controller, and passes on a bad answer.
// One that hears no neighbour either loses its lease (agent/device_lease.h).
//
//   host ──question──► neighbour ──► controller
//        ◄──────────── neighbour ◄── the devices that have a further host, if there are any

#include <map>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "agent/ways.h"
#include "dataplane/dataplane.h"
#include "protocol/management.h"

namespace hollowmere::agent {

class HostChecks {
 public:
  static bool is_check(std::string_view datagram);

  explicit HostChecks(const Ways& ways) : ways_(ways) {}

  // Call it with each table, and the slice that belongs to it.
  void follow(const protocol::Table& table, const protocol::Slice& slice);
  // Call it often while this agent has no controller.
  void ask(Micros now_local, std::vector<dataplane::Datagram>& out);
  // Nothing unless it makes sense, and `from` is the agent of the neighbour that it names.
  [[nodiscard]] std::optional<protocol::HostCheck> open(std::string_view from, std::string_view datagram) const;
  // Whether there is room for one more question to this agent's controller.
  bool may_pass_on(Micros now_local);
  // Gives the controller's answer to the neighbour that has asked.
  void pass_back(const protocol::HostCheck& answer, std::vector<dataplane::Datagram>& out) const;
  // Adds a host that never answers to each device that the answer names, so that the pact silences this agent until a
  // controller has told it more. Returns whether the slice has changed.
  bool heed(const protocol::HostCheck& answer, protocol::Slice& slice) const;

 private:
  using Pair = std::pair<NodeIndex, NodeIndex>;  // the own node and the far one

  void send(const Pair& pair, const protocol::HostCheck& check, std::vector<dataplane::Datagram>& out) const;

  const Ways& ways_;
  // A neighbour without a controller goes by an earlier plant, so the routes of all tables are kept.
  std::map<Pair, dataplane::Route> routes_;
  std::vector<Pair> neighbours_;  // these two are of the last table
  std::vector<protocol::HostCheck> questions_;
  std::size_t next_question_ = 0;
  Micros next_round_local_ = -kNever;
  std::size_t passed_on_ = 0;  // since `counted_local_`
  Micros counted_local_ = -kNever;
};

}  // namespace hollowmere::agent
