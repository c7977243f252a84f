#pragma once

#include <absl/container/flat_hash_map.h>
#include <optional>
#include <string>
#include <vector>

#include "model/queues.h"
#include "planner/bookings.h"
#include "planner/marks.h"
#include "planner/queue_forecast.h"

namespace hollowmere::planner {

// The ports of segments, as one chain finds them.
class PortRoom {
 public:
  // Of a port that seems to have no room. It makes that port the last choice.
  static constexpr float kFullPortCost = 100;

  // What a route search knows of a segment that it has followed so far.
  struct Underway {
    PortDraw draw;      // on the next port, but for that port's index
    float sending = 0;  // the slots that the slowest link so far takes for the message
    // The draw is a guess. No grant on this way has less than these.
    std::int64_t least_rate = 0;
    Micros least_lag_us = 0;
  };

  // Both must outlive this.
  PortRoom(const Topology& topology, const Bookings& bookings);

  // The spec must stay as it is until the next call.
  void open(const Spec& spec, SearchFilter filter);

  // The draw on its sender's own card, of the message that goes to the spec's stage `layer` or to its sink. It has no
  // rate yet. If the segment is to share a pacer that the chain has booked, the draw names that one and its message.
  [[nodiscard]] PortDraw first_draw(NodeIndex sender, std::size_t layer) const;
  [[nodiscard]] Queues::Fill fill_with(const PortDraw& draw) const;
  [[nodiscard]] bool fits(ResourceIndex port, const Queues::Fill& fill) const {
    return !queues_->limit_passed(port, fill);
  }
  // Whether a grant's segments, each of which has room by itself, also have room where they share a port or a switch.
  [[nodiscard]] bool fits_together(const Grant& grant) const;
  // Whether the link brings a frame no further from the edge nodes. That is the way that most bytes go.
  [[nodiscard]] bool leads_to_edges(ResourceIndex link) const;
  // The stay in the port that the draw's proof should allow for, if its deadline has the time.
  [[nodiscard]] Micros wanted_queue_us(const PortDraw& draw, const Queues::Fill& fill) const;

  // Estimates for a route search. A segment begins on a link, and each of its links is priced and then passed.
  [[nodiscard]] Underway begin_on(ResourceIndex link, std::size_t layer, std::int64_t bytes) const;
  // Whether the segment's pacer has its room on the link already.
  [[nodiscard]] bool is_booked(const Underway& way, ResourceIndex link) const;
  [[nodiscard]] float queue_cost(const Underway& way, ResourceIndex link, std::int64_t bytes) const;
  [[nodiscard]] float least_slots(const Underway& way, ResourceIndex link, std::int64_t bytes) const;
  [[nodiscard]] Underway passed(Underway way, ResourceIndex link, std::int64_t bytes) const;

  // For refusals: why a port last had no room in this request, on the empty plant or beside what is booked.
  void forget_causes() { causes_.clear(); }
  void note_cause(ResourceIndex port, const Queues::Fill& fill) { causes_[{port, queues_ == &empty_}] = fill; }
  [[nodiscard]] std::optional<std::string> cause_at(ResourceIndex port, bool empty) const;

 private:
  void find_shared_pacers(const Spec& spec, SearchFilter filter);
  // The booked draw that this one shares its pacer with, or an empty one.
  [[nodiscard]] PortDraw shared_with(const PortDraw& draw) const;
  [[nodiscard]] Queues::Fill rough_fill_with(const PortDraw& draw) const;
  [[nodiscard]] float shared_memory_price(const PortDraw& draw, float used) const;
  [[nodiscard]] float slots_on(ResourceIndex link, std::int64_t bytes) const;

  const Topology& topology_;
  const Plant& plant_;
  const Bookings& bookings_;
  const Queues empty_;
  const QueueForecast forecast_;
  std::vector<double> drain_us_;  // by switch: the time in which all its ports together send what its memory holds
  const Queues* queues_ = &empty_;
  const Spec* spec_ = nullptr;
  bool is_branch_ = false;
  bool sends_twice_ = false;  // the chain has a standby, or a fallback with a pacer of its own
  bool takes_full_ports_ = false;
  std::vector<PortDraw> shared_;  // of the chain's booked pacers that a new segment may share
  absl::flat_hash_map<std::pair<ResourceIndex, bool>, Queues::Fill> causes_;
};

}  // namespace hollowmere::planner
