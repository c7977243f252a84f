#include "ledger/freed_room.h"

#include <algorithm>
#include <array>

#include "ledger/ledger.h"
#include "ledger/lifecycle.h"
#include "model/queues.h"

namespace hollowmere::ledger {
namespace {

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

void add_segment(Tables& tables, const Segment& segment) {
  const Plant& plant = *tables.plant;
  if (plant.is_hosted(segment.sender(plant)) || plant.is_hosted(segment.receiver(plant))) return;
  FreedRoom entry = take_entry(tables, segment.sender(plant), segment.receiver(plant));
  entry.revision = tables.revision;
  entry.travel_us = std::max(entry.travel_us, travel_us(plant, segment));
  const Grant alone{.hops = {segment.hops.begin(), segment.hops.end()}};
  for (const PortDraw& draw : port_draws_of(plant, std::array{&alone})) {
    auto share = std::ranges::find_if(
        entry.shares, [&](const FreedRoom::Share& one) { return one.port == draw.port && one.input == draw.input; });
    if (share == entry.shares.end()) share = entry.shares.insert(share, {draw.port, draw.input});
    share->rate += draw.rate;
    share->burst_bytes += draw.burst_bytes(plant.timing().slot_us);
  }
  tables.freed_room.push_back(std::make_shared<const FreedRoom>(std::move(entry)));
}

// A sender stops marking when its receiver misses it. A receiver that is out of touch cannot have said that it does.
bool may_be_in_use(const Tables& tables, const FreedRoom& room) {
  return tables.plant->has_part(node_part(room.sender)) &&
         (tables.health[node_part(room.sender)].condition != Condition::failed ||
          is_out_of_touch(tables.health[node_part(room.receiver)].condition));
}

}  // namespace

void note_freed_room(Tables& tables, const Chain* before, const Chain& after) {
  if (!tables.plant->has_segments()) return;
  for (const Holding& was : before != nullptr ? before->grants : std::span<const Holding>()) {
    if (!is_marked(tables, *was.grant) || std::ranges::count(after.grants, was.id, &Holding::id) > 0 ||
        has_drained(was, after))
      continue;
    for (const Segment& segment : segments_of(std::span(was.grant->hops).subspan(was.grant->kept_at)))
      add_segment(tables, segment);
  }
  const auto awaits = [](const Chain* chain) {
    return chain && std::ranges::any_of(chain->grants, &Holding::awaits_room);
  };
  if (awaits(&after) && !awaits(before)) tables.awaiting_room.push_back(after.id());
  if (awaits(before) && !awaits(&after)) std::erase(tables.awaiting_room, after.id());
}

// The ports of a switch share its memory, so all of those count.
bool needs_freed_room(const Tables& tables, const Queues& booked, const Grant& grant) {
  if (!is_marked(tables, grant)) return false;
  const Plant& plant = *tables.plant;
  std::vector<PortDraw> draws = port_draws_of(plant, std::array{&grant});
  const std::size_t own = draws.size();
  absl::flat_hash_set<NodeIndex> passed;
  for (const PortDraw& draw : draws) passed.insert(plant.from(draw.port));
  for (const FreedRoomPtr& room : tables.freed_room) {
    if (!may_be_in_use(tables, *room)) continue;
    for (const auto& [port, input, rate, burst_bytes] : room->shares) {
      if (plant.has_part(part_of(port)) && passed.contains(plant.from(port)))
        draws.push_back({.port = port, .input = input, .rate = rate, .frame_bytes = burst_bytes});
    }
  }
  Queues queues = booked.excerpt(draws);
  for (const PortDraw& draw : std::span(draws).subspan(own)) queues.add(draw, 1);
  return std::ranges::any_of(std::span(draws).first(own),
                             [&](const PortDraw& draw) { return queues.is_overbooked(draw.port); });
}

Outcome Ledger::run(const Vacated& vacated) {
  std::erase_if(tables_.freed_room, [&](const FreedRoomPtr& room) {
    const auto sender = std::ranges::lower_bound(vacated.senders, room->sender, {}, &Vacated::Sender::node);
    return !plant().has_part(node_part(room->sender)) ||
           (sender != vacated.senders.end() && sender->node == room->sender && room->revision <= sender->revision);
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
    for (const Holding& holding : before->grants) {
      if (!holding.awaits_room || needs_freed_room(tables_, occupancy_.queues(), *holding.grant)) continue;
      if (!chain) chain.emplace(*before);
      chain->find_grant(holding.id).holding->awaits_room = false;
    }
    if (chain) publish(before, std::move(*chain));
  }
  advance_changes();
}

}  // namespace hollowmere::ledger
