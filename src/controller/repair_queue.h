#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "controller/proposer.h"
#include "controller/repairs.h"

namespace hollowmere::controller {

// The chains that lack a path or a standby, or have to leave a part. Every controller keeps the list, so that a new
// leader can go on at once; only the leader works on it.
class RepairQueue {
 public:
  RepairQueue(Core& core, Proposer& proposer) : core_(core), proposer_(proposer) {}

  // The chain, or the health of its path, has changed.
  void consider(const Chain& chain);
  void consider_all();

  // Puts chains that found no place back in line, if room may have come free.
  void retry();
  // Plans one round, if there is work.
  void work(const Doubts& doubts);
  [[nodiscard]] bool has_work() const { return core_.leading() && !due_.empty(); }
  // Whether new requests have to wait.
  [[nodiscard]] bool is_urgent() const { return has_work() && std::get<0>(*due_.begin()) == ledger::Need::path; }
  // Whether a displaced chain has a way, and waits for room on it.
  [[nodiscard]] bool is_short_of_room() const { return !short_of_room_.empty(); }

 private:
  struct Entry {
    Urgency urgency;
    bool proposed = false;
    Micros tried = 0;
    std::optional<std::uint64_t> openings;
  };

  bool foresee(const std::vector<PartIndex>& doubted);
  void plan_round(const Doubts& doubts);
  void on_round(const std::vector<std::string>& ids);

  Core& core_;
  Proposer& proposer_;
  absl::btree_map<std::string, Entry> needy_;
  absl::btree_set<Urgency> due_;
  absl::btree_set<std::string> short_of_room_;
  std::vector<PartIndex> early_;  // as in the last Doubts
  Earmarks earmarks_;
};

}  // namespace hollowmere::controller
