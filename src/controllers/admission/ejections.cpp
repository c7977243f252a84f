#include "admission/ejections.h"

#include <algorithm>
#include <array>
#include <limits>

#include "analysis/proof.h"
#include "model/seats.h"

namespace hollowmere::admission {
namespace {

constexpr std::int64_t kMostSlots = 100'000;  // of all the nodes that are looked at
constexpr double kNoWay = std::numeric_limits<double>::infinity();
// A move disturbs a chain and takes time. It counts as spending a gap of this share of the request's job.
constexpr double kGapForAMove = 0.2;

// One long gap is worth more than two short ones.
double worth_of(double gap) { return gap * gap; }

// The lanes that are free in each slot of one period, which is a circle.
class Lanes {
 public:
  Lanes(std::int32_t period, std::int32_t lanes) : period_(period), free_(period, lanes) {}

  void take(std::int32_t first, std::int32_t length) {
    for (std::int32_t slot = first; slot < first + length; ++slot) --free_[slot % period_];
  }

  // How many slots in a row have a free lane, from this one on in the direction of `step`.
  [[nodiscard]] std::int32_t reach(std::int32_t slot, std::int32_t step, std::int32_t most) const {
    std::int32_t count = 0;
    while (count < most && free_[(slot + period_ + step * count) % period_] > 0) ++count;
    return count;
  }

  void add_gaps(std::vector<std::int32_t>& gaps) const {
    if (std::ranges::min(free_) > 0) gaps.push_back(period_);
    for (std::int32_t slot = 0; slot < period_; ++slot) {
      if (free_[slot] > 0 && free_[(slot + period_ - 1) % period_] <= 0) gaps.push_back(reach(slot, 1, period_));
    }
  }

 private:
  std::int32_t period_;
  std::vector<std::int32_t> free_;
};

}  // namespace

Ejections::Ejections(const Holders& holders, const Spec& spec, std::span<const ResourceIndex> resources,
                     absl::FunctionRef<bool(const Chain&)> may_leave)
    : plant_(*holders.tables().plant), period_(spec.period_us / plant_.timing().slot_us), least_(period_ + 1) {
  for (const Stage& stage : spec.stages)
    longest_ = std::max(longest_, static_cast<std::int32_t>(ceil_div(stage.wcet_us, plant_.timing().slot_us)));
  std::int64_t slots = 0;
  for (const ResourceIndex resource : resources) {
    if (is_link_resource(resource) || slots >= kMostSlots) continue;
    slots += period_;
    survey(holders, index_of_resource(resource), may_leave);
  }
  std::ranges::sort(gaps_);
  std::ranges::stable_sort(jobs_, {}, &Job::length);
  for (std::int32_t length = 0; length <= period_; ++length) least_[length] = cost_of_gap(length);
  // A job makes way only for longer ones, so its own cost is final when its turn comes.
  for (const Job& job : jobs_) {
    for (std::int32_t length = job.length + 1; length <= job.room(); ++length)
      least_[length] = std::min(least_[length], cost_of_ejecting(job, length));
  }
}

// A node is left out if it has a job whose period does not divide this one.
void Ejections::survey(const Holders& holders, NodeIndex node, absl::FunctionRef<bool(const Chain&)> may_leave) {
  Lanes lanes(period_, plant_.capacity(node_resource(node)));
  std::vector<std::pair<const Chain*, Run>> leaving;
  // A frame that leaves a batch frees little, so seats only count as taken.
  Batches batches;
  Batches::Change seated;
  for (const Chain* chain : holders.in_any_order(node_resource(node))) {
    for (const Holding& holding : chain->grants) {
      const std::int32_t period = holding.grant->period_us / plant_.timing().slot_us;
      if (period_ % period != 0) return;
      for (const TakenSeat& seat : seats_taken_by(std::array{holding.grant.get()}, plant_.timing().slot_us)) {
        if (seat.node != node || seat.part != kGranted) continue;
        if (period_ % seat.period != 0) return;
        batches.take(seat, 1, seated);
      }
      for (const Hop& hop : holding.grant->hops) {
        if (hop.resource != node_resource(node) || holding.grant->is_fallback() || hop.seats > 0) continue;
        for (const Run& run : hop.runs) {
          for (std::int32_t shift = 0; shift < period_; shift += period) lanes.take(run.first + shift, run.count);
          if (period == period_ && run.count < period_) leaving.emplace_back(chain, run);
        }
      }
    }
  }
  for (const Draw& draw : seated.added) {
    for (std::int32_t shift = 0; shift < period_; shift += draw.period) lanes.take(draw.first + shift, draw.count);
  }
  lanes.add_gaps(gaps_);
  for (const auto& [chain, run] : leaving) {
    Job job{chain, node, run.count, lanes.reach(run.first % period_ + period_ - 1, -1, period_ - run.count)};
    job.free_after = lanes.reach(run.first + run.count, 1, period_ - run.count - job.free_before);
    if (job.room() > job.length && may_leave(*chain)) jobs_.push_back(job);
  }
}

double Ejections::cost_of_gap(std::int32_t length) const {
  const auto gap = std::ranges::lower_bound(gaps_, length);
  return gap == gaps_.end() ? kNoWay : worth_of(*gap) - worth_of(*gap - length);
}

double Ejections::cost_of_ejecting(const Job& job, std::int32_t length) const {
  const double spent = worth_of(job.free_before) + worth_of(job.free_after) - worth_of(job.room() - length);
  return std::max(spent, 0.0) + worth_of(kGapForAMove * longest_) + least_[job.length];
}

std::vector<Ejections::Way> Ejections::ways_for(const Stage& stage) const {
  const auto slots = [&](std::int32_t us) { return static_cast<std::int32_t>(ceil_div(us, plant_.timing().slot_us)); };
  std::vector<Way> ways{{.cost = cost_of_gap(slots(stage.wcet_us))}};
  for (const Job& job : jobs_) {
    const Node& node = plant_.nodes()[job.node];
    const std::int32_t length = slots(wcet_on(stage, node));
    if (length <= job.length || length > job.room()) continue;
    const double cost = cost_of_ejecting(job, length);
    if (cost < kNoWay && analysis::may_run(plant_, stage, job.node)) ways.push_back({job.chain, job.node, cost});
  }
  std::ranges::stable_sort(ways, {}, &Way::cost);
  return ways;
}

}  // namespace hollowmere::admission
