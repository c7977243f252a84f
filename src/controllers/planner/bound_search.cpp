#include "planner/bound_search.h"

#include <xxhash.h>
#include <algorithm>
#include <functional>
#include <utility>

#include "analysis/hop_timing.h"
#include "model/passive.h"
#include "model/queues.h"
#include "planner/lateness.h"

namespace hollowmere::planner {
namespace {

// Risks below this share of the allowed one are taken as none. That errs towards "possible", as do the hopeful view's
// coarse steps between guards.
constexpr double kNegligible = 1e-10;
constexpr double kNegligibleIfHopeful = 1e-3;
constexpr Slots kHopefulGuards = 32;
// Up to so many ways, it does not pay to count the hops to the sink.
constexpr std::size_t kSmallSearch = 100;

std::uint64_t key_of(TransitId id, bool to_sink) {
  const std::uint64_t name = 2 * std::uint64_t{id} + (to_sink ? 1 : 0);
  return XXH3_64bits(&name, sizeof name);
}

}  // namespace

BoundSearch::BoundSearch(const Topology& topology, CostModel& costs, const Marks& marks, Effort& effort)
    : topology_(topology),
      costs_(costs),
      effort_(effort),
      hop_counts_(topology.plant()),
      ways_(topology.plant(), marks) {}

BoundSearch::Outcome BoundSearch::find(const Spec& spec, std::span<const Stretch> stretches, View view, Slots limit,
                                       Route& route) {
  spec_ = &spec;
  view_ = view;
  risk_ = allowed_risk(spec);
  negligible_ = risk_ * (view == hopeful ? kNegligibleIfHopeful : kNegligible);
  independent_ = analysis::treats_as_independent(topology_.plant(), spec);
  best_ = 0;
  least_ = std::min(limit + 1, kForever);
  shapes_.assign(1, {0, {0}, 0});
  extensions_.clear();
  comparisons_.clear();
  labels_.clear();
  next_layer_ = {};
  target_ = host_of(stretches, spec.sink, false);
  Label start{0, extended(0, topology_.transit_after(node_resource(spec.source)), false), 0, 0,
              host_of(stretches, spec.source, true)};
  for (const Stretch& stretch : stretches) {
    if (stretch.device != (stretch.from_device ? spec.source : spec.sink)) continue;
    const std::int64_t bytes = stretch.from_device || spec.stages.empty() ? spec.bytes : spec.stages.back().out_bytes;
    for (const ResourceIndex link : stretch.links)
      add_paced_link(start, link, paced_bytes(topology_.plant(), bytes, false));
    start.shape = extended(start.shape, topology_.transit_after(stretch.links.front()), false);
  }
  queue(start, next_layer_);
  for (layer_ = 0; layer_ <= spec.stages.size(); ++layer_) {
    costs_.open_layer(layer_);
    ways_.begin_message(target_, costs_.filter());
    still_to_come_ = 0;
    for (std::size_t later = layer_; later < spec.stages.size(); ++later) still_to_come_ += costs_.least_job(later);
    this_layer_ = std::exchange(next_layer_, {});
    search_layer();
    if (effort_.spent()) return out_of_work;
  }
  if (best_ == 0) return none;
  route.clear();
  layer_ = spec.stages.size();
  // A source and a sink on one host, with no stage, have no hop between their stretches.
  const bool has_no_hop = spec.stages.empty() && !is_link_resource(labels_[best_].resource);
  for (LabelIndex index = has_no_hop ? 0 : best_; index != 0; index = labels_[index].parent) {
    if (!is_link_resource(labels_[index].resource)) --layer_;
    route.push_back(costs_.leg(labels_[index].resource, labels_[index].node, layer_));
  }
  std::ranges::reverse(route);
  return found;
}

void BoundSearch::search_layer() {
  while (!this_layer_.heap.empty() && !effort_.spent()) {
    std::ranges::pop_heap(this_layer_.heap, std::greater{});
    const auto [time, index] = this_layer_.heap.back();
    this_layer_.heap.pop_back();
    if (time + still_to_come_ >= least_) return;
    if (!is_out_of_reach(labels_[index])) expand(index);
  }
}

// Whether the way is late even if the rest of it is as short as the plant allows, and made of its mildest links.
bool BoundSearch::is_out_of_reach(const Label& label) {
  if (labels_.size() < kSmallSearch) return false;
  hop_counts_.open(spec_->sink);
  const std::int32_t hops = hop_counts_.from(label.node, layer_ < spec_->stages.size());
  if (hops == HopCounts::kNoWay) return true;
  const Slots fixed = label.service + still_to_come_ + hops;
  ShapeIndex shape = label.shape;
  for (std::int32_t left = hops; left > 0 && fixed + shapes_[shape].safe < least_ && !effort_.spent(); --left)
    shape = extended(shape, topology_.mildest_link(), false);
  return fixed + shapes_[shape].safe >= least_;
}

void BoundSearch::expand(LabelIndex index) {
  const NodeIndex node = labels_[index].node;
  const Topology::Exits& exits = topology_.exits(node);
  effort_.spend(60);
  for (const Arc& arc : exits.switches) {
    if (may_take(index, arc)) queue(after_link(index, arc, false), this_layer_);
  }
  if (layer_ == spec_->stages.size()) return reach_sink(index);
  const NodeIndex taken = view_ == apart ? last_host(index) : spec_->source;
  if (view_ != apart && topology_.plant().capacity(node_resource(node)) > 0 && may_host(node)) run_stage(index);
  for (const Topology::Bay& bay : exits.bays) {
    if (costs_.least_node_cost(bay.district, costs_.job_in(bay.district)) == kUnusable) continue;
    for (const Arc& arc : bay.arcs) {
      effort_.spend(10);
      if (arc.to == taken || !may_take(index, arc) || !may_host(arc.to)) continue;
      labels_.push_back(after_link(index, arc, false));
      run_stage(static_cast<LabelIndex>(labels_.size() - 1));
    }
  }
}

NodeIndex BoundSearch::last_host(LabelIndex index) const {
  while (is_link_resource(labels_[index].resource)) index = labels_[index].parent;
  return labels_[index].node;
}

bool BoundSearch::may_take(LabelIndex from, const Arc& arc) const {
  return (!topology_.plant().is_paced(arc.resource) || ways_.allows(from, arc.resource)) &&
         costs_.link_cost(arc) != kUnusable;
}

bool BoundSearch::may_host(NodeIndex node) {
  if (costs_.barred(node_part(node))) return false;
  const Job job = costs_.job_in(topology_.district_of(node));
  return job.slots > 0 && costs_.node_cost(node, topology_.number_of(node_resource(node)), job) != kUnusable;
}

void BoundSearch::run_stage(LabelIndex from) {
  const Label label = labels_[from];
  const ResourceIndex resource = node_resource(label.node);
  const ShapeIndex shape = extended(label.shape, topology_.transit_after(resource), false);
  queue({label.service + costs_.work_on(resource, layer_), shape, from, resource, label.node}, next_layer_);
}

void BoundSearch::reach_sink(LabelIndex from) {
  // A branch of a graph may end on the node of its last job.
  if (const Label& here = labels_[from];
      here.node == target_ && (from > 0 || here.node != spec_->source || target_ != spec_->sink))
    return arrive(Label(here));
  for (const Plant::Port& port : topology_.plant().ports(target_)) {
    effort_.spend(1);
    if (port.to != labels_[from].node) continue;
    const Arc arc = topology_.arc(spec_->sink, port.in);
    if (!may_take(from, arc)) continue;
    arrive(after_link(from, arc, target_ == spec_->sink));
  }
}

void BoundSearch::arrive(const Label& label) {
  if (label.service + shapes_[label.shape].safe >= least_) return;
  least_ = label.service + shapes_[label.shape].safe;
  best_ = static_cast<LabelIndex>(labels_.size());
  labels_.push_back(label);
}

// Each port holds at least the message's own frame and the foreign bytes.
void BoundSearch::add_paced_link(Label& label, ResourceIndex link, std::int64_t bytes) const {
  const Plant& plant = topology_.plant();
  const Micros slot_us = plant.timing().slot_us;
  const PacedMessage message(bytes, full_frame(plant));
  const Slots sending = std::max(label.sending, message.slots_to_send(highest_rate(plant, link)));
  const Micros us = longest_crossing_us(plant, link) - label.unused_us +
                    (message.largest_frame() + other_bytes(plant, link)) * slot_us / plant.capacity(link);
  const Slots slots = std::max<Slots>(ceil_div(us, slot_us), 0);
  label.service += slots + sending - label.sending;
  const bool goes_on = plant.is_passive(plant.to(link));
  label.sending = goes_on ? sending : 0;
  label.unused_us = goes_on ? slots * slot_us - us : 0;
  // A deadline may lie within the slot in which the last segment ends.
  if (plant.to(link) == spec_->sink && odd_us(plant, *spec_) > 0) --label.service;
}

BoundSearch::Label BoundSearch::after_link(LabelIndex from, const Arc& arc, bool to_sink) {
  if (topology_.plant().is_paced(arc.resource)) {
    const Label before = labels_[from];
    Label label{
        before.service,  extended(before.shape, arc.transit, to_sink), from, arc.resource, arc.to, before.sending,
        before.unused_us};
    add_paced_link(label, arc.resource, costs_.paced_bytes());
    return label;
  }
  const Slots service = ceil_div(costs_.work_on(arc.resource, layer_), std::max(arc.capacity, 1));
  return {labels_[from].service + service, extended(labels_[from].shape, arc.transit, to_sink), from, arc.resource,
          arc.to};
}

void BoundSearch::queue(const Label& label, Layer& layer) {
  effort_.spend(80);
  if (shapes_[label.shape].safe >= kForever) return;
  const auto index = static_cast<LabelIndex>(labels_.size());
  const auto is_no_better_than = [&](LabelIndex known) { return no_later(labels_[known], label); };
  if (topology_.plant().is_passive(label.node)) {
    if (!ways_.keeps(index, label.parent, label.resource, is_no_better_than, [](LabelIndex) { return false; })) return;
  } else {
    auto& kept = layer.kept[label.node];
    if (std::ranges::any_of(kept, is_no_better_than)) return;
    kept.push_back(index);
  }
  labels_.push_back(label);
  layer.heap.emplace_back(label.service + shapes_[label.shape].safe, index);
  std::ranges::push_heap(layer.heap, std::greater{});
}

bool BoundSearch::no_later(const Label& one, const Label& other) {
  // A way that has paid for less of its segment in advance may still fall behind by that much.
  if (one.sending < other.sending || one.unused_us < other.unused_us) {
    Label paid = one;
    paid.service += std::max<Slots>(other.sending - one.sending, 0) + (one.unused_us < other.unused_us ? 1 : 0);
    std::tie(paid.sending, paid.unused_us) = std::tie(other.sending, other.unused_us);
    return no_later(paid, other);
  }
  if (one.shape == other.shape) return one.service <= other.service;
  const Shape& early = shapes_[one.shape];
  const Shape& late = shapes_[other.shape];
  const Slots lead = other.service + late.start - one.service - early.start;
  effort_.spend(5);
  if (lead < 0 || one.service + early.safe > other.service + late.safe) return false;
  effort_.spend(15);
  const auto [known, fresh] = comparisons_.try_emplace({one.shape, other.shape, lead}, false);
  if (!fresh) return known->second;
  effort_.spend(std::ssize(late.risks));
  for (Slots slot = 0; slot < std::ssize(late.risks); ++slot) {
    const double risk = early.risks[std::min(slot + lead, std::ssize(early.risks) - 1)];
    if (risk > late.risks[slot] * (1 + 1e-9) + negligible_) return false;
  }
  return known->second = true;
}

BoundSearch::ShapeIndex BoundSearch::extended(ShapeIndex shape, TransitId id, bool to_sink) {
  // A way that can prove nothing stays so, and may have no risks to carry on.
  if (shapes_[shape].safe >= kForever) return shape;
  if (view_ == hopeful) id = topology_.mildest_like(id);
  effort_.spend(15);
  const std::uint64_t key = shapes_[shape].key + key_of(id, to_sink);
  const auto [entry, fresh] = extensions_.try_emplace(key, shapes_.size());
  if (!fresh) return entry->second;
  const Transit transit = topology_.transits()[id].delayed(to_sink ? odd_us(topology_.plant(), *spec_) : 0);
  effort_.spend(300 + 30 * std::ssize(transit.steps()) + 6 * std::ssize(shapes_[shape].risks));
  Shape longer = independent_ ? convolved(shapes_[shape], transit) : with_guards(shapes_[shape], transit);
  const auto allowed = std::ranges::find_if(longer.risks, [&](double risk) { return risk <= risk_; });
  longer.safe = allowed == longer.risks.end() ? kForever : longer.start + (allowed - longer.risks.begin());
  while (longer.risks.size() > 1 && *(longer.risks.end() - 2) <= longer.risks.back() + negligible_ &&
         *(longer.risks.end() - 2) <= risk_) {
    *(longer.risks.end() - 2) = longer.risks.back();
    longer.risks.pop_back();
  }
  longer.key = key;
  shapes_.push_back(std::move(longer));
  return entry->second;
}

// The last time for which a transit's tail is followed, or kForever and no effort left if that is too far.
Slots BoundSearch::reach_of(const Shape& shape, const Transit& transit) {
  const Slots reach = transit.guard(transit.floor() + negligible_);
  if (reach - transit.least() + std::ssize(shape.risks) <= kLongestTail && !effort_.spent()) return reach;
  effort_.allow(-1);
  return kForever;
}

BoundSearch::Shape BoundSearch::convolved(const Shape& shape, const Transit& transit) {
  const Slots reach = transit.floor() > risk_ ? kForever : reach_of(shape, transit);
  if (reach >= kForever) return {};
  Departures departures{{}, {}};
  for (std::size_t slot = 0; slot < shape.risks.size(); ++slot) {
    departures.offsets.push_back(static_cast<std::int32_t>(slot));
    departures.chances.push_back((slot == 0 ? 1 : shape.risks[slot - 1]) - shape.risks[slot]);
  }
  Shape longer{shape.start + transit.least(), std::vector<double>(shape.risks.size() + reach - transit.least())};
  find_lateness(departures, transit, longer.risks, effort_);
  for (double& risk : longer.risks) risk += shape.risks.back();
  return longer;
}

// Without independence a risk is the least sum over the guards, and only those that are allowed by themselves count.
BoundSearch::Shape BoundSearch::with_guards(const Shape& shape, const Transit& transit) {
  const Slots reach = transit.floor() > risk_ ? kForever : reach_of(shape, transit);
  if (reach >= kForever) return {};
  const Slots first = transit.guard(risk_);
  Shape longer{shape.start + first, std::vector<double>(shape.risks.size() + reach - first, 1)};
  double before = 1;
  const Slots stride = view_ == hopeful ? 1 + (reach - first) / kHopefulGuards : 1;
  for (Slots guard = first; guard <= reach && !effort_.spent(); guard += stride) {
    const double tail = guard + stride > reach ? transit.floor() : transit.tail(guard + stride - 1);
    effort_.spend(20);
    if (tail == std::exchange(before, tail)) continue;
    for (std::size_t slot = 0; slot < shape.risks.size(); ++slot) {
      longer.risks[guard - first + slot] = std::min(longer.risks[guard - first + slot], shape.risks[slot] + tail);
    }
    effort_.spend(std::ssize(shape.risks));
  }
  for (std::size_t slot = 1; slot < longer.risks.size(); ++slot) {
    longer.risks[slot] = std::min(longer.risks[slot], longer.risks[slot - 1]);
  }
  const auto allowed = std::ranges::find_if(longer.risks, [&](double risk) { return risk <= risk_; });
  longer.start += allowed - longer.risks.begin();
  longer.risks.erase(longer.risks.begin(), allowed);
  return longer;
}

}  // namespace hollowmere::planner
