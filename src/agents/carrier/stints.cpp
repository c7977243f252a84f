#include "carrier/stints.h"

#include "model/hosted.h"
#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// So that a sleep is not taken for a stall.
constexpr Micros kLookEvery = micros(timers::kTimeToHear - timers::kUnsureAfter);

}  // namespace

void Stints::set(const protocol::SetStints& news, Micros now_local) {
  for (const Stint& stint : news.stints) ends_.erase({news.chain, stint.end});
  for (auto left = ends_.lower_bound({news.chain, {}}); left != ends_.end() && left->first.first == news.chain;
       ++left) {
    if (left->second.forget_local != kNever) continue;
    left->second.forget_local = now_local + micros(timers::kStintsKeptFor);
    to_forget_.emplace_back(left->second.forget_local, left->first);
  }
  for (const Stint& stint : news.stints) {
    std::map<Micros, Span>& spans = ends_[{news.chain, stint.end}].spans;
    // One agent may serve both hosts.
    const bool is_own = fabric_.node(stint.host) != nullptr;
    if (is_own != spans.rbegin()->second.is_own) spans[stint.from_us] = {is_own, stint.after_us};
  }
}

void Stints::infer(const std::string& chain, const HostedEnd& end, Micros from_us, Micros until_us,
                   Micros deadline_us) {
  const auto found = ends_.find({chain, end});
  if (found == ends_.end() || until_us <= from_us) return;
  std::map<Micros, Span>& spans = found->second.spans;
  const bool is_own_afterwards = std::prev(spans.upper_bound(until_us))->second.is_own;
  spans.erase(spans.lower_bound(from_us), spans.lower_bound(until_us));
  if (!std::prev(spans.upper_bound(from_us))->second.is_own)
    spans[from_us] = {true, deadline_us != 0 ? from_us + deadline_us - micros(timers::kSwitchMargin) : 0};
  if (until_us != kNever && !is_own_afterwards) spans.try_emplace(until_us, Span{false});
}

void Stints::note_time(Micros now_local) {
  const Micros gap_us = now_local - std::min(now_local, std::exchange(now_local_, now_local));
  if (ends_.empty()) return;
  if (gap_us > micros(timers::kUnsureAfter)) {
    woke_local_ = now_local;
    unsure_until_local_ = std::max(unsure_until_local_, now_local + std::min(gap_us, micros(timers::kTableWait)));
  }
  for (; !to_forget_.empty() && to_forget_.front().first <= now_local; to_forget_.pop_front()) {
    const auto found = ends_.find(to_forget_.front().second);
    if (found != ends_.end() && found->second.forget_local <= now_local) ends_.erase(found);
  }
}

Micros Stints::next_look() const { return ends_.empty() ? kNever : now_local_ + kLookEvery; }

// The control side may have woken a little sooner.
bool Stints::is_unsure_of(NodeIndex device) const {
  if (now_local_ >= unsure_until_local_ || informed_local_ >= woke_local_ - kLookEvery) return false;
  const dataplane::SimulatedNode* node = fabric_.node(device);
  return node != nullptr && node->spec.hosts.size() > 1;
}

std::optional<Stints::Window> Stints::window_of(const std::string& chain, const HostedEnd& end, Micros name_us) const {
  const auto found = ends_.empty() ? ends_.end() : ends_.find({chain, end});
  if (found == ends_.end()) return Window{};
  const std::map<Micros, Span>& spans = found->second.spans;
  const auto next = spans.upper_bound(name_us);
  const Span& span = std::prev(next)->second;
  if (!span.is_own) return std::nullopt;
  Window window;
  if (span.after_us != 0) window.from_us = begin_after(fabric_.timing(), span.after_us);
  if (next != spans.end() && !next->second.is_own && next->second.after_us != 0)
    window.until_us = next->second.after_us;
  return window;
}

bool Stints::has_missed(const Window& window, Micros now_plant) const {
  const bool has_stalled = now_local_ < unsure_until_local_;
  return now_plant - micros(has_stalled ? timers::kTickSlack : timers::kLeastPatience) > window.until_us;
}

Micros Stints::last_handover_us(const std::string& chain, const HostedEnd& end) const {
  const auto found = ends_.find({chain, end});
  Micros last_us = -kNever;
  if (found == ends_.end()) return last_us;
  for (const auto& [from_us, span] : found->second.spans) {
    if (!span.is_own) last_us = from_us;
  }
  return last_us;
}

}  // namespace hollowmere::carrier
