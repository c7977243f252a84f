#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <algorithm>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "dataplane/demand.h"
#include "dataplane/frame_slots.h"

namespace hollowmere::dataplane {

// Decides which fallbacks' frames pass a hop. They get only what the grants' budgets leave free, so no grant is harmed.
// The ledger keeps enough free for any one failure. When there are several, or false alarms, confirmed failures come
// first, by priority and then by who has carried for longer. Of the others, the longer silence is the likelier failure.
class ReserveArbiter {
 public:
  ReserveArbiter(Flows& flows, const Timing& timing) : flows_(flows), timing_(timing) {}

  [[nodiscard]] static std::uint8_t urgency_of(const protocol::Defect& defect, bool avoids_far_node);

  // The frame has reached its hop, so its fallback wants its budget there in this period and the next.
  void claim(const Flow& fallback, const Flow::Held& held);
  bool admits(const Flow& fallback, const Flow::Held& held, const FrameSlots& slots);
  // Whether the frame that was just refused lost to a higher rank, and not to a lower one that came first.
  [[nodiscard]] bool is_outranked(const Flow& fallback, const Flow::Held& held);

 private:
  struct Slots {
    std::int64_t first = 0;
    std::int64_t end = 0;
  };

  struct Claim {
    // Whether it may need any of them.
    [[nodiscard]] bool meets(Slots slots) const;
    // The greater comes first. `avoided` has the parts that confirmed rivals take for dead.
    [[nodiscard]] std::tuple<int, std::int32_t, Micros, GrantId> rank(std::span<const PartIndex> avoided) const;

    GrantId grant = 0;
    std::uint8_t urgency = 0;
    bool outranked = false;  // at its last frame
    std::int32_t priority = 0;
    Micros since_us = 0;
    Micros until_us = 0;
    std::vector<Draw> budget;   // all that its fallback has here
    std::vector<Slots> used;    // by its recent frames, which need only a part of its budget
    std::uint64_t search = 0;   // the last that has found it
    std::uint64_t version = 0;  // of the flows, for `need`
    Footprint need;
    std::vector<PartIndex> covers;
    std::vector<NodeIndex> path;
  };

  struct Resource {
    std::vector<const Flow*> grants;
    std::vector<std::int64_t> booked;  // by them, in each slot of the hyperperiod; empty until it is needed
    Batches batches;                   // of their seats
    absl::node_hash_map<GrantId, Claim> claims;
    // Those that may need a stretch of the hyperperiod, so that a frame meets only the few around its own slots.
    std::vector<std::vector<Claim*>> by_stretch;
    std::vector<std::int64_t> claimed;  // the sum of their budgets, in each slot of the hyperperiod
    Micros swept_us = 0;
  };

  // Another claim on some of a frame's slots.
  struct Rival {
    const Claim* claim = nullptr;
    Micros first_until_us = -kNever;  // until when it goes first
    absl::InlinedVector<Slots, 1> used;
  };

  [[nodiscard]] absl::InlinedVector<Rival, 8> rivals_of(const Claim& own, ResourceIndex index, Slots wanted);
  // Whether the frame's slots are free of higher ranks, and of what lower ones have taken.
  bool wins(Claim& own, const Flow::Leg& leg, ResourceIndex index, Slots wanted);
  void add_budget(Resource& resource, const Claim& claim) const;
  Claim& claim_of(const Flow& fallback, const Flow::Held& held, ResourceIndex index);
  void update(Claim& claim, ResourceIndex index);
  [[nodiscard]] std::int32_t hyperperiod() const;
  const std::vector<std::int64_t>& booked_on(ResourceIndex index);

  Flows& flows_;
  const Timing& timing_;
  std::uint64_t version_ = 0;   // of the flows, for `grants` and `booked`
  std::uint64_t searches_ = 0;  // for rivals
  absl::flat_hash_map<ResourceIndex, Resource> resources_;
};

}  // namespace hollowmere::dataplane
