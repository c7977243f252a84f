#include "ledger/grants/freed_room.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "ledger/grants/lifecycle.h"
#include "ledger/grants/lost_grants.h"
#include "ledger/ledger.h"
#include "model/levels.h"
#include "model/passive.h"

namespace hollowmere::ledger {
namespace {

// A source program waits two periods for its next turn, and then stops its camera. The rest also covers a GigE camera's
// own lapse a second after its host's death, since the host has failed by then.
Micros linger_us(const Holding& gone) { return 2 * Cycles(*gone.spec).length_us() + 200 * kMillisecond; }

bool is_marked(const Tables& tables, const Grant& grant) {
  return grant.attached && tables.plant->has_segments() && !tables.programs->assumed;
}

// Its sources have confirmed its end, so no sender further on has a frame for it. But a fallback gets its frames from
// its twin, for as long as that runs.
bool has_drained(const Holding& gone, const Chain& after) {
  return gone.phase == Phase::draining && drained_at(gone) <= after.changed_us && after.unconfirmed.empty() &&
         (!gone.grant->is_fallback() || std::ranges::count(after.grants, gone.twin, &Holding::id) == 0);
}

// A failure frees many segments between the same two agents at once, and they share an entry.
FreedRoom take_entry(Tables& tables, NodeIndex sender, NodeIndex receiver) {
  auto& all = tables.freed_room;
  for (auto one = all.rbegin(); one != all.rend() && (*one)->freed_us == tables.time_us; ++one) {
    if ((*one)->sender != sender || (*one)->receiver != receiver) continue;
    FreedRoom entry = **one;
    all.erase(std::next(one).base());
    return entry;
  }
  return {.sender = sender, .receiver = receiver, .freed_us = tables.time_us};
}

void add_segment(Tables& tables, const Segment& segment, const Holding& gone) {
  const Plant& plant = *tables.plant;
  const bool is_of_a_camera = plant.is_hosted(segment.sender(plant));
  FreedRoom entry = take_entry(tables, segment.sender(plant), segment.receiver(plant));
  entry.revision = tables.revision;
  entry.travel_us = std::max(entry.travel_us, travel_us(plant, segment));
  if (is_of_a_camera) entry.linger_us = std::max(entry.linger_us, linger_us(gone));
  entry.until_us = 0;
  const PortDraw sent{.rate = segment.run().amount,
                      .frame_bytes = segment.hops.front().frame_bytes,
                      .lag_us = send_window_us(plant, segment.sender(plant))};
  FreedRoom::Share own{.input = kOwnFrames, .queue_class = segment.queue_class()};
  const auto place_of = [](const FreedRoom::Share& one) {
    return std::tie(one.port, one.input, one.before, one.queue_class);
  };
  for (const Hop& hop : segment.hops) {
    own.port = hop.resource;
    auto share = std::ranges::find(entry.shares, place_of(own), place_of);
    if (share == entry.shares.end()) share = entry.shares.insert(share, own);
    share->rate += sent.rate;
    share->burst_bytes += sent.burst_bytes(plant.timing().slot_us);
    own.before.push_back(own.input = hop.resource);
  }
  tables.freed_room.push_back(std::make_shared<const FreedRoom>(std::move(entry)));
}

// A camera has one stream, so a booked stretch of it stands for its freed ones on the ports that they share.
void take_back_room(Tables& tables, const Segment& stretch) {
  const auto is_booked = [&](const FreedRoom::Share& share) {
    return share.rate <= stretch.run().amount && std::ranges::count(stretch.hops, share.port, &Hop::resource) > 0;
  };
  for (FreedRoomPtr& room : tables.freed_room) {
    if (room->sender != stretch.sender(*tables.plant) || std::ranges::none_of(room->shares, is_booked)) continue;
    FreedRoom rest = *room;
    std::erase_if(rest.shares, is_booked);
    room = std::make_shared<const FreedRoom>(std::move(rest));
  }
  std::erase_if(tables.freed_room, [](const FreedRoomPtr& room) { return room->shares.empty(); });
}

bool has_failed(const Tables& tables, NodeIndex node) {
  return !tables.plant->has_part(node_part(node)) || tables.health[node_part(node)].condition == Condition::failed;
}

// A sender stops marking when its receiver misses it. A receiver that is out of touch cannot have said that it does.
bool may_be_in_use(const Tables& tables, const FreedRoom& room) {
  // A camera that has failed with its only host may well be sending.
  return tables.plant->has_part(node_part(room.sender)) &&
         (room.linger_us > 0 || !has_failed(tables, room.sender) ||
          is_out_of_touch(tables.health[node_part(room.receiver)].condition));
}

// Each share is a flow of its own, which brings nothing to the ports before its last.
std::vector<Flow> flows_in(const Plant& plant, const FreedRoom& room) {
  std::vector<Flow> flows;
  for (const FreedRoom::Share& share : room.shares) {
    if (!plant.has_part(part_of(share.port))) continue;
    Flow& flow = flows.emplace_back();
    flow.first = {.input = share.before.empty() ? share.input : kOwnFrames,
                  .pacer = static_cast<std::uint16_t>(flows.size()),
                  .queue_class = share.queue_class,
                  .frame_bytes = share.burst_bytes};
    for (const ResourceIndex port : share.before)
      flow.legs.push_back({.port = port, .jitter_us = static_cast<std::int32_t>(longest_jitter_us(plant, port))});
    flow.legs.push_back({share.port, static_cast<std::int32_t>(std::min<std::int64_t>(share.rate, INT32_MAX))});
  }
  return flows;
}

// A grant lengthens the queues after its own too, so freed room counts wherever it lies. The levels with that room are
// kept from call to call, since a failure frees thousands of segments, and brings as many repairs.
bool needs_freed_room(const Tables& tables, Occupancy& booked, const Grant& grant) {
  const Plant& plant = *tables.plant;
  auto& [levels, counted] = booked.levels_in_use();
  const auto segments = segments_of(grant.hops);
  absl::flat_hash_set<const void*> in_use;
  for (const FreedRoomPtr& room : tables.freed_room) {
    const auto is_its_sender = [&](const Segment& segment) { return segment.sender(plant) == room->sender; };
    const bool is_its_own_camera = room->linger_us > 0 && std::ranges::any_of(segments, is_its_sender);
    if (is_its_own_camera || !may_be_in_use(tables, *room)) continue;
    in_use.insert(room.get());
    if (counted.insert(room).second) levels.set(std::bit_cast<ChainKey>(room.get()), flows_in(plant, *room));
  }
  absl::erase_if(counted, [&, &all = levels](const std::shared_ptr<const void>& room) {
    if (in_use.contains(room.get())) return false;
    all.set(std::bit_cast<ChainKey>(room.get()), {});
    return true;
  });
  levels.settle();  // also with nothing freed, or the first repair would have all bookings to catch up on
  if (in_use.empty()) return false;
  return std::ranges::any_of(
      grant.hops, [&all = levels](const Hop& hop) { return hop.is_paced() && all.is_overbooked(hop.resource); });
}

}  // namespace

void note_freed_room(Tables& tables, const Chain* before, const Chain& after) {
  if (!tables.plant->has_segments()) return;
  const auto is_of_a_camera = [&](const Segment& one) { return tables.plant->is_hosted(one.sender(*tables.plant)); };
  for (const Holding& was : before != nullptr ? before->grants : std::span<const Holding>()) {
    if (!is_marked(tables, *was.grant) || std::ranges::count(after.grants, was.id, &Holding::id) > 0) continue;
    const bool may_linger = std::max(was.stop_us, was.stopped_us) > after.changed_us - linger_us(was);
    for (const Segment& segment : segments_of(std::span(was.grant->hops).subspan(was.grant->kept_at))) {
      if (!has_drained(was, after) || (may_linger && is_of_a_camera(segment))) add_segment(tables, segment, was);
    }
  }
  for (const Holding& holding : tables.freed_room.empty() ? std::span<const Holding>() : after.grants) {
    if (!is_marked(tables, *holding.grant) || holding.grant->is_fallback()) continue;
    for (const Segment& segment : segments_of(holding.grant->hops)) {
      if (is_of_a_camera(segment)) take_back_room(tables, segment);
    }
  }
  const auto awaits = [](const Chain* chain) {
    return chain && std::ranges::any_of(chain->grants, &Holding::awaits_room);
  };
  if (awaits(&after) && !awaits(before)) tables.awaiting_room.push_back(after.id());
  if (awaits(before) && !awaits(&after)) std::erase(tables.awaiting_room, after.id());
}

bool must_await_room(const Tables& tables, Occupancy& booked, const Version& version, const Holding& holding) {
  if (!is_marked(tables, *holding.grant)) return false;
  // Such a grant would not start, and a chain must be able to leave a bad place, or the very nodes that are not heard.
  // An armed spec gets the frames whatever happens.
  const bool is_armed = version.is_candidate && !version.is_held && version.from_us != 0;
  const bool is_a_move = (version.has_run || holding.repairs || is_armed) && version.state != State::displaced &&
                         holding.phase == Phase::installing && !holding.is_reported;
  return (!is_a_move && may_meet_lost_grants(tables, *holding.grant)) ||
         needs_freed_room(tables, booked, *holding.grant);
}

bool is_due(const Tables& tables, const FreedRoom& room, Micros now_us) {
  return room.linger_us > 0 && (room.until_us != 0 ? room.until_us <= now_us : has_failed(tables, room.confirmer()));
}

Outcome Ledger::run(const Vacated& vacated) {
  const auto is_confirmed = [&](const FreedRoom& room) {
    const auto sender = std::ranges::lower_bound(vacated.senders, room.confirmer(), {}, &Vacated::Sender::node);
    return sender != vacated.senders.end() && sender->node == room.confirmer() && room.revision <= sender->revision;
  };
  for (FreedRoomPtr& room : tables_.freed_room) {
    if (room->linger_us == 0 || room->until_us != 0 ||
        !(is_confirmed(*room) || is_due(tables_, *room, tables_.time_us)))
      continue;
    FreedRoom lingering = *room;
    lingering.until_us = tables_.time_us + room->linger_us + room->travel_us;
    room = std::make_shared<const FreedRoom>(std::move(lingering));
  }
  std::erase_if(tables_.freed_room, [&](const FreedRoomPtr& room) {
    return !plant().has_part(node_part(room->sender)) ||
           (room->linger_us > 0 ? is_due(tables_, *room, tables_.time_us) : is_confirmed(*room));
  });
  return {};
}

void Ledger::end_waits_for_room() {
  for (const std::string& id : std::vector(tables_.awaiting_room)) {
    const ChainPtr before = find(id);
    if (!before) {
      std::erase(tables_.awaiting_room, id);
      continue;
    }
    std::optional<Draft> chain;
    for (const Version* version : before->all_versions()) {
      for (const Holding& holding : version->grants) {
        if (!holding.awaits_room || must_await_room(tables_, occupancy_, *version, holding)) continue;
        if (!chain) chain.emplace(*before);
        chain->find_grant(holding.id).holding->awaits_room = false;
      }
    }
    if (chain) publish(before, std::move(*chain));
  }
  advance_changes();
}

}  // namespace hollowmere::ledger
