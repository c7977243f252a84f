#pragma once

#include <absl/container/flat_hash_map.h>
#include <optional>
#include <string>
#include <vector>

#include "model/levels.h"
#include "model/refusal.h"
#include "planner/bookings.h"
#include "planner/camera_paces.h"
#include "planner/effort.h"
#include "planner/marks.h"

namespace hollowmere::planner {

// The ports of segments, as one chain finds them.
class PortRoom {
 public:
  // Of a port that seems to have no room. It makes that port the last choice.
  static constexpr float kFullPortCost = 100;

  // What a route search knows of a segment that it has followed so far.
  struct Underway {
    PortDraw draw;                // on the next port, but for that port's index
    float sending = 0;            // the slots that the slowest link so far takes for the message
    std::int64_t least_rate = 0;  // the draw's is a guess, but no grant on this way has less than this
  };

  // Both must outlive this.
  PortRoom(const Topology& topology, Bookings& bookings);

  // Whether a picture must leave a little of each memory to small messages. It holds until the next call.
  void set_spares_memory(bool spares) { spares_memory_ = spares; }
  // The spec must stay as it is until the next call.
  void open(const Spec& spec, SearchFilter filter);

  // The draw on its sender's own card, of the message that goes to the spec's stage `layer` or to its sink. It has no
  // rate yet. If the segment is to share a pacer that the chain has booked, the draw names that one and its message.
  [[nodiscard]] PortDraw first_draw(NodeIndex sender, std::size_t layer, std::int64_t wire_bytes) const;
  // It allows the stays that the port could reach by itself.
  [[nodiscard]] Queues::Fill fill_with(const PortDraw& draw) const;
  [[nodiscard]] bool fits(const PortDraw& draw, Queues::Fill fill) const;
  // What keeps out a grant whose segments have room at each port by itself. Their ports' levels rise together, and
  // raise those after them.
  [[nodiscard]] std::optional<Obstacle> obstacle_to(const Grant& grant, Effort& effort);
  // A port on one of the stretches that has no room at a rate below which no grant of the spec can go. Each stretch is
  // looked at once in a request. Where a search is likely to be in vain or dear, they are also tried together.
  [[nodiscard]] std::optional<Shortage> shortage_on(const Spec& spec, std::span<const Stretch> stretches,
                                                    std::span<const CameraPace> paces);
  // After a failed search. If a port on one of its stretches was the last to hold it up, that stretch counts as short
  // for the rest of the request. Other hosts of the chain's other ends would seldom help.
  void give_up_on(std::span<const Stretch> stretches);
  // The level that the draw's port is likely to reach when the plant is full.
  [[nodiscard]] Micros full_level_us(const PortDraw& draw) const;
  // By how much the grant's allowances together are less than those levels.
  [[nodiscard]] Micros headroom_lacked_us(const Grant& grant) const;

  // Estimates for a route search. A segment begins on a link, and each of its links is priced and then passed.
  [[nodiscard]] Underway begin_on(ResourceIndex link, std::size_t layer, std::int64_t bytes) const;
  // Whether the segment's pacer has its room on the link already.
  [[nodiscard]] bool is_booked(const Underway& way, ResourceIndex link) const;
  [[nodiscard]] float queue_cost(const Underway& way, ResourceIndex link, std::int64_t bytes) const;
  [[nodiscard]] float least_slots(const Underway& way, ResourceIndex link, std::int64_t bytes) const;
  [[nodiscard]] Underway passed(Underway way, ResourceIndex link, std::int64_t bytes) const;

  // For refusals: why a port last had no room in this request, on the empty plant or beside what is booked.
  void forget_causes(const Spec& request);
  void note_cause(ResourceIndex port, const Queues::Fill& fill);
  void note_cause(const Obstacle& obstacle);
  void note_shortage(std::optional<Shortage> shortage) { last_shortage_ = shortage; }
  // In bytes of one period, for a draw of that rate which would make the port so full.
  [[nodiscard]] Shortage shortage_at(ResourceIndex port, const Queues::Fill& fill, std::int64_t rate,
                                     Slots period) const;
  std::optional<std::string> cause_at(ResourceIndex port, bool empty);
  // The chain whose used-up allowance is the cause that was told, or else one that held the request up. kNoChain if
  // there is none, or if the last request was for another chain.
  [[nodiscard]] ChainKey in_the_way_of(const Spec& request) const;

 private:
  // None if the chain has booked something from a host, whose pacer may be shared. A camera's pacer always is.
  [[nodiscard]] std::optional<Flow> least_flow_on(const Spec& spec, const Stretch& stretch,
                                                  std::span<const CameraPace> paces) const;
  [[nodiscard]] std::optional<Shortage> shortage_for(const Flow& flow, Slots period);
  [[nodiscard]] std::optional<Shortage> shortage_in_trial(std::span<const Flow> flows, Slots period);
  void find_shared_pacers(const Spec& spec, SearchFilter filter);
  // The booked draw that this one shares its pacer with, or an empty one.
  [[nodiscard]] PortDraw shared_with(const PortDraw& draw) const;
  // Whether the link brings a frame no further from the edge nodes. That is the way that most bytes go.
  [[nodiscard]] bool leads_to_edges(ResourceIndex link) const;
  [[nodiscard]] Queues::Fill rough_fill_with(const PortDraw& draw) const;
  [[nodiscard]] float shared_memory_price(const PortDraw& draw, float used) const;
  [[nodiscard]] float slots_on(ResourceIndex link, std::int64_t bytes) const;

  const Topology& topology_;
  const Plant& plant_;
  Bookings& bookings_;
  Levels empty_;
  Levels* levels_ = &empty_;
  const Spec* spec_ = nullptr;
  bool spares_memory_ = false;
  bool is_branch_ = false;
  bool takes_full_ports_ = false;
  std::vector<PortDraw> shared_;  // of the chain's booked pacers that a new segment may share
  absl::flat_hash_map<std::pair<ResourceIndex, bool>, Obstacle> causes_;
  absl::flat_hash_map<std::vector<ResourceIndex>, std::optional<Shortage>> shortages_;  // by the stretches' links
  bool has_failed_ = false;                                                             // a search of this request
  std::optional<Shortage> last_shortage_;
  ChainKey request_ = kNoChain;
  ChainKey last_in_the_way_ = kNoChain;
  std::optional<ChainKey> told_;
};

}  // namespace hollowmere::planner
