#include "admission/queue.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/check.h"

namespace hollowmere::admission {
namespace {

// So few are always let in, however slow the planning or the log is.
constexpr double kFew = 64;
// Each kind keeps a share, so that a flood of one does not stop the others. Retires get more turns than puts, so their
// line stays empty while chains merely come and go.
constexpr std::array kTurns{Queue::without_puts, Queue::with_puts, Queue::without_puts, Queue::with_puts,
                            Queue::without_puts, Queue::with_puts, Queue::without_puts, Queue::bulk};

}  // namespace

void Queue::push(RequestId id, Kind kind, bool first) {
  first ? lines_[kind].waiting.push_front(id) : lines_[kind].waiting.push_back(id);
}

RequestId Queue::pop() {
  CHECK(!empty());
  const auto next_line = [this] { return &lines_[kTurns[turns_++ % kTurns.size()]]; };
  Line* line = next_line();
  while (line->waiting.empty()) line = next_line();
  const RequestId id = line->waiting.front();
  line->waiting.pop_front();
  ++line->taken;
  line->has_emptied |= line->waiting.empty();
  return id;
}

bool Queue::empty() const {
  return std::ranges::all_of(lines_, [](const Line& line) { return line.waiting.empty(); });
}

void Queue::erase_if(const std::function<bool(RequestId)>& is_gone) {
  for (Line& line : lines_) std::erase_if(line.waiting, is_gone);
}

void Queue::measure(Micros now, bool serving) {
  const auto elapsed = static_cast<double>(now - std::exchange(measured_, now));
  const double kept = std::exp(-elapsed / kLongestWait);
  for (Line& line : lines_) {
    const auto taken = static_cast<double>(std::exchange(line.taken, 0));
    const bool has_stood = !std::exchange(line.has_emptied, line.waiting.empty()) && serving;
    line.recently_taken = has_stood ? line.recently_taken * kept + taken : 0;
    line.recent_us = has_stood ? line.recent_us * kept + elapsed : 0;
  }
}

std::int64_t Queue::room(Kind kind) const {
  const Line& line = lines_[kind];
  if (line.recent_us == 0) return std::numeric_limits<std::int32_t>::max();
  return std::llround(std::max(line.recently_taken / line.recent_us * kLongestWait, kFew)) - std::ssize(line.waiting);
}

}  // namespace hollowmere::admission
