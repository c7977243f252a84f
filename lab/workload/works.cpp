#include "workload/works.h"

#include <fmt/format.h>

#include <array>

#include "format/read.h"

namespace hollowmere::workload {
namespace {

constexpr int kEdgesPerCell = 4;
constexpr int kEdgesPerArea = 40;
constexpr int kAreasPerMill = 10;
constexpr JitterIndex kHopJitter = 0;
constexpr JitterIndex kKernelJitter = 1;
// The busiest part of a plant asks for six times as much as the quietest, and for more than its own nodes can run.
constexpr std::array kDemand{6.0, 4.0, 3.0, 2.5, 2.0, 2.0, 1.5, 1.5, 1.0, 1.0};

// How many of `total` things go to the part numbered `part`, when they are spread evenly.
int share(int total, int parts, int part) { return total / parts + (part < total % parts ? 1 : 0); }

int groups(int total, int size) { return static_cast<int>(ceil_div(total, size)); }

class Builder {
 public:
  Builder(std::string name, Jitter hop) {
    works.layout.name = std::move(name);
    works.layout.timing = {
        .cycle_us = 10'000, .slot_us = 125, .hyperperiod_us = 10'000, .clock_error_us = 1, .jitter_independent = true};
    works.layout.profiles = {std::move(hop),
                             {.name = "rt-kernel", .table = {{60, 0.1}, {120, 1e-3}, {250, 1e-5}, {500, 0}}}};
  }

  // Later nodes belong to this zone, and their ids start with it.
  void enter(std::string zone) { zone_ = std::move(zone); }

  NodeIndex add_switch(std::string_view name) { return add(name, {.kind = NodeKind::network_switch}); }

  void connect(NodeIndex a, NodeIndex b, double mbps) { add_link(works.layout, a, b, mbps, kHopJitter); }

  void add_edge(Area& area, const std::vector<NodeIndex>& switches) {
    const NodeIndex edge = add(fmt::format("edge{}", area.edges.size()),
                               {.kind = NodeKind::edge, .lanes = 4, .labels = {"gpu"}, .jitter = kKernelJitter});
    area.edges.push_back(edge);
    for (const NodeIndex to : switches) connect(edge, to, 1'000);
  }

  void add_cell(int number, NodeIndex on_switch, double demand) {
    // 544 cameras in every 100 cells, which brings the steelworks to 1,800 links.
    const int cameras = works.cells.size() % 25 < 11 ? 6 : 5;
    Cell& cell = works.cells.emplace_back(Cell{.demand = demand});
    for (int i = 0; i < cameras; ++i) {
      connect(cell.cameras.emplace_back(add(fmt::format("c{}-cam{}", number, i), {})), on_switch, 2'500);
    }
    for (int i = 0; i < 2; ++i) {
      connect(cell.plcs.emplace_back(add(fmt::format("c{}-plc{}", number, i), {})), on_switch, 1'000);
    }
  }

  Works works;

 private:
  NodeIndex add(std::string_view name, Node node) {
    node.id = fmt::format("{}-{}", zone_, name);
    node.zone = zone_;
    works.layout.nodes.push_back(std::move(node));
    return works.layout.nodes.size() - 1;
  }

  std::string zone_;
};

std::vector<NodeIndex> add_cores(Builder& builder, int areas) {
  std::vector<NodeIndex> cores;
  for (int i = 0; i < (areas == 1 ? 0 : areas < 5 ? 2 : 4); ++i) {
    const NodeIndex core = builder.add_switch(std::to_string(i));
    for (const NodeIndex earlier : cores) builder.connect(core, earlier, 40'000);
    cores.push_back(core);
  }
  return cores;
}

void add_tree_area(Builder& builder, int edges, const std::vector<NodeIndex>& cores, double demand) {
  Area area{.switches = {builder.add_switch("sw0"), builder.add_switch("sw1")}};
  builder.connect(area.switches[0], area.switches[1], 10'000);
  for (std::size_t uplink = 0; uplink < 4 && !cores.empty(); ++uplink) {
    builder.connect(area.switches[uplink / 2], cores[uplink % cores.size()], 10'000);
  }
  for (int i = 0; i < edges; ++i) builder.add_edge(area, area.switches);
  for (int cell = 0; cell < groups(edges, kEdgesPerCell); ++cell) {
    const NodeIndex cell_switch = builder.add_switch(fmt::format("c{}-sw", cell));
    for (const NodeIndex to : area.switches) builder.connect(cell_switch, to, 2'500);
    builder.add_cell(cell, cell_switch, demand * (cell < 2 ? 1.5 : 1));
  }
  builder.works.areas.push_back(std::move(area));
}

// Each core reaches a mill further on, by strides that keep any two mills a few hops apart.
void join_mills(Builder& builder, const std::vector<std::vector<NodeIndex>>& cores) {
  constexpr std::array<std::size_t, 4> kStrides{1, 2, 5, 11};
  if (cores.size() == 1) return;
  for (std::size_t mill = 0; mill < cores.size(); ++mill) {
    for (std::size_t i = 0; i < cores[mill].size(); ++i) {
      const std::size_t other = (mill + 1 + (kStrides.at(i) - 1) % (cores.size() - 1)) % cores.size();
      builder.connect(cores[mill][i], cores[other][(i + 1) % cores[other].size()], 100'000);
    }
  }
}

}  // namespace

void add_link(Layout& layout, NodeIndex a, NodeIndex b, double mbps, JitterIndex jitter) {
  constexpr double kReservable = 0.9;
  const auto bytes = static_cast<std::int32_t>(format::slot_bytes(mbps, kReservable, layout.timing.slot_us));
  layout.links.push_back({fmt::format("l{}", layout.links.size()), a, b, mbps, kReservable, bytes, 5, jitter});
}

Works build_tree(int edge_nodes) {
  Builder builder("steelworks", {.name = "noisy-hop", .exponential_p99_us = 2'000});
  const int areas = groups(edge_nodes, kEdgesPerArea);
  const int mills = groups(areas, kAreasPerMill);
  std::vector<std::vector<NodeIndex>> cores;
  for (int mill = 0, built = 0; mill < mills; ++mill) {
    const std::string prefix = mills == 1 ? "" : fmt::format("m{}-", mill);
    builder.enter(prefix + "core");
    cores.push_back(add_cores(builder, share(areas, mills, mill)));
    for (int area = 0; area < share(areas, mills, mill); ++area) {
      builder.enter(fmt::format("{}a{}", prefix, area));
      add_tree_area(builder, share(edge_nodes, areas, built++), cores.back(), kDemand.at(area));
    }
  }
  join_mills(builder, cores);
  return std::move(builder.works);
}

Works build_row(int edge_nodes, bool ring) {
  // Paths are two or three times as long as in a tree, and no 20 ms chain could cross that many noisy hops.
  Builder builder(ring ? "ring" : "line", {.name = "quiet-hop", .exponential_p99_us = 200});
  constexpr int kCellsPerArea = kEdgesPerArea / kEdgesPerCell;
  const int cells = std::max(groups(edge_nodes, kEdgesPerCell), ring ? 3 : 2);
  const auto enter_area_of = [&](int cell) { builder.enter(fmt::format("a{}", cell / kCellsPerArea)); };
  builder.works.areas.resize(groups(cells, kCellsPerArea));
  builder.works.reach = 2;

  std::vector<NodeIndex> row;
  for (int cell = 0; cell < cells; ++cell) {
    enter_area_of(cell);
    row.push_back(builder.add_switch(fmt::format("sw{}", cell % kCellsPerArea)));
    if (cell > 0) builder.connect(row[cell - 1], row[cell], 10'000);
  }
  if (ring) builder.connect(row.back(), row.front(), 10'000);

  for (int cell = 0; cell < cells; ++cell) {
    enter_area_of(cell);
    Area& area = builder.works.areas[cell / kCellsPerArea];
    area.switches.push_back(row[cell]);
    std::vector<NodeIndex> homes{row[cell]};
    if (ring) homes.push_back(row[(cell + 1) % cells]);
    for (int i = 0; i < share(edge_nodes, cells, cell); ++i) builder.add_edge(area, homes);
    // Busy cells stand apart, so that the spare nodes which they need are a few hops away.
    builder.add_cell(cell % kCellsPerArea, row[cell], kDemand.at(3 * (cell + 1) % kDemand.size()));
  }
  return std::move(builder.works);
}

}  // namespace hollowmere::workload
