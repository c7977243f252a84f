#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

#include "dispatch/table.h"
#include "turns/lanes.h"

namespace hollowmere::carrier {

// The room on this agent's links and lanes that nobody can still claim.
//
// Each instance of each flow here, a fallback's too, has a claim on its booked slots until its frame gives that back.
// Work goes into free room only where it fits beside all claims and all other work. So in each slot those together
// never exceed the capacity, and a frame that comes in time finds its own slots free.
//
// Slots count from the start of plant time. Each frame names its hop.
class FreeRoom {
 public:
  // Bytes of a link.
  struct Passage {
    std::int64_t first = 0;  // from which the runs count
    std::int64_t done = 0;
    std::vector<Run> runs;
  };

  // Frames that would go to one process now.
  struct Batch {
    std::span<const protocol::Frame> frames;
    std::string_view program;
    std::size_t processes = 0;  // that the program has
    Micros until_us = 0;
  };

  explicit FreeRoom(const Table& table) : table_(table) {}

  // The frame has passed its hop, or never will.
  void give_back(const Flow& flow, const protocol::Frame& frame);
  // Takes the earliest free bytes of the frame's link, its own among them, if they carry it by that slot boundary.
  std::optional<Passage> take_link(const Flow& flow, const protocol::Frame& frame, std::int64_t end);
  // Nothing if the batch has a lane and a process beside that work and all claims but its own. Otherwise the time at
  // which the first claim in its way lapses, or kNever if there is none.
  [[nodiscard]] std::optional<Micros> blocked_until(NodeIndex node, const Batch& batch, std::span<const Work> at_work);

  // The flows that have claims there, each with its hop.
  [[nodiscard]] std::span<const std::pair<const Flow*, std::uint32_t>> users_of(ResourceIndex resource);

  void sweep();
  void clear();

 private:
  // One run of one instance. They are sorted by their first slots.
  using ClaimKey = std::tuple<std::int64_t, GrantId, std::uint32_t, Micros>;  // with the hop and the release
  struct Claim {
    const Flow* flow = nullptr;
    std::int64_t end = 0;
    std::int32_t amount = 0;
  };
  using Claims = absl::btree_map<ClaimKey, Claim>;

  struct Resource {
    std::vector<std::pair<const Flow*, std::uint32_t>> users;  // with their hops
    Claims claims;
    std::int64_t listed_until = INT64_MIN;  // `claims` has all that begin before this slot
  };

  // Has all claims that meet the slots from the present one until `end`, and some later ones.
  const Claims& claims_on(ResourceIndex index, std::int64_t end);
  void follow_flows();
  void list_claims(Resource& resource, std::int64_t end);

  const Table& table_;
  std::uint64_t version_ = 0;  // of the flows, for `resources_`
  absl::flat_hash_map<ResourceIndex, Resource> resources_;
  absl::btree_set<std::tuple<Micros, GrantId, std::uint32_t, Micros>> given_back_;  // by the end of their last runs
  absl::btree_map<std::pair<std::int64_t, ResourceIndex>, std::int64_t> taken_;     // bytes, by slot and link
};

}  // namespace hollowmere::carrier
