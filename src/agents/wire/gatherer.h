#pragma once

// Does the work for each byte that comes from a neighbour, so that it can be left to another thread than the carrier's.
// It decides nothing. The carrier still checks and counts every parcel, but finds its bytes in their place.

#include <absl/container/flat_hash_map.h>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "wire/network.h"
#include "wire/parcel.h"

namespace hollowmere::carrier {

// While a thread is at work, it turns to each of its queues at least so often. A longer pause is a stall, or sleep.
inline constexpr Micros kLongestRound = 400;

// How long a parcel has waited to be read. Times are the host's.
struct Reading {
  std::size_t inlet = 0;  // the queue that it has waited in, from 0
  Micros came = 0;
  Micros read = 0;
  Micros busy_since = 0;          // its reader has neither slept nor been stalled since then
  bool follows_overflow = false;  // the inlet has dropped packets since its last parcel
};

struct Gathered {
  std::shared_ptr<const std::string> from;
  std::optional<Parcel> parcel;  // none if it makes no sense
  attachment::Buffer copy;       // holds its payload, unless that is in its message's buffer
  Reading reading;
  std::size_t new_bytes = 0;  // that were allocated for it

  // Whether the carrier can do more with it than count it.
  [[nodiscard]] bool is_urgent() const;
};

class Gatherer {
 public:
  // As Host's call of the same name, but it is called on this thread.
  using BufferFor = std::function<attachment::Buffer(const attachment::Program& program, std::size_t size)>;

  explicit Gatherer(BufferFor buffer_for) : buffer_for_(std::move(buffer_for)) {}

  // As Network's `add_landing` and `remove_landings`.
  void expect(Landing landing);
  void forget(GrantId grant);

  // `from` has proven who it is.
  Gathered take(std::shared_ptr<const std::string> from, std::string_view bytes, const Reading& reading);

 private:
  // A sender finishes or gives up each message of a hop before it begins the next, so only one is open.
  struct Open {
    Landing landing;
    Micros release_us = -kNever;
    attachment::Buffer message;  // empty once its last byte has come
    std::size_t reached = 0;
  };

  bool land(Open& open, Gathered& gathered);

  BufferFor buffer_for_;
  absl::flat_hash_map<std::pair<GrantId, std::uint32_t>, Open> open_;  // by grant and place
};

}  // namespace hollowmere::carrier
