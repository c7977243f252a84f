#include "dataplane/flows.h"

#include <algorithm>

#include "model/timers.h"
#include "simulator/physics.h"

namespace hollowmere::dataplane {
namespace {

constexpr Micros kKeepRemoved = 4 * micros(timers::kMaxLag);

constexpr Micros kMostInstances = 4'096;

std::size_t first_own_hop(const Flow& flow) { return flow.is_fallback ? flow.grant().kept_at : 0; }

bool has_slot_of(const Flow& flow, const Hop& hop) {
  const auto meets = [&](const Run& one) {
    return std::ranges::any_of(hop.runs, [&](const Run& other) {
      return one.first < std::int64_t{other.first} + other.count && other.first < std::int64_t{one.first} + one.count;
    });
  };
  return std::ranges::any_of(std::span(flow.grant().hops).subspan(first_own_hop(flow)), [&](const Hop& own) {
    return own.resource == hop.resource && std::ranges::any_of(own.runs, meets);
  });
}

}  // namespace

void Flow::restart(Micros now_plant) {
  held.clear();
  for (Step& step : steps) step.served = {};
  defect = Flow{}.defect;
  if (next_release_us != kNever)
    next_release_us = protocol::first_release(grant(), std::max(now_plant, holding.from_us));
}

Micros Flow::upcoming_release(Micros now_plant) {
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
  if (flow == nullptr) flow = &add(message, loaded_local);
  flow->holding = message.holding;
  flow->deadline_us = message.holding.spec->deadline_us;
  resolve(*flow, now);
  relate(*flow->siblings);
}

Flow& Flows::add(const protocol::Install& message, Micros loaded_local) {
  const Grant& grant = *message.holding.grant;
  Flow& flow = *(flows_[message.holding.id] = std::make_unique<Flow>());
  flow.path = message.path;
  flow.loaded_local = loaded_local;
  flow.release_us = grant.release_us;
  flow.period_us = grant.period_us;
  flow.rate = grant.rate;
  flow.frame_bytes = static_cast<std::int16_t>(frame_bytes(grant));
  flow.place = all_.size();
  all_.push_back(&flow);
  flow.is_fallback = grant.is_fallback();
  const auto links = std::ranges::count_if(grant.hops, is_link_resource, &Hop::resource);
  flow.is_long = !grant.attached && links * timers::kTick > timers::kMaxLag;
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

// Finds the slots that they share, and the places where one keeps its frames for another.
void Flows::relate(Siblings& siblings) {
  for (Flow* flow : siblings.flows) {
    flow->fallbacks.clear();
    for (Flow::Place& place : flow->places) place.keeps = false;
    for (Flow* other : siblings.flows) {
      if (other == flow) continue;
      const std::uint32_t kept_at = other->grant().kept_at;
      if (other->is_fallback && other->holding.twin == flow->holding.id && kept_at < flow->hops() &&
          other->places[kept_at].node != nullptr) {
        flow->fallbacks.push_back(other);
        flow->places[kept_at].keeps = true;
      }
      for (std::size_t hop = first_own_hop(*flow); hop < flow->hops(); ++hop) {
        if (flow->steps[hop].node == nullptr || !has_slot_of(*other, flow->grant().hops[hop])) continue;
        const std::size_t instances = std::min<Micros>(2 + micros(timers::kMaxLag) / flow->period_us, kMostInstances);
        flow->steps[hop].shared =
            &siblings.shared.try_emplace(flow->grant().hops[hop].resource, instances).first->second;
      }
    }
  }
}

void Flows::resolve(Flow& flow, const Moment& now) {
  ++version_;
  const Spec& spec = *flow.holding.spec;
  const std::vector<Hop>& hops = flow.grant().hops;
  flow.places.assign(flow.path.size(), {});
  flow.steps.assign(hops.size(), {});
  for (std::size_t place = 0; place < flow.path.size(); ++place)
    flow.places[place].node = fabric_.node(flow.path[place]);
  flow.places.back().sink = 0;
  std::size_t runs = 0;
  for (std::size_t hop = 0; hop < hops.size(); ++hop) {
    flow.places[hop].next.push_back(hop);
    flow.steps[hop].node = flow.places[hop].node;
    flow.steps[hop].leaves_source = hop == 0;
    if (flow.steps[hop].node != nullptr) runs += hops[hop].runs.size();
  }
  flow.runs.clear();
  flow.runs.reserve(runs);

  std::size_t stages_done = 0;
  for (std::size_t place = 0; place < hops.size(); ++place) {
    const Hop& hop = hops[place];
    Flow::Step& step = flow.steps[place];
    step.is_link = is_link_resource(hop.resource);
    if (step.is_link) {
      step.work = static_cast<std::int32_t>(
          std::min<std::int64_t>(simulator::message_bytes(spec, flow.grant(), stages_done), INT32_MAX));
      step.port = fabric_.port(hop.resource);
      flow.places[place + 1].entry = fabric_.port(protocol::reversed(hop.resource));
      if (step.port == nullptr) step.node = nullptr;
    } else {
      const Stage& stage = spec.stages[stages_done++];
      if (step.node != nullptr)
        step.work = static_cast<std::int32_t>(simulator::job_slots(stage, step.node->spec, fabric_.timing().slot_us));
    }
    if (step.node == nullptr) continue;
    step.runs = {flow.runs.insert(flow.runs.end(), hop.runs.begin(), hop.runs.end()), hop.runs.size()};
  }
  if (sinks_ != nullptr && flow.places.back().node != nullptr && !std::exchange(flow.ends_here, true)) {
    sinks_->expect(flow.holding, now.plant);
  }
}

Flow* Flows::start(GrantId grant, Micros first_release_us) {
  Flow* flow = find(grant);
  if (flow == nullptr || flow->is_fallback || flow->next_release_us != kNever) return nullptr;
  flow->next_release_us = first_release_us;
  return flow;
}

void Flows::stop(GrantId grant, Micros stop_us) {
  if (Flow* flow = find(grant)) flow->stop_us = stop_us;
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
    if (flow != nullptr && flow->removed()) erase(*flow);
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
  if (flow.ends_here) sinks_->unexpect(flow.holding.generation);
  flows_.erase(GrantId{flow.holding.id});
}

}  // namespace hollowmere::dataplane
