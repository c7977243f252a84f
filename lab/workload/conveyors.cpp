#include "workload/conveyors.h"

#include <fmt/format.h>

#include <array>

#include "workload/floor.h"

namespace hollowmere::workload {
namespace {

constexpr Timing kTiming{
    .cycle_us = 20'000, .slot_us = 100, .hyperperiod_us = 1'000'000, .clock_error_us = 1, .jitter_independent = true};
constexpr int kEdgesPerCabinet = 4;
constexpr int kSwitchesPerRing = 20;
constexpr SwitchMemory kCabinetSwitch{.port_bytes = 1'000'000, .shared_bytes = 2'000'000};
constexpr std::array<std::int64_t, 4> kPortBytes{128'000, 32'000, 64'000, 16'000};  // the rings take turns

constexpr std::array kTasks{Task{"divert", 6, 128, 250, 250, 4, 100, 9, "cpu", 0.6},
                            Task{"merge", 20, 400, 125, 600, 8, 100, 8, "cpu", 0.6},
                            Task{"scan", 26, 2'000, 50, 500, 20, 100, 6, "cpu", 0, 0.3},
                            Task{"video", 20, 60'000, 25, 1'500, 200, 100, 1, "gpu"},
                            Task{"gap", 2, 400'000, 10, 1'100, 20, 1'000, 7, "gpu"},
                            Task{"parcel", 16, 1280 * 1024, 2, 20'000, 450, 1'000, 5, "gpu", 0, 0.3, true},
                            Task{"volume", 10, 2448 * 2048, 1, 60'000, 1'000, 1'000, 3, "gpu"}};

class Conveyors : public Floor {
 public:
  Conveyors() : Floor("conveyors", kTiming) {}

  // Every server has a cable to both of its cabinet's switches, and each ring leads from one of those to the other.
  void add_cabinet(int edges) {
    const std::string zone = fmt::format("cab{}", works_.areas.size());
    Area cabinet{.switches = {add_switch(zone, "sw0"), add_switch(zone, "sw1")}};
    for (const NodeIndex own : cabinet.switches) works_.memories[own] = kCabinetSwitch;
    connect(cabinet.switches[0], cabinet.switches[1], 10'000);
    for (int edge = 0; edge < edges; ++edge) {
      cabinet.edges.push_back(edge % 2 == 0 ? add_gpu_server(zone, edge, 4) : add_cpu_server(zone, edge, 12));
      for (const NodeIndex to : cabinet.switches) connect(cabinet.edges.back(), to, 10'000);
    }
    for (int ring = 0; 2 * ring < edges; ++ring) add_ring(cabinet);
    works_.areas.push_back(std::move(cabinet));
  }

  void join_cabinets() {
    const std::vector<Area>& areas = works_.areas;
    for (std::size_t at = 0; areas.size() > 1 && at < areas.size(); ++at)
      connect(areas[at].switches[1], areas[(at + 1) % areas.size()].switches[0], 10'000);
  }

 private:
  void add_ring(const Area& cabinet) {
    const std::string zone = fmt::format("ring{}", rings_);
    const SwitchMemory memory{.port_bytes = kPortBytes.at(rings_++ % kPortBytes.size())};
    NodeIndex last = cabinet.switches[0];
    for (int place = 0; place < kSwitchesPerRing; ++place) {
      const NodeIndex next = add_cell(zone, fmt::format("sw{}", place), 100);
      works_.memories[next] = memory;
      connect(std::exchange(last, next), next, 1'000);
    }
    connect(last, cabinet.switches[1], 1'000);
  }

  std::size_t rings_ = 0;
};

}  // namespace

Works build_conveyors(int edge_nodes, int stations, Dice& dice) {
  Conveyors conveyors;
  for (int built = 0; built < edge_nodes; built += kEdgesPerCabinet)
    conveyors.add_cabinet(std::min(edge_nodes - built, kEdgesPerCabinet));
  conveyors.join_cabinets();
  conveyors.add_stations(kTasks, stations, dice);
  return conveyors.finish();
}

}  // namespace hollowmere::workload
