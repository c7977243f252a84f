#pragma once

// A grant is planned at the lowest rates that its deadline allows, which leaves real frames no lead for a stall. This
// raises some of them afterwards, where the ports have room to spare. Every run keeps its slots, so the proof stands,
// and the time gained lies before the next hop.
//
//   a hosted camera's picture   up to its share of each port, if all devices of its hosts were to take as much
//   a message of one frame      so that its pacer rests for only a part of the period, and a late one delays no other

#include <absl/functional/function_ref.h>
#include <span>
#include <vector>

#include "model/queues.h"
#include "model/segment.h"
#include "planner/camera_paces.h"

namespace hollowmere::planner {

class Haste {
 public:
  explicit Haste(const Plant& plant);

  // For an attached chain's grant. Cameras whose paces are kept stay as they are. `fits` judges the ports.
  void raise_rates(const Spec& spec, Grant& grant, std::span<const CameraPace> kept, const Queues& booked,
                   absl::FunctionRef<bool(const Grant&)> fits) const;

 private:
  [[nodiscard]] std::int64_t share_of(ResourceIndex port, std::int64_t devices, Micros lag_us) const;
  [[nodiscard]] std::int64_t share_of(NodeIndex camera) const;
  [[nodiscard]] std::int64_t rate_for_picture(const Spec& spec, const Segment& segment) const;
  [[nodiscard]] std::int64_t rate_for_one_frame(const Segment& segment) const;

  const Plant& plant_;
  std::vector<std::int32_t> guests_;  // by node: the hosted devices that name it, or that are on that passive switch
  std::int64_t hosted_ = 0;
  std::vector<ResourceIndex> trunks_;  // the slowest, and one from the switch with the least memory
};

}  // namespace hollowmere::planner
