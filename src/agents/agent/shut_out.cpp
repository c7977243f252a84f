#include "agent/shut_out.h"

#include <algorithm>
#include <utility>

namespace hollowmere::agent {
namespace {

// An agent reads its files again each second, and a revocation ends its connections within another.
constexpr Micros kTimeToRenew = 3 * kSecond;

}  // namespace

const protocol::Slice& ShutOut::take(const protocol::Slice& slice, Micros now) {
  const auto before = std::exchange(due_, {});
  for (const protocol::Slice::Port& port : slice.ports) {
    const auto known = before.find(port.link.id);
    // What a restored ledger knows of a neighbour may be out of date.
    if (port.is_inherited ? known != before.end() : port.is_revoked)
      due_[port.link.id] = known != before.end() ? known->second : now + kTimeToRenew;
  }
  next_due_ = kNever;
  slice_.reset();
  if (due_.empty()) return slice;
  slice_ = slice;
  close_due_ports(now);
  return *slice_;
}

const protocol::Slice* ShutOut::poll(Micros now) {
  if (now < next_due_) return nullptr;
  close_due_ports(now);
  return &*slice_;
}

void ShutOut::close_due_ports(Micros now) {
  next_due_ = kNever;
  for (protocol::Slice::Port& port : slice_->ports) {
    const auto due = due_.find(port.link.id);
    if (due == due_.end()) continue;
    if (due->second <= now) {
      port.far_address.clear();
    } else {
      next_due_ = std::min(next_due_, due->second);
    }
  }
}

}  // namespace hollowmere::agent
