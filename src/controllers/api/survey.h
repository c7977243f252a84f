#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <mutex>
#include <numeric>
#include <vector>

#include "api/census.h"
#include "ledger/tables.h"

namespace hollowmere::api {

// As answers give a share.
inline double rounded(double share) { return std::round(share * 1000) / 1000; }

// Shares of a resource's capacity. A resource can be full in one slot however low its mean.
struct Load {
  float mean = 0;
  float peak = 0;
  float reserve = 0;  // the part of the mean that is kept for fallbacks

  [[nodiscard]] Load or_fuller(Load other) const {
    return {std::max(mean, other.mean), std::max(peak, other.peak), std::max(reserve, other.reserve)};
  }
};

template <class Slots>
Load load_of(const Slots& slots, std::int32_t capacity) {
  if (slots.empty() || capacity == 0) return {};
  const auto sum = static_cast<double>(std::accumulate(slots.begin(), slots.end(), std::int64_t{0}));
  return {static_cast<float>(sum / static_cast<double>(slots.size()) / capacity),
          static_cast<float>(static_cast<double>(std::ranges::max(slots)) / capacity)};
}

// What is booked on the whole plant at one revision.
struct Survey {
  Revision revision = 0;
  PlantPtr plant;
  std::vector<Load> loads;                 // by part; a link has the figures of its fuller direction
  std::vector<std::int32_t> sources;       // by node: the chains that are not over, each at its first source
  std::vector<std::int64_t> queue_bytes;   // by resource: the most that can wait in a passive switch's port
  std::vector<std::int64_t> memory_bytes;  // by node: the same for all its ports together
};

// Makes each survey from the last, by booking only the grants that differ. For any thread.
class Surveys {
 public:
  Surveys();
  ~Surveys();

  // Of the same plant as the tables. While much is changing, it may be of an earlier revision.
  std::shared_ptr<const Survey> recent(const ledger::Tables& tables);
  // Of just these tables.
  Census census(const ledger::Tables& tables) { return censuses_.of(tables); }
  void forget(Micros unused_since);

 private:
  class Books;

  Censuses censuses_;

  std::mutex books_mutex_;  // held for a whole update; taken before the other
  std::unique_ptr<Books> books_;

  std::mutex mutex_;
  std::shared_ptr<const Survey> last_;
  Micros good_until_us_ = 0;
  Micros used_us_ = 0;
};

}  // namespace hollowmere::api
