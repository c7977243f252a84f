#include "base/machine.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/calls.h"
#include "client/interrupt.h"
#include "commands/figures.h"
#include "demo/promise_checks.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;

constexpr std::uint8_t kLeastProtected = 8;  // of the priorities

// A record's reader tells one put of a chain from another by this label.
void number_the_puts(std::vector<Event>& scenario) {
  for (std::size_t i = 0; i < scenario.size(); ++i) {
    if (!scenario[i].chain) continue;
    Spec spec = *scenario[i].chain;
    spec.labels = {{"serial", std::to_string(i)}};
    scenario[i].chain = std::make_shared<const Spec>(std::move(spec));
  }
}

// A storm of silent failures, but for the one with the leader, which is a real crash.
workload::Workload workload_of(const Arguments& arguments) {
  const workload::Recipe steelworks;
  workload::Recipe recipe{.seconds = arguments.number("--seconds", 15, 3600), .storm = true};
  recipe.seed = arguments.integer("--seed", 0, INT64_MAX);
  recipe.edge_nodes = static_cast<int>(arguments.integer("--edge-nodes", 8, workload::kMaxEdgeNodes));
  recipe.chains = recipe.edge_nodes * steelworks.chains / steelworks.edge_nodes;
  // A small plant must not be changed out of all recognition.
  recipe.changes_per_second = std::min(recipe.changes_per_second, recipe.chains / recipe.seconds);
  workload::Workload workload = workload::generate(recipe);
  for (Event& event : workload.scenario) {
    event.kill = event.op == Event::Op::fail && !event.controllers.empty();
    if (event.op != Event::Op::put || event.chain->priority < kLeastProtected) continue;
    Spec spec = *event.chain;
    spec.protection = spec.priority > kLeastProtected ? Protection::full : Protection::edge;
    event.chain = std::make_shared<const Spec>(std::move(spec));
  }
  if (arguments.has("--record")) number_the_puts(workload.scenario);
  return workload;
}

void print_demo(const lab::DemoResult& outcome) {
  print_line("");
  print_report(outcome.report);
  print_line("");
  Table table({"PROMISE", "VERDICT", "EVIDENCE"});
  for (std::size_t i = 0; i < outcome.checks.size(); ++i) {
    const lab::PromiseCheck& check = outcome.checks[i];
    table.add({fmt::format("{}. {}", i + 1, check.promise), check.kept ? "kept" : "BROKEN", check.evidence});
  }
  table.print();
}

json::object demo_json(const lab::DemoResult& outcome) {
  json::array promises;
  for (const auto& [promise, kept, evidence] : outcome.checks) {
    promises.emplace_back(json::object{{"promise", promise}, {"kept", kept}, {"evidence", evidence}});
  }
  return {{"promises", promises}, {"report", outcome.report}};
}

int demo(const Arguments& arguments) {
  client::catch_interrupts();
  const workload::Workload workload = workload_of(arguments);
  std::optional<lab::Record> record;
  if (arguments.has("--record")) record.emplace(arguments.text("--record"));
  cluster::UpOptions options;
  if (arguments.has("--agents")) options.agents = arguments.integer("--agents", 1, 100'000);
  options.traffic = arguments.number("--traffic", 0.001, 1);
  remark(fmt::format("Starting a steelworks of {} edge nodes and {} links on {}", arguments.text("--edge-nodes"),
                     workload.plant->links().size(), counted(usable_cores(), "core")));
  lab::TemporaryCluster temporary(*workload.plant, options, remark);
  const cluster::Manifest manifest = temporary.manifest();
  // At a follower, since the leader is about to be killed.
  client::Client client(manifest.client_settings());
  const std::string page =
      manifest.live_page(client::integer_of(client::get(client, "/v1/cluster"), "leader") == 0 ? 1 : 0);
  remark(fmt::format("3 controllers and {} are up. Watch it live: {}", counted(manifest.agents.size(), "agent process"),
                     page));
  const lab::DemoResult outcome = lab::check_promises(temporary, workload, remark, record ? &*record : nullptr);
  const bool kept = std::ranges::all_of(outcome.checks, &lab::PromiseCheck::kept);

  json::object result = demo_json(outcome);
  result["ok"] = kept;
  if (arguments.has("--keep")) result["dir"] = manifest.dir.string();
  arguments.json() ? print_json(result) : print_demo(outcome);
  if (arguments.has("--keep")) {
    temporary.keep();
    remark("");
    remark("The cluster stays up. Live page: " + page);
    remark("  Use it:  export HOLLOWMERE_DIR=" + manifest.dir.string() + "; hollowmere status");
    remark("  Stop it: hollowmere down --dir " + manifest.dir.string());
  }
  return kept ? kOk : kFaultOrChanges;
}

const Registration kDemo({
    "On this machine",
    "demo",
    "Run the steelworks through a changeover with crashes, and judge each promise",
    {{"--keep", "Leave the cluster up afterwards", Option::flag},
     {"--record", "A file for the changeover's calls and events, which an outside checker can judge"},
     {"--edge-nodes", "The size of the plant, which carries 7.5 chains for each", Option::optional, "400"},
     {"--seconds", "How long the changeover lasts", Option::optional, "30"},
     {"--agents", "Agent processes [default: as for `up`]"},
     {"--traffic", "The share of chains that carry simulated frames", Option::optional, "1"},
     {"--seed", "Picks the chains, the changes and the faults", Option::optional, "1"}},
    demo,
});

}  // namespace
}  // namespace hollowmere::cli
