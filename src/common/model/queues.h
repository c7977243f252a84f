#pragma once

// What segments bring to each port, and the queue that this makes. A port is the queue at the start of one direction of
// a paced link. Its segments count at all times, also outside their runs, so no stall and no wrong clock can overfill
// it. model/levels.h ties the ports together, and docs/switches.md has the proof. Rates are in bytes a slot.

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "model/segment.h"

namespace hollowmere {

// Stands for the input of a sender's own network card, which no cable limits.
inline constexpr ResourceIndex kOwnFrames = 0;

inline constexpr std::array kQueueClasses{QueueClass::large, QueueClass::small};

template <class T>
struct ByClass {
  T large{};
  T small{};

  T& operator[](QueueClass queue) { return queue == QueueClass::small ? small : large; }
  const T& operator[](QueueClass queue) const { return queue == QueueClass::small ? small : large; }
};

// What one pacer can bring to one port over one input: in any time t, a frame and what its rate gives in t + lag.
// Segments that share a pacer count once, with the worst of their numbers.
struct PortDraw {
  ResourceIndex port = 0;
  ResourceIndex input = kOwnFrames;
  NodeIndex sender = 0;
  Message message = Message::none;
  std::uint16_t pacer = 0;
  QueueClass queue_class = QueueClass::large;
  std::int64_t rate = 0;
  std::int64_t frame_bytes = 0;
  Micros lag_us = 0;              // the send window, and the most that the ports before can have held a frame up
  Micros queue_us = kMaxQueueUs;  // the longest stay here, of a segment that lists its queues
  std::uint8_t keep_alives = 0;   // the shares that it books for them, if it runs between two agents (model/pulses.h)
  // Its pacer takes as long over every frame as over one of `frame_bytes`, so the rate brings only whole frames.
  bool counts_frames = false;

  [[nodiscard]] auto key() const { return std::tuple(port, input, sender, message, pacer, queue_class); }
  [[nodiscard]] std::int64_t burst_bytes(Micros slot_us) const;
  [[nodiscard]] bool shares_with(const PortDraw& other) const { return key() == other.key(); }
  void widen_to(const PortDraw& other);
};

// A segment, as its ports see it.
struct Flow {
  struct Leg {
    ResourceIndex port = 0;
    std::int32_t rate = 0;       // it differs from port to port only in room that is kept for others, and may be zero
    std::int32_t listed_us = 0;  // zero unless the segment lists its queues
    std::int32_t jitter_us = 0;
  };

  PortDraw first;  // what it brings to its first port, but for that port and its rate
  absl::InlinedVector<Leg, 8> legs;
  Micros allowance_us = kNever;  // for all its queues together, unless it lists them
  Micros own_wait_us = 0;        // see own_wait_us()
};

// The part of the stay in a hosted device's own card that a segment's own lead causes. That smooths the burst which it
// comes from, so it adds nothing to the lag. Zero for any other port.
Micros own_wait_us(const Plant& plant, ResourceIndex port, std::int64_t rate);

// Those of one chain's grants and fallbacks. No switch can tell whether a fallback is needed, so they count in full.
std::vector<Flow> flows_of(const Plant& plant, std::span<const Grant* const> grants);
// The draws of one chain's flows, sorted by their keys. Their lags leave out the levels.
std::vector<PortDraw> merged_draws(std::span<const Flow> flows);

// The most that the rates of a port may add up to, before any keep-alives are counted.
std::int64_t highest_rate(const Plant& plant, ResourceIndex port);

// The sums of the draws on every port. The result does not depend on the order of the calls.
class Queues {
 public:
  // A port in the worst case that its draws allow.
  struct Fill {
    std::int64_t rate = 0;
    ByClass<Micros> stay_us;                               // of one frame, until it has left
    ByClass<Micros> allowed_us{kMaxQueueUs, kMaxQueueUs};  // the shortest stay that any segment lists for it
    std::int64_t memory_bytes = 0;                         // zero for a sender's own card, which has its host's memory
    std::int64_t switch_memory_bytes = 0;                  // of all the switch's ports
    // Keep-alives go both ways, so a segment takes some rate from the link's other direction too.
    std::int64_t keep_alives = 0;  // the draws' shares, in both directions together
    std::int64_t opposite_rate = 0;
  };
  enum class Limit : std::uint8_t { rate, keep_alives, port_memory, switch_memory, stay };

  // The plant must outlive this.
  explicit Queues(const Plant& plant) : plant_(&plant) {}
  // As Occupancy::extend_plant.
  void extend_plant(const Plant& plant) { plant_ = &plant; }

  // Books `after` in the place of `before`, either of which may be empty. This and the next two take effect only with
  // refresh(), until which the port must not be read.
  void shift(const PortDraw& before, const PortDraw& after);
  void set_lag(const PortDraw& booked, Micros lag_us);
  // Tells a port whether all that the port `input` sends in a class comes to it. Then those bursts are together no
  // larger than they were there, but for what foreign frames add. Says whether that has changed anything.
  bool set_fed_whole(ResourceIndex port, ResourceIndex input, QueueClass queue, bool is_whole);
  void refresh(ResourceIndex port);
  // Bounds a switch's ports together, after they have been refreshed. Until then its memory counts as their sum.
  void refresh_memory(NodeIndex node);

  [[nodiscard]] Micros stay_us(ResourceIndex port, QueueClass queue) const;
  [[nodiscard]] Fill fill(ResourceIndex port) const;
  // Whether any of the port's draws come in over that link.
  [[nodiscard]] bool has_input(ResourceIndex port, ResourceIndex link) const;
  // The links over which they come in.
  [[nodiscard]] absl::InlinedVector<ResourceIndex, 8> inputs_of(ResourceIndex port) const;
  // As it would be with `more`, in the place of `less`. That is a booked draw on the same port and input, or empty.
  [[nodiscard]] Fill fill_with(const PortDraw& more, const PortDraw& less) const;
  // The first limit that the port would pass, if any.
  [[nodiscard]] std::optional<Limit> limit_passed(ResourceIndex port, const Fill& fill) const;
  [[nodiscard]] bool is_overbooked(ResourceIndex port) const {
    return !ports_.empty() && limit_passed(port, fill(port));
  }
  // For a person, such as "130000 bytes can queue there, and its port_buffer_bytes is 128000".
  [[nodiscard]] std::string describe(ResourceIndex port, const Fill& fill, Limit limit) const;

 private:
  // Whole frames are counted at so many instants, which are a step apart.
  static constexpr std::size_t kSteps = 32;

  using Steps = std::array<std::uint32_t, kSteps>;

  // Where an input's burst is used up, and its cable no longer holds it back: after `bytes / rate` slots.
  struct Corner {
    std::int64_t bytes = 0;
    std::int64_t rate = 0;
    bool operator==(const Corner&) const = default;
  };
  struct Input {
    [[nodiscard]] std::int64_t burst() const { return std::min(burst_bytes, joint_burst_bytes.value_or(INT64_MAX)); }

    std::int64_t rate = 0;
    std::int64_t burst_bytes = 0;
    std::optional<std::int64_t> joint_burst_bytes;  // another bound on that, if it is fed whole
    // The cable itself brings at most this burst, and then its line rate. All are zero for a sender's own frames.
    std::int64_t line_rate = 0;
    std::int64_t line_burst_bytes = 0;
    std::int64_t line_bytes_in_a_step = 0;
    // The most that its draws bring until the end of each step. The sums may wrap around, and are then not used.
    Steps bytes_by_step{};
    bool is_counted = false;  // in its port's arrivals
  };
  // What a port's inputs bring together. A change of one input needs no look at the others.
  struct Arrivals {
    void add(const Input& input, std::int32_t sign);

    std::int64_t rate = 0;
    std::int64_t burst_bytes = 0;
    std::int64_t first_bytes = 0;  // these two before the first corner
    std::int64_t first_rate = 0;
    absl::InlinedVector<Corner, 2> corners;  // the earliest first
    Steps bytes_by_step{};                   // as far as their cables can pass them
  };
  // One class of a port.
  struct Queue {
    absl::InlinedVector<ResourceIndex, 4> links;  // of the inputs
    absl::InlinedVector<Input, 1> inputs;
    Arrivals arrivals;
    absl::btree_map<Micros, std::int32_t> allowances;  // how many draws list each queue_us
    std::int64_t keep_alives = 0;
  };
  using Port = ByClass<Queue>;
  // What one class can count on.
  struct Service {
    std::int64_t rate = 0;
    std::int64_t bytes_first = 0;  // of others, which may go before it
  };
  // A link's two ports, each without the switch's memory and the other direction.
  using Fills = std::array<Fill, 2>;
  // What a switch's ports can hold.
  struct Memory {
    std::int64_t apart_bytes = 0;  // each at its worst
    std::optional<std::int64_t> together_bytes;
  };

  [[nodiscard]] Input new_input(const PortDraw& draw) const;
  Input& open_input(Queue& queue, const PortDraw& draw);
  void add_to(Input& input, const PortDraw& draw, std::int32_t sign) const;
  [[nodiscard]] Fill fill_of(ResourceIndex port, const Arrivals& large, const Arrivals& small) const;
  // `changed` stands for the input over which `draw` comes, if it has a rate.
  [[nodiscard]] std::int64_t memory_of_both_classes(const Port& port, std::int64_t apart_bytes, const PortDraw& draw,
                                                    const Input& changed) const;
  [[nodiscard]] std::int64_t memory_of_all_ports(NodeIndex node, std::int64_t apart_bytes) const;
  [[nodiscard]] Service service_of(ResourceIndex port, QueueClass queue, const Arrivals& small) const;
  [[nodiscard]] static std::int64_t backlog_bytes(const Arrivals& arrivals, std::int64_t capacity);
  [[nodiscard]] std::int64_t backlog_of_frames(ResourceIndex port, const Arrivals& arrivals, std::int64_t capacity,
                                               std::int64_t to_beat) const;
  [[nodiscard]] Micros step_us(ResourceIndex port) const;
  [[nodiscard]] const Fills& fills_around(ResourceIndex port) const;
  [[nodiscard]] Fill with_surroundings(ResourceIndex port, Fill own, const Fills& both) const;
  [[nodiscard]] std::int64_t rate_with_keep_alives(const Fill& fill) const;
  [[nodiscard]] std::int64_t memory_of(NodeIndex node) const;

  const Plant* plant_;
  absl::node_hash_map<ResourceIndex, Port> ports_;
  absl::flat_hash_map<LinkIndex, Fills> fills_;  // apart from the ports, since most of a search reads only these
  absl::flat_hash_map<NodeIndex, Memory> memories_;
};

}  // namespace hollowmere
