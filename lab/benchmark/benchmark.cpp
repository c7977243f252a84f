#include "benchmark/benchmark.h"

#include <fmt/core.h>

#include "base/machine.h"
#include "benchmark/closed_loop.h"
#include "client/calls.h"
#include "replay/checks.h"
#include "replay/temporary_cluster.h"

namespace hollowmere::lab {
namespace {

namespace json = boost::json;
using client::field_of;
using workload::Workload;

constexpr int kSteelworks = 400;
// A retired grant holds its budget until its last frame is due. On the steelworks those alone would fill the plant at
// tens of thousands of changes a second, and the figure would be one of refusals.
constexpr int kSaturatedWorks = 4'000;
constexpr double kThinTraffic = 0.01;
constexpr double kChainsPerNode = 7.5;  // about two thirds of the compute
constexpr double kStormSeconds = 20;

Workload choose(const Benchmark& benchmark, workload::Recipe recipe, double chains_per_node) {
  if (benchmark.given) return *benchmark.given;
  recipe.seed = benchmark.seed;
  recipe.chains = static_cast<int>(recipe.edge_nodes * chains_per_node);
  return workload::generate(recipe);
}

Workload only_the_load(Workload workload) {
  const auto timed = [](const Event& event) { return event.at_ms > 0 || !is_request(event); };
  workload.scenario.erase(std::ranges::find_if(workload.scenario, timed), workload.scenario.end());
  return workload;
}

// One cluster, which has played a scenario.
class Run {
 public:
  Run(const Benchmark& benchmark, Workload workload, cluster::UpOptions options)
      : workload_(std::move(workload)),
        cluster_(*workload_.plant, std::move(options), benchmark.progress),
        manifest_(cluster_.manifest()),
        recording_(
            replay(manifest_.client_settings(), manifest_, workload_.plant, workload_.scenario, [](const auto&) {})),
        report_(report(recording_)) {
    result_ = {{"edge_nodes", std::ranges::count(workload_.plant->nodes(), NodeKind::edge, &Node::kind)},
               {"controllers", manifest_.controllers.size()},
               {"agents", manifest_.agents.size()},
               {"traffic", manifest_.traffic},
               {"load", field_of(report_, "load")}};
  }

  json::object& result() { return result_; }
  [[nodiscard]] const json::value& figures() const { return report_; }

  void check_scenario() {
    const Agreement agreement = check_ledgers();
    result_["held"] = agreement.audit.chains;
    result_["compute_booked"] = agreement.audit.compute_booked;
    checks_["all_answered"] = std::ranges::none_of(recording_.outcomes, &Recording::Outcome::unknown);
    checks_["answers_honoured"] = broken_answers(recording_, agreement.chains).empty();
    checks_["all_running"] = recording_.last.unsettled == 0;
    if (manifest_.traffic == 0) return;
    const json::value& healthy = field_of(field_of(report_, "delivery"), "healthy_paths");
    checks_["on_time"] = client::flag_of(healthy, "keeps_99_9") && client::integer_of(healthy, "cycles") > 0;
  }

  void check(const char* name, bool passed) { checks_[name] = passed; }

  json::object run_closed_loop(ClosedLoop load) {
    if (held_.empty()) {
      const Agreement agreement = check_ledgers();
      result_["compute_booked"] = agreement.audit.compute_booked;
      for (const ChainPtr& chain : agreement.chains) {
        if (!chain->over()) held_.push_back(chain->spec);
      }
    }
    load.prefix = fmt::format("bench{}", ++runs_);
    json::object figures = lab::run_closed_loop(manifest_.client_settings(), *workload_.plant, held_, load);
    unanswered_ += client::integer_of(figures, "unknown");
    return figures;
  }

  void check_closed_loop() {
    const Agreement agreement = check_ledgers();
    absl::flat_hash_map<std::string_view, const Spec*> listed;
    for (const ChainPtr& chain : agreement.chains) {
      if (!chain->over()) listed[chain->id()] = chain->spec.get();
    }
    const auto is_listed = [&](const SpecPtr& spec) { return listed.contains(spec->id) && *listed[spec->id] == *spec; };
    result_["held"] = listed.size();
    checks_["all_answered"] = unanswered_ == 0;
    checks_["answers_honoured"] = listed.size() == held_.size() && std::ranges::all_of(held_, is_listed);
  }

  json::object finish() {
    result_["checks"] = checks_;
    return result_;
  }

 private:
  // A controller that the scenario has left down has nothing to compare.
  Agreement check_ledgers() {
    FaultInjector(cluster_.manifest(), workload_.plant).apply({.op = Event::Op::restore, .controllers = {"all"}});
    Agreement agreement = compare_ledgers(manifest_.client_settings(), *workload_.plant);
    checks_["ledger_verified"] = agreement.audit.faults.empty();
    checks_["replicas_identical"] = agreement.identical;
    return agreement;
  }

  Workload workload_;
  TemporaryCluster cluster_;
  cluster::Manifest manifest_;
  Recording recording_;
  json::value report_;
  json::object result_;
  json::object checks_;
  std::vector<SpecPtr> held_;
  int runs_ = 0;
  std::int64_t unanswered_ = 0;
};

// For the parts that measure the controllers, and not the plant.
cluster::UpOptions with_few_agents(cluster::UpOptions options) {
  options.agents = options.agents.value_or(usable_cores());
  return options;
}

}  // namespace

json::array Benchmark::held() const {
  constexpr double kTooMany = 15;
  const int size = edge_nodes.value_or(kSteelworks);
  json::array plants;
  for (const char* topology : {"tree", "ring", "line"}) {
    const int nodes = plants.empty() ? size : std::max(size / 4, 1);
    const std::string name = given ? "given" : topology;
    progress(fmt::format("Filling the {} plant", name));
    Run run(*this, only_the_load(choose(*this, {.topology = topology, .edge_nodes = nodes, .seconds = 0}, kTooMany)),
            with_few_agents(up));
    run.result()["plant"] = name;
    run.check_scenario();
    plants.emplace_back(run.finish());
    if (given) break;
  }
  return plants;
}

json::array Benchmark::outage() const {
  const workload::Recipe storm{.edge_nodes = edge_nodes.value_or(kSteelworks), .seconds = kStormSeconds, .storm = true};
  progress("Playing a storm");
  Run run(*this, choose(*this, storm, kChainsPerNode), up);
  for (const char* field : {"changes", "waits_ms", "faults", "false_alarms", "delivery"}) {
    run.result()[field] = field_of(run.figures(), field);
  }
  run.check_scenario();
  run.check("within_two_seconds", std::ranges::all_of(client::list_of(run.figures(), "faults"), [](const auto& fault) {
              return client::integer_of(fault, "unresolved") == 0 && client::number_of(fault, "slowest_ms") <= 2000;
            }));
  return json::array(1, run.finish());
}

json::array Benchmark::waits() const {
  const workload::Recipe recipe{.edge_nodes = edge_nodes.value_or(kSteelworks), .seconds = 0};
  progress("Timing one client");
  Run run(*this, only_the_load(choose(*this, recipe, kChainsPerNode)), up);
  json::object admitted = run.run_closed_loop({.duration_us = duration_us, .seed = seed});
  json::object running = run.run_closed_loop({.duration_us = duration_us, .wait_running = true, .seed = seed});
  run.result()["until_admitted"] = std::move(admitted);
  run.result()["until_running"] = std::move(running);
  run.check_closed_loop();
  return json::array(1, run.finish());
}

json::array Benchmark::rate() const {
  const workload::Recipe recipe{.edge_nodes = edge_nodes.value_or(kSaturatedWorks), .seconds = 0};
  cluster::UpOptions options = with_few_agents(up);
  options.traffic = options.traffic.value_or(kThinTraffic);
  progress("Saturating the controllers");
  Run run(*this, only_the_load(choose(*this, recipe, kChainsPerNode)), options);
  const std::size_t threads = std::clamp<std::size_t>(usable_cores() / 4, 1, 8);
  json::object saturation =
      run.run_closed_loop({.clients = clients, .threads = threads, .duration_us = duration_us, .seed = seed});
  run.result()["saturation"] = std::move(saturation);
  run.check_closed_loop();
  return json::array(1, run.finish());
}

}  // namespace hollowmere::lab
