#include "agent/shut_out.h"

#include <algorithm>
#include <utility>

namespace hollowmere::agent {
namespace {

// An agent reads its files again each second, and a revocation ends its connections within another.
constexpr Micros kTimeToRenew = 3 * kSecond;
// Of a longer stall, whose news has yet to be read, only this much counts.
constexpr Micros kLongestStep = 100 * kMillisecond;

}  // namespace

const protocol::Slice& ShutOut::take(const protocol::Slice& slice) {
  const auto before = std::exchange(due_, {});
  for (const protocol::Slice::Port& port : slice.ports) {
    const auto known = before.find(port.link.id);
    // What a restored ledger knows of a neighbour may be out of date.
    if (port.is_inherited ? known != before.end() : port.is_revoked)
      due_[port.link.id] = known != before.end() ? known->second : served_us_ + kTimeToRenew;
  }
  next_due_ = kNever;
  slice_.reset();
  if (due_.empty()) return slice;
  slice_ = slice;
  close_due_ports();
  return *slice_;
}

const protocol::Slice* ShutOut::poll(Micros now, bool is_served) {
  const Micros step_us = now - std::exchange(polled_at_, now);
  if (is_served) served_us_ += std::clamp<Micros>(step_us, 0, kLongestStep);
  if (served_us_ < next_due_) return nullptr;
  close_due_ports();
  return &*slice_;
}

void ShutOut::close_due_ports() {
  next_due_ = kNever;
  for (protocol::Slice::Port& port : slice_->ports) {
    const auto due = due_.find(port.link.id);
    if (due == due_.end()) continue;
    if (due->second <= served_us_) {
      port.far_address.clear();
    } else {
      next_due_ = std::min(next_due_, due->second);
    }
  }
}

}  // namespace hollowmere::agent
