#pragma once

#include <optional>
#include <vector>

#include "model/carry.h"
#include "model/refusal.h"
#include "planner/bookings.h"
#include "planner/marks.h"

namespace hollowmere::planner {

// What the agents can still carry of real frames, as one chain finds it.
class CarryRoom {
 public:
  struct Overload {
    NodeIndex agent = 0;
    std::int64_t load = 0;  // with the chain's
  };

  // Both must outlive this.
  CarryRoom(const Plant& plant, const Bookings& bookings) : plant_(plant), bookings_(bookings) {}

  void open(const Spec& spec, SearchFilter filter);
  [[nodiscard]] bool matters() const { return spec_ != nullptr; }

  // Whether the agents on a link can carry the message of a layer. `before` is the link by which the route last came to
  // this one's start, with the layer of its message, since the agent there carries that too.
  struct Arrival {
    ResourceIndex link;
    std::size_t layer;
  };
  [[nodiscard]] bool has_room(ResourceIndex link, std::size_t layer, std::optional<Arrival> before);
  // The first agent that the grant would overload, beside what is booked or on the empty plant.
  [[nodiscard]] std::optional<Overload> overload_by(const Grant& grant, bool empty) const;

  // A segment's load depends on its run, which is not known until the route has been fitted. So routes are first sought
  // with the mean load, and after that with the loads of the last grant that overloaded an agent.
  void expect_loads_of(const Grant& line);
  void forget_loads() { paced_loads_.clear(); }

  // For refusals: the last overload that kept this request off a link.
  void forget_overloads() { last_.reset(); }
  [[nodiscard]] const std::optional<Overload>& last_overload() const { return last_; }
  [[nodiscard]] std::string describe(const Overload& overload) const;

 private:
  [[nodiscard]] std::int64_t bytes_in(std::size_t layer) const;
  [[nodiscard]] std::int64_t load_on(ResourceIndex link, std::size_t layer, NodeIndex agent) const;
  [[nodiscard]] std::int64_t booked_on(NodeIndex agent, bool empty) const;

  const Plant& plant_;
  const Bookings& bookings_;
  const Spec* spec_ = nullptr;  // null if it does not matter
  bool empty_ = false;
  std::optional<Overload> last_;
  std::vector<std::int64_t> paced_loads_;  // by layer; 0 for one that had no segment
};

}  // namespace hollowmere::planner
