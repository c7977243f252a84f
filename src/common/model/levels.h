#pragma once

// How long frames stay in the ports of segments. A port's *level* for a class is the longest stay there, rounded up. It
// makes the bursts at the ports after it larger, and so raises their levels. The levels are the least that agree with
// each other, so they follow from the grants alone and are never stored. Those on a segment's way must add up to no
// more than its allowance. docs/switches.md has the proof.

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/queues.h"

namespace hollowmere {

// The least level that covers a stay. Levels lie some percent apart, so that most admissions move none.
Micros level_for(Micros stay_us);

// A limit that a port, or a segment that passes it, has no room under.
struct Obstacle {
  ResourceIndex port = 0;
  Queues::Fill fill;          // of that port
  ChainKey chain = kNoChain;  // the one whose segment would stay too long, unless a rate or a memory is at fault
  NodeIndex sender = 0;       // of that segment
  NodeIndex receiver = 0;
  Micros allowance_us = 0;  // and its allowance, unless it lists its queues
  ResourceIndex cause = 0;  // after a trial: the port of the new flows from which the trouble spread
};

class Levels {
 public:
  // The plant must outlive this.
  explicit Levels(const Plant& plant);
  ~Levels() = default;
  Levels(Levels&&) = default;
  Levels& operator=(Levels&&) = default;
  // A copy's ports would point to the original's paths.
  Levels(const Levels&) = delete;
  Levels& operator=(const Levels&) = delete;

  // As Occupancy::extend_plant.
  void extend_plant(const Plant& plant);

  // Books these flows in the place of the chain's earlier ones. Nothing may be read until settle() has been called.
  void set(ChainKey chain, std::vector<Flow> flows);
  void settle();
  // Meanwhile settle() does nothing, and no port counts as overbooked. So many changes move each level only once.
  void put_off_settling(bool puts_off) { is_put_off_ = puts_off; }
  // Around a loop, levels that should fall can keep each other up. That is safe, but depends on what was booked
  // earlier. This works out afresh all the levels that bear on a limit which is passed, so that the verdict does not.
  void recheck();
  // A recheck costs as much as a hundred bookings, and nearly always confirms that a plan has lost a race. While this
  // is set, rechecks get only a fifth of the work on levels. Bookings that keep failing soon pay for the next.
  void ration_rechecks(bool rations) { rations_rechecks_ = rations; }
  // The first limit that those further flows of the chain would pass. Leaves everything as it was.
  [[nodiscard]] std::optional<Obstacle> obstacle_to(ChainKey chain, std::span<const Flow> more);
  // How often a draw's lag has been worked out so far. That is most of the work of moving levels.
  [[nodiscard]] std::int64_t draws_followed() const { return draws_followed_; }

  // Whether the port passes a limit, or its level adds to a queue or a segment's stay that does.
  [[nodiscard]] bool is_overbooked(ResourceIndex port) const;
  // A limit for which that is so.
  [[nodiscard]] std::optional<Obstacle> obstacle_after(ResourceIndex port) const;
  // The segments that stay longer than their allowances, in no order.
  [[nodiscard]] std::vector<Obstacle> overdrawn() const;
  // The segment that has the least to spare among those of the class that pass the port, if there is one.
  [[nodiscard]] std::optional<Obstacle> tightest_at(ResourceIndex port, QueueClass queue) const;
  // For a person.
  [[nodiscard]] std::string describe(const Obstacle& obstacle) const;

  [[nodiscard]] const Queues& queues() const { return queues_; }
  [[nodiscard]] Micros level(ResourceIndex port, QueueClass queue) const { return ports_[port].classes[queue].level; }
  // As they are booked, with the lags that the levels give. Valid until the next change.
  [[nodiscard]] std::span<const PortDraw> draws_of(ChainKey chain) const;
  // Lowers a fill's allowed stays to those that the port could reach by itself, within all allowances.
  [[nodiscard]] Queues::Fill within_allowances(ResourceIndex port, Queues::Fill fill) const;

 private:
  struct Load;
  // A booked flow.
  struct Path {
    Load* load = nullptr;
    Flow flow;
    absl::InlinedVector<std::int32_t, 8> draws;  // for each leg, its draw's place in the load, or -1
    Micros spare_us = kNever;                    // of its allowance
  };
  // What one chain has booked.
  struct Load {
    ChainKey chain = kNoChain;
    std::vector<Path> paths;
    std::vector<PortDraw> draws;
    bool is_stale = false;  // a level on one of its paths has moved
  };
  struct Queue {
    Micros level = 0;
    std::vector<Path*> paths;
    std::optional<ResourceIndex> next;       // the port to which they all go on, if there is one
    bool has_other_paths = false;            // since that was worked out
    mutable std::optional<Micros> spare_us;  // the least of those paths', if it is known
  };
  struct Port {
    ByClass<Queue> classes;
    bool is_dirty = false;  // its draws have changed since its levels were last looked at
  };
  struct Move {
    ResourceIndex port = 0;
    QueueClass queue = QueueClass::large;
    Micros from_us = 0;
  };
  // The ports whose levels bear on a limit that is passed. They can be most of a plant, so they are found, the nearest
  // first, only as far as a question needs.
  struct Blame {
    absl::flat_hash_map<ResourceIndex, ResourceIndex> at_fault;  // for each, the port at which that limit is
    std::vector<ResourceIndex> ports;
    std::size_t followed = 0;  // of those, to their inputs
  };
  enum class Way : std::uint8_t { up, down, trial };

  void unbook(Load& load);
  void follow_levels(Load& load, bool is_booked);
  void set_spare(Path& path, Micros spare_us);
  void set_level(ResourceIndex port, QueueClass queue, Micros level);
  void touch(ResourceIndex port);
  void follow_stale();
  void feed_next(ResourceIndex port, QueueClass queue);
  std::vector<ResourceIndex> refresh_dirty();
  std::optional<Obstacle> move(Way way);
  [[nodiscard]] ResourceIndex cause_of(const Obstacle& obstacle, std::span<const Flow> more) const;
  [[nodiscard]] Micros wanted_level(ResourceIndex port, QueueClass queue) const;
  [[nodiscard]] Micros spare_at(ResourceIndex port, QueueClass queue) const;
  [[nodiscard]] Obstacle obstacle_of(const Path& path, ResourceIndex port) const;
  [[nodiscard]] std::optional<Obstacle> obstacle_at(ResourceIndex port) const;
  [[nodiscard]] Blame first_blame() const;
  // It is complete, unless it has the port that is `wanted`.
  [[nodiscard]] const Blame& blamed(std::optional<ResourceIndex> wanted) const;

  const Plant* plant_;
  Queues queues_;
  std::vector<Port> ports_;  // by resource; empty in a plant without segments
  absl::node_hash_map<ChainKey, Load> loads_;
  std::vector<ResourceIndex> dirty_;
  std::vector<Load*> stale_;
  std::vector<ResourceIndex> may_fall_;
  std::vector<Move> moves_;  // of the present trial
  std::int64_t draws_followed_ = 0;
  bool is_put_off_ = false;
  bool has_shrunk_ = false;  // something has been taken away, so not all levels need be the least
  bool rations_rechecks_ = false;
  std::int64_t recheck_paid_at_ = 0;  // in `draws_followed_`
  absl::flat_hash_set<const Path*> overdrawn_;
  absl::flat_hash_set<ResourceIndex> overfull_;  // the ports that pass a memory or a listed time
  mutable std::optional<Blame> blamed_;
};

// What is booked, together with what has been freed but may still be flowing (ledger/grants/freed_room.h).
struct LevelsInUse {
  Levels levels;
  absl::flat_hash_set<std::shared_ptr<const void>> freed;  // each is booked with its address for a key
};

}  // namespace hollowmere
