#include "simulation/marked_frames.h"

#include <algorithm>
#include <array>

#include "model/chain_diff.h"
#include "model/levels.h"
#include "model/walk.h"

namespace hollowmere::simulation {

MarkedFrames::MarkedFrames(World& world, Record& record, Agents& agents) : world_(world), record_(record) {
  if (!record.tables().plant->has_segments()) return;
  record.on_revision.emplace_back([this](const ledger::StatusChange& change) { note(change); });
  agents.on_parcel = [this](const Machine::Sent& parcel) { note(parcel); };
}

void MarkedFrames::note(const ledger::StatusChange& change) {
  for_each_only_in(change.before, change.after, [&](const Holding& gone) { grants_[gone.id] = {gone, true}; });
  for (const Holding& holding : change.after->grants) grants_[holding.id] = {holding};
}

void MarkedFrames::note(const Machine::Sent& parcel) {
  const Plant& plant = *record_.tables().plant;
  const protocol::Frame& frame = parcel.head.label.frame;
  // Switches go by the mark alone.
  const PacketFormat& packets = plant.layout().packets;
  const bool is_marked = parcel.route.is_reserved || parcel.route.dscp == packets.dscp_of(QueueClass::large) ||
                         (packets.has_small_class() && parcel.route.dscp == packets.dscp_of(QueueClass::small));
  const auto known = grants_.find(frame.grant);
  if (known != grants_.end() && parcel.payload_bytes > 0) ++counts_[{known->second.holding.spec->id, is_marked}];
  if (!is_marked) return;
  world_.require(known != grants_.end(), "a marked parcel is of grant {}, which was never booked", frame.grant);
  const Grant& grant = *known->second.holding.grant;
  const auto segments = segments_of(grant.hops);
  const auto* segment = std::ranges::find_if(
      segments, [&](const Segment& one) { return listed_index(grant.hops, one.first) + 1 == frame.hop; });
  world_.require(segment != segments.end(), "a marked parcel of grant {} is of no segment", frame.grant);
  world_.require(parcel.route.dscp == packets.dscp_of(segment->queue_class()),
                 "a parcel of grant {} has the mark of another class", frame.grant);
  world_.count("marked parcels held against their bookings");

  const auto [use, is_first] = in_use_.try_emplace({frame.grant, segment->first});
  if (is_first) {
    const Grant alone{.hops = {segment->hops.begin(), segment->hops.end()}};
    use->second.flow = flows_of(plant, std::array{&alone}).front();
    use->second.flow.first.message = walk(plant, grant)[segment->first].message;
  }
  use->second.until = world_.now() + travel_us(plant, *segment);
  PortDraw first = use->second.flow.first;
  first.rate = segment->run().amount;
  require_pace(parcel, grant, first);
  if (known->second.is_freed) world_.count("marked parcels in room that had been freed");
  if (is_first || known->second.is_freed) require_room(frame.grant);
}

// The lag at the sender's own card is its send window.
void MarkedFrames::require_pace(const Machine::Sent& parcel, const Grant& grant, const PortDraw& first) {
  constexpr std::int64_t kSeal = 32;
  constexpr std::int64_t kIpv6UdpAndHead = 58;
  const auto sealed = static_cast<std::int64_t>(parcel.head_bytes + parcel.payload_bytes) + kSeal;
  const std::int64_t packets = ceil_div(sealed, parcel.route.mtu - kIpv6UdpAndHead);
  const double us_a_byte = record_.tables().plant->timing().slot_us / static_cast<double>(first.rate);
  auto& [at, lead_us] = leads_[{grant.chain, first.sender, first.message, first.pacer}];
  lead_us = std::max(0.0, lead_us - static_cast<double>(std::abs(parcel.at - std::exchange(at, parcel.at))));
  // A short packet counts as a full one.
  const std::int64_t wire_bytes = sealed + packets * (kIpv6UdpAndHead + kFrameOverhead);
  lead_us += us_a_byte * static_cast<double>(std::max(wire_bytes, packets * first.frame_bytes));
  const double most_us = static_cast<double>(first.lag_us) + us_a_byte * static_cast<double>(first.frame_bytes);
  world_.require(lead_us <= most_us + 1e-3, "grant {} sends marked bytes {} us ahead of its rate, where {} are booked",
                 parcel.head.label.frame.grant, lead_us, most_us);
}

void MarkedFrames::require_room(GrantId sending) {
  const auto is_freed = [this](const auto& use) { return grants_.at(use.first.first).is_freed; };
  std::erase_if(in_use_, [&](const auto& use) { return is_freed(use) && use.second.until < world_.now(); });
  if (std::ranges::none_of(in_use_, is_freed)) return;  // PortRules checks that
  std::map<ChainKey, std::vector<Flow>> by_chain;
  for (const auto& [segment, use] : in_use_) {
    const auto& known = grants_.at(segment.first);
    Flow& flow = by_chain[known.holding.grant->chain].emplace_back(use.flow);
    if (known.is_freed) flow.allowance_us = kNever;  // nothing is promised to it any more
  }
  const Plant& plant = *record_.tables().plant;
  Levels queues(plant);
  for (auto& [chain, flows] : by_chain) queues.set(chain, std::move(flows));
  queues.settle();
  for (ResourceIndex port = 0; port < plant.resource_bound(); ++port) {
    if (!is_link_resource(port) || !plant.has_part(part_of(port))) continue;
    world_.require(!queues.is_overbooked(port), "grant {} marks frames while freed room on {} is used twice", sending,
                   plant.part_id(part_of(port)));
  }
}

}  // namespace hollowmere::simulation
