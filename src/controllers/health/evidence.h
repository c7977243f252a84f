#pragma once

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/clocks.h"
#include "health/relay_keys.h"
#include "model/health.h"
#include "model/timers.h"
#include "protocol/management.h"

namespace hollowmere::health {

// What the latest heartbeat that listed a node said of it.
struct Testimony {
  NodeIndex node = 0;
  std::uint64_t boot = 0;                     // of its agent
  Micros sent_us = -kNever;                   // by the agent's own stamp, so one that was held up is no newer for that
  std::optional<std::uint32_t> controller;    // that its agent subscribes to
  std::vector<protocol::LinkReport> reports;  // those of cables, and then those of ways in ascending order
  AttachedPrograms programs;
  Micros local_us = 0;      // orders those of one boot, which come by several ways
  bool has_called = false;  // its agent has had a connection to this controller
  bool is_behind = false;   // its host is short of processor time
  PlantTime read_at;
  std::vector<protocol::RelayedReport> relayed;  // what it has said since, by way of other agents
  Micros restarted_us =
      -kNever;                   // its agent's last process had ended by then, if this one came within that one's lease
  Micros regained_us = -kNever;  // when it last stopped reporting a silence

  // The heartbeat that `reports` and `programs` were read from. They need not be read again from one that repeats it.
  struct Source {
    std::uint64_t digest = 0;
    Micros ahead_us = 0;        // of its agent's clock
    Micros ripens_us = kNever;  // by that clock: a silence or an absence is then old enough for its next verdict
  };
  Source source;

  [[nodiscard]] bool exists() const { return sent_us != -kNever; }
  [[nodiscard]] PlantTime sent() const { return plant_time(sent_us); }
  [[nodiscard]] bool is_heard(PlantTime now) const { return now - sent() < timers::kOverdueAfter; }
  [[nodiscard]] bool has_lease(PlantTime now) const { return now - sent() < timers::kLease; }
  // Null if it vouches for the cable, or for the way that leaves it by that name.
  [[nodiscard]] const protocol::LinkReport* report_on(const Way& way) const;
  [[nodiscard]] const protocol::LinkReport* report_on(LinkIndex link) const;
  // Null unless its heartbeats have stopped, and its word on that cable or way has been relayed within a lease.
  [[nodiscard]] const protocol::RelayedReport* relayed_on(LinkIndex link, const std::optional<Way>& way,
                                                          PlantTime now) const;
};

// Suspect, down or failed.
Condition condition_after(Duration silence);

// Whether the report makes sense, and is on a cable or a way that begins at its witness.
bool is_own_word(const Plant& plant, const protocol::LinkReport& report);

// Whether a silence of that length between two agents may only be a stall of a host that has said it is behind. Until
// it is `down` such a stall loses no frame, and repairs would only add to the load.
inline bool may_be_stall(const Testimony& one, const Testimony& other, Duration silence) {
  return (one.is_behind || other.is_behind) && silence < timers::kDownAfter;
}

// All that one controller has heard from the agents, directly or through another.
class Evidence {
 public:
  // Of all but the keys, which depend on no time and no history.
  void forget();
  [[nodiscard]] RelayKeys& relay_keys() { return relay_keys_; }
  [[nodiscard]] const RelayKeys& relay_keys() const { return relay_keys_; }

  // Returns whether a link's or a program's verdict may have changed. What does not fit the plant is left out.
  bool hear(const Plant& plant, std::uint64_t boot, const protocol::Heartbeat& heartbeat, PlantTime now);

  // Returns whether it is new, and proven.
  bool hear(const Plant& plant, const protocol::RelayedReport& report, PlantTime now);
  // What has been left out of the latest heartbeats may fit the new one.
  void on_new_plant();

  // Call it for a heartbeat that came on the agent's own connection, after `hear`.
  void note_call(const protocol::Heartbeat& heartbeat, PlantTime now);
  // This controller is still letting agents in, and knows this one only through another controller, if at all.
  [[nodiscard]] bool may_be_in_line(NodeIndex node, PlantTime now) const {
    return !of(node).has_called && now - last_newcomer_ < timers::kLease;
  }

  // An agent that fell silent with this one, on the same controller, has only just got in somewhere. So this one may be
  // in line behind it at another controller, which this controller cannot see.
  [[nodiscard]] bool may_follow_a_return(NodeIndex node, PlantTime now) const;

  // How long the reported silences had lasted that have ended since the last call.
  [[nodiscard]] std::vector<Duration> take_ended_silences() { return std::exchange(ended_silences_, {}); }

  // An empty one for a node that has never been heard.
  [[nodiscard]] const Testimony& of(NodeIndex node) const { return node < nodes_.size() ? nodes_[node] : nothing_; }

  // The nodes whose testimony has any report, in no order.
  [[nodiscard]] const absl::flat_hash_set<NodeIndex>& reporters() const { return reporters_; }

  // This controller has started, or been stalled. Agents that it does not hear may be waiting for it: in a backlog, or
  // for a handshake. So it calls the roll, which goes on for as long as absent agents keep answering. Each counts
  // once, so it ends. One also begins when an agent returns while most are absent.
  void call_roll(PlantTime now) { back_at_ = roll_called_ = last_answer_ = now; }
  // So a roll call that it has yet to answer is for the absence of the agents, and not for that of this controller.
  [[nodiscard]] bool has_heard_since_own_absence(NodeIndex node) const { return of(node).sent() > back_at_; }
  [[nodiscard]] PlantTime roll_called() const { return roll_called_; }
  // The roll call is over: it has read what was said well after the last answer.
  [[nodiscard]] bool is_informed() const { return newest_word_ - last_answer_ >= timers::kOverdueAfter; }
  // For a silence of that length. None is final before that: it would revoke chains whose places may be on the nodes
  // that have yet to answer.
  [[nodiscard]] Condition condition_for(Duration silence) const {
    return std::min(condition_after(silence), is_informed() ? Condition::failed : Condition::down);
  }
  // The roll call is not over, and answers may still come.
  [[nodiscard]] bool awaits_answers(PlantTime now) const {
    return !is_informed() && now - last_answer_ < timers::kLease;
  }
  // The node's absence is no evidence yet. For one that has not answered, the lease runs from the last who did.
  [[nodiscard]] bool awaits(NodeIndex node, PlantTime now) const {
    return now - last_answer_ < timers::kLease && (!is_informed() || of(node).sent() < roll_called_);
  }
  // The node's agent was surely still absent then, for no fault of this controller's.
  [[nodiscard]] std::optional<PlantTime> absent_at(NodeIndex node) const;

 private:
  struct Statement;

  // Returns whether a verdict may have changed.
  bool read(const Plant& plant, NodeIndex node, const Statement& statement);
  bool are_most_absent(PlantTime now);
  void note_return(const Testimony& last, PlantTime now);

  struct Return {
    PlantTime at;
    PlantTime last_word;  // before it, and the controller that the agent had then
    std::optional<std::uint32_t> controller;
  };

  std::optional<Return> last_return_;
  PlantTime back_at_;
  PlantTime roll_called_;
  PlantTime last_answer_;
  PlantTime last_newcomer_ = plant_time(-kNever);
  PlantTime newest_word_ = plant_time(-kNever);
  PlantTime half_heard_until_ = plant_time(-kNever);  // even if no further word comes
  std::vector<Testimony> nodes_;
  absl::flat_hash_set<NodeIndex> reporters_;
  std::vector<Duration> ended_silences_;
  Testimony nothing_;
  RelayKeys relay_keys_;
};

}  // namespace hollowmere::health
