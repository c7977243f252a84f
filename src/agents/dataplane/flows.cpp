#include "dataplane/flows.h"

#include <algorithm>

#include "model/graph.h"
#include "model/paced_bytes.h"
#include "model/timers.h"
#include "simulator/physics.h"

namespace hollowmere::dataplane {
namespace {

constexpr Micros kKeepRemoved = 4 * micros(timers::kMaxLag);
constexpr Micros kKeepEdited = 4 * micros(timers::kMaxLag);

constexpr Micros kMostInstances = 4'096;

std::size_t first_own_hop(const Flow& flow) { return flow.is_fallback ? flow.grant().kept_at : 0; }

bool has_slot_of(const Flow& flow, const Hop& hop) {
  const auto meets = [&](const Run& one) {
    return std::ranges::any_of(hop.runs, [&](const Run& other) {
      return one.first < std::int64_t{other.first} + other.count && other.first < std::int64_t{one.first} + one.count;
    });
  };
  return std::ranges::any_of(std::span(flow.grant().hops).subspan(first_own_hop(flow)), [&](const Hop& own) {
    return own.resource == hop.resource && own.pacer == hop.pacer && std::ranges::any_of(own.runs, meets);
  });
}

// The most links that a frame crosses in a row.
std::int64_t depth_of(const Spec& spec, const Grant& grant) {
  absl::InlinedVector<std::int64_t, 16> depths;
  for (const WalkedHop& hop : walk(spec, grant)) {
    std::int64_t before = 0;
    for (const HopIndex earlier : hop.after()) before = std::max(before, depths[earlier]);
    depths.push_back(before + (hop.is_job() ? 0 : 1));
  }
  return depths.empty() ? 0 : std::ranges::max(depths);
}

// A neighbour that is out of touch goes on sending a removed grant's frames, and a sibling's copy may only name them.
bool carries_for_a_sibling(const Flow& flow, const Moment& now) {
  return flow.parcel_local > now.local - Cycles(flow).length_us() - micros(timers::kMaxLag) &&
         !std::ranges::all_of(flow.siblings->flows, &Flow::removed);
}

// On the wire. A hosted device knows nothing of the agents' headers.
std::int64_t bytes_on(const Flow& flow, const Flow::Leg& link, Message message, const PacketFormat& packets) {
  const Spec& spec = *flow.holding.spec;
  if (!link.is_paced) return wire_bytes(spec, message, flow.grant());
  const bool is_stretch = link.port != nullptr && link.port->way && link.port->way->device;
  return paced_bytes(packets, with_manifest(spec, bytes_of(spec, message)), spec.attached && !is_stretch);
}

void ease(Flow& flow, std::span<const Flow::Place> places, std::span<const Flow::Leg> legs) {
  for (std::size_t place = 0; place < places.size(); ++place)
    flow.places[place].deadline_us = std::max(flow.places[place].deadline_us, places[place].deadline_us);
  for (std::size_t hop = 0; hop < legs.size(); ++hop) {
    if (legs[hop].node != nullptr) flow.legs[hop].work = std::min(flow.legs[hop].work, legs[hop].work);
  }
}

}  // namespace

void Flow::restart(Micros now_plant) {
  held.clear();
  for (Leg& leg : legs) leg.served = {}, leg.taken_until_us = -kNever;
  installed_us = -kNever;
  defect = Flow{}.defect;
  released_us = -kNever;
  if (next_release_us != kNever)
    next_release_us = protocol::first_release(grant(), std::max(now_plant, holding.from_us));
}

Micros Flow::upcoming_release(Micros now_plant) {
  if (next_release_us >= pause_us && next_release_us < holding.from_us)
    next_release_us = protocol::first_release(grant(), holding.from_us);
  if (next_release_us < now_plant - kMaxCatchUp)
    next_release_us = protocol::first_release(grant(), now_plant - kMaxCatchUp);
  if (next_release_us >= std::min(stop_us, until_us)) next_release_us = kNever;
  return next_release_us;
}

void Flows::install(const protocol::Install& message, Micros loaded_local, const Moment& now) {
  Flow* flow = find(message.holding.id);
  if (flow != nullptr && (flow->removed() || !protocol::is_same_grant(flow->holding, message.holding))) {
    erase(*flow);
    flow = nullptr;
  }
  if (flow == nullptr) {
    flow = &add(message, loaded_local);
    flow->installed_us = std::max(message.at_us, now.plant);
  }
  if (const SpecPtr& spec = flow->holding.spec; spec && !spec->attached && *spec != *message.holding.spec) {
    flow->edited_local = now.local;
    edited_.emplace_back(now.local, message.holding.id);
  }
  flow->holding = message.holding;
  resolve(*flow, now);
  relate(*flow->siblings);
}

Flow& Flows::add(const protocol::Install& message, Micros loaded_local) {
  const Grant& grant = *message.holding.grant;
  Flow& flow = *(flows_[message.holding.id] = std::make_unique<Flow>());
  flow.path = message.path;
  flow.hosts = message.hosts;
  flow.queues_us = message.queues_us;
  flow.ids = message.ids;
  flow.loaded_local = loaded_local;
  flow.release_us = grant.release_us;
  flow.period_us = grant.period_us;
  flow.rate = grant.rate;
  flow.frame_bytes = static_cast<std::int16_t>(frame_bytes(grant));
  flow.place = all_.size();
  all_.push_back(&flow);
  flow.is_fallback = grant.is_fallback();
  // A frame that is made up for (Dataplane::make_up) waits on its grant, then for the notice, and then on its fallback.
  const int passes = grant.tick_us > 0 ? 3 : 1;
  flow.is_long = !grant.attached && passes * depth_of(*message.holding.spec, grant) * timers::kTick > timers::kMaxLag;
  long_ += flow.is_long ? 1 : 0;
  std::weak_ptr<Siblings>& siblings = siblings_[{grant.chain, grant.period_us, grant.rate, grant.release_us}];
  if (grant.chain != kNoChain) flow.siblings = siblings.lock();
  if (!flow.siblings) siblings = flow.siblings = std::make_shared<Siblings>();
  flow.siblings->flows.push_back(&flow);
  return flow;
}

void Flows::resolve(const Moment& now) {
  for (auto& [id, flow] : flows_) resolve(*flow, now);
  for (const Flow* flow : all_) relate(*flow->siblings);
}

void Flows::resolve_removed(const Moment& now) {
  for (const auto& [removed_local, grant] : removed_) {
    Flow* flow = find(grant);
    if (flow == nullptr || flow->queues_us.empty()) continue;
    resolve(*flow, now);
    relate(*flow->siblings);
  }
}

// Finds the slots that they share, and the places where one keeps its frames for another.
void Flows::relate(Siblings& siblings) {
  // Stored grants of a line may have been booked as if all its messages were one. Beside a graph they share by message.
  const bool are_lines =
      std::ranges::all_of(siblings.flows, [](const Flow* one) { return one->grant().wiring.empty(); });
  for (Flow* flow : siblings.flows) {
    flow->fallbacks.clear();
    for (Flow::Place& place : flow->places) place.keeps = false;
    for (Flow* other : siblings.flows) {
      if (other == flow) continue;
      if (other->is_fallback && other->holding.twin == flow->holding.id) {
        for (const protocol::Keeping& keeping :
             protocol::keepings_of(other->path, other->grant(), flow->path, flow->grant())) {
          if (other->places[keeping.place].node == nullptr) continue;
          flow->fallbacks.emplace_back(other, keeping);
          flow->places[keeping.twin_place].keeps = true;
        }
      }
      for (std::size_t hop = first_own_hop(*flow); hop < flow->hops(); ++hop) {
        if (flow->legs[hop].node == nullptr || !has_slot_of(*other, flow->grant().hops[hop])) continue;
        const std::size_t instances = std::min<Micros>(2 + micros(timers::kMaxLag) / flow->period_us, kMostInstances);
        Flow::Leg& leg = flow->legs[hop];
        const Message message = are_lines ? Message::none : flow->places[hop + 1].message;
        const Hop& own = flow->grant().hops[hop];
        const std::tuple key{own.resource, message, leg.seat == nullptr ? own.pacer : kind_of(*leg.seat)};
        SharedSlots& shared = siblings.shared.try_emplace(key, instances).first->second;
        // The key changes when a graph joins or leaves lines, and a frame may have passed on one grant already.
        if (leg.shared != nullptr && leg.shared != &shared) shared = *leg.shared;
        leg.shared = &shared;
      }
    }
  }
}

void Flows::resolve(Flow& flow, const Moment& now) {
  ++version_;
  const Walk hops = walk(*flow.holding.spec, flow.grant());
  const auto earlier_places = std::exchange(flow.places, std::vector<Flow::Place>(flow.path.size()));
  const auto earlier_legs = std::exchange(flow.legs, std::vector<Flow::Leg>(hops.size()));
  for (std::size_t place = 0; place < flow.path.size(); ++place) {
    if (flow.hosts.empty() || fabric_.node(flow.hosts[place]) != nullptr)
      flow.places[place].node = fabric_.node(flow.path[place]);
  }
  flow.sources.clear();
  for (const protocol::PlaceIndex place : protocol::source_places(flow.path, flow.grant())) {
    flow.places[place].message = sent_by(flow.path[place]);
    if (flow.places[place].node != nullptr) flow.sources.push_back(place);
  }
  for (const Seat& seat : flow.grant().seats) flow.legs[seat.hop].seat = &seat;
  std::size_t runs = 0;
  for (const WalkedHop& hop : hops) {
    resolve_hop(flow, hop);
    if (flow.legs[hop.index].node != nullptr) runs += hop.runs().size();
  }
  flow.runs.clear();
  flow.hops_here.clear();
  flow.runs.reserve(runs);
  for (const WalkedHop& hop : hops) {
    Flow::Leg& leg = flow.legs[hop.index];
    if (leg.node == nullptr) continue;
    leg.runs = {flow.runs.insert(flow.runs.end(), hop.runs().begin(), hop.runs().end()), hop.runs().size()};
    flow.hops_here.push_back(hop.index);
    if (hop.index < earlier_legs.size()) leg.taken_until_us = earlier_legs[hop.index].taken_until_us;
  }
  resolve_sinks(flow, now);
  if (flow.edited_local) ease(flow, earlier_places, earlier_legs);
}

void Flows::resolve_hop(Flow& flow, const WalkedHop& hop) {
  const Spec& spec = *flow.holding.spec;
  Flow::Leg& leg = flow.legs[hop.index];
  Flow::Place& end = flow.places[hop.index + 1];
  end.message = hop.message;
  for (const protocol::PlaceIndex place : protocol::places_before(flow.path, flow.grant(), hop)) {
    flow.places[place].next.push_back(hop.index);
    leg.node = flow.places[place].node;
  }
  leg.inputs = static_cast<std::uint8_t>(hop.after().size());
  leg.is_link = !hop.is_job();
  if (leg.is_link) {
    leg.port = fabric_.port(hop.resource);
    leg.is_paced = hop.hop->is_paced();
    leg.queue_us = flow.queues_us.empty() ? 0 : flow.queues_us[hop.index];
    leg.work = static_cast<std::int32_t>(
        std::min<std::int64_t>(bytes_on(flow, leg, hop.message, fabric_.packets()), INT32_MAX));
    leg.full_frame = static_cast<std::int32_t>(full_frame(fabric_.packets()));
    end.entry = fabric_.port(protocol::reversed(hop.resource));
    if (leg.port == nullptr) leg.node = nullptr;
  } else if (leg.node != nullptr) {
    leg.needed = static_cast<std::uint8_t>(std::min<std::size_t>(inputs_needed(spec, hop.stage()), leg.inputs));
    // A batch starts in the first slot of its run, and its results go on after the last.
    leg.work = leg.seat != nullptr ? leg.seat->lengths.back()
                                   : static_cast<std::int32_t>(simulator::job_slots(
                                         spec.stages[hop.stage()], leg.node->spec, fabric_.timing().slot_us));
  }
}

void Flows::resolve_sinks(Flow& flow, const Moment& now) {
  const auto sinks = sinks_of(*flow.holding.spec);
  flow.deadline_us = std::ranges::max(sinks, {}, &Sink::deadline_us).deadline_us;
  for (std::size_t index = 0; index < sinks.size(); ++index) {
    std::size_t at = flow.hops();
    const auto is_it = [&] {
      return flow.path[at] == sinks[index].node && flow.places[at].message == sinks[index].from;
    };
    while (sinks.size() > 1 && at > 0 && !is_it()) --at;
    if (at == 0) continue;
    Flow::Place& place = flow.places[at];
    place.sink = static_cast<std::int8_t>(index);
    place.deadline_us = sinks[index].deadline_us;
    if (sinks_ == nullptr || place.node == nullptr || (flow.sinks_here >> index & 1) != 0) continue;
    flow.sinks_here |= 1 << index;
    sinks_->expect(flow.holding, index, now.plant);
  }
}

Flow* Flows::start(GrantId grant, Micros first_release_us) {
  Flow* flow = find(grant);
  if (flow == nullptr || flow->is_fallback) return nullptr;
  // A timed change may have come nearer.
  if (flow->next_release_us != kNever && (flow->has_released || flow->next_release_us <= first_release_us))
    return nullptr;
  // A real frame has its turn a period ahead, so one that has stopped may be told to start before its last.
  const bool is_repeated = flow->has_released && first_release_us <= flow->released_us;
  flow->next_release_us = is_repeated ? Cycles(*flow).after(flow->released_us, 1) : first_release_us;
  flow->has_released = is_repeated;
  return flow;
}

void Flows::stop(GrantId grant, Micros stop_us) {
  if (Flow* flow = find(grant)) flow->stop_us = stop_us;
}

void Flows::pause(GrantId grant, Micros pause_us) {
  if (Flow* flow = find(grant)) flow->pause_us = pause_us;
}

void Flows::remove(GrantId grant, Micros at_us, const Moment& now) {
  Flow* flow = find(grant);
  if (flow == nullptr || flow->removed()) return;
  flow->until_us = std::min(at_us, kNever - 1);
  ++version_;
  removed_.emplace_back(now.local, grant);
}

void Flows::sweep(const Moment& now) {
  for (; !removed_.empty() && removed_.front().first < now.local - kKeepRemoved; removed_.pop_front()) {
    const Flow* flow = find(removed_.front().second);
    if (flow == nullptr || !flow->removed()) continue;
    carries_for_a_sibling(*flow, now) ? void(removed_.emplace_back(now.local, flow->holding.id)) : erase(*flow);
  }
  for (; !edited_.empty() && edited_.front().first < now.local - kKeepEdited; edited_.pop_front()) {
    Flow* flow = find(edited_.front().second);
    if (flow == nullptr || flow->edited_local != edited_.front().first) continue;
    flow->edited_local.reset();
    resolve(*flow, now);
    relate(*flow->siblings);
  }
}

void Flows::erase(const Flow& flow) {
  all_[flow.place] = all_.back();
  all_.back()->place = flow.place;
  all_.pop_back();
  long_ -= flow.is_long ? 1 : 0;
  ++version_;
  std::erase(flow.siblings->flows, &flow);
  relate(*flow.siblings);
  if (flow.siblings->flows.empty()) siblings_.erase({flow.grant().chain, flow.period_us, flow.rate, flow.release_us});
  for (std::size_t sink = 0; sink < kMaxSinks; ++sink) {
    if ((flow.sinks_here >> sink & 1) != 0) sinks_->unexpect({flow.holding.generation, sink});
  }
  flows_.erase(GrantId{flow.holding.id});
}

}  // namespace hollowmere::dataplane
