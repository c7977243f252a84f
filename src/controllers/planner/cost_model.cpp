#include "planner/cost_model.h"

#include <algorithm>
#include <numeric>

#include "analysis/hop_timing.h"
#include "analysis/proof.h"
#include "model/frames.h"
#include "model/loans.h"
#include "model/paced_bytes.h"
#include "model/state_copy.h"
#include "planner/suspects.h"

namespace hollowmere::planner {
namespace {

// Costs are in chains: 1 is a typical chain's demand on a resource whose price is 1. The journal has the sweeps.
constexpr float kHopCost = 2e-3F;
constexpr float kPenalty = 1e3F;
constexpr float kLateCost = 10;  // of each slot past the deadline
// A detour over links that are idle now takes what later chains would need for their shortest ways, so every hop pays a
// multiple of the price of the average byte; on the way to a node, where a longer way may buy compute, only once,
// unless the message needs its time to leave room for shorter periods. A small part of the price of compute keeps
// chains from travelling far for a trifling gain.
constexpr float kDetourWeight = 6;
constexpr float kTravelWeight = 0.02F;
// The search stops looking further once it has a job for about this share of the plant's average price.
constexpr float kBargain = 1.5F;
// Messages this much smaller than the typical frame take the first link with room, and leave the others whole.
constexpr float kCrumb = 0.01F;
// What a job pays extra, in its own lengths, for starting on an empty node or among jobs of another period.
constexpr float kFreshNode = 0.3F;
constexpr float kHarmonicNode = 2;
constexpr float kForeignNode = 4;
// A job that outlasts the shortest period closes its lane to that period. So it would sooner join any other jobs than
// take the last empty node of a district.
constexpr float kLastEmptyNode = 5;
constexpr float kLastChoice = 8;  // for mixing grants and reserve on one node
// Added to the price of a node with labels that the job has no use for. Plainer nodes reach it when they are 90% full.
constexpr float kScarcePrice = 5;
// Of a start-up that a chain which is out of service would have to wait for.
constexpr float kColdStart = 100;
// Of sharing a program's processes with frames that may crash or hang them.
constexpr float kBesideSuspect = 20;
// Another zone is worth one link more each way, and a node that is somewhat dearer.
constexpr float kZoneHops = 2.5F;
constexpr float kZoneShare = 0.25F;

}  // namespace

CostModel::CostModel(const Topology& topology, Bookings& bookings, const Marks& marks, Effort& effort)
    : topology_(topology),
      plant_(topology.plant()),
      bookings_(bookings),
      marks_(marks),
      effort_(effort),
      kinds_(topology, effort),
      allowances_(topology.transits().size()) {}

void CostModel::open(const Spec& spec, SearchFilter filter, Aim aim) {
  const float deadline = static_cast<float>(spec.deadline_us) / static_cast<float>(plant_.timing().slot_us);
  spec_ = &spec;
  filter_ = filter;
  aim_ = aim;
  period_ = spec.period_us / plant_.timing().slot_us;
  deadline_ = aim == Aim::any ? kUnusable : aim == Aim::quick ? 0 : deadline;
  horizon_ = kUnusable;
  reached_horizon_ = false;
  savable_ = analysis::treats_as_independent(plant_, spec) ? 0.85F : 0;
  typical_bytes_ = bookings_.typical_bytes(wire_bytes(spec, spec.bytes));
}

void CostModel::set_horizon() { horizon_ = static_cast<float>(deadline_slots(plant_, *spec_)); }

std::int64_t CostModel::work_on(ResourceIndex resource, std::size_t layer) const {
  if (is_link_resource(resource))
    return wire_bytes(*spec_, layer == 0 ? spec_->bytes : spec_->stages[layer - 1].out_bytes);
  return ceil_div(wcet_on(spec_->stages[layer], plant_.nodes()[index_of_resource(resource)]), plant_.timing().slot_us);
}

std::int64_t CostModel::least_job(std::size_t layer) const {
  if (layer >= spec_->stages.size()) return 0;
  std::int32_t least = spec_->stages[layer].wcet_us;
  for (const LabelledTime& time : spec_->stages[layer].wcet_us_on) least = std::min(least, time.us);
  return ceil_div(least, plant_.timing().slot_us);
}

void CostModel::open_layer(std::size_t layer) {
  constexpr ResourceIndex kAnyLink = link_resource(0, false);
  exact_bytes_ = work_on(kAnyLink, layer);
  bytes_ = static_cast<float>(exact_bytes_);
  if (plant_.has_segments()) {
    paced_bytes_ = hollowmere::paced_bytes(
        plant_, with_manifest(*spec_, layer == 0 ? spec_->bytes : spec_->stages[layer - 1].out_bytes), spec_->attached);
    has_jumbo_frames_ = paced_bytes_ < exact_bytes_;
  }
  byte_share_ = filter_.empty ? 0 : bytes_ / typical_bytes_;
  if (layer == 0 && aim_ == Aim::cheap && byte_share_ < kCrumb) byte_share_ = 0;
  least_job_ = static_cast<float>(least_job(layer));
  slot_share_ = filter_.empty ? 0 : 1 / bookings_.typical_job(least_job(layer));
  later_jobs_ = 0;
  for (std::size_t later = layer + 1; later < spec_->stages.size(); ++later) {
    later_jobs_ += static_cast<float>(least_job(later));
  }

  const float job_pressure = filter_.empty || spec_->stages.empty() ? 0 : bookings_.job_pressure();
  const float detour_weight =
      layer == spec_->stages.size() || period_ > bookings_.shortest_period() ? kDetourWeight : 1;
  hop_cost_ = kHopCost + detour_weight * bookings_.link_pressure() * byte_share_ + kTravelWeight * job_pressure;
  distance_cost_ = hop_cost_ / topology_.link_distance();

  stage_ = layer < spec_->stages.size() ? &spec_->stages[layer] : nullptr;
  takes_seat_ =
      filter_.takes_seats && stage_ != nullptr && stage_->can_be_batched() &&
      (!spec_->attached || bookings_.attached().suspect(program_key(*spec_, layer), chain_key(spec_->id)) == nullptr);
  likely_job_cost_ = kBargain * job_pressure * slot_share_ * (takes_seat_ ? least_for_a_frame() : least_job_);
  if (stage_ != nullptr) {
    kinds_.open(*stage_);
    if (stage_->must_be_loaded()) program_ = program_key(*spec_, layer);
    allowed_ = nodes_named_by(plant_, *stage_);
    std::ranges::sort(allowed_);
    effort_.spend(static_cast<std::int64_t>(20 * allowed_.size()));
  }
}

// In slots, in a full batch on the quickest kind of node.
float CostModel::least_for_a_frame() const {
  float least = least_job_;
  const auto lower_to = [&](const std::vector<std::int32_t>& batch_us) {
    if (batch_us.empty()) return;
    least = std::min(
        least, static_cast<float>(batch_us.back()) / static_cast<float>(batch_us.size() * plant_.timing().slot_us));
  };
  lower_to(stage_->batch_us);
  for (const LabelledTime& time : stage_->wcet_us_on) lower_to(time.batch_us);
  return least;
}

void CostModel::strike(ResourceIndex resource, Slots wait) {
  Strike& strike = strikes_[resource];
  strike.count += 1;
  strike.wait += static_cast<float>(wait);
}

void CostModel::penalize(ResourceIndex resource) { strikes_[resource].fee += 10 * kPenalty; }

CostModel::Strike CostModel::find_strike(ResourceIndex resource) const {
  const auto found = strikes_.find(resource);
  return found == strikes_.end() ? Strike{} : found->second;
}

// An upper bound on the bytes that are free in one period. The margin is for rounding: the slots have the last word.
float CostModel::room(const Arc& arc) const {
  return 1.00001F * (filter_.empty ? static_cast<float>(arc.capacity) * static_cast<float>(period_)
                                   : bookings_.idle_bytes(arc.resource, arc.number));
}

float CostModel::link_cost(const Arc& arc) const {
  const std::uint8_t on_link = marks_[link_part(index_of_resource(arc.resource))];
  const std::uint8_t on_node = marks_[node_part(arc.to)];
  const float left = spare(arc);
  if (((on_link | on_node) & filter_.barred) != 0 || left < 0) return kUnusable;
  // Less than a frame is of no use in each slot, and only in slots that hold something.
  const float booked = static_cast<float>(arc.capacity) * static_cast<float>(period_) - left - bytes_;
  if (left < static_cast<float>(kFullFrame * period_) && booked > 0 && !filter_.empty &&
      !bookings_.has_frames(arc.resource, arc.number, exact_bytes_)) {
    return kUnusable;
  }
  const Strike strike = strike_on(arc.resource);
  const float cost = (hop_cost_ + bookings_.traffic(arc.number).price * byte_share_) * (1 + strike.count) + strike.fee;
  return cost + ((on_link & kPenalized) != 0 ? kPenalty : 0) + ((on_node & kPenalized) != 0 ? kPenalty : 0);
}

Job CostModel::job_in(std::uint32_t district) {
  const NodeKinds::Fit fit = kinds_.fit(district);
  return {fit.slots, (bookings_.district_price(district) + (fit.scarce ? kScarcePrice : 0)) * slot_share_};
}

// The slots that the job is likely to waste on a node, besides its own.
float CostModel::misfit(NodeIndex node, const Gaps& gaps, std::int32_t home_period, std::int32_t job) const {
  const auto slots = static_cast<float>(job);
  const GapWaste& waste = bookings_.waste_on(node);
  float least = kUnusable;
  for (const Gap& gap : gaps) {
    if (gap.length < job) continue;
    // In a hurry a job wants room beside it, to start earlier or to have a second chance.
    least = std::min(least, aim_ == Aim::quick ? slots * std::max(0.0F, 1 - static_cast<float>(gap.length - job) /
                                                                                static_cast<float>(period_))
                                               : waste.misfit(gap.length, job));
  }
  if (aim_ == Aim::quick || home_period == period_) return least;
  if (home_period == 0) {
    const bool shuts_out = job >= bookings_.shortest_period() && period_ > bookings_.shortest_period() &&
                           bookings_.empty_nodes(topology_.district_of(node)) == 1;
    return least + (shuts_out ? kLastEmptyNode : kFreshNode) * slots;
  }
  const bool harmonic = std::max(home_period, period_) % std::min(home_period, period_) == 0;
  return least + (harmonic ? kHarmonicNode : kForeignNode) * slots;
}

float CostModel::load_cost(NodeIndex node) const {
  const std::optional<std::int32_t> loaded_mb = bookings_.programs().find(node, program_);
  const std::optional<std::int32_t> limit_mb = plant_.nodes()[node].memory_mb;
  // Kept room can overbook a node's memory, and then the ledger takes not even a stage that adds none.
  const std::int64_t more_mb = std::max(0, stage_->memory_mb - loaded_mb.value_or(0));
  if (limit_mb && bookings_.programs().used_mb(node) + more_mb > *limit_mb) return kUnusable;
  if (limit_mb && loaded_mb && bookings_.programs().find(node, mark_of_loan(program_))) {
    const auto loads_it = [&](const GrantPtr& own) {
      return std::ranges::count(own->programs, ProgramUse{node, program_, stage_->memory_mb}) > 0;
    };
    if (std::ranges::none_of(bookings_.booked_for(key_of_name(spec_->id)), loads_it)) return kUnusable;
  }
  return filter_.prefers_loaded && !loaded_mb && stage_->startup_us > 0 ? kColdStart : 0;
}

float CostModel::node_fee(NodeIndex node, float job_cost) const {
  if (!allowed_.empty() && !std::ranges::binary_search(allowed_, node)) return kUnusable;
  if ((marks_[node_part(node)] & kNoJobs) != 0) return kUnusable;
  // A node that lacks the program is closed to this stage.
  if (spec_->attached && (filter_.barred & kClosed) != 0 &&
      !bookings_.attached().serves(node, program_, chain_of(*spec_)))
    return kUnusable;
  float fee = 0;
  if (!filter_.empty && stage_->must_be_loaded()) fee += load_cost(node);
  if (!filter_.empty && spec_->attached && meets_suspect(bookings_, node, program_, chain_of(*spec_)))
    fee += kBesideSuspect;
  if (!filter_.empty && filter_.away_from_zone && filter_.away_from_zone == plant_.zone_of(node))
    fee += kZoneHops * hop_cost_ + kZoneShare * job_cost;
  const Strike strike = strike_on(node_resource(node));
  return fee + strike.count * (2 * job_cost + kHopCost) + strike.fee;
}

float CostModel::node_cost(NodeIndex node, std::uint32_t number, const Job& job, std::span<const std::int32_t> own) {
  if (!allowed_.empty() && !std::ranges::binary_search(allowed_, node)) return kUnusable;
  float cost = 0;
  if (filter_.empty) {
    const std::int64_t needed = std::accumulate(own.begin(), own.end(), std::int64_t{job.slots});
    if (std::int64_t{plant_.capacity(node_resource(node))} * period_ < needed) return kUnusable;
    if (stage_->memory_mb > 0 && stage_->memory_mb > plant_.nodes()[node].memory_mb.value_or(INT32_MAX))
      return kUnusable;
  } else {
    const Bookings::Vacancy& vacancy = bookings_.vacancy(node, number);
    if (vacancy.longest < job.slots) return kUnusable;
    const bool lacks_processes = spec_->attached && bookings_.attached().processes(node, ProgramRole::stage, program_) <
                                                        plant_.capacity(node_resource(node));
    if (lacks_processes && bookings_.longest_call(*spec_, stage_ - spec_->stages.data(), node, effort_) < job.slots)
      return kUnusable;
    const float waste = own.empty() ? misfit(node, vacancy.gaps, vacancy.home_period, job.slots)
                                    : misfit(node, left_beside(vacancy.gaps, own).value_or(Gaps{}), period_, job.slots);
    if (waste == kUnusable) return kUnusable;
    cost = job.cost() * (vacancy.is_last_choice ? 1 + kLastChoice : 1) + job.price * waste;
  }
  return cost + node_fee(node, job.cost());
}

float CostModel::least_node_cost(std::uint32_t district, const Job& job) {
  if (job.slots == 0) return kUnusable;
  const auto lengths = filter_.empty ? std::nullopt : bookings_.gap_lengths(district);
  if (!lengths) return job.cost();
  if (lengths->empty() || lengths->front() < job.slots) return kUnusable;
  if (aim_ == Aim::quick) return job.cost();
  float least = kUnusable;
  const GapWaste& waste = bookings_.waste_in(district);
  for (const std::int32_t length : *lengths) {
    if (length < job.slots) break;
    least = std::min(least, waste.misfit(length, job.slots));
  }
  return job.cost() + job.price * least;
}

std::int64_t CostModel::places_on(NodeIndex node, const Job& job) {
  if (node_cost(node, topology_.number_of(node_resource(node)), job) == kUnusable) return 0;
  if (filter_.empty) return std::int64_t{plant_.capacity(node_resource(node))} * period_ / job.slots;
  std::int64_t places = 0;
  for (const Gap& gap : bookings_.vacancy(node).gaps) places += gap.length / job.slots;
  return places;
}

bool CostModel::has_memory(NodeIndex node, std::span<const std::size_t> layers) const {
  const std::optional<std::int32_t> limit_mb = plant_.nodes()[node].memory_mb;
  if (!limit_mb) return true;
  LoadedPrograms own;
  std::int64_t used_mb = filter_.empty ? 0 : bookings_.programs().used_mb(node);
  for (const std::size_t layer : layers) {
    const ProgramUse use{0, program_key(*spec_, layer), spec_->stages[layer].memory_mb};
    const std::int32_t booked_mb = filter_.empty ? 0 : bookings_.programs().find(node, use.program).value_or(0);
    used_mb += std::max(0, use.memory_mb - std::max(booked_mb, own.find(0, use.program).value_or(0)));
    own.add(use);
  }
  return used_mb <= *limit_mb;
}

void CostModel::find_allowance(TransitId id) {
  const Transit& transit = topology_.transits()[id];
  const double risk = spec_->max_miss;
  allowances_[id] = {risk, static_cast<float>(transit.least()),
                     transit.floor() > risk ? -1 : static_cast<float>(transit.spread(risk)),
                     static_cast<float>(transit.usual_loss()),
                     static_cast<float>(transit.guard(allowed_risk(*spec_)) - transit.least())};
}

bool CostModel::add_link(PathCost& path, const Arc& arc, float cost) {
  const auto service = static_cast<std::int64_t>(bytes_ / static_cast<float>(std::max(arc.capacity, 1)) + 0.99999F);
  path.links += cost;
  path.fixed += static_cast<float>(service) + strike_on(arc.resource).wait;
  return add_transit(path, arc.transit);
}

bool CostModel::add_job(PathCost& path, const Job& job, TransitId after, float cost) {
  path.rest += cost;
  path.fixed += static_cast<float>(job.slots);
  return add_transit(path, after);
}

// With k chances on each hop, about 1/k of the time that ladders can save is still lost. So the deadline sets k, and k
// multiplies the cost of the links. Past ten chances the estimate is too rough to rule a route out, and time comes
// first.
float CostModel::score(const PathCost& path, float distance, float jobs) {
  if (path.fixed + path.lost + path.worst + distance * topology_.unavoidable_share() + jobs > horizon_) {
    reached_horizon_ = true;
    return kUnusable;
  }
  const float links = path.links + distance * distance_cost_;
  const float over = path.fixed + path.spread + distance + jobs - deadline_;
  if (over <= 0) return path.rest + links;
  const float savable = savable_ * (path.spread + distance * topology_.guard_share() - path.widest);
  if (over < 0.9F * savable) return path.rest + links * savable / (savable - over);
  return path.rest + links * (savable > 0 ? 10 : 1) + kLateCost * (over - 0.9F * savable);
}

Leg CostModel::leg(ResourceIndex resource, NodeIndex to, std::size_t layer) {
  Leg leg{.resource = resource, .capacity = plant_.capacity(resource), .work = work_on(resource, layer)};
  const auto work = static_cast<float>(leg.work);
  float room = static_cast<float>(plant_.capacity(resource)) * static_cast<float>(period_);
  leg.service = leg.is_link() ? ceil_div(leg.work, plant_.capacity(resource)) : leg.work;
  if (!filter_.empty && leg.is_link()) {
    const Arc arc = topology_.arc(to, resource);
    room = this->room(arc);
    leg.cost = bookings_.traffic(arc.number).price * work / typical_bytes_;
  } else if (!filter_.empty) {
    room = static_cast<float>(bookings_.vacancy(to).total);
    // A job's further chances also cut up the gaps around it.
    leg.cost = 2 * bookings_.district_price(topology_.district_of(to)) * work / bookings_.typical_job(leg.work);
  }
  leg.most = room / work;
  // Even on an idle resource, a large share of what is left is worth something.
  leg.cost += 0.1F / leg.most;
  // A join that may lack inputs cannot wait for a late one.
  if (!leg.is_link() && spec_->stages[layer].min_inputs > 0) std::tie(leg.most, leg.crowded) = std::pair(1.0F, true);
  return leg;
}

}  // namespace hollowmere::planner
