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
  mutable Micros sent_us = -kNever;           // by the agent's own stamp, so one that was held up is no newer for that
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

    // Whether a heartbeat with that digest and that time, taken as sent at `sent_us`, has nothing new.
    [[nodiscard]] bool holds_for(std::uint64_t its_digest, Micros plant_us, Micros sent_us) const {
      return digest != 0 && digest == its_digest && plant_us < ripens_us &&
             std::abs(plant_us - sent_us - ahead_us) < kMillisecond;
    }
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

// A heartbeat that repeats the word with that digest, and so has only its times.
struct Repeat {
  NodeIndex node = 0;        // the first of its agent's
  std::uint64_t digest = 0;  // these three are the Heartbeat's
  Micros local_us = 0;
  Micros plant_us = 0;
  PACKED_FIELDS;
};

// All that one controller has heard from the agents, directly or through another.
//
// An agent is *steady* while it repeats its last word in time. Only the times of those heartbeats are kept, once for
// all its nodes, and they are no change. Even reading may write, so each thread needs a copy of its own.
class Evidence {
  struct Dates {
    PlantTime back_at;  // this controller, from an absence of its own
    PlantTime called_at;
    PlantTime last_answer;
    PlantTime last_newcomer = plant_time(-kNever);
    PlantTime newest_word = plant_time(-kNever);
    // The first and the last of a series, as in protocol::LinkReports.
    PlantTime first_surprise = plant_time(-kNever);
    PlantTime last_surprise = plant_time(-kNever);
    // Of the agent that has last returned: when, its last word before that, and the controller that it had then.
    PlantTime returned_at = plant_time(-kNever);
    PlantTime left_at;
    std::optional<std::uint32_t> left_controller;
  };

 public:
  // What brings a copy up to date.
  struct Changes {
    bool has_forgotten = false;
    bool has_called_roll = false;
    std::vector<std::pair<Testimony, NodeIndex>> nodes;  // each with its place among the steady agents
    std::vector<Micros> steady_sent_us;
    Dates dates;

    [[nodiscard]] bool is_empty() const { return !has_forgotten && !has_called_roll && nodes.empty(); }
  };

  [[nodiscard]] bool has_changes() const { return !changes_.is_empty() || !changed_.empty(); }
  // Without `with_times`, the copy cannot be read until it has had them.
  [[nodiscard]] Changes take_changes(bool with_times);
  // For the copy. Returns the nodes that have changed.
  std::vector<NodeIndex> follow(Changes changes);

  // Of all but the keys, which depend on no time and no history.
  void forget();
  [[nodiscard]] RelayKeys& relay_keys() { return relay_keys_; }
  [[nodiscard]] const RelayKeys& relay_keys() const { return relay_keys_; }

  // Returns whether a link's or a program's verdict may have changed. What does not fit the plant is left out.
  bool hear(const Plant& plant, std::uint64_t boot, const protocol::Heartbeat& heartbeat, PlantTime now);

  // The quick way for a steady agent. False if it has done nothing, and the whole heartbeat must be heard.
  [[nodiscard]] bool hear(const Repeat& repeat, bool is_call, PlantTime now);
  // Those that are overdue are steady no longer.
  void drop_overdue(PlantTime now);
  [[nodiscard]] bool is_steady(NodeIndex node) const { return node < places_.size() && places_[node] != kUnsteady; }

  // Returns whether it is new, and proven.
  bool hear(const Plant& plant, const protocol::RelayedReport& report, PlantTime now);
  // What has been left out of the latest heartbeats may fit the new one.
  void on_new_plant();

  // Call it for a heartbeat that came on the agent's own connection, after `hear`.
  void note_call(const protocol::Heartbeat& heartbeat, PlantTime now);
  // This controller is still letting agents in, and knows this one only through another controller, if at all.
  [[nodiscard]] bool may_be_in_line(NodeIndex node, PlantTime now) const {
    return !of(node).has_called && now - dates_.last_newcomer < timers::kLease;
  }

  // An agent that fell silent with this one, on the same controller, has only just got in somewhere. So this one may be
  // in line behind it at another controller, which this controller cannot see.
  [[nodiscard]] bool may_follow_a_return(NodeIndex node, PlantTime now) const;

  // How long the reported silences had lasted that have ended since the last call.
  [[nodiscard]] std::vector<Duration> take_ended_silences() { return std::exchange(ended_silences_, {}); }

  // Whether a silence that one of two agents says is so long may only be a stall of a host. Until it is `down` such a
  // stall loses no frame, and repairs would only add to the load.
  [[nodiscard]] bool may_be_stall(const Testimony& one, const Testimony& other, Duration silence) const;

  // An empty one for a node that has never been heard.
  [[nodiscard]] const Testimony& of(NodeIndex node) const {
    if (node >= nodes_.size()) return nothing_;
    if (places_[node] != kUnsteady) nodes_[node].sent_us = steady_sent_us_[places_[node]];
    return nodes_[node];
  }

  // The nodes whose testimony has any report, in no order.
  [[nodiscard]] const absl::flat_hash_set<NodeIndex>& reporters() const { return reporters_; }

  // This controller has started, or been stalled. Agents that it does not hear may be waiting for it: in a backlog, or
  // for a handshake. So it calls the roll, which goes on for as long as absent agents keep answering. Each counts
  // once, so it ends. One also begins when an agent returns while most are absent.
  void call_roll(PlantTime now);
  // So a roll call that it has yet to answer is for the absence of the agents, and not for that of this controller.
  [[nodiscard]] bool has_heard_since_own_absence(NodeIndex node) const { return of(node).sent() > dates_.back_at; }
  [[nodiscard]] PlantTime roll_called() const { return dates_.called_at; }
  // The roll call is over: it has read what was said well after the last answer.
  [[nodiscard]] bool is_informed() const { return dates_.newest_word - dates_.last_answer >= timers::kOverdueAfter; }
  // For a silence of that length. None is final before that: it would revoke chains whose places may be on the nodes
  // that have yet to answer.
  [[nodiscard]] Condition condition_for(Duration silence) const {
    return std::min(condition_after(silence), is_informed() ? Condition::failed : Condition::down);
  }
  // The roll call is not over, and answers may still come.
  [[nodiscard]] bool awaits_answers(PlantTime now) const {
    return !is_informed() && now - dates_.last_answer < timers::kLease;
  }
  // The node's absence is no evidence yet. For one that has not answered, the lease runs from the last who did.
  [[nodiscard]] bool awaits(NodeIndex node, PlantTime now) const {
    return now - dates_.last_answer < timers::kLease && (!is_informed() || of(node).sent() < dates_.called_at);
  }
  // The node's agent was surely still absent then, for no fault of this controller's.
  [[nodiscard]] std::optional<PlantTime> absent_at(NodeIndex node) const;

 private:
  struct Statement;

  // The word of a steady agent, and its last repeat. Its place is that of its first node.
  struct Steady {
    Testimony::Source source;  // no digest while the place is free
    Micros local_us = 0;
    PlantTime read_at;
    bool has_called = false;
  };
  static constexpr NodeIndex kUnsteady = UINT32_MAX;

  void grow(std::size_t nodes);
  // The node's testimony, with the times of its agent's last repeat.
  Testimony& latest(NodeIndex node);
  // It is about to change, so its agent is steady no longer.
  void unsettle(NodeIndex node);
  void settle(const std::vector<NodeIndex>& nodes);
  void list_reporter(NodeIndex node);
  // Returns whether a verdict may have changed.
  bool read(const Plant& plant, NodeIndex node, const Statement& statement);
  bool are_most_absent(PlantTime now);
  void note_return(const Testimony& last, PlantTime now);

  Dates dates_;
  PlantTime half_heard_until_ = plant_time(-kNever);  // even if no further word comes
  std::vector<Testimony> nodes_;
  std::vector<NodeIndex> places_;       // by node: that of its agent, if that is steady
  std::vector<Steady> steady_;          // these three by place
  std::vector<Micros> steady_sent_us_;  // never while it is free
  std::vector<std::vector<NodeIndex>> steady_nodes_;
  Micros oldest_steady_us_ = kNever;  // none has been sent earlier
  Changes changes_;                   // only its flags
  absl::flat_hash_set<NodeIndex> changed_;
  absl::flat_hash_set<NodeIndex> reporters_;
  std::vector<Duration> ended_silences_;
  Testimony nothing_;
  RelayKeys relay_keys_;
};

}  // namespace hollowmere::health
