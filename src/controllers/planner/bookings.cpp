#include "planner/bookings.h"

#include <algorithm>
#include <utility>

#include "base/sorted.h"
#include "model/frames.h"
#include "model/levels.h"
#include "model/sharing.h"

namespace hollowmere::planner {
namespace {

// Stands for the chance that a resource will run out. A power keeps the ratio between two resources' prices the same
// while the whole plant fills, so a bottleneck is spared from the start. The divisor guards the last few percent.
float price_at(float used) {
  const float share = std::clamp(used, 0.0F, 1.0F);
  return 1e-4F + 0.01F * share + share * share * share / (1.05F - share);
}

constexpr double kValueUnits = 256;

std::uint64_t value_of(float price, std::int64_t load) {
  return static_cast<std::uint64_t>(kValueUnits * price * static_cast<double>(load));
}

std::int64_t total_of(const Hop& hop) {
  std::int64_t total = 0;
  for (const Run& run : hop.runs) total += std::int64_t{run.count} * run.amount;
  return total;
}

// A frame's part of a full batch, or else the whole job.
std::int64_t slots_for_a_frame(const Hop& job) { return ceil_div(total_of(job), std::max<std::int64_t>(job.seats, 1)); }

// With one chance each, links in a row would carry the same bytes, apart from what whole slots waste.
bool has_ladder(const Grant& grant) {
  return std::ranges::adjacent_find(grant.hops, [](const Hop& one, const Hop& next) {
           if (!is_link_resource(one.resource) || !is_link_resource(next.resource) || one.is_paced() || next.is_paced())
             return false;
           const auto [less, more] = std::minmax({total_of(one), total_of(next)});
           return more - less >= std::min(less, 2 * kFullFrame);
         }) != grant.hops.end();
}

// Whether a grant adds the same beside these grants of its chain as it would alone. `copies` of it are among them.
bool is_independent(const Grant& grant, std::span<const GrantPtr> chain, std::size_t copies) {
  const bool captive = has_ladder(grant);
  std::size_t sharers = 0;
  for (const GrantPtr& other : chain) {
    if (other->is_fallback()) continue;
    if (has_ladder(*other) != captive) return false;
    sharers += can_share(grant, *other) ? 1 : 0;
  }
  return sharers == copies;
}

}  // namespace

Bookings::Bookings(const Topology& topology, Occupancy booked)
    : topology_(topology),
      occupancy_(std::move(booked)),
      slots_(topology.plant().timing().slots()),
      cycle_(topology.plant().timing().cycle_us / topology.plant().timing().slot_us),
      edges_(topology.edge_count()),
      versions_(edges_.size(), 1),
      districts_(topology.district_count(), {.price = price_at(0)}) {
  const PlantPtr& plant = topology.shared_plant();
  occupancy_.skip_rechecks();
  number_links(*plant);
  for (NodeIndex node = 0; node < plant->nodes().size(); ++node) {
    if (plant->nodes()[node].kind != NodeKind::edge) continue;
    const ResourceIndex lanes = node_resource(node);
    meters_[lanes] = {0, 0, plant->capacity(lanes), topology.number_of(lanes)};
    edges_[meters_[lanes].number].district = topology.district_of(node);
    const double capacity = static_cast<double>(plant->capacity(lanes)) * slots_;
    districts_[topology.district_of(node)].capacity += capacity;
    ++districts_[topology.district_of(node)].empty_nodes;
    lane_slots_ += capacity;
  }
  is_put_off_ = true;
  for (ChainKey last = kNoChain; const GrantPtr& grant : occupancy_.all_booked()) {
    if (std::exchange(last, grant->chain) != grant->chain) meter(booked_for(grant->chain), 1);
    count(*grant, 1);
  }
  sort_and_drop_repeats(unmetered_ports_);
  settle();
}

void Bookings::extend_plant(const PlantPtr& plant) {
  occupancy_.extend_plant(plant);
  forget_answers();
  for (auto& [period, surveys] : surveys_by_period_) surveys.links.clear();
  number_links(*plant);
}

// Each keeps its load.
void Bookings::number_links(const Plant& plant) {
  meters_.resize(plant.resource_bound());
  traffic_.assign(2 * plant.links().size(), {});
  link_versions_.assign(traffic_.size(), 0);
  link_load_ = 0;
  link_value_ = 0;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    for (const Plant::Port& port : plant.ports(node)) {
      Meter& meter = meters_[port.out];
      meter.capacity = plant.capacity(port.out);
      meter.number = topology_.number_of(port.out);
      meter_link(port.out, std::exchange(meter.load, 0));
    }
  }
}

// What one grant adds can depend on its chain's others. Then they are metered together.
bool Bookings::book(const GrantPtr& grant) {
  const bool is_metered = !grant->is_fallback();
  const bool together = is_metered && !is_independent(*grant, booked_for(grant->chain), 0);
  if (together) meter(booked_for(grant->chain), -1);
  const bool fits = occupancy_.book(grant) && occupancy_.is_served(*grant, *attached_) && attached_->can_run(*grant);
  if (is_metered) meter(together ? booked_for(grant->chain) : std::span(&grant, 1), 1);
  count(*grant, 1);
  return fits;
}

void Bookings::release(const Grant& grant) {
  const bool is_metered = !grant.is_fallback();
  const bool together = is_metered && grant.chain != kNoChain && !is_independent(grant, booked_for(grant.chain), 1);
  if (together) meter(booked_for(grant.chain), -1);
  if (is_metered && !together) meter(grant.hops, grant.period_us, -1, has_ladder(grant));
  occupancy_.release(grant);
  if (together) meter(booked_for(grant.chain), 1);
  count(grant, -1);
}

void Bookings::put_off() {
  is_put_off_ = true;
  levels().put_off_settling(true);
}

void Bookings::settle() {
  if (!std::exchange(is_put_off_, false)) return;
  levels().put_off_settling(false);
  levels().settle();
  meter_ports();
}

void Bookings::meter_ports() {
  for (const ResourceIndex port : unmetered_ports_) {
    if (meters_[port].capacity > 0) meter_link(port, levels().queues().fill(port).rate * slots_ - meters_[port].load);
  }
  unmetered_ports_.clear();
}

// After the grant has been booked or released.
void Bookings::count(const Grant& grant, std::int32_t sign) {
  forget_answers();
  for (const Hop& hop : grant.hops) {
    if (hop.is_paced()) unmetered_ports_.push_back(hop.resource);
  }
  if (!is_put_off_) meter_ports();
  if (grant.is_fallback() || !grant.seats.empty()) meter_reserve(grant);
  if (grant.is_fallback()) return;
  open_batches_.count_jobs(grant, sign);
  if (!grant.seats.empty()) meter_seats(grant, sign);
  for (const GrantPtr& sibling : occupancy_.booked_for(grant.chain)) {
    if (sibling->is_fallback()) meter_reserve(*sibling);
  }
  const std::int32_t period = grant.period_us / topology_.plant().timing().slot_us;
  auto& users = periods_[period];
  users += sign;
  if (users == 0) periods_.erase(period);
  const std::int64_t repeats = sign * (slots_ / period);
  frames_ = {frames_.sum + total_of(grant.hops.front()) * repeats, frames_.count + sign};
  Surveys& surveys = surveys_for(period, grant.rate);
  for (const Hop& hop : grant.hops) {
    if (is_link_resource(hop.resource)) continue;
    jobs_ = {jobs_.sum + slots_for_a_frame(hop) * repeats, jobs_.count + sign};
    for (const Run& run : hop.runs) surveys.job_lengths.add(run.count, sign);
  }
  count_batch_lengths(grant, surveys, sign);
}

void Bookings::count_batch_lengths(const Grant& grant, Surveys& surveys, std::int32_t sign) const {
  for (const Hop& hop : grant.hops) {
    if (is_link_resource(hop.resource) || meters_[hop.resource].capacity == 0) continue;
    BatchLengths& lengths = surveys.batch_lengths[topology_.sample_of(edges_[meters_[hop.resource].number].district)];
    if (hop.seats > 0) {
      const Seat& seat = *std::ranges::find(grant.seats, &hop - grant.hops.data(), &Seat::hop);
      lengths.add(seat.program, seat.lengths, sign);
      continue;
    }
    // Of two stages on one node this may name the other, which only blurs the estimate.
    const auto use = std::ranges::find(grant.programs, NodeIndex(index_of_resource(hop.resource)), &ProgramUse::node);
    lengths.add(use == grant.programs.end() ? std::nullopt : std::optional(use->program),
                std::span(&hop.runs.front().count, 1), sign);
  }
}

const GapWaste& Bookings::waste_among_batches(std::uint32_t district) const {
  const auto found = surveys_->batch_lengths.find(topology_.sample_of(district));
  return found != surveys_->batch_lengths.end() && found->second.has_seats() ? found->second.waste()
                                                                             : surveys_->job_lengths.waste();
}

void Bookings::meter(std::span<const GrantPtr> chain, std::int32_t sign) {
  const bool captive =
      std::ranges::any_of(chain, [](const GrantPtr& grant) { return !grant->is_fallback() && has_ladder(*grant); });
  absl::InlinedVector<const Grant*, 4> before;
  for (const GrantPtr& grant : chain) {
    if (grant->is_fallback()) continue;
    if (std::ranges::any_of(before, [&](const Grant* other) { return can_share(*grant, *other); })) {
      meter(occupancy_.sharing().budget_beyond(*grant, before), grant->period_us, sign, captive);
    } else {
      meter(grant->hops, grant->period_us, sign, captive);
    }
    before.push_back(grant.get());
  }
}

void Bookings::meter(std::span<const Hop> hops, std::int32_t period_us, std::int32_t sign, bool captive) {
  const std::int32_t period = period_us / topology_.plant().timing().slot_us;
  for (const Hop& hop : hops) {
    // A grant that is still on its way out can lie on a part that has been removed.
    if (meters_[hop.resource].capacity == 0 || hop.seats > 0 || hop.is_paced()) continue;
    const std::int64_t load = total_of(hop) * sign * (slots_ / period);
    is_link_resource(hop.resource) ? meter_link(hop.resource, load) : meter_node(hop.resource, load, period, captive);
  }
}

void Bookings::meter_reserve(const Grant& grant) {
  for (const Hop& hop : grant.hops) {
    const Reserve* reserve = occupancy_.reserve(hop.resource);
    Meter& meter = meters_[hop.resource];
    if (meter.capacity == 0 || (reserve == nullptr && meter.reserved == 0)) continue;
    const std::int64_t load = reserve == nullptr ? 0 : reserve->total() * (slots_ / std::ssize(reserve->row()));
    const std::int64_t more = load - std::exchange(meter.reserved, load);
    is_link_resource(hop.resource) ? meter_link(hop.resource, more) : meter_node(hop.resource, more, 0, false);
  }
}

void Bookings::meter_seats(const Grant& grant, std::int32_t sign) {
  const std::int32_t period = grant.period_us / topology_.plant().timing().slot_us;
  const bool captive = has_ladder(grant);
  for (const Seat& seat : grant.seats) {
    const Hop& hop = grant.hops[seat.hop];
    if (meters_[hop.resource].capacity == 0) continue;
    const NodeIndex node = index_of_resource(hop.resource);
    const Batches* batches = occupancy_.batches(node);
    Edge& edge = edges_[meters_[hop.resource].number];
    open_batches_.update(seat.program, node, edge.district, batches);
    note_kind(hop.resource, slots_for_a_frame(hop) * sign * (slots_ / period), period, captive);
    const std::int64_t load = batches == nullptr ? 0 : batches->lane_slots() * (slots_ / batches->slots());
    meter_lanes(hop.resource, load - std::exchange(edge.in_batches, load));
  }
}

void Bookings::meter_link(ResourceIndex resource, std::int64_t load) {
  Meter& meter = meters_[resource];
  const std::int64_t capacity = std::int64_t{meter.capacity} * slots_;
  ++link_versions_[meter.number];
  Traffic& traffic = traffic_[meter.number];
  link_value_ -= value_of(traffic.price, meter.load);
  const std::int64_t total = meter.load += load;
  traffic = {price_at(static_cast<float>(total) / static_cast<float>(std::max<std::int64_t>(capacity, 1))),
             static_cast<float>(std::max<std::int64_t>(capacity - total, 0)) / static_cast<float>(slots_)};
  link_value_ += value_of(traffic.price, total);
  link_load_ += load;
}

// The reserve has the period zero.
void Bookings::meter_node(ResourceIndex resource, std::int64_t load, std::int32_t period, bool captive) {
  note_kind(resource, load, period, captive);
  meter_lanes(resource, load);
}

void Bookings::note_kind(ResourceIndex resource, std::int64_t load, std::int32_t period, bool captive) {
  Edge& edge = edges_[meters_[resource].number];
  auto* entry = std::ranges::find(edge.loads, period, [](const auto& known) { return known.first; });
  if (entry == edge.loads.end()) entry = &edge.loads.emplace_back(period, 0);
  entry->second += load;
  if (entry->second == 0) edge.loads.erase(entry);
  districts_[edge.district].captive += captive ? load : 0;
}

void Bookings::meter_lanes(ResourceIndex resource, std::int64_t load) {
  Meter& meter = meters_[resource];
  meter.load += load;
  node_load_ += load;
  ++versions_[meter.number];
  District& district = districts_[edges_[meter.number].district];
  ++district.version;
  district.load += load;
  district.empty_nodes += (meter.load == 0 ? 1 : 0) - (meter.load == load ? 1 : 0);
  // Where tight chains have come, more will, and they cannot go elsewhere. So their load counts twice.
  const float boost = 1 + static_cast<float>(district.captive) / static_cast<float>(district.load + 1);
  district.price =
      price_at(static_cast<float>(static_cast<double>(district.load) / district.capacity)) * boost * boost * boost;
}

float Bookings::link_pressure() const {
  return link_load_ <= 0
             ? 0
             : static_cast<float>(static_cast<double>(link_value_) / kValueUnits / static_cast<double>(link_load_));
}

float Bookings::job_pressure() const { return price_at(share_of_lanes()); }

float Bookings::share_of_lanes() const {
  return static_cast<float>(static_cast<double>(node_load_) / std::max(lane_slots_, 1.0));
}

void Bookings::prefetch(std::span<const Grant* const> grants) const {
  for (const Grant* grant : grants) {
    for (const Hop& hop : grant->hops) hollowmere::prefetch<Access::write>(&meters_[hop.resource]);
  }
  occupancy_.prefetch(grants);
  for (const Grant* grant : grants) {
    for (const Hop& hop : grant->hops) {
      const std::uint32_t number = meters_[hop.resource].number;
      if (is_link_resource(hop.resource)) {
        hollowmere::prefetch<Access::write>(&traffic_[number]);
        hollowmere::prefetch<Access::write>(&link_versions_[number]);
      } else {
        hollowmere::prefetch<Access::write>(&edges_[number]);
        hollowmere::prefetch<Access::write>(&versions_[number]);
      }
    }
  }
}

float Bookings::typical(const Mean& mean, std::int64_t own) const {
  const float booked = static_cast<float>(mean.sum) * static_cast<float>(period_) / static_cast<float>(slots_);
  return std::max(1.0F, (booked + static_cast<float>(own)) / static_cast<float>(mean.count + 1));
}

}  // namespace hollowmere::planner
