#pragma once

// What an agent's flows take of one of its resources, by the rule of model/draw.h.

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "dataplane/flows.h"
#include "model/seats.h"

namespace hollowmere::dataplane {

inline bool is_booked(const Flow& flow) { return !flow.is_fallback && !flow.removed(); }

// Adds the booked flows to a row of the hyperperiod, and gives the batches in which they sit.
Batches book_grants(ResourceIndex resource, std::span<const Flow* const> flows, const Timing& timing,
                    std::span<std::int64_t> row);

// What a fallback needs beyond its chain's grants.
struct Footprint {
  // The slots in which one message of one instance passes.
  struct Passage {
    Draw draw;
    Message message = Message::none;
    std::int32_t instance = 0;  // of a frame rate's pattern
  };

  const Siblings* siblings = nullptr;  // only to compare
  std::vector<Passage> passages;
  std::vector<TakenSeat> seats;
};

Footprint footprint_on(ResourceIndex resource, const Flow& fallback, const Timing& timing);

// What some fallbacks need of one slot of plant time together. The ledger's reserve is the most that this can be when
// one part has failed.
class Demand {
 public:
  Demand(const Batches& granted, std::int64_t slot) : granted_(granted), slot_(slot) {}

  // Returns how much more that is with this one, which must outlive this.
  std::int64_t add(const Footprint& fallback);

 private:
  // The fallbacks of one chain carry each message of an instance once between them.
  using Sent = std::tuple<const Siblings*, Message, std::int64_t>;
  struct Seated {
    const Siblings* siblings;
    const TakenSeat* taken;
    std::int64_t start;
  };

  std::int64_t send(const Sent& one, std::int64_t amount);
  std::int64_t seat(const Seated& one);

  const Batches& granted_;
  std::int64_t slot_;
  absl::InlinedVector<std::pair<Sent, std::int64_t>, 8> sent_;  // with their amounts
  absl::InlinedVector<Seated, 8> seated_;
};

}  // namespace hollowmere::dataplane
