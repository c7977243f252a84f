// How many chains a plant holds at each level of protection, what their gaps are, and how long they take to plan.
// usage: protection_bench DIR [LEVEL...]     DIR has plant.json and scenario.jsonl; LEVEL is none, standby, edge or
// full
//
// The scenario's puts are planned in order, with their protection replaced, until the 30th refusal.

#include <fmt/core.h>

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "format/read.h"
#include "model/protection.h"
#include "planner/planner.h"

namespace hollowmere::bench {
namespace {

constexpr int kRefusals = 30;

struct Tally {
  int admitted = 0;
  int refused = 0;
  std::chrono::duration<double, std::micro> planning{};
  std::map<std::int32_t, std::map<Micros, int>> lost_cycles;  // by deadline: how many chains could lose how many
};

Tally fill(const PlantPtr& plant, const std::vector<Event>& events, const std::string& level) {
  Tally tally;
  planner::Planner planner(plant);
  for (const Event& event : events) {
    if (event.op != Event::Op::put || tally.refused == kRefusals) continue;
    Spec spec = *event.chain;
    spec.standby = level == "standby";
    spec.protection = level == "full" ? Protection::full : level == "edge" ? Protection::edge : Protection::none;
    const auto begun = std::chrono::steady_clock::now();
    const planner::Plan plan = planner.plan(spec, {.explain = false});
    tally.planning += std::chrono::steady_clock::now() - begun;
    const auto* grants = std::get_if<std::vector<GrantPtr>>(&plan);
    ++(grants != nullptr ? tally.admitted : tally.refused);
    if (grants == nullptr) continue;
    std::vector<const Grant*> held;
    for (const GrantPtr& grant : *grants) {
      planner.book(grant);
      held.push_back(grant.get());
    }
    if (spec.protection != Protection::none)
      ++tally.lost_cycles[spec.deadline_us][exposure_of(*plant, spec, held).gap_us / spec.period_us];
  }
  return tally;
}

}  // namespace
}  // namespace hollowmere::bench

int main(int argc, char** argv) {
  using namespace hollowmere;
  if (argc < 2) return fmt::print(stderr, "usage: protection_bench DIR [LEVEL...]\n"), 2;
  const PlantPtr plant = format::load_plant(fmt::format("{}/plant.json", argv[1]));
  const std::vector<Event> events = format::load_scenario(fmt::format("{}/scenario.jsonl", argv[1]), *plant);
  std::vector<std::string> levels(argv + 2, argv + argc);
  if (levels.empty()) levels = {"none", "standby", "edge", "full"};
  for (const std::string& level : levels) {
    const bench::Tally tally = bench::fill(plant, events, level);
    fmt::print("{:<8} {} chains, {:.0f} us each\n", level, tally.admitted,
               tally.planning.count() / (tally.admitted + tally.refused));
    for (const auto& [deadline_us, counts] : tally.lost_cycles) {
      fmt::print("  deadline {:>6} us, chains by lost cycles:", deadline_us);
      for (const auto& [cycles, chains] : counts) fmt::print("  {}: {}", cycles, chains);
      fmt::print("\n");
    }
  }
}
