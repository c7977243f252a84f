// Measures which requests wait while displaced chains have no place: with the ledger's gate, which holds back those
// that compete for room, and with a gate that holds back all. journal/final-solve.md has the figures.
//
// It fills the generated steelworks, and silences one part at a time. After the repairs that the free room allows, each
// tenth untouched chain stands for a request that would take over its room.
//
//   admission_gate CHAINS [DELAY_US]     DELAY_US is added to each link that leaves an area

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "repair/connectivity.h"
#include "repair/rehearsal.h"
#include "workload/generate.h"
#include "workload/plan_put.h"

namespace hollowmere {
namespace {

constexpr std::size_t kAlarms = 12;  // of each kind

struct Tally {
  double requests = 0;
  double held_by_ledger = 0;
  double held_by_global_gate = 0;
};
using Tallies = std::array<Tally, 2>;  // in the alarm's own area, and in the others

bool is_any_placeless(ledger::Ledger& ledger) {
  const repair::Connectivity connectivity(ledger.view());
  return std::ranges::any_of(ledger.tables().sorted_chains(), [&](const ChainPtr& chain) {
    return chain->state == State::displaced && !connectivity.why_cut_off(*chain->spec);
  });
}

void count_waits(ledger::Ledger& ledger, std::uint32_t zone, Tallies& tallies) {
  const bool is_shut = is_any_placeless(ledger);
  const std::vector<ChainPtr> chains = ledger.tables().sorted_chains();
  for (std::size_t index = 0; index < chains.size(); index += 10) {
    const Chain& chain = *chains[index];
    if (chain.state != State::running || chain.grants.front().repairs) continue;
    const ledger::Put put{.spec = chain.spec, .grants = {chain.grants.front().grant}};
    Tally& tally = tallies[ledger.plant().zone_of(chain.spec->source) == zone ? 0 : 1];
    ++tally.requests;
    tally.held_by_ledger += ledger.must_wait({.steps = {put}, .plant_version = 1}) ? 1 : 0;
    tally.held_by_global_gate += is_shut ? 1 : 0;
  }
}

void measure(const ledger::Tables& full, const char* name, const std::vector<NodeIndex>& nodes) {
  std::array<Tallies, 2> by_verdict{};
  for (std::size_t alarm = 0; alarm < kAlarms; ++alarm) {
    const NodeIndex node = nodes.at(alarm * nodes.size() / kAlarms);
    job_pool::Progress progress;
    repair::Rehearsal rehearsal(repair::scratch_copy(full, true), progress);
    for (const Condition condition : {Condition::suspect, Condition::down}) {
      ledger::SetHealth verdict;
      for (const PartIndex part : repair::silenced_by(*full.plant, {node_part(node)}))
        verdict.verdicts.push_back({part, condition, full.time_us});
      rehearsal.apply({verdict});
      ledger::Ledger after(repair::scratch_copy(rehearsal.ledger().tables(), true));
      count_waits(after, full.plant->zone_of(node), by_verdict[condition == Condition::down ? 1 : 0]);
    }
  }
  for (std::size_t step = 0; step < by_verdict.size(); ++step) {
    const auto& [own, other] = by_verdict[step];
    fmt::print("{:<16} {:<8} {:>8.0f}% {:>11.0f}% {:>11.0f}%\n", name, step == 0 ? "suspect" : "down",
               100 * own.held_by_ledger / own.requests, 100 * other.held_by_ledger / other.requests,
               100 * other.held_by_global_gate / other.requests);
  }
}

void run(int chains, std::int32_t delay_us) {
  const workload::Workload works = workload::generate({.chains = chains, .seconds = 0});
  Layout layout = works.plant->layout();
  for (Link& link : layout.links)
    link.delay_us += works.plant->zone_of(link.a) != works.plant->zone_of(link.b) ? delay_us : 0;
  const auto plant = std::make_shared<const Plant>(std::move(layout));
  job_pool::Progress progress;
  repair::Rehearsal filled(ledger::genesis(plant, 1, true), progress);
  for (const Event& event : works.scenario)
    filled.apply({lab::plan_put(filled.ledger(), filled.planner(), event.chain)});

  std::array<std::vector<NodeIndex>, 3> nodes;
  for (NodeIndex node = 0; node < plant->nodes().size(); ++node) {
    const auto has = [&](NodeKind kind) {
      return std::ranges::any_of(plant->ports(node), [&](auto port) { return plant->nodes()[port.to].kind == kind; });
    };
    if (plant->nodes()[node].kind == NodeKind::edge) nodes[0].push_back(node);
    if (has(NodeKind::device)) nodes[1].push_back(node);
    if (has(NodeKind::edge)) nodes[2].push_back(node);
  }
  const ledger::Tables& full = filled.ledger().tables();
  fmt::print("{} chains. Requests that wait: own area  other areas  global gate\n", full.sorted_chains().size());
  measure(full, "edge node", nodes[0]);
  measure(full, "devices' switch", nodes[1]);
  measure(full, "servers' switch", nodes[2]);
}

}  // namespace
}  // namespace hollowmere

int main(int count, char** arguments) {
  if (count < 2) {
    fmt::print(stderr, "usage: admission_gate CHAINS [DELAY_US]\n");
    return 2;
  }
  hollowmere::run(std::stoi(arguments[1]), count > 2 ? std::stoi(arguments[2]) : 0);
}
