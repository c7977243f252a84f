// How many chains a plant holds at each level of protection, what their gaps are, and how long they take to plan.
// usage: protection_bench DIR [LEVEL...]     DIR has plant.json and scenario.jsonl
//
// The scenario's puts are planned in order, with their protection replaced, until the 30th refusal. A level is none,
// standby, edge, full or bound. Fully protected chains must all fit without any one part, so `bound` is the fewest
// unprotected chains that fit without one of the busiest parts. It is loose, since it spares one part and not each.

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/read.h"
#include "model/protection.h"
#include "planner/planner.h"

namespace hollowmere::bench {
namespace {

constexpr int kRefusals = 30;
constexpr std::size_t kBusiestParts = 12;

struct Tally {
  int admitted = 0;
  int refused = 0;
  std::chrono::duration<double, std::micro> planning{};
  std::map<std::int32_t, std::map<Micros, int>> lost_cycles;  // by deadline: how many chains could lose how many
  std::map<PartIndex, int> users;                             // of the parts that no chain was exposed to
};

Tally fill(const PlantPtr& plant, const std::vector<Event>& events, const std::string& level,
           std::optional<PartIndex> without = {}) {
  Tally tally;
  std::set<PartIndex> exposed;
  planner::Planner planner(plant);
  if (without) planner.set_open(*without, false);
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
    if (spec.protection == Protection::none) continue;
    const Exposure exposure = exposure_of(*plant, spec, held);
    ++tally.lost_cycles[spec.deadline_us][exposure.gap_us / spec.period_us];
    exposed.insert(exposure.exposed.begin(), exposure.exposed.end());
    for (const PartIndex part : parts_on(*plant, *held.front())) ++tally.users[part];
  }
  for (const PartIndex part : exposed) tally.users.erase(part);
  return tally;
}

int bound(const PlantPtr& plant, const std::vector<Event>& events) {
  std::vector<std::pair<int, PartIndex>> busiest;
  for (const auto& [part, users] : fill(plant, events, "full").users) busiest.emplace_back(-users, part);
  std::ranges::sort(busiest);
  busiest.resize(std::min(busiest.size(), kBusiestParts));
  int fewest = fill(plant, events, "none").admitted;
  for (const auto& [users, part] : busiest) fewest = std::min(fewest, fill(plant, events, "none", part).admitted);
  return fewest;
}

void print(const std::string& level, const Tally& tally) {
  fmt::print("{:<8} {} chains, {:.0f} us each\n", level, tally.admitted,
             tally.planning.count() / (tally.admitted + tally.refused));
  for (const auto& [deadline_us, counts] : tally.lost_cycles) {
    fmt::print("  deadline {:>6} us, chains by lost cycles:", deadline_us);
    for (const auto& [cycles, chains] : counts) fmt::print("  {}: {}", cycles, chains);
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace hollowmere::bench

int main(int argc, char** argv) {
  using namespace hollowmere;
  if (argc < 2) return fmt::print(stderr, "usage: protection_bench DIR [LEVEL...]\n"), 2;
  const PlantPtr plant = format::load_plant(fmt::format("{}/plant.json", argv[1]));
  const std::vector<Event> events = format::load_scenario(fmt::format("{}/scenario.jsonl", argv[1]), *plant);
  std::vector<std::string> levels(argv + 2, argv + argc);
  if (levels.empty()) levels = {"none", "standby", "edge", "full", "bound"};
  for (const std::string& level : levels) {
    if (level == "bound") {
      fmt::print("{:<8} {} chains\n", level, bench::bound(plant, events));
    } else {
      bench::print(level, bench::fill(plant, events, level));
    }
  }
}
