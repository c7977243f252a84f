#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/sorted.h"
#include "model/ways.h"

namespace hollowmere::planner {

enum Mark : std::uint8_t {
  kClosed = 1,
  kNoJobs = 2,     // it may pass messages on, but runs no stage
  kBanned = 4,     // by this request alone
  kPenalized = 8,  // used only where there is no way round
  kClashing = 16,  // with the chain's own budget for another instance
};

struct Mending;

// How a search sees the plant.
struct SearchFilter {
  bool empty = false;  // as if nothing were booked
  std::uint8_t barred = kClosed | kBanned | kClashing;
  bool wants_offer = false;     // a failure is to say how late it would be, which takes a search past the deadline
  bool gives_up_early = false;  // it is one of several ways to try, so only the tidiest placements are
  bool prefers_loaded = false;  // a start-up counts for more than any price
  bool takes_seats = false;     // stages that state batch times may have seats
  bool spares_batches = false;  // the lanes that open batches need to fill up count as booked
  std::optional<std::uint32_t> away_from_zone;  // as Plant::zone_of; heeded where that costs little
  const Mending* mending = nullptr;             // for a graph
  const Grant* twin = nullptr;                  // the grant that a standby, a second copy or a fallback goes with
  const Grant* waits_like = nullptr;            // an earlier grant of the same phase, whose waits are tried first
  bool takes_pacers = false;                    // a fallback takes over those of its twin that model/pacers.h allows
  bool ignores_carry = false;                   // as if agents could carry any amount of real frames
  bool takes_full_ports = false;  // a route may pass ports that have no room, so that a refusal can name one
  bool sends_at_release = false;  // the sources of a chain with state do not hold their frames back
  // The line is a branch of a graph. It may start on any node and end on an edge node, and is proven with the others.
  bool is_branch = false;
  std::span<const std::int64_t> waits;  // of a branch: slots before each stage, which come on top of its deadline
};

// The marks on each part, and the ways that are closed although all their parts may be open.
class Marks {
 public:
  explicit Marks(std::size_t parts) : marks_(parts) {}

  // Mostly nothing is marked, and then the table stays out of the cache.
  [[nodiscard]] std::uint8_t operator[](PartIndex part) const { return marked_ == 0 ? 0 : marks_[part]; }
  [[nodiscard]] bool any_closed() const { return closed_ > 0 || !closed_ways_.empty(); }

  void set(PartIndex part, Mark mark, bool marked) {
    if (((marks_[part] & mark) != 0) == marked) return;
    marks_[part] ^= mark;
    marked_ += marked ? 1 : -1;
    if (mark == kClosed) closed_ += marked ? 1 : -1;
  }

  // Ascending, each under both of its names.
  [[nodiscard]] const std::vector<Way>& closed_ways() const { return closed_ways_; }
  [[nodiscard]] bool is_closed(const std::optional<Way>& way) const {
    return way && std::ranges::binary_search(closed_ways_, *way);
  }
  [[nodiscard]] bool begins_a_closed_way(ResourceIndex link) const {
    return std::ranges::binary_search(closed_ways_, link, {}, &Way::first);
  }
  void set_closed_ways(std::span<const Way> ways) {
    closed_ways_.clear();
    for (const Way& way : ways) closed_ways_.insert(closed_ways_.end(), {way, reversed(way)});
    sort_and_drop_repeats(closed_ways_);
  }

 private:
  std::vector<std::uint8_t> marks_;
  std::vector<Way> closed_ways_;
  std::int64_t marked_ = 0;
  std::int64_t closed_ = 0;
};

// Marks some parts for as long as it lives. Two with the same mark must not share a part.
class Marking {
 public:
  Marking(Marks& marks, std::vector<PartIndex> parts, Mark mark)
      : marks_(marks), parts_(std::move(parts)), mark_(mark) {
    for (const PartIndex part : parts_) marks_.set(part, mark_, true);
  }
  ~Marking() {
    for (const PartIndex part : parts_) marks_.set(part, mark_, false);
  }
  Marking(const Marking&) = delete;
  Marking& operator=(const Marking&) = delete;

 private:
  Marks& marks_;
  std::vector<PartIndex> parts_;
  Mark mark_;
};

}  // namespace hollowmere::planner
