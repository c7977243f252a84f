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
  // Both must outlive this.
  CarryRoom(const Plant& plant, const Bookings& bookings) : plant_(plant), bookings_(bookings) {}

  void open(const Spec& spec, SearchFilter filter);
  [[nodiscard]] bool matters() const { return spec_ != nullptr; }

  // Whether the agents on a link can carry the message of a layer. `before` is the link by which the route last came to
  // this one's start, with the layer of its message, since the agent there has that and the stages between too.
  struct Arrival {
    ResourceIndex link;
    std::size_t layer;
  };
  [[nodiscard]] bool has_room(ResourceIndex link, std::size_t layer, std::optional<Arrival> before);
  // The first agent that the grant would overload, beside what is booked or on the empty plant.
  [[nodiscard]] std::optional<AgentOverload> overload_by(const Grant& grant, bool empty) const;

  // A segment's work depends on its run, which is not known until the route has been fitted. So routes are first sought
  // with the mean work, and after that with the work of the last grant that overloaded an agent.
  void expect_work_of(const Grant& line);
  void forget_work() { paced_.clear(); }

  // For refusals: the last overload that kept this request off a link.
  void forget_overloads() { last_.reset(); }
  [[nodiscard]] const std::optional<AgentOverload>& last_overload() const { return last_; }
  [[nodiscard]] std::string describe(const AgentOverload& overload) const {
    return overload.describe(plant_, machines());
  }

 private:
  struct Ends {
    AgentWork sender;
    AgentWork receiver;
  };

  [[nodiscard]] const Machines& machines() const { return bookings_.attached().machines; }
  [[nodiscard]] const AgentLoads& booked(bool empty) const;
  [[nodiscard]] std::int64_t bytes_in(std::size_t layer) const;
  [[nodiscard]] bool is_stretch(std::size_t layer, NodeIndex agent, bool is_sent) const;
  [[nodiscard]] bool is_borrowed(ResourceIndex link) const;
  [[nodiscard]] AgentWork work_on(ResourceIndex link, std::size_t layer, NodeIndex agent, bool is_sent) const;
  [[nodiscard]] AgentWork work_before(std::size_t layer, NodeIndex agent, std::optional<Arrival> before) const;
  [[nodiscard]] std::optional<AgentOverload> overload_at(NodeIndex agent, std::int64_t bits,
                                                         const AgentWork& work) const;

  const Plant& plant_;
  const Bookings& bookings_;
  const Spec* spec_ = nullptr;  // null if it does not matter
  bool empty_ = false;
  std::optional<AgentOverload> last_;
  std::vector<Ends> means_;                         // by layer
  std::vector<Ends> paced_;                         // by layer; nothing for one that had no segment
  absl::flat_hash_map<NodeIndex, AgentWork> work_;  // what is booked, as far as this search has asked
};

}  // namespace hollowmere::planner
