#include "turns/rooms.h"

#include <algorithm>

namespace hollowmere::carrier {
namespace {

using attachment::Program;
using attachment::Role;
using attachment::Room;

// Less is only a few pages.
constexpr std::size_t kWorthFetching = 32'768;

}  // namespace

// A frame usually begins to come while the one before is still being worked on. A source has its turn a period ahead,
// so it holds one more.
void Rooms::add(const Flow& flow) {
  remove(flow.holding.id);
  const Spec& spec = *flow.holding.spec;
  const std::size_t at_once = flow.deadline_us > flow.period_us ? 2 : 1;
  for (const std::size_t place : flow.sources) {
    if (flow.places[place].node != nullptr && !is_state_return(flow, place))
      add(flow, {Role::source, flow.places[place].node->spec.id, spec.id}, 0,
          {0, (at_once + 1) * most_bytes(flow, place)});
  }
  std::vector<std::size_t> input_bytes(flow.hops());
  for (std::size_t index = 0; index < flow.places.size(); ++index) {
    const Flow::Place& place = flow.places[index];
    for (const std::size_t hop : place.next) input_bytes[hop] += most_bytes(flow, index);
    if (place.node != nullptr && place.is_sink())
      add(flow, {Role::sink, place.node->spec.id, spec.id}, 0, {at_once * most_bytes(flow, index), 0});
  }
  for (std::size_t hop = 0; hop < flow.hops(); ++hop) {
    if (flow.legs[hop].is_link || flow.places[hop + 1].node == nullptr) continue;
    add(flow, stage_on(flow, hop), 1 + stage_of(flow.places[hop + 1].message),
        {at_once * input_bytes[hop], most_bytes(flow, hop + 1)});
  }
}

void Rooms::add(const Flow& flow, const Program& program, std::size_t stage, Room room) {
  if (room.input_bytes + room.output_bytes < kWorthFetching) return;
  const User user{flow.grant().chain, stage, flow.holding.id};
  rooms_[program][user] = room;
  by_grant_[flow.holding.id].emplace_back(program, user);
  tell(program);
}

void Rooms::remove(GrantId grant) {
  const auto entry = by_grant_.extract(grant);
  if (!entry) return;
  for (const auto& [program, user] : entry.mapped()) {
    rooms_[program].erase(user);
    tell(program);
  }
}

void Rooms::tell(const Program& program) {
  absl::btree_map<std::pair<ChainKey, std::size_t>, Room> largest;
  for (const auto& [user, room] : rooms_[program]) {
    Room& most = largest[{std::get<0>(user), std::get<1>(user)}];
    most = {std::max(most.input_bytes, room.input_bytes), std::max(most.output_bytes, room.output_bytes)};
  }
  Room sum;
  for (const auto& [stage, room] : largest)
    sum = {sum.input_bytes + room.input_bytes, sum.output_bytes + room.output_bytes};
  if (largest.empty()) rooms_.erase(program);
  host_.expect(program, sum);
}

}  // namespace hollowmere::carrier
