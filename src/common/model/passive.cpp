#include "model/passive.h"

#include <algorithm>
#include <cmath>

namespace hollowmere {

Micros longest_us(const Jitter& profile) {
  if (profile.exponential_p99_us > 0) return kNever;
  if (profile.table.empty()) return 0;
  const auto end = std::ranges::partition_point(profile.table, [](const Jitter::Point& at) { return at.tail > 0; });
  return end == profile.table.end() ? kNever : static_cast<Micros>(std::ceil(end->us));
}

Micros longest_crossing_us(const Plant& plant, ResourceIndex link) {
  return plant.links()[index_of_resource(link)].delay_us + longest_jitter_us(plant, link);
}

Micros longest_jitter_us(const Plant& plant, ResourceIndex link) {
  return longest_us(plant.jitter(plant.links()[index_of_resource(link)].jitter));
}

const Jitter& stall_of(const Plant& plant, NodeIndex sender) {
  const Node& node = plant.nodes()[sender];
  return plant.jitter(node.stall.value_or(node.jitter));
}

Micros send_window_us(const Node& sender) {
  constexpr std::int32_t kDefaultUs = 250;  // a real-time thread on Linux wakes within this 99 times in 100
  return sender.send_window_us.value_or(kDefaultUs);
}

Micros send_window_us(const Plant& plant, NodeIndex sender) { return send_window_us(plant.nodes()[sender]); }

std::int64_t other_bytes(const Plant& plant, ResourceIndex link) {
  return plant.links()[index_of_resource(link)].other_bytes.value_or(full_frame(plant));
}

std::int64_t port_buffer_bytes(const Node& passive_switch) {
  return passive_switch.port_buffer_bytes.value_or(passive_switch.buffer_bytes);
}

}  // namespace hollowmere
