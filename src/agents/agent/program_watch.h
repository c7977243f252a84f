#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "agent/droughts.h"
#include "agent/streaks.h"
#include "dataplane/dataplane.h"
#include "model/attached.h"
#include "protocol/management.h"

namespace hollowmere::agent {

// The programs that are attached to this agent, as its heartbeats tell of them. They may come before the plant does.
class ProgramWatch {
 public:
  void set_nodes(const protocol::Slice& slice);
  void set(ProgramRole role, const std::string& node, const std::string& name, std::int32_t processes, Micros local_us);
  // It has no process that is ready, but one that is overdue.
  void set_hung(ProgramRole role, const std::string& node, const std::string& name, const dataplane::Moment& now);
  void note(const carrier::TurnEnd& turn, Micros local_us);
  // Call this after `note` has had the turn, and before `set` hears that the process has gone.
  void note_casualty(const carrier::Casualty& casualty, const dataplane::Moment& now);

  [[nodiscard]] const std::vector<NodeIndex>& edge_nodes() const { return edge_nodes_; }
  [[nodiscard]] bool is_ready(NodeIndex node, const std::string& program) const;
  // On the last frame of that chain.
  [[nodiscard]] bool has_just_failed(NodeIndex node, const std::string& program, ChainKey chain) const;

  // One that has gone is told of for as long as a new leader might need to know when it went.
  [[nodiscard]] std::vector<AttachedProgram> reports(const dataplane::Moment& now);

 private:
  struct State {
    std::int32_t processes = 0;
    Micros since_local_us = 0;
    std::optional<Micros> hung_since_us;  // plant time
    Streaks streaks;
    Droughts droughts;
    std::vector<Death> deaths;  // of each chain, the latest and one that is feared
    // How often in a row it has gone right after it attached, with no frame in hand that could be blamed.
    std::int32_t short_lives = 0;
    bool has_died_on_a_frame = false;  // since it attached

    [[nodiscard]] bool keeps_dying() const { return short_lives >= 2; }
  };

  absl::flat_hash_map<std::string, NodeIndex> nodes_;
  absl::flat_hash_map<NodeIndex, std::string> ids_;
  absl::flat_hash_map<NodeIndex, std::vector<NodeIndex>> hosts_;  // of each hosted device, those that are here
  std::vector<NodeIndex> edge_nodes_;
  absl::btree_map<std::tuple<std::string, ProgramRole, std::string>, State> programs_;  // by node, role and name
};

}  // namespace hollowmere::agent
