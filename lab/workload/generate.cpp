#include "workload/generate.h"

#include <fmt/format.h>

#include <array>
#include <map>

#include "base/error.h"
#include "commissioning/assign.h"
#include "format/document.h"
#include "format/write.h"
#include "workload/campus.h"
#include "workload/conveyors.h"
#include "workload/dice.h"
#include "workload/halls.h"
#include "workload/works.h"

namespace hollowmere::workload {
namespace {

// From interlocks to inspection: the looser the deadline, the larger the frame and the model.
struct Kind {
  std::vector<std::int32_t> deadlines_ms;
  std::array<std::int32_t, 3> frame_bytes;
  std::int32_t least_wcet_us;
  std::int32_t most_wcet_us;
};

const Kind& draw_kind(Dice& dice) {
  static const std::array<Kind, 4> kKinds{{{{20}, {2'000, 8'000, 16'000}, 600, 3'000},
                                           {{25, 30}, {4'000, 16'000, 32'000}, 800, 4'000},
                                           {{40, 50, 60, 80}, {8'000, 24'000, 48'000}, 1'000, 6'000},
                                           {{100, 150, 200}, {16'000, 32'000, 96'000}, 1'500, 7'000}}};
  static constexpr std::array kRunningPercent{10.0, 25.0, 60.0, 100.0};
  return kKinds.at(dice.weighted(kRunningPercent));
}

// A batch takes a fixed time and one for each frame. Most programs are small models, whose batch of eight gains two to
// three times, and every sixth is a detector, which gains little.
Stage draw_program(int index, Dice& dice) {
  constexpr int kSeats = 8;
  const std::int32_t one_us = 1'500 + 10 * dice.below(450);
  const std::int32_t fixed_percent = index % 6 == 5 ? 20 + dice.below(20) : 60 + dice.below(19);
  const std::int32_t fixed_us = one_us * fixed_percent / 100;
  Stage stage{.wcet_us = one_us, .out_bytes = 128, .needs = {"gpu"}, .program = fmt::format("model-{}", index)};
  for (int frames = 1; frames <= kSeats; ++frames) stage.batch_us.push_back(fixed_us + frames * (one_us - fixed_us));
  return stage;
}

class Script {
 public:
  Script(const Works& works, const Recipe& recipe) : works_(works), dice_(recipe.seed), attached_(recipe.attached) {
    for (int index = 0; index < recipe.programs; ++index) programs_.push_back(draw_program(index, dice_));
    double total = 0;
    for (const Cell& cell : works.cells) demand_totals_.push_back(total += cell.demand);
  }

  void load(int chains) {
    for (int i = 0; i < chains; ++i) add(0);
  }

  // Adds, moves and retirements come equally often, at random times.
  void change(double seconds, double per_second) {
    if (per_second == 0) return;
    for (double clock_ms = 0; (clock_ms += dice_.exponential(1'000 / per_second)) < 1'000 * seconds;) {
      const double at_ms = (std::floor(clock_ms * 1'000) + 1) / 1'000;  // never 0, which is the initial load
      const std::size_t choice = live_.empty() ? 0 : dice_.below(3);
      if (choice == 0) add(at_ms);
      if (choice == 1) move(at_ms);
      if (choice == 2) retire(at_ms);
    }
  }

  // Four outages in a row, each over before the next begins. None takes more than a quarter of the edge nodes.
  void storm(double seconds) {
    std::vector<NodeIndex> edges;
    for (const Area& area : works_.areas) edges.insert(edges.end(), area.edges.begin(), area.edges.end());
    const std::size_t most = std::max<std::size_t>(edges.size() / 4, 1);
    const Area& middle = works_.areas[(works_.areas.size() - 1) / 2];
    const std::array<Event, 4> outages{
        {{.nodes = {edges.front()}},
         {.nodes = sample(edges, std::min<std::size_t>(most, 8)), .controllers = {"leader"}},
         {.nodes = {works_.areas[works_.areas.size() / 4].switches.front()}},
         {.nodes = sample(middle.edges, std::min(most, middle.edges.size()))}}};
    const auto time_ms = [seconds](int sixtieths) { return std::ceil(seconds * 1'000 * sixtieths / 60); };
    for (int i = 0; i < 4; ++i) {
      Event outage = outages.at(i);
      outage.at_ms = time_ms(5 + 13 * i);
      outage.op = Event::Op::fail;
      events_.push_back(outage);
      events_.push_back(
          {.at_ms = time_ms(12 + 13 * i), .op = Event::Op::restore, .nodes = outage.nodes, .controllers = {"all"}});
    }
    std::ranges::stable_sort(events_, {}, &Event::at_ms);
  }

  std::vector<Event> finish() { return std::move(events_); }

 private:
  void add(double at_ms) { put(at_ms, live_.emplace_back(fmt::format("chain-{}", ++added_))); }

  // A few chains are tuned again and again, so that requests for one id meet.
  void move(double at_ms) {
    const double fraction = dice_.fraction();
    put(at_ms, live_[static_cast<std::size_t>(fraction * fraction * static_cast<double>(live_.size()))]);
  }

  void retire(double at_ms) {
    std::swap(live_[dice_.below(live_.size())], live_.back());
    events_.push_back({.at_ms = at_ms, .op = Event::Op::retire, .id = live_.back()});
    if (const auto station = station_of_.extract(live_.back())) vacated_.push_back(station.mapped());
    live_.pop_back();
  }

  void put(double at_ms, const std::string& id) {
    std::shared_ptr<Spec> spec = works_.stations.empty() ? draw_in_a_cell() : draw_at_station(id);
    spec->id = id;
    spec->attached = attached_;
    if (Stage& stage = spec->stages.front(); attached_ && stage.program.empty()) stage.program = "model-of-" + id;
    events_.push_back({.at_ms = at_ms, .op = Event::Op::put, .chain = std::move(spec), .id = id});
  }

  // A chain keeps its station, and each put brings a model that takes a little more or less time. Stations get a
  // second chain only when all have one.
  std::shared_ptr<Spec> draw_at_station(const std::string& id) {
    if (!station_of_.contains(id)) {
      if (vacated_.empty()) vacated_.push_back(station_of_.size() % works_.stations.size());
      station_of_[id] = vacated_.back();
      vacated_.pop_back();
    }
    auto spec = std::make_shared<Spec>(works_.stations[station_of_[id]]);
    std::int32_t& wcet_us = spec->stages.front().wcet_us;
    wcet_us = wcet_us * (85 + dice_.below(26)) / 100;
    return spec;
  }

  std::shared_ptr<Spec> draw_in_a_cell() {
    const std::size_t from = dice_.weighted(demand_totals_);
    const std::size_t to = std::min(from + dice_.below(works_.reach + 1), works_.cells.size() - 1);
    const Kind& kind = draw_kind(dice_);
    auto spec = std::make_shared<Spec>();
    spec->source = dice_.any_of(works_.cells[from].cameras);
    spec->sink = dice_.any_of(works_.cells[to].plcs);
    spec->deadline_us = 1'000 * dice_.any_of(kind.deadlines_ms);
    spec->bytes = dice_.any_of(kind.frame_bytes);
    spec->period_us = works_.layout.timing.cycle_us;
    spec->priority = dice_.below(10);
    Stage& stage = spec->stages.emplace_back(Stage{.needs = {"gpu"}});
    stage.wcet_us = kind.least_wcet_us + 10 * dice_.below((kind.most_wcet_us - kind.least_wcet_us) / 10);
    stage.out_bytes = dice_.any_of(std::array{64, 128, 256});
    if (!programs_.empty()) {
      // The network keeps as much time beside a full batch as it had beside the job.
      spec->deadline_us -= stage.wcet_us;
      stage = dice_.any_of(programs_);
      spec->deadline_us += stage.batch_us.back();
    }
    return spec;
  }

  std::vector<NodeIndex> sample(std::vector<NodeIndex> nodes, std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) std::swap(nodes[i], nodes[i + dice_.below(nodes.size() - i)]);
    nodes.resize(count);
    std::ranges::sort(nodes);
    return nodes;
  }

  const Works& works_;
  Dice dice_;
  bool attached_;
  std::vector<double> demand_totals_;
  std::vector<Stage> programs_;
  std::vector<std::string> live_;
  std::map<std::string, std::size_t> station_of_;  // by live chain
  std::vector<std::size_t> vacated_;               // stations whose chains have been retired
  std::size_t added_ = 0;
  std::vector<Event> events_;
};

void check(const Recipe& recipe) {
  const Topology& topology = topology_named(recipe.topology);
  if (topology.with_stations != nullptr && recipe.edge_nodes > kMaxCampusNodes) {
    throw InputError(fmt::format("{} has at most {} edge nodes", topology.noun, kMaxCampusNodes), "edge_nodes");
  }
  if (topology.with_stations != nullptr && recipe.programs > 0) {
    throw InputError(fmt::format("{} has its own tasks, so it takes no number of programs", topology.noun), "programs");
  }
  if (recipe.edge_nodes < 1 || recipe.edge_nodes > kMaxEdgeNodes) {
    throw InputError(fmt::format("a generated plant has from 1 to {} edge nodes", kMaxEdgeNodes), "edge_nodes");
  }
  if (recipe.chains < 0 || !(recipe.seconds >= 0) || !(recipe.changes_per_second >= 0)) {
    throw InputError("the chains, the seconds and the changes a second cannot be negative");
  }
  if (!(recipe.chains + recipe.seconds * recipe.changes_per_second <= kMaxGeneratedEvents)) {
    throw InputError(fmt::format("the chains and the changes come to more than {} events", kMaxGeneratedEvents));
  }
  if (recipe.storm && recipe.seconds == 0) throw InputError("a storm needs more than 0 seconds", "seconds");
}

Works build(const Recipe& recipe) {
  const Topology& topology = topology_named(recipe.topology);
  if (recipe.topology == "tree") return build_tree(recipe.edge_nodes);
  if (topology.with_stations == nullptr) return build_row(recipe.edge_nodes, recipe.topology == "ring");
  // A few stations are spare, for the chains that are added later.
  const int stations = std::min(recipe.chains + recipe.chains / 50 + 1, 2 * topology.chains_for(recipe.edge_nodes));
  Dice dice(~recipe.seed);
  return topology.with_stations(recipe.edge_nodes, stations, dice);
}

// In a design without switches' memories, the jitter of a hop stands for a switch that is a process. Across passive
// switches it is the senders that stall.
void move_jitter_to_senders(Layout& layout) {
  constexpr double kStallUs = 500;
  const auto stall = static_cast<JitterIndex>(layout.profiles.size());
  layout.profiles.push_back({.name = "sender-stall", .table = {{kStallUs, 0}}});
  for (Node& node : layout.nodes) {
    if (node.kind != NodeKind::network_switch) node.stall = stall;
  }
  for (Link& link : layout.links) link.jitter = kNoJitter;
}

void make_switches_passive(Works& works) {
  constexpr SwitchMemory kUsual{.port_bytes = 512'000};
  Layout& layout = works.layout;
  if (works.memories.empty()) move_jitter_to_senders(layout);
  for (const Link& link : layout.links) {
    for (const NodeIndex end : {link.a, link.b}) {
      Node& node = layout.nodes[end];
      if (node.kind != NodeKind::network_switch) continue;
      const SwitchMemory memory = works.memories.empty() ? kUsual : works.memories.at(end);
      node.passive = true;
      node.port_buffer_bytes = memory.port_bytes;
      node.buffer_bytes = memory.shared_bytes > 0 ? memory.shared_bytes : node.buffer_bytes + memory.port_bytes;
    }
  }
}

// As an owner would: with a class for small messages, and with what `assign` proposes for all chains of the scenario.
Layout with_hosted_devices(Layout layout, const std::vector<Event>& scenario) {
  constexpr int kHosts = 3;
  layout.packets.small_dscp = 48;
  layout.packets.small_pcp = 6;
  return commissioning::assign(Plant(std::move(layout)), commissioning::chains_of(scenario), {.hosts = kHosts}).layout;
}

}  // namespace

const Topology& topology_named(const std::string& name) {
  static constexpr std::array kTopologies{Topology{"tree", "a tree", 400, 7.5},
                                          Topology{"ring", "a ring", 400, 7.5},
                                          Topology{"line", "a line", 400, 7.5},
                                          Topology{"campus", "a campus", 400, 15, build_campus},
                                          Topology{"halls", "a plant of halls", 112, 13, build_halls},
                                          Topology{"conveyors", "a plant of conveyors", 40, 35, build_conveyors}};
  const auto* found = std::ranges::find(kTopologies, name, &Topology::name);
  if (found != kTopologies.end()) return *found;
  throw InputError("the topology must be tree, ring, line, campus, halls or conveyors, not " + format::quote(name),
                   "topology");
}

Workload generate(const Recipe& recipe) {
  check(recipe);
  Works works = build(recipe);
  if (recipe.passive || recipe.hosted) make_switches_passive(works);
  Script script(works, recipe);
  script.load(recipe.chains);
  script.change(recipe.seconds, recipe.changes_per_second);
  if (recipe.storm) script.storm(recipe.seconds);
  std::vector<Event> scenario = script.finish();
  Layout layout = recipe.hosted ? with_hosted_devices(std::move(works.layout), scenario) : std::move(works.layout);
  return {std::make_shared<const Plant>(std::move(layout)), std::move(scenario)};
}

void save(const Workload& workload, const std::string& folder) {
  std::string text;
  format::write_layout(text, workload.plant->layout());
  format::save_text(folder + "/plant.json", text + '\n');
  text.clear();
  for (const Event& event : workload.scenario) {
    format::write_event(text, event, *workload.plant);
    text += '\n';
  }
  format::save_text(folder + "/scenario.jsonl", text);
}

}  // namespace hollowmere::workload
