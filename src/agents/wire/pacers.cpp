#include "wire/pacers.h"

namespace hollowmere::carrier {

void Pacers::charge(Shared& shared, const SegmentPace& pace, std::int64_t wire_bytes, Micros now) {
  constexpr std::int64_t kEnoughForAWrite = 32'000;  // sealing more would hold up the first for too much of its window
  shared.pacer.charge(pace, wire_bytes, now);
  shared.is_unsettled = true;
  unsettled_.push_back({&shared, pace, wire_bytes});
  unsettled_bytes_ += wire_bytes;
  if (unsettled_bytes_ >= kEnoughForAWrite) flush();
}

void Pacers::flush() {
  if (unsettled_.empty()) return;
  const Micros sent = network_.flush();
  for (const auto& [shared, pace, wire_bytes] : unsettled_) {
    shared->pacer.settle(pace, wire_bytes, sent);
    shared->is_unsettled = false;
  }
  unsettled_.clear();
  unsettled_bytes_ = 0;
}

void Pacers::sweep(Micros now) {
  flush();
  // After a faulty host's clock has stepped back, they would wait until it had caught up.
  if (now < swept_) pacers_.clear();
  if (now >= swept_ && now < swept_ + kSecond) return;
  swept_ = now;
  absl::erase_if(pacers_, [&](const auto& entry) { return entry.second.pacer.rested_at() < now - kSecond; });
}

}  // namespace hollowmere::carrier
