// The other rule for segments, in which a rate counts only around its run, beside the product's, in which it always
// counts. journal/queue-bound.md has the figures, and says why the product does not use it.
//
//   timed_rates PLANT SCENARIO [HASTE_US]
//
// Both fill the plant with the scenario's puts, and are then played packet by packet, with true clocks and with wrong
// ones. With HASTE_US, the timed rule first tries to send within that much beyond a chain's jobs, so that its runs are
// short and fewer of them meet.

#include <fmt/core.h>
#include <algorithm>
#include <random>

#include "format/read.h"
#include "model/pattern.h"
#include "model/queues.h"
#include "planner/planner.h"
#include "simulator/simulate.h"

namespace hollowmere {
namespace {

using Grants = std::vector<GrantPtr>;

constexpr std::int32_t kMostSpans = 600;
constexpr int kPhases = 16;

// The product's sums, once for each span of the hyperperiod.
class TimedQueues {
 public:
  explicit TimedQueues(const Plant& plant)
      : plant_(plant), spans_(std::min(plant.timing().slots(), kMostSpans), Queues(plant)) {}

  // Books one chain's grants if they fit.
  bool book(const Grants& grants) {
    std::vector<const Grant*> chain;
    std::ranges::transform(grants, std::back_inserter(chain), &GrantPtr::get);
    std::vector<std::pair<Queues*, PortDraw>> added;
    for (const PortDraw& draw : port_draws_of(plant_, chain)) {
      const std::vector<bool> counts = spans_of(draw, grants);
      for (std::size_t span = 0; span < spans_.size(); ++span) {
        if (!counts[span]) continue;
        added.emplace_back(&spans_[span], draw).first->add(draw, 1);
        if (!spans_[span].is_overbooked(draw.port)) continue;
        for (const auto& [queues, undone] : added) queues->add(undone, -1);
        return false;
      }
    }
    return true;
  }

 private:
  // From the start of each run until its last frame has left the port.
  [[nodiscard]] std::vector<bool> spans_of(const PortDraw& draw, const Grants& grants) const {
    std::vector<bool> counts(spans_.size());
    const auto span_of = [&](std::int64_t slot) { return slot * std::ssize(spans_) / plant_.timing().slots(); };
    const std::int64_t after = ceil_div(draw.lag_us + draw.queue_us, plant_.timing().slot_us);
    for (const GrantPtr& grant : grants) {
      for (const Grant& instance : instances_of(*grant)) {
        for (const Segment& segment : segments_of(instance.hops)) {
          if (segment.sender(plant_) != draw.sender || segment.hops.front().pacer != draw.pacer) continue;
          const Run& run = segment.run();
          for (auto span = span_of(run.first); span <= span_of(run.first + run.count + after - 1); ++span)
            counts[span % counts.size()] = true;
        }
      }
    }
    return counts;
  }

  const Plant& plant_;
  std::vector<Queues> spans_;
};

// The planner knows no time in a queue, so it is shown each segment's mean load.
GrantPtr averaged(Grant grant, const Plant& plant) {
  const std::int32_t period = grant.period_us / plant.timing().slot_us;
  for (Hop& hop : grant.hops) {
    if (!hop.is_paced()) continue;
    Run& run = hop.runs.front();
    run.amount = static_cast<std::int32_t>(ceil_div(std::int64_t{run.amount} * run.count, period));
    hop.frame_bytes = static_cast<std::uint16_t>(ceil_div(std::int64_t{hop.frame_bytes} * run.count, period));
  }
  return std::make_shared<const Grant>(std::move(grant));
}

Grants plan(planner::Planner& planner, const Spec& spec) {
  planner::Plan plan = planner.plan(spec, {.explain = false});
  return plan.index() == 0 ? std::get<Grants>(std::move(plan)) : Grants();
}

// Tries the planner's own phase, and then others around the period.
Grants plan_timed(planner::Planner& planner, TimedQueues& queues, const Plant& plant, const Spec& spec,
                  std::int32_t haste_us) {
  Spec hasty = spec;
  hasty.deadline_us = haste_us;
  for (const Stage& stage : spec.stages) hasty.deadline_us += stage.wcet_us;
  const std::int32_t slot_us = plant.timing().slot_us;
  for (Spec tried :
       haste_us > 0 && hasty.deadline_us < spec.deadline_us ? std::vector{hasty, spec} : std::vector{spec}) {
    for (int phase = 0; phase <= (spec.release_us ? 0 : kPhases); ++phase) {
      if (phase > 0) tried.release_us = spec.period_us / slot_us * (phase - 1) / kPhases * slot_us;
      Grants grants = plan(planner, tried);
      if (grants.empty() && phase == 0) break;
      if (!grants.empty() && queues.book(grants)) return grants;
    }
  }
  return {};
}

// Every first source's clock is off by up to a period if `is_skewed`.
simulator::PacketCounts play(const Plant& plant, std::span<const ChainPtr> chains, bool is_skewed) {
  simulator::Settings settings{.cycles = 4};
  std::mt19937 dice(chains.size());
  for (const ChainPtr& chain : is_skewed ? chains : std::span<const ChainPtr>())
    settings.clock_ahead_us[chain->spec->source] = static_cast<Micros>(dice() % chain->spec->period_us);
  simulator::PacketCounts packets;
  simulator::simulate(plant, chains, settings, &packets);
  return packets;
}

void fill(const PlantPtr& plant, std::span<const Event> scenario, bool is_timed, std::int32_t haste_us) {
  planner::Planner planner(plant);
  TimedQueues queues(*plant);
  std::vector<ChainPtr> chains;
  std::size_t refused = 0;
  std::size_t until_full = 0;
  for (const Event& event : scenario) {
    if (event.op != Event::Op::put || event.at_ms > 0) continue;
    const Grants grants =
        is_timed ? plan_timed(planner, queues, *plant, *event.chain, haste_us) : plan(planner, *event.chain);
    Chain chain{{.spec = event.chain}};
    for (const GrantPtr& grant : grants) {
      planner.book(is_timed ? averaged(*grant, *plant) : grant);
      Holding& holding = chain.grants.emplace_back();
      std::tie(holding.grant, holding.spec, holding.phase) = std::tuple(grant, event.chain, Phase::active);
    }
    grants.empty() ? void(++refused) : chains.push_back(std::make_shared<const Chain>(std::move(chain)));
    if (refused < 30) until_full = chains.size();
  }
  fmt::print("{}: holds {}, and {} at the 30th refusal", is_timed ? "timed" : "steady", chains.size(), until_full);
  for (const bool is_skewed : {false, true}) {
    const simulator::PacketCounts packets = play(*plant, chains, is_skewed);
    fmt::print("; {} clocks: {} of {} packets dropped, longest stay {:.0f}%", is_skewed ? "wrong" : "true",
               packets.dropped, packets.sent, 100 * packets.longest_stay);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace hollowmere

int main(int count, char** words) {
  using namespace hollowmere;
  if (count < 3) return fmt::print(stderr, "usage: timed_rates PLANT SCENARIO [HASTE_US]\n"), 2;
  const PlantPtr plant = format::load_plant(words[1]);
  const std::vector<Event> scenario = format::load_scenario(words[2], *plant);
  for (const bool is_timed : {false, true}) fill(plant, scenario, is_timed, count > 3 ? std::stoi(words[3]) : 0);
}
