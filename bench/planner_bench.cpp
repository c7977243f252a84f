// Times the planner alone on a scenario, with each kind of answer apart.
// usage: planner_bench DIR...     each DIR has plant.json and scenario.jsonl
//
// A failure closes its parts and releases the grants on them. Their chains are planned again as a repair does it: in
// their old phase if possible, and with no explanation of a refusal.

#include <fmt/core.h>

#include <ctime>
#include <map>
#include <numeric>
#include <span>
#include <string>
#include <vector>

#include "format/read.h"
#include "planner/planner.h"
#include "timings.h"

namespace hollowmere::bench {
namespace {

// Of this thread, so that other work on the machine does not count.
std::int64_t cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

class Replay {
 public:
  explicit Replay(const PlantPtr& plant) : plant_(plant), planner_(plant), closed_(plant->part_bound()) {}

  void play(const Event& event) {
    if (event.op == Event::Op::put) put(event.chain, "put", {});
    if (event.op == Event::Op::retire) retire(event.id);
    if (event.op != Event::Op::fail && event.op != Event::Op::restore) return;
    for (const NodeIndex node : event.nodes) set_closed(node_part(node), event.op == Event::Op::fail);
    for (const LinkIndex link : event.links) set_closed(link_part(link), event.op == Event::Op::fail);
    repair();
  }

  void print() const {
    for (const auto& [kind, times_ns] : times_ns_) {
      std::vector<Micros> times_us;
      for (const std::int64_t ns : times_ns) times_us.push_back(ns / 1'000);
      const double total_us = std::accumulate(times_ns.begin(), times_ns.end(), 0.0) / 1e3;
      fmt::print("  {:<16} {:>7} {:>8.1f} {}\n", kind, times_ns.size(), total_us / static_cast<double>(times_ns.size()),
                 percentiles(times_us));
    }
  }

 private:
  struct Held {
    SpecPtr spec;
    std::vector<GrantPtr> grants;
  };

  void put(const SpecPtr& spec, const std::string& kind, const planner::PlanOptions& options) {
    const std::int64_t begun_ns = cpu_ns();
    planner::Plan plan = planner_.plan(*spec, options);
    const std::int64_t took_ns = cpu_ns() - begun_ns;
    auto* grants = std::get_if<std::vector<GrantPtr>>(&plan);
    times_ns_[kind + (grants != nullptr ? ", placed" : ", refused")].push_back(took_ns);
    if (grants == nullptr) return;
    retire(spec->id);
    for (const GrantPtr& grant : *grants) planner_.book(grant);
    held_[spec->id] = {spec, std::move(*grants)};
  }

  void retire(const std::string& id) {
    const auto node = held_.extract(id);
    if (node.empty()) return;
    for (const GrantPtr& grant : node.mapped().grants) planner_.release(*grant);
  }

  void set_closed(PartIndex part, bool closed) {
    closed_[part] = closed;
    planner_.set_open(part, !closed);
  }

  void repair() {
    std::vector<Held> displaced;
    for (const auto& [id, held] : held_) {
      if (any_part(*plant_, *held.grants.front(), [&](PartIndex part) { return closed_[part]; }))
        displaced.push_back(held);
    }
    for (const Held& held : displaced) retire(held.spec->id);
    for (const Held& held : displaced)
      put(held.spec, "repair", {.release_us = held.grants.front()->release_us, .explain = false});
  }

  PlantPtr plant_;
  planner::Planner planner_;
  std::vector<bool> closed_;
  std::map<std::string, Held> held_;
  std::map<std::string, std::vector<std::int64_t>> times_ns_;
};

}  // namespace
}  // namespace hollowmere::bench

int main(int argc, char** argv) {
  using namespace hollowmere;
  fmt::print("  {:<16} {:>7} {:>8} {}\n", "", "count", "mean us", bench::percentile_heads());
  for (const char* argument : std::span(argv, argc).subspan(1)) {
    const std::string folder = argument;
    const PlantPtr plant = format::load_plant(folder + "/plant.json");
    bench::Replay replay(plant);
    for (const Event& event : format::load_scenario(folder + "/scenario.jsonl", *plant)) replay.play(event);
    fmt::print("{}\n", folder);
    replay.print();
  }
}
