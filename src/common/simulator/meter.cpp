#include "simulator/meter.h"

#include <algorithm>

namespace hollowmere::simulator {

std::optional<std::int64_t> Meter::carry(const Hop& hop, std::int64_t origin, std::int64_t ready, std::int64_t end,
                                         std::int64_t work, Framing framing) {
  origin_ = origin;
  if (spent_.size() > forget_at_size_) forget_the_past();
  return is_link_resource(hop.resource) ? send(hop.runs, ready, end, work, framing)
                                        : compute(hop.runs, ready, end, work);
}

std::optional<std::int64_t> Meter::send(std::span<const Run> runs, std::int64_t ready, std::int64_t end,
                                        std::int64_t bytes, Framing framing) {
  usable_.clear();
  for (const Run& run : runs) {
    const std::int64_t stop = std::min(end, std::int64_t{run.first} + run.count);
    for (std::int64_t slot = std::max<std::int64_t>(ready, run.first); slot < stop; ++slot) {
      const auto amount = static_cast<std::int32_t>(std::min<std::int64_t>(run.amount, left(slot)));
      if (amount > 0) usable_.push_back({static_cast<std::int32_t>(slot), 1, amount});
    }
  }
  return simulator::send(usable_, ready, bytes, framing,
                         [&](std::int64_t slot, std::int64_t burst, std::int64_t amount) {
                           for (; burst > 0; burst -= amount) spend(slot++, std::min(burst, amount));
                         });
}

std::optional<std::int64_t> Meter::compute(std::span<const Run> runs, std::int64_t ready, std::int64_t end,
                                           std::int64_t slots) {
  for (const Run& run : runs) {
    const std::int64_t stop = std::min(end, std::int64_t{run.first} + run.count);
    std::int64_t free_in_a_row = 0;
    for (std::int64_t slot = std::max<std::int64_t>(ready, run.first); slot < stop; ++slot) {
      free_in_a_row = left(slot) > 0 ? free_in_a_row + 1 : 0;
      if (free_in_a_row < slots) continue;
      for (std::int64_t back = 0; back < slots; ++back) spend(slot - back, 1);
      return slot + 1;
    }
  }
  return std::nullopt;
}

bool Meter::seat(const BatchKind& kind, std::int64_t origin, std::int64_t first, std::uint64_t frame) {
  origin_ = origin;
  if (spent_.size() > forget_at_size_) forget_the_past();
  seated_.erase(seated_.begin(), seated_.lower_bound({origin_ - std::ssize(contested_), {}}));
  std::vector<std::uint64_t>& frames = seated_[{origin_ + first, kind}];
  if (std::ranges::count(frames, frame) > 0) return true;
  const std::size_t before = frames.size() % kind.lengths.size();
  const std::int64_t from = first + (before == 0 ? 0 : kind.lengths[before - 1]);
  const std::int64_t end = first + kind.lengths[before];
  for (std::int64_t slot = from; slot < end; ++slot) {
    if (left(slot) <= 0) return false;
  }
  for (std::int64_t slot = from; slot < end; ++slot) spend(slot, 1);
  frames.push_back(frame);
  return true;
}

std::int64_t Meter::left(std::int64_t slot) const {
  if (!is_contested(slot)) return capacity_;
  const auto found = spent_.find(origin_ + slot);
  return capacity_ - (found == spent_.end() ? 0 : found->second);
}

void Meter::spend(std::int64_t slot, std::int64_t amount) {
  if (is_contested(slot)) spent_[origin_ + slot] += amount;
}

void Meter::forget_the_past() {
  const std::int64_t oldest = origin_ - static_cast<std::int64_t>(contested_.size());
  absl::erase_if(spent_, [oldest](const auto& entry) { return entry.first < oldest; });
  forget_at_size_ = 2 * spent_.size() + 64;
}

}  // namespace hollowmere::simulator
