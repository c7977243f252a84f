#include "model/occupancy.h"

#include <fmt/core.h>
#include <algorithm>
#include <bit>
#include <iterator>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/growth.h"
#include "model/levels.h"
#include "model/plant_change.h"

namespace hollowmere {
namespace {

absl::InlinedVector<const Grant*, 8> pointers_to(std::span<const GrantPtr> grants) {
  absl::InlinedVector<const Grant*, 8> pointers;
  for (const GrantPtr& grant : grants) pointers.push_back(grant.get());
  return pointers;
}

// The grant without its jobs of other programs, whose slots a new spec may share though it needs a process of its own.
Grant with_calls_only(const Grant& grant, ProgramKey program) {
  Grant calls = grant;
  auto use = grant.programs.begin();
  for (const WalkedHop& job : jobs_of(grant)) {
    if (use == grant.programs.end() || use++->program != program) calls.hops[job.index].runs.clear();
  }
  return calls;
}

// Of one chain, apart from its seats. A stage is called once for an instance, however many grants pass it, and one
// fallback carries at a time.
std::vector<std::int32_t> calls_by(std::span<const GrantPtr> chain, const Timing& timing, NodeIndex node,
                                   ProgramKey program) {
  if (chain.size() == 1) return calls_of(*chain.front(), timing, node, program);
  std::vector<std::int32_t> granted(timing.slots());
  std::vector<std::int32_t> most(granted.size());
  std::vector<GrantPtr> counted;
  for (const bool is_fallback : {false, true}) {
    for (const GrantPtr& grant : chain) {
      if (grant->is_fallback() != is_fallback) continue;
      Grant added = *grant;
      Sharing().for_each_beyond(*grant, pointers_to(counted), [&](const Hop& hop, std::span<const Run> runs) {
        added.hops[&hop - grant->hops.data()].runs.assign(runs.begin(), runs.end());
      });
      std::vector<std::int32_t> sum = calls_of(added, timing, node, program);
      std::ranges::transform(sum, granted, sum.begin(), std::plus());
      std::ranges::transform(most, sum, most.begin(), std::ranges::max);
      if (is_fallback) continue;
      granted = std::move(sum);
      counted.push_back(std::make_shared<const Grant>(with_calls_only(*grant, program)));
    }
  }
  return most;
}

}  // namespace

Occupancy::Occupancy(PlantPtr plant) : levels_(std::make_unique<Levels>(*plant)) { extend_plant(std::move(plant)); }

Occupancy::~Occupancy() = default;
Occupancy::Occupancy(Occupancy&&) noexcept = default;
Occupancy& Occupancy::operator=(Occupancy&&) noexcept = default;

void Occupancy::extend_plant(PlantPtr plant) {
  plant_ = std::move(plant);
  last_chain_ = kNoChain;
  grow_with_room_to_spare(rows_, plant_->resource_bound());
  for (ResourceIndex resource = 0; resource < rows_.size(); ++resource)
    rows_[resource].capacity = plant_->capacity(resource);
  levels_->extend_plant(*plant_);
  if (levels_in_use_) levels_in_use_->levels.extend_plant(*plant_);
}

// The chains that it concerns leave the ports and the agents in the old plant, and come back in the new one.
void Occupancy::set_plant(PlantPtr plant) {
  if (plant == plant_) return;
  const Rebooking rebooking(*plant_, *plant);
  if (!rebooking.concerns_any()) return extend_plant(std::move(plant));
  std::vector<ChainKey> chains;
  for (const auto& [chain, booked] : by_chain_) {
    if (std::ranges::any_of(booked, [&](const GrantPtr& grant) { return rebooking.concerns(*grant); }))
      chains.push_back(chain);
  }
  absl::InlinedVector<Levels*, 2> all_levels{levels_.get()};
  if (levels_in_use_) {
    all_levels.push_back(&levels_in_use_->levels);
    for (const auto& room : std::exchange(levels_in_use_->freed, {}))
      levels_in_use_->levels.set(std::bit_cast<ChainKey>(room.get()), {});
  }
  const auto add_all = [&](std::int32_t sign) {
    for (const ChainKey chain : chains) {
      const auto grants = pointers_to(booked_for(chain));
      agent_loads_.add(*plant_, grants, sign);
      const std::vector<Flow> flows =
          sign > 0 && plant_->has_segments() ? flows_of(*plant_, grants) : std::vector<Flow>();
      for (Levels* levels : all_levels) levels->set(chain, flows);
    }
    for (Levels* levels : all_levels) levels->settle();
  };
  add_all(-1);
  extend_plant(std::move(plant));
  add_all(1);
}

LevelsInUse& Occupancy::levels_in_use() {
  if (levels_in_use_) return *levels_in_use_;
  levels_in_use_ = std::make_unique<LevelsInUse>(LevelsInUse{Levels(*plant_)});
  for (const auto& [chain, booked] : by_chain_)
    levels_in_use_->levels.set(chain, flows_of(*plant_, pointers_to(booked)));
  return *levels_in_use_;
}

// After one of a chain's grants has come or gone. They share pacers, so they are booked together.
void Occupancy::set_flows(const Grant& changed, std::span<const GrantPtr> chain) {
  if (!plant_->has_segments() || std::ranges::none_of(changed.hops, &Hop::is_paced)) return;
  std::vector<Flow> flows = flows_of(*plant_, pointers_to(chain));
  if (levels_in_use_) levels_in_use_->levels.set(changed.chain, flows);
  levels_->set(changed.chain, std::move(flows));
  levels_->settle();
}

bool Occupancy::book(const GrantPtr& grant) {
  bool within = true;
  if (grant->chain == kNoChain) {
    CHECK(!grant->is_fallback() && grant->seats.empty() && !plant_->has_segments());
    within = add_beside(*grant, {}, 1) == Fill::within;
  } else {
    auto& booked = by_chain_[grant->chain];
    const std::vector<Draw> before = present_draws(grant->chain, booked);
    const Fill fill = add_beside(*grant, booked, 1);
    within = fill == Fill::within;
    booked.push_back(grant);
    if (grant->attached || plant_->has_segments()) {
      agent_loads_.add(*plant_, pointers_to(booked), 1);
      agent_loads_.add(*plant_, pointers_to(std::span(booked).first(booked.size() - 1)), -1);
      set_flows(*grant, booked);
      if (rechecks_ && plant_->has_segments() && !is_within(*grant)) levels_->recheck();
      within = within && is_within(*grant);
    }
    if (!grant->seats.empty()) change_seats(seats_of(std::span(booked).first(booked.size() - 1)), seats_of(booked));
    last_draws_ = draws_of(booked);
    if (last_draws_ != before || !grant->seats.empty()) {
      change_draws(before, last_draws_);
      // The reserve may have shrunk, so the rows decide. But a sum that has wrapped can read as anything there.
      within = is_within(*grant) && fill != Fill::wrapped;
    } else if (booked.size() > 1) {
      // It must not inherit a slot that its chain overbooks.
      within = within && is_within(*grant);
    }
  }
  for (const ProgramUse& use : grant->programs) {
    programs_.add(use);
    if (grant->attached) ++callers_[{use.node, use.program}][grant->chain];
    within &= has_memory(use.node);
  }
  return within;
}

void Occupancy::release(const Grant& grant) {
  for (const ProgramUse& use : grant.programs) {
    programs_.remove(use);
    if (!grant.attached) continue;
    auto& chains = callers_.at({use.node, use.program});
    if (--chains.at(grant.chain) == 0) chains.erase(grant.chain);
    if (chains.empty()) callers_.erase({use.node, use.program});
  }
  if (grant.chain == kNoChain) {
    add_beside(grant, {}, -1);
    return;
  }
  const auto chain = by_chain_.find(grant.chain);
  CHECK(chain != by_chain_.end());
  auto& booked = chain->second;
  const auto own =
      std::ranges::find_if(booked, [&](const GrantPtr& one) { return one.get() == &grant || *one == grant; });
  CHECK(own != booked.end());
  const std::vector<Draw> before = present_draws(grant.chain, booked);
  const std::vector<TakenSeat> seated = grant.seats.empty() ? std::vector<TakenSeat>() : seats_of(booked);
  if (grant.attached) agent_loads_.add(*plant_, pointers_to(booked), -1);
  const GrantPtr kept_alive = std::move(*own);
  booked.erase(own);
  if (grant.attached) agent_loads_.add(*plant_, pointers_to(booked), 1);
  set_flows(grant, booked);
  if (!grant.seats.empty()) change_seats(seated, seats_of(booked));
  add_beside(grant, booked, -1);
  last_draws_ = draws_of(booked);
  if (last_draws_ != before) change_draws(before, last_draws_);
  if (booked.empty()) by_chain_.erase(chain);
}

std::vector<Draw> Occupancy::present_draws(ChainKey chain, std::span<const GrantPtr> siblings) {
  return std::exchange(last_chain_, chain) == chain ? std::move(last_draws_) : draws_of(siblings);
}

std::vector<Draw> Occupancy::draws_of(std::span<const GrantPtr> siblings) const {
  if (std::ranges::none_of(siblings, &Grant::is_fallback)) return {};
  return hollowmere::draws_of(pointers_to(siblings), plant_->timing().slot_us, sharing());
}

std::vector<TakenSeat> Occupancy::seats_of(std::span<const GrantPtr> siblings) const {
  return seats_taken_by(pointers_to(siblings), plant_->timing().slot_us);
}

void Occupancy::change_seats(const std::vector<TakenSeat>& before, const std::vector<TakenSeat>& after) {
  for (const TakenSeat& seat : after) {
    if (!std::ranges::binary_search(before, seat)) take_seat(seat, 1);
  }
  for (const TakenSeat& seat : before) {
    if (!std::ranges::binary_search(after, seat)) take_seat(seat, -1);
  }
}

void Occupancy::take_seat(const TakenSeat& seat, std::int32_t sign) {
  Batches& batches = batches_[seat.node];
  Batches::Change change;
  batches.take(seat, sign, change);
  const std::span<std::int32_t> row = rows_[node_resource(seat.node)].make_room_for(batches.slots());
  if (batches.all().empty()) batches_.erase(seat.node);
  const auto book_granted = [&](std::vector<Draw>& draws, std::int32_t way) {
    std::ranges::sort(draws);
    for (; !draws.empty() && draws.back().part == kGranted; draws.pop_back()) add_draw(draws.back(), way, row);
  };
  book_granted(change.added, 1);
  book_granted(change.removed, -1);
  change_draws(change.removed, change.added);
}

const Batches* Occupancy::batches(NodeIndex node) const {
  const auto found = batches_.find(node);
  return found == batches_.end() ? nullptr : &found->second;
}

void Occupancy::change_draws(const std::vector<Draw>& before, const std::vector<Draw>& after) {
  std::vector<Draw> changed;
  for (const bool adds : {true, false}) {
    changed.clear();
    std::ranges::set_difference(adds ? after : before, adds ? before : after, std::back_inserter(changed));
    for (auto first = changed.begin(); first != changed.end();) {
      const auto last =
          std::find_if(first, changed.end(), [&](const Draw& draw) { return draw.resource != first->resource; });
      change_reserve({std::exchange(first, last), last}, adds);
    }
  }
}

// The draws are for one resource, and sorted.
void Occupancy::change_reserve(std::span<const Draw> draws, bool adds) {
  const ResourceIndex resource = draws.front().resource;
  Row& row = rows_[resource];
  for (const Draw& draw : draws) row.make_room_for(draw.period);
  if (!row.reserve) row.reserve = std::make_unique<Reserve>();
  const std::span<std::int32_t> booked(row.amounts.get(), row.slots);
  adds ? row.reserve->add(draws, booked) : row.reserve->remove(draws, booked);
  if (row.reserve->empty()) row.reserve.reset();
}

bool Occupancy::is_within(const Grant& grant) const {
  return std::ranges::none_of(grant.hops, [&](const Hop& hop) { return is_overbooked(grant, hop); });
}

bool Occupancy::is_overbooked(const Grant& grant, const Hop& hop) const {
  // A grant that release 0.4.0 stored adds its work, but is never said to overload an agent.
  if (!grant.payloads.empty() && agent_loads_.past_carry_mbps(*plant_, hop.resource)) return true;
  if (hop.is_paced()) return levels_->is_overbooked(hop.resource);
  const Row& row = rows_[hop.resource];
  bool is_over = false;
  for_each_draw(grant, plant_->timing().slot_us, hop.resource, hop.runs,
                [&](const Draw& draw, std::int32_t /*instance*/) {
                  // As unsigned, a sum that has overflowed still reads as too much.
                  for_each_slot(draw, row.slots, [&](std::uint32_t slot) {
                    is_over |= static_cast<std::uint32_t>(row.amounts[slot]) > static_cast<std::uint32_t>(row.capacity);
                  });
                });
  return is_over;
}

std::optional<std::string> Occupancy::overbooking_of(const Grant& grant) const {
  for (const Hop& hop : grant.hops) {
    if (!is_overbooked(grant, hop)) continue;
    if (const auto overload =
            grant.payloads.empty() ? std::nullopt : agent_loads_.past_carry_mbps(*plant_, hop.resource))
      return overload->describe(*plant_, {});
    const std::string& id = plant_->part_id(part_of(hop.resource));
    if (const std::optional<Obstacle> obstacle = levels_->obstacle_after(hop.resource)) {
      return fmt::format("link {} would be overbooked: {}", plant_->part_id(part_of(obstacle->port)),
                         levels_->describe(*obstacle));
    }
    return fmt::format("{} would hold {} of {} in a slot", id, std::ranges::max(row(hop.resource)),
                       plant_->capacity(hop.resource));
  }
  for (const ProgramUse& use : grant.programs) {
    if (has_memory(use.node)) continue;
    const Node& node = plant_->nodes()[use.node];
    return fmt::format("{} would hold programs of {} MB in {} MB", node.id, programs_.used_mb(use.node),
                       node.memory_mb.value_or(0));
  }
  return std::nullopt;
}

std::span<const GrantPtr> Occupancy::booked_for(ChainKey chain) const {
  const auto found = by_chain_.find(chain);
  return found == by_chain_.end() ? std::span<const GrantPtr>() : found->second;
}

std::vector<GrantPtr> Occupancy::all_booked() const {
  std::vector<GrantPtr> all;
  for (const auto& [chain, booked] : by_chain_) all.insert(all.end(), booked.begin(), booked.end());
  return all;
}

std::vector<std::int32_t> Occupancy::calls(NodeIndex node, ProgramKey program, ChainKey without) const {
  std::vector<std::int32_t> all(plant_->timing().slots());
  const auto callers = callers_.find({node, program});
  if (callers == callers_.end()) return all;
  Batches batches;
  Batches::Change seated;
  for (const auto& [chain, uses] : callers->second) {
    if (chain == without) continue;
    std::vector<TakenSeat> seats = seats_of(booked_for(chain));
    for (TakenSeat& seat : seats) seat.part = kGranted;
    std::ranges::sort(seats);
    for (const TakenSeat& seat : std::span(seats.begin(), std::unique(seats.begin(), seats.end()))) {
      if (seat.node == node && seat.seat->program == program) batches.take(seat, 1, seated);
    }
    std::ranges::transform(all, calls_by(booked_for(chain), plant_->timing(), node, program), all.begin(), std::plus());
  }
  for (const Draw& draw : seated.added) add_draw(draw, 1, std::span(all));
  return all;
}

bool Occupancy::finds_processes(const Grant& grant, const AttachedPrograms& attached) const {
  return std::ranges::all_of(grant.programs, [&](const ProgramUse& use) {
    const std::int32_t processes = attached.processes(use.node, ProgramRole::stage, use.program);
    if (processes >= plant_->capacity(node_resource(use.node))) return true;
    Grant unseated = grant;
    for (Hop& hop : unseated.hops) hop.seats = 0;
    return std::ranges::equal(calls_of(unseated, plant_->timing(), use.node, use.program), calls(use.node, use.program),
                              [&](std::int32_t own, std::int32_t all) { return own == 0 || all <= processes; });
  });
}

bool Occupancy::has_memory(NodeIndex node) const {
  const std::optional<std::int32_t> limit = plant_->nodes()[node].memory_mb;
  return !limit || programs_.used_mb(node) <= *limit;
}

bool Occupancy::is_overbooked(ResourceIndex resource) const {
  if (!is_link_resource(resource) && !has_memory(index_of_resource(resource))) return true;
  if (levels_->is_overbooked(resource) || agent_loads_.past_carry_mbps(*plant_, resource)) return true;
  return std::ranges::any_of(row(resource), [&](std::int32_t amount) { return amount > rows_[resource].capacity; });
}

std::span<const std::int32_t> Occupancy::row(ResourceIndex resource) const {
  return {rows_[resource].amounts.get(), static_cast<std::size_t>(rows_[resource].slots)};
}

// Unless the table's own prefetch is inlined, GCC drops it as having no effect.
[[gnu::flatten]] void Occupancy::prefetch(std::span<const Grant* const> grants) const {
  for (const Grant* grant : grants) {
    by_chain_.prefetch(grant->chain);
    for (const Hop& hop : grant->hops) {
      hollowmere::prefetch(&rows_[hop.resource]);
      hollowmere::prefetch(hop.runs.data());
    }
  }
  // A long run is read in order, which the processor notices by itself.
  constexpr std::int32_t kMostSlots = 64;
  for (const Grant* grant : grants) {
    const std::int32_t period = grant->period_us / plant_->timing().slot_us;
    for (const Hop& hop : grant->hops) {
      const std::int32_t* row = rows_[hop.resource].amounts.get();
      if (rows_[hop.resource].slots < period) continue;
      if (grant->is_fallback() && reserve(hop.resource) != nullptr) hollowmere::prefetch(reserve(hop.resource));
      for (const Run& run : hop.runs) {
        const std::int32_t first = run.first % period;
        const std::int32_t count = std::min(run.count, kMostSlots);
        hollowmere::prefetch<Access::write>(row + first, std::min(count, period - first));
        if (first + count > period) hollowmere::prefetch<Access::write>(row, first + count - period);
      }
    }
  }
  for (const Grant* grant : grants) {
    if (!grant->is_fallback()) continue;
    for (const Hop& hop : std::span(grant->hops).subspan(std::min<std::size_t>(grant->kept_at, grant->hops.size()))) {
      if (const Reserve* held = reserve(hop.resource)) held->prefetch();
    }
  }
}

Occupancy::Fill Occupancy::add_beside(const Grant& grant, std::span<const GrantPtr> siblings, std::int32_t sign) {
  if (grant.is_fallback()) return Fill::within;
  absl::InlinedVector<const Grant*, 4> sharers;
  for (const GrantPtr& sibling : siblings) {
    if (!sibling->is_fallback() && can_share(grant, *sibling)) sharers.push_back(sibling.get());
  }
  Fill fill = Fill::within;
  const auto add = [&](const Hop& /*hop*/, const Draw& draw, std::int32_t /*instance*/) {
    Row& row = rows_[draw.resource];
    const std::int64_t most = add_draw(draw, sign, row.make_room_for(draw.period));
    if (most > row.capacity) fill = std::max(fill, most > INT32_MAX ? Fill::wrapped : Fill::over);
  };
  for_each_draw_beyond(grant, plant_->timing().slot_us, sharing(), sharers, add);
  return fill;
}

std::span<std::int32_t> Occupancy::Row::make_room_for(std::int32_t period) {
  if (slots != period && (slots == 0 || slots % period != 0)) {
    const std::int32_t longer = slots == 0 ? period : std::lcm(slots, period);
    auto repeated = std::make_unique<std::int32_t[]>(longer);
    for (std::int32_t start = 0; slots > 0 && start < longer; start += slots)
      std::copy_n(amounts.get(), slots, repeated.get() + start);
    amounts = std::move(repeated);
    slots = longer;
  }
  return {amounts.get(), static_cast<std::size_t>(slots)};
}

}  // namespace hollowmere
