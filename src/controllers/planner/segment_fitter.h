#pragma once

#include <optional>
#include <span>
#include <vector>

#include "planner/camera_paces.h"
#include "planner/placer.h"
#include "planner/port_room.h"

namespace hollowmere::planner {

// Gives the segments of a route their rates and their allowances. A segment holds no slots, so to the
// placer it is only a time that passes: the `service` of its first leg. The deadline's slack goes into that time, since
// a lower rate takes less room, and a longer allowance lets more chains into a port later.
class SegmentFitter {
 public:
  // All must outlive this.
  SegmentFitter(const Topology& topology, PortRoom& room, Placer& placer, Effort& effort);

  // They hold until the next call.
  void keep_paces(std::vector<CameraPace> paces) { paces_ = std::move(paces); }
  [[nodiscard]] std::span<const CameraPace> paces() const { return paces_; }
  // Whether a segment that cannot afford its headroom is turned down. It holds until the next call.
  void set_needs_headroom(bool needs) { needs_headroom_ = needs; }
  [[nodiscard]] bool needs_headroom() const { return needs_headroom_; }
  // Marks the paced legs, and gives them their least time. The spec and the route must stay until the next call.
  void open(const Spec& spec, Route& route, SearchFilter filter);
  // As Placer::place, which is all that it does for a route without segments. The placer must be open for the route.
  std::optional<Grant> place(const Ladder& ladder, bool anywhere);
  [[nodiscard]] const Placer::Miss& miss() const { return miss_ ? *miss_ : placer_.miss(); }
  // For a route that is too slow: the port whose load keeps a segment below the speed of its links, if any.
  [[nodiscard]] Placer::Miss bottleneck();

 private:
  // A leg that has no room for a rate.
  struct Block {
    std::size_t leg;
    std::int64_t rate;
    Queues::Fill fill;
  };
  struct Draft {
    std::size_t first;  // of its legs
    std::size_t end;
    PacedMessage message;
    PortDraw draw;             // on its first port
    Slots least_sending = 0;   // so that its run is not empty
    Slots spare = 0;           // in its run, for the sender's stall
    std::int64_t fastest = 0;  // the highest rate that has room and gains time
    // These three are for its present rate.
    Micros needed_us = 0;    // the sum of its ports' levels
    Micros headroom_us = 0;  // by which that is likely to grow until the plant is full
    Micros allowance_us = 0;
    Slots travel = 0;
    std::optional<Block> blocked;  // at its present rate
    std::optional<Block> slowed;   // at just above the fastest

    [[nodiscard]] Slots sending() const { return std::max(least_sending, message.slots_to_send(draw.rate)); }
  };
  using Drafts = std::span<Draft>;

  void add_draft(std::size_t first, std::size_t layer, SearchFilter filter);
  [[nodiscard]] std::int64_t rate_for(const Draft& draft, Slots sending) const;
  [[nodiscard]] std::int64_t least_rate(const Draft& draft, Slots sending) const;
  void measure(Draft& draft);
  void allow(Draft& draft, double generosity) const;
  void find_fastest(Draft& draft);
  Slots hurry(Drafts drafts);
  void share_sending_time(Drafts drafts, Slots time) const;
  bool try_within(Drafts drafts, Slots time, double generosity);
  double generosity_within(Drafts drafts, Slots time);
  bool fit_within(Drafts drafts, Slots time, bool is_last_resort);
  Slots time_for_a_twin(Slots slack);
  void set_services();
  Placer::Miss miss_at(const Block& block);
  std::nullopt_t note_miss();
  void use_waits(const Grant& grant, const Ladder& ladder);
  [[nodiscard]] Slots shift_of_repeated() const;
  void write_hops(Grant& grant) const;

  const Topology& topology_;
  const Plant& plant_;
  PortRoom& room_;
  Placer& placer_;
  Effort& effort_;

  std::vector<CameraPace> paces_;
  bool needs_headroom_ = false;
  const Spec* spec_ = nullptr;
  Route* route_ = nullptr;
  Slots period_ = 0;
  std::vector<Draft> drafts_;
  std::optional<Segment> repeated_;  // a twin's stretch, with which the route begins since a camera sends once
  bool leaves_slack_for_a_twin_ = false;
  std::optional<Placer::Miss> miss_;
};

// Gives a segment a pacer that no other of its chain is likely to have.
void give_own_pacer(Grant& grant, const Segment& segment, std::string_view id);

}  // namespace hollowmere::planner
