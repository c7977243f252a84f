#pragma once

#include <cstdint>
#include <string_view>

#include "base/prefetch.h"
#include "dataplane/budget.h"
#include "dataplane/flows.h"
#include "frames/message.h"
#include "frames/orders.h"

namespace hollowmere::carrier {

// What the parts of a carrier all go by: the time, this agent's nodes and links, and its grants.
struct Table {
  explicit Table(std::uint64_t seed) : fabric(seed) {}

  // Null unless the place, or the hop, that the frame names is here and works.
  [[nodiscard]] Flow* flow_at_place(const protocol::Frame& frame) {
    Flow* flow = clock.serving ? flows.find(frame.grant) : nullptr;
    const bool works = flow != nullptr && frame.hop < flow->places.size() && !is_stopped(flow->places[frame.hop].node);
    return works ? flow : nullptr;
  }
  [[nodiscard]] Flow* flow_at_hop(const protocol::Frame& frame) {
    Flow* flow = clock.serving ? flows.find(frame.grant) : nullptr;
    return flow != nullptr && frame.hop < flow->hops() && !is_stopped(flow->legs[frame.hop].node) ? flow : nullptr;
  }
  [[nodiscard]] Micros slot_us() const { return fabric.timing().slot_us; }

  SetClock clock;
  Moment now;
  dataplane::Fabric fabric;
  dataplane::Flows flows{fabric, nullptr};
};

// Among a hundred chains, all that a frame needs has left the caches since the last one.
inline void prefetch_flow(const Flow& flow) {
  prefetch(&flow);
  prefetch_shared(flow.holding.spec.get());
  prefetch(&flow.grant());
  prefetch(flow.places.data(), flow.places.size());
  prefetch<Access::write>(flow.legs.data(), flow.legs.size());
  prefetch(flow.runs.data());
  prefetch(flow.path.data());
  prefetch(flow.ids.data(), flow.ids.size());
  prefetch(flow.siblings.get());
  prefetch(flow.grant().hops.data(), flow.grant().hops.size());
  prefetch(flow.holding.spec->stages.data());
}

inline const Stage& stage_of_hop(const Flow& flow, std::size_t hop) {
  return flow.holding.spec->stages[stage_of(flow.places[hop + 1].message)];
}

// Whether there is such a port, and that neighbour is at its far end.
inline bool leads_to(const dataplane::Port* port, std::string_view neighbour) {
  return port != nullptr && port->channel != nullptr && port->channel->address() == neighbour;
}

}  // namespace hollowmere::carrier
