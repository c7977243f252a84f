#include "dispatch/free_room.h"

#include <algorithm>
#include <utility>

namespace hollowmere::carrier {
namespace {

using dataplane::FrameSlots;
using protocol::Frame;

// Claims are listed so far ahead, since each listing visits all flows of a resource.
constexpr Micros kListAhead = 20 * kMillisecond;

auto name_of(const Flow& flow, const Frame& frame, Micros slot_us) {
  return std::tuple(dataplane::turn_of(flow, frame, slot_us).until_us, frame.grant, frame.hop, frame.release_us);
}

bool is_among(std::span<const Frame> frames, GrantId grant, std::uint32_t hop, Micros release_us) {
  return std::ranges::any_of(
      frames, [&](const Frame& one) { return one.grant == grant && one.hop == hop && one.release_us == release_us; });
}

// How many lanes are wanted in some slots, and how many of them by one program.
class Demand {
 public:
  Demand(std::int64_t first, std::int64_t end) : first_(first), end_(end) {}

  void add(std::int64_t first, std::int64_t end, std::int32_t lanes, bool is_of_program) {
    if (first >= end_ || end <= first_) return;
    steps_.emplace_back(std::max(first, first_), lanes, is_of_program);
    if (end < end_) steps_.emplace_back(end, -lanes, is_of_program);
  }

  // Whether each slot has a lane and a process left.
  bool leaves_one(std::int32_t lanes, std::size_t processes) {
    std::ranges::sort(steps_);
    std::int32_t all = 0;
    std::int32_t of_program = 0;
    for (const auto& [slot, change, is_of_program] : steps_) {
      all += change;
      of_program += is_of_program ? change : 0;
      if (change > 0 && (all >= lanes || std::cmp_greater_equal(of_program, processes))) return false;
    }
    return true;
  }

 private:
  std::int64_t first_;
  std::int64_t end_;
  absl::InlinedVector<std::tuple<std::int64_t, std::int32_t, bool>, 32> steps_;
};

}  // namespace

void FreeRoom::follow_flows() {
  if (std::exchange(version_, table_.flows.version()) == table_.flows.version()) return;
  resources_.clear();
  for (const Flow* flow : table_.flows.all()) {
    for (const std::uint32_t hop : flow->hops_here) {
      if (!flow->legs[hop].is_paced) resources_[flow->grant().hops[hop].resource].users.emplace_back(flow, hop);
    }
  }
}

std::span<const std::pair<const Flow*, std::uint32_t>> FreeRoom::users_of(ResourceIndex resource) {
  follow_flows();
  return resources_[resource].users;
}

void FreeRoom::list_claims(Resource& resource, std::int64_t end) {
  const Micros slot_us = table_.slot_us();
  const std::int64_t present = table_.now.plant / slot_us;
  for (const auto& [flow, hop] : resource.users) {
    const std::span<const Run> runs = flow->legs[hop].runs;
    if (runs.empty()) continue;
    const Cycles cycles(*flow);
    // A frame rate's leap slots move a run by less than a cycle.
    const Micros longest_us = (Micros{runs.back().first} + runs.back().count) * slot_us + cycles.length_us();
    const Micros from_us = std::max(present, resource.listed_until) * slot_us - longest_us;
    for (Micros release_us = protocol::first_release(flow->grant(), from_us);
         release_us < std::min(end * slot_us, flow->until_us); release_us = cycles.after(release_us, 1)) {
      const Frame frame{.grant = flow->holding.id, .hop = hop, .release_us = release_us};
      const FrameSlots slots(*flow, frame, slot_us);
      for (const Run& run : runs) {
        const std::int64_t first = slots.in_plant_time(run.first);
        const Claim claim{flow, slots.in_plant_time(std::int64_t{run.first} + run.count), run.amount};
        if (first >= resource.listed_until && first < end && claim.end > present &&
            !given_back_.contains(name_of(*flow, frame, slot_us)))
          resource.claims.try_emplace({first, frame.grant, hop, release_us}, claim);
      }
    }
  }
  resource.listed_until = end;
}

const FreeRoom::Claims& FreeRoom::claims_on(ResourceIndex index, std::int64_t end) {
  follow_flows();
  Resource& resource = resources_[index];
  if (end > resource.listed_until) list_claims(resource, end + kListAhead / table_.slot_us());
  const std::int64_t present = table_.now.plant / table_.slot_us();
  for (auto one = resource.claims.begin(); one != resource.claims.end() && std::get<0>(one->first) < present;)
    one = one->second.end <= present ? resource.claims.erase(one) : std::next(one);
  return resource.claims;
}

void FreeRoom::give_back(const Flow& flow, const Frame& frame) {
  if (flow.legs[frame.hop].is_paced) return;
  given_back_.insert(name_of(flow, frame, table_.slot_us()));
  const auto found = resources_.find(flow.grant().hops[frame.hop].resource);
  if (found == resources_.end()) return;
  const FrameSlots slots(flow, frame, table_.slot_us());
  for (const Run& run : flow.legs[frame.hop].runs)
    found->second.claims.erase({slots.in_plant_time(run.first), frame.grant, frame.hop, frame.release_us});
}

std::optional<FreeRoom::Passage> FreeRoom::take_link(const Flow& flow, const Frame& frame, std::int64_t end) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  const ResourceIndex link = flow.grant().hops[frame.hop].resource;
  const simulator::Framing framing = dataplane::framing_of(flow, leg);
  const std::int64_t first = ceil_div(table_.now.plant, table_.slot_us());
  if (framing.slot_bytes <= 0) return std::nullopt;
  // Most frames find room at once, so the search begins narrow.
  for (std::int64_t count = 0; count < end - first;) {
    count = std::min(end - first, 4 * std::max({count, ceil_div(leg.work, framing.slot_bytes), std::int64_t{1}}));
    std::vector<std::int64_t> free(count);
    for (std::int64_t slot = 0; slot < count; ++slot) {
      const auto taken = taken_.find({first + slot, link});
      free[slot] =
          leg.port->capacity_at((first + slot) * table_.slot_us()) - (taken != taken_.end() ? taken->second : 0);
    }
    for (const auto& [key, claim] : claims_on(link, first + count)) {
      const auto& [from, grant, hop, release_us] = key;
      if (from >= first + count) break;
      if (is_among({&frame, 1}, grant, hop, release_us)) continue;
      for (std::int64_t slot = std::max(first, from); slot < std::min(first + count, claim.end); ++slot)
        free[slot - first] -= claim.amount;
    }
    Passage passage{first};
    for (std::int32_t slot = 0; slot < count; ++slot) {
      if (free[slot] > 0) passage.runs.push_back({slot, 1, static_cast<std::int32_t>(free[slot])});
    }
    const std::optional<std::int64_t> done = simulator::send(passage.runs, 0, leg.work, framing);
    if (!done) continue;
    simulator::send(passage.runs, 0, leg.work, framing, [&](std::int64_t slot, std::int64_t bytes, std::int64_t most) {
      for (; bytes > 0; ++slot, bytes -= most) taken_[{first + slot, link}] += std::min(bytes, most);
    });
    passage.done = first + *done;
    give_back(flow, frame);
    return passage;
  }
  return std::nullopt;
}

std::optional<Micros> FreeRoom::blocked_until(NodeIndex node, const Batch& batch, std::span<const Work> at_work) {
  const Micros slot_us = table_.slot_us();
  const std::int64_t first = table_.now.plant / slot_us;
  const std::int64_t end = ceil_div(batch.until_us, slot_us);
  Demand demand(first, end);
  // Nobody knows when work will end that has outlasted its declared time.
  for (const Work& work : at_work) {
    demand.add(first, work.until_us > table_.now.plant ? ceil_div(work.until_us, slot_us) : end, 1,
               work.program == batch.program);
  }
  Micros lapses_us = kNever;
  absl::flat_hash_map<std::pair<std::int64_t, std::uint64_t>, std::int32_t> seated;  // by first slot and kind
  for (const auto& [key, claim] : claims_on(node_resource(node), end)) {
    const auto& [from, grant, hop, release_us] = key;
    if (from >= end) break;
    if (is_among(batch.frames, grant, hop, release_us)) continue;
    lapses_us = std::min(lapses_us, claim.end * slot_us);
    const bool is_of_program = stage_of_hop(*claim.flow, hop).program == batch.program;
    const Seat* seat = claim.flow->legs[hop].seat;
    if (seat == nullptr) {
      demand.add(from, claim.end, claim.amount, is_of_program);
      continue;
    }
    const std::int32_t before = seated[{from, dataplane::kind_of(*seat)}]++;
    for (const Run& run : lanes_added(seat->lengths, before, before + 1))
      demand.add(from + run.first, from + run.first + run.count, run.amount, is_of_program);
  }
  if (demand.leaves_one(table_.fabric.node(node)->spec.lanes, batch.processes)) return std::nullopt;
  return lapses_us;
}

void FreeRoom::sweep() {
  while (!given_back_.empty() && std::get<0>(*given_back_.begin()) < table_.now.plant)
    given_back_.erase(given_back_.begin());
  while (!taken_.empty() && taken_.begin()->first.first * table_.slot_us() < table_.now.plant)
    taken_.erase(taken_.begin());
}

void FreeRoom::clear() {
  version_ = 0;
  given_back_.clear();
  taken_.clear();
}

}  // namespace hollowmere::carrier
