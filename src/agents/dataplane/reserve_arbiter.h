#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "dataplane/demand.h"
#include "dataplane/frame_slots.h"

namespace hollowmere::dataplane {

// Decides which fallbacks' frames pass a hop. They get only what the grants' budgets leave free, so no grant is harmed.
// The ledger keeps enough free for any one failure. When there are several, or false alarms, the order is:
//
// 1. A fallback for which reserve was kept goes before one for which none was. If one node's death explains both their
//    silences, that is the fallback around the node.
//    If the loss of a zone does, it is the fallback around that zone. Otherwise, if they lead to several
//    nodes across one passive switch or trunk, it is the fallback around that.
// 2. Of silences that began apart, the older goes first until the newer is confirmed, since most are false alarms.
//    One that has ended unconfirmed goes after those that last, and one whose witness may be deaf after all.
// 3. The higher priority goes first, then the older silence, and then whoever has carried here for longer.
//
// A flow may be freed after one of its frames has taken slots. That costs nothing to those who passed beside it before.
// A newer flow, or a fallback that was refused last time, passes in those slots only if they have room for all.
class ReserveArbiter {
 public:
  ReserveArbiter(Flows& flows, const Timing& timing) : flows_(flows), timing_(timing) {}

  // The fallback is going to send frames over that hop, or has stopped. False if that is no news for the next hops.
  bool learn(const Flow& fallback, std::uint32_t hop, const protocol::ReserveClaim& told, Micros now_us);
  // The frame has reached its hop, so its fallback wants its budget there in this period and the next.
  void claim(const Flow& fallback, const Flow::Held& held);
  // The news of a dropped frame has reached its hop. A fallback that was outranked before it needs nothing here.
  void note_loss(const Flow& fallback, const Flow::Held& held);
  // Whether its silence is so new that the claims of the fallbacks around the far node, or around a zone that its twin
  // passes, may still be on their way.
  [[nodiscard]] bool may_be_overruled(const Flow& fallback, const Flow::Held& held, Micros now_us);
  // Whether the frame may take its slots.
  bool admits(const Flow& flow, const Flow::Held& held, const FrameSlots& slots) {
    if (flow.is_fallback) return admits_fallback(flow, held, slots);
    return held.frame.release_us >= overhangs_until_us_ || fits_beside_freed(flow, held, slots, flow.installed_us);
  }
  // Whether the frame that was just refused lost to a higher rank, and not to a lower one that came first.
  [[nodiscard]] bool is_outranked(const Flow& fallback, const Flow::Held& held);
  // The flow's budget is no longer its own from that time on.
  void note_freed(const Flow& flow, Micros at_us);
  // After a step of the clock.
  void forget_freed();

 private:
  struct Slots {
    std::int64_t first = 0;
    std::int64_t end = 0;
  };

  struct Claim {
    // Whether it may need any of them.
    [[nodiscard]] bool meets(Slots slots) const;
    // Rule 1. `around_nodes` are the claims that take a node for dead.
    [[nodiscard]] bool has_reserve(std::span<const Claim* const> around_nodes) const;
    // Rule 1 again: the other's zone may be lost, which would explain this silence too, and has no reserve for this.
    [[nodiscard]] bool yields_to_zone_of(const Claim& other) const;
    // The passive parts whose loss would explain both this silence and that of another node. Ascending.
    [[nodiscard]] std::vector<PartIndex> suspects(std::span<Claim* const> others, Micros at_us) const;
    // And again: the other leads around one of them that this one's twin crosses, and this one does not.
    [[nodiscard]] bool yields_to_passive_of(const Claim& other, std::span<const PartIndex> suspects) const;
    // Rules 2 and 3.
    [[nodiscard]] bool goes_before(const Claim& other) const;

    GrantId grant = 0;
    protocol::Defect defect;
    protocol::Bypass bypass;
    std::uint32_t told_hop = UINT32_MAX;  // the last for which those two were told
    bool outranked = false;               // at its last frame
    bool was_refused = false;             // its last frame, for any reason
    bool is_stopped_before = false;       // its last frame was outranked on an earlier hop
    std::int32_t priority = 0;
    Micros first_frame_us = kNever;  // since this silence began
    Micros last_frame_us = -kNever;
    Micros until_us = -kNever;
    std::vector<Draw> budget;   // all that its fallback has here
    std::vector<Slots> used;    // by its recent frames, which need only a part of its budget
    std::uint64_t search = 0;   // the last that has found it
    std::uint64_t version = 0;  // of the flows, for `need`
    Footprint need;
    bool is_freed = false;
    std::vector<NodeIndex> path;
    std::vector<PartIndex> covered_zones;
    std::vector<PartIndex> twins_zones;
    std::vector<PartIndex> covered_passives;
    std::vector<PartIndex> twins_passives;
  };

  // A removed flow whose frames have used a resource of late.
  struct Freed {
    GrantId grant = 0;
    Micros at_us = 0;
    Micros taken_until_us = 0;  // they may have slots until then
  };

  struct Resource {
    std::vector<const Flow*> grants;
    absl::flat_hash_set<PartIndex> covered;  // the zones and passive parts, by the fallbacks that have a hop here
    std::vector<std::int64_t> booked;        // by them, in each slot of the hyperperiod; empty until it is needed
    Batches batches;                         // of their seats
    absl::node_hash_map<GrantId, Claim> claims;
    // Those that may need a stretch of the hyperperiod, so that a frame meets only the few around its own slots.
    std::vector<std::vector<Claim*>> by_stretch;
    std::vector<std::int64_t> claimed;  // the sum of their budgets, in each slot of the hyperperiod
    std::vector<Freed> freed;
    Micros swept_us = 0;
  };

  // Another claim on some of a frame's slots.
  struct Rival {
    const Claim* claim = nullptr;
    Micros first_until_us = -kNever;  // until when it goes first
    absl::InlinedVector<Slots, 1> used;
  };

  [[nodiscard]] static Slots slots_of(const Flow::Leg& leg, const Flow::Held& held, const FrameSlots& slots);
  bool admits_fallback(const Flow& fallback, const Flow::Held& held, const FrameSlots& slots);
  // Whether the frame's slots hold all grants and claims, wherever a flow that was freed by that time has taken some.
  bool fits_beside_freed(const Flow& flow, const Flow::Held& held, const FrameSlots& slots, Micros freed_by_us);
  [[nodiscard]] absl::InlinedVector<Rival, 8> rivals_of(const Claim& own, ResourceIndex index, Slots wanted);
  // Whether the frame's slots are free of higher ranks, and of what lower ones have taken.
  bool wins(Claim& own, const Flow::Leg& leg, ResourceIndex index, Slots wanted);
  void add_budget(Resource& resource, const Claim& claim) const;
  Claim& claim_of(const Flow& fallback, const Flow::Held& held);
  void update(Claim& claim, ResourceIndex index);
  [[nodiscard]] std::int32_t hyperperiod() const;
  // Brings each resource up to date with the flows.
  void list_flows();
  const std::vector<std::int64_t>& booked_on(ResourceIndex index);

  Flows& flows_;
  const Timing& timing_;
  std::uint64_t version_ = 0;            // of the flows, for `grants`, `covered` and `booked`
  std::uint64_t searches_ = 0;           // for rivals
  Micros overhangs_until_us_ = -kNever;  // the end of the last slot that a flow has taken beyond its own end
  absl::flat_hash_map<ResourceIndex, Resource> resources_;
};

}  // namespace hollowmere::dataplane
