#include "admission/queue.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace hollowmere::admission {
namespace {

// So few are always let in, however slow the planning or the log is.
constexpr double kFew = 64;

}  // namespace

void Queue::push(RequestId id, bool bulk, bool first) {
  std::deque<RequestId>& queue = bulk ? bulk_ : single_;
  first ? queue.push_front(id) : queue.push_back(id);
}

RequestId Queue::pop() {
  // Bulk writes keep a share, so that a flood of others does not stop them.
  const bool bulk = single_.empty() || (!bulk_.empty() && ++turns_ % 4 == 0);
  std::deque<RequestId>& queue = bulk ? bulk_ : single_;
  const RequestId id = queue.front();
  queue.pop_front();
  taken_ += bulk ? 0 : 1;
  has_emptied_ |= single_.empty();
  return id;
}

void Queue::erase_if(const std::function<bool(RequestId)>& is_gone) {
  for (auto* queue : {&single_, &bulk_}) std::erase_if(*queue, is_gone);
}

void Queue::measure(Micros now, bool serving) {
  const auto elapsed = static_cast<double>(now - std::exchange(measured_, now));
  const auto taken = static_cast<double>(std::exchange(taken_, 0));
  const bool has_stood = !std::exchange(has_emptied_, single_.empty()) && serving;
  const double kept = std::exp(-elapsed / kLongestWait);
  recently_taken_ = has_stood ? recently_taken_ * kept + taken : 0;
  recent_us_ = has_stood ? recent_us_ * kept + elapsed : 0;
}

std::int64_t Queue::room(Micros within) const {
  if (recent_us_ == 0) return std::numeric_limits<std::int32_t>::max();
  const double served = recently_taken_ / recent_us_ * static_cast<double>(within);
  return std::llround(std::max(served, kFew)) - std::ssize(single_);
}

}  // namespace hollowmere::admission
