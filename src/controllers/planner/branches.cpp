#include "planner/branches.h"

#include <algorithm>
#include <ranges>

#include "analysis/proof.h"
#include "model/frames.h"
#include "model/state.h"

namespace hollowmere::planner {
namespace {

// Between two edge nodes of one switch.
constexpr float kLinksBetweenJobs = 2;
// A node in the next area adds four.
constexpr float kLinksOutOfTheWay = 4.5F;
// Beyond the estimate, for the slots that other chains hold.
constexpr Slots kLeeway = 2;

// A message on its way to a stage or a sink. Times are estimates, in slots from the release.
struct Edge {
  Message message = Message::none;
  std::optional<std::size_t> stage;
  Sink sink;
  Slots sending = 0;  // the part of `time` in which it takes a link's whole capacity
  Slots time = 0;
  Slots arrival = 0;  // at the earliest
  Slots due = 0;
  bool is_open = true;
  std::size_t branch = 0;  // counted from 1; the draft's hops are branch 0

  [[nodiscard]] Slots slack() const { return due - arrival; }
};

class Decomposition {
 public:
  Decomposition(Topology& topology, const Spec& spec, const Remnant& remnant, const GraphDraft& draft)
      : topology_(topology), plant_(topology.plant()), spec_(spec), is_placed_(spec.stages.size()) {
    for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
      if (!remnant.has(made_by(stage))) continue;
      const std::optional<HopIndex> job = draft.job_of(stage);
      is_placed_[stage] = job.has_value();
      for (const Message input : inputs_of(spec, stage)) {
        if (remnant.has({stage, input}))
          edges_.push_back({.message = input, .stage = stage, .is_open = !job || !draft.has_input(*job, input)});
      }
    }
    for (const Sink& sink : remnant.sinks)
      edges_.push_back({.message = sink.from, .sink = sink, .is_open = !draft.bringing(sink.from, sink.node)});
    const Message first_source = *std::ranges::find_if(remnant.messages, is_from_source);
    for (Edge& edge : edges_) estimate(edge, source_of(first_source), remnant.sinks.front().node);
  }

  Branches run(std::optional<NodeIndex> urgent, bool leads_with_state) {
    spread_times(urgent);
    Branches branches;
    const auto is_return = [&](const Edge& edge) { return is_state_return(spec_, edge.message); };
    if (Edge* first = leads_with_state ? tightest_of(is_return) : nullptr) {
      Branch& branch = branches.all.emplace_back(branch_through(*first, 1));
      if (!branch.jobs.empty()) branch.jobs.front().wait = 0;
    }
    while (Edge* tightest = tightest_of([](const Edge& /*any*/) { return true; }))
      branches.all.push_back(branch_through(*tightest, branches.all.size() + 1));
    branches.shares = count_shares();
    return branches;
  }

 private:
  // Stages mostly run near the ends of their chain, so an end that is far from the others adds that distance.
  void estimate(Edge& edge, NodeIndex first_source, NodeIndex first_sink) const {
    const bool leaves_source = is_from_source(edge.message);
    const NodeIndex sender = leaves_source ? source_of(edge.message) : first_source;
    std::int32_t capacity = 1;
    for (const Plant::Port& port : plant_.ports(sender)) capacity = std::max(capacity, plant_.capacity(port.out));
    const auto hops = static_cast<Slots>(kLinksBetweenJobs * topology_.link_distance());
    edge.sending = ceil_div(wire_bytes(spec_, bytes_of(spec_, edge.message)), capacity);
    edge.time = hops;
    if (!edge.stage || leaves_source)
      edge.time = std::max(hops, distance_between(topology_, sender, edge.stage ? first_sink : edge.sink.node));
    edge.time += edge.sending * static_cast<Slots>(static_cast<float>(edge.time) / topology_.link_distance());
  }

  [[nodiscard]] Slots length_of(std::size_t stage) const {
    return ceil_div(spec_.stages[stage].wcet_us, plant_.timing().slot_us);
  }

  // The edges are in the order of their takers, and a stage takes only from earlier ones.
  void spread_times(std::optional<NodeIndex> urgent) {
    std::vector<Slots> done(spec_.stages.size(), 0);
    for (Edge& edge : edges_) {
      const Slots delay = ceil_div(delay_of(spec_, edge.message), plant_.timing().slot_us);
      edge.arrival = (is_from_source(edge.message) ? delay : done[stage_of(edge.message)]) + edge.time;
      if (edge.stage) done[*edge.stage] = std::max(done[*edge.stage], edge.arrival + length_of(*edge.stage));
    }
    std::vector<Slots> due(spec_.stages.size(), kForever);
    for (Edge& edge : std::views::reverse(edges_)) {
      edge.due = edge.stage                 ? due[*edge.stage] - length_of(*edge.stage)
                 : edge.sink.node == urgent ? -kForever
                                            : edge.sink.deadline_us / plant_.timing().slot_us;
      if (is_from_source(edge.message)) continue;
      Slots& own = due[stage_of(edge.message)];
      own = std::min(own, edge.due - edge.time);
    }
  }

  template <class Test>
  Edge* tightest_of(Test test) {
    Edge* tightest = nullptr;
    for (Edge& edge : edges_) {
      if (edge.is_open && test(edge) && (tightest == nullptr || edge.slack() < tightest->slack())) tightest = &edge;
    }
    return tightest;
  }

  // A stage without a place has all its edges open, so the branch always finds a way on.
  Branch branch_through(Edge& tightest, std::size_t number) {
    Edge* edge = &tightest;
    while (!is_from_source(edge->message) && !is_placed_[stage_of(edge->message)])
      edge = tightest_of([stage = stage_of(edge->message)](const Edge& one) { return one.stage == stage; });
    Branch branch{.from = edge->message};
    for (;;) {
      edge->is_open = false;
      edge->branch = number;
      if (!edge->stage || is_placed_[*edge->stage]) break;
      const std::size_t stage = *edge->stage;
      is_placed_[stage] = true;
      branch.jobs.push_back({stage, wait_beside(*edge, stage)});
      edge = tightest_of([&](const Edge& one) { return one.message == made_by(stage); });
    }
    branch.join = edge->stage;
    branch.sink = edge->sink;
    return branch;
  }

  // The other inputs queue on the node's link. One that a stage makes may come from another node, where it has had to
  // wait for a gap or a batch.
  [[nodiscard]] Slots wait_beside(const Edge& own, std::size_t stage) const {
    const Slots period = spec_.period_us / plant_.timing().slot_us;
    Slots queue = 0;
    Slots latest = 0;
    for (const Edge& other : edges_) {
      if (other.stage != stage || &other == &own) continue;
      queue += other.sending;
      const Slots detour =
          is_from_source(other.message)
              ? 0
              : other.time + std::min(period, std::max<Slots>(own.slack(), 0) / 2 + length_of(stage_of(other.message)));
      latest = std::max(latest, std::max<Slots>(other.arrival - own.arrival, 0) + detour + kLeeway);
    }
    return queue + latest;
  }

  [[nodiscard]] std::size_t count_shares() const {
    struct Count {
      std::size_t paths = 1;
      std::size_t branches = 1;
    };
    std::vector<Count> counts(edges_.size());
    std::size_t most = 1;
    for (std::size_t index = 0; index < edges_.size(); ++index) {
      const Edge& edge = edges_[index];
      Count& count = counts[index];
      if (!is_from_source(edge.message)) count = {0, 0};
      for (std::size_t input = 0; input < index && !is_from_source(edge.message); ++input) {
        if (edges_[input].stage != stage_of(edge.message)) continue;
        count.paths += counts[input].paths;
        count.branches += counts[input].branches + (edges_[input].branch == edge.branch ? 0 : counts[input].paths);
      }
      if (!edge.stage) most = std::max(most, count.branches);
    }
    return most;
  }

  Topology& topology_;
  const Plant& plant_;
  const Spec& spec_;
  std::vector<Edge> edges_;
  std::vector<bool> is_placed_;  // by stage
};

}  // namespace

Branches branches_of(Topology& topology, const Spec& spec, const Remnant& remnant, const GraphDraft& draft,
                     std::optional<NodeIndex> urgent, bool leads_with_state) {
  return Decomposition(topology, spec, remnant, draft).run(urgent, leads_with_state);
}

std::vector<NodeIndex> better_hosts(Topology& topology, const Spec& spec, const Remnant& remnant, std::size_t join,
                                    NodeIndex tried) {
  const Plant& plant = topology.plant();
  const Stage& stage = spec.stages[join];
  std::vector<NodeIndex> hosts{tried};
  for (std::uint32_t district = 0; district < topology.district_count(); ++district) {
    if (!analysis::has_labels(plant.nodes()[topology.sample_of(district)], stage)) continue;
    std::ranges::copy_if(topology.members_of(district), std::back_inserter(hosts),
                         [&](NodeIndex node) { return analysis::allows(plant, stage, node); });
  }
  // By host: the way from the farthest source, and how late the worst sink would be if that took no time.
  std::vector<Slots> before(hosts.size(), 0);
  std::vector<Slots> late(hosts.size(), -kForever);
  const auto raise = [&](std::vector<Slots>& worst, NodeIndex end, Slots allowed) {
    for (std::size_t host = 0; host < hosts.size(); ++host)
      worst[host] = std::max(worst[host], distance_between(topology, hosts[host], end) - allowed);
  };
  for (const Source& source : sources_of(spec)) {
    if (remnant.has(sent_by(source.node)) && leads_to(spec, sent_by(source.node), made_by(join)))
      raise(before, source.node, 0);
  }
  for (const Sink& sink : remnant.sinks) {
    if (leads_to(spec, made_by(join), sink.from)) raise(late, sink.node, sink.deadline_us / plant.timing().slot_us);
  }
  std::ranges::transform(before, late, late.begin(), std::plus());
  const Slots least = std::ranges::min(late);
  std::vector<NodeIndex> better;
  if (static_cast<float>(late.front() - least) < kLinksOutOfTheWay * topology.link_distance()) return better;
  for (std::size_t host = 0; host < hosts.size(); ++host) {
    if (late[host] <= least + (late.front() - least) / 4) better.push_back(hosts[host]);
  }
  return better;
}

Slots distance_between(Topology& topology, NodeIndex from, NodeIndex to) {
  const Topology::Distances distances = topology.distances_to(to);
  if (topology.is_switch(from)) return distances[topology.switch_number(from)];
  Slots least = Topology::kNoWay;
  for (const Topology::Arc& arc : topology.exits(from).switches)
    least = std::min<Slots>(least, distances[arc.to_number]);
  // Without a switch, there can only be a cable between the two.
  return (least == Topology::kNoWay ? 0 : least) + static_cast<Slots>(topology.link_distance());
}

}  // namespace hollowmere::planner
