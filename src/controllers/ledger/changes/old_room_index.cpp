#include "ledger/changes/old_room_index.h"

#include <algorithm>

namespace hollowmere::ledger {

bool OldRoomIndex::Rooms::share_a_resource_with(const Grant& grant) const {
  return std::ranges::any_of(grant.hops, [&](const Hop& hop) { return hops.contains(hop.resource); });
}

void OldRoomIndex::update(const Chain* before, const Chain& after) {
  if (before != nullptr) count(*before, -1);
  count(after, 1);
}

void OldRoomIndex::count(const Chain& chain, std::int64_t sign) {
  if (!chain.old_room) return;
  const OldRoom& room = **chain.old_room;
  Rooms& rooms = by_change_[room.change];
  sign > 0 ? void(rooms.chains.insert(chain.id())) : void(rooms.chains.erase(chain.id()));
  for (const GrantPtr& grant : room.grants) {
    for (const Hop& hop : grant->hops) {
      rooms.hops[hop.resource] += sign;
      if (rooms.hops[hop.resource] == 0) rooms.hops.erase(hop.resource);
    }
  }
  if (rooms.chains.empty()) by_change_.erase(room.change);
}

void OldRoomIndex::mark_due(ChangeId change) {
  if (by_change_.contains(change)) due_.insert(change);
}

void OldRoomIndex::mark_all_due() {
  for (const auto& [change, rooms] : by_change_) due_.insert(change);
}

}  // namespace hollowmere::ledger
