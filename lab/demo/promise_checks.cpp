#include "demo/promise_checks.h"

#include <fmt/core.h>

#include "client/calls.h"
#include "demo/protection_trial.h"
#include "replay/checks.h"

namespace hollowmere::lab {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::number_of;

constexpr Micros kRecovery = 60 * kSecond;

PromiseCheck saved(const Recording& recording, const Agreement& agreement) {
  const std::vector<std::string> broken = broken_answers(recording, agreement.chains);
  const auto answered =
      std::ranges::count_if(recording.outcomes, [](const auto& outcome) { return outcome.revision != 0; });
  return {"Admitted is saved", answered > 0 && broken.empty(),
          fmt::format("{} changes were acknowledged; after the crashes the ledger contradicts {}", answered,
                      broken.size())};
}

PromiseCheck not_overbooked(const RevisionChecker::Findings& seen, const Agreement& agreement) {
  return {"No overbooking", seen.revisions > 0 && seen.overbooked == 0 && agreement.audit.faults.empty(),
          fmt::format("{} of {} revisions overbooked a slot; {} faults in the last ledger's {} grants", seen.overbooked,
                      seen.revisions, agreement.audit.faults.size(), agreement.audit.grants)};
}

PromiseCheck one_order(const RevisionChecker::Findings& seen, const Agreement& agreement) {
  return {"One order", seen.compared > 0 && seen.disorders == 0 && agreement.identical,
          fmt::format("{} disagreements between the controllers' event streams; their ledgers are {} at revision {}",
                      seen.disorders, agreement.identical ? "identical" : "DIFFERENT", agreement.revision)};
}

PromiseCheck on_time(const json::value& report) {
  const json::value& healthy = field_of(field_of(report, "delivery"), "healthy_paths");
  const double cycles = number_of(healthy, "cycles");
  return {"On time", cycles > 0 && client::flag_of(healthy, "keeps_99_9"),
          fmt::format("{:.4f}% of {} cycles on healthy paths",
                      100 * number_of(healthy, "on_time") / std::max(cycles, 1.0), integer_of(healthy, "cycles"))};
}

PromiseCheck two_seconds(const json::value& report) {
  std::int64_t displaced = 0, revoked = 0, unresolved = 0;
  double slowest_ms = 0;
  for (const json::value& fault : client::list_of(report, "faults")) {
    displaced += integer_of(fault, "displaced");
    revoked += integer_of(fault, "revoked");
    unresolved += integer_of(fault, "unresolved");
    slowest_ms = std::max({slowest_ms, number_of(fault, "slowest_ms"), number_of(field_of(fault, "outage_ms"), "max")});
  }
  const std::int64_t harmed =
      integer_of(field_of(field_of(report, "delivery"), "healthy_paths"), "chains_that_lost_cycles") +
      integer_of(field_of(report, "false_alarms"), "chains_revoked");
  return {"Two seconds", displaced > 0 && unresolved == 0 && slowest_ms <= 2000 && harmed == 0,
          fmt::format(
              "{} chains displaced, {} revoked, {} left waiting, the slowest in {:.0f} ms; {} healthy chains harmed",
              displaced, revoked, unresolved, slowest_ms, harmed)};
}

// Asks for a chain that fits, under three kinds of doubt.
class DoubtTrial {
 public:
  DoubtTrial(const cluster::Manifest& manifest, const PlantPtr& plant, const Spec& model)
      : manifest_(manifest), plant_(plant), injector_(manifest, plant), client_(manifest.client_settings()) {
    // Tiny and patient, so that it fits anywhere; held to the node whose clock will be wrong.
    const auto& nodes = plant->nodes();
    node_ = nodes.rend() - std::ranges::find(nodes.rbegin(), nodes.rend(), NodeKind::edge, &Node::kind) - 1;
    spec_ = {"in-doubt", model.source, model.sink, 500'000, 64, model.period_us};
    spec_.stages = {{.wcet_us = 1, .out_bytes = 64, .on = {node_}}};
  }

  PromiseCheck run() {
    const int capacity = without_capacity();
    const int clock = with_a_wrong_clock();
    const int quorum = without_quorum();
    const int control = ask(client_, spec_);
    client_.call({"DELETE", client::chain_path(spec_.id)});
    const auto shown = [](int status) { return status == 200 ? "GRANTED" : status == 409 ? "refused" : "not decided"; };
    return {"In doubt, never grant", capacity == 409 && clock == 409 && quorum != 200 && control == 200,
            fmt::format("too large: {}; on a wrong clock: {}; with no quorum: {}; with no doubt left: {}",
                        shown(capacity), shown(clock), shown(quorum), control == 200 ? "granted" : shown(control))};
  }

 private:
  int ask(client::Client& client, const Spec& spec) const {
    return client.call(client::request_for({.chain = std::make_shared<const Spec>(spec), .id = spec.id}, *plant_))
        .status;
  }

  int without_capacity() {
    Spec huge = spec_;
    huge.bytes = 100'000'000;
    return ask(client_, huge);
  }

  int with_a_wrong_clock() {
    injector_.apply({.op = Event::Op::skew, .offset_us = plant_->timing().clock_error_us + 2, .nodes = {node_}});
    client_.loop().run_for(kSecond);
    const int status = ask(client_, spec_);
    injector_.apply({.op = Event::Op::restore, .nodes = {node_}});
    return status;
  }

  int without_quorum() {
    const std::vector<std::size_t> paused =
        injector_.apply({.op = Event::Op::fail, .controllers = {"follower", "follower"}}).controllers;
    const auto has_stopped = [&](std::size_t index) { return cluster::is_paused(manifest_.controllers[index]); };
    for (const Micros end = monotonic_now() + kRecovery;
         !std::ranges::all_of(paused, has_stopped) && monotonic_now() < end;)
      client_.loop().run_for(kMillisecond);
    std::size_t leader = 0;
    while (std::ranges::count(paused, leader) > 0) ++leader;
    client::Settings settings = manifest_.client_settings().only(leader);
    settings.patience_us = kSecond;
    client::Client lonely(settings);
    const int status = ask(lonely, spec_);
    injector_.apply({.op = Event::Op::restore, .controllers = {"all"}});
    cluster::await_ready(manifest_, kRecovery);
    // A node that has failed twice in a short while is held back for a time.
    for (const Micros end = monotonic_now() + kRecovery;
         !client::list_of(client::get(client_, "/v1/cluster"), "parts").empty() && monotonic_now() < end;) {
      client_.loop().run_for(50 * kMillisecond);
    }
    return status;
  }

  cluster::Manifest manifest_;
  PlantPtr plant_;
  FaultInjector injector_;
  client::Client client_;
  NodeIndex node_ = 0;
  Spec spec_;
};

}  // namespace

DemoResult check_promises(const TemporaryCluster& cluster, const workload::Workload& workload,
                          const cluster::Progress& progress, Record* record) {
  const client::Settings settings = cluster.manifest().client_settings();
  RevisionChecker checker(workload.plant);
  const Recording recording = replay(
      settings, cluster.manifest(), workload.plant, workload.scenario, progress,
      [&](const json::value& status, std::string_view line) { checker.see(status, line); }, {}, record);
  const json::value figures = report(recording);
  progress("Checking the controllers' ledgers");
  cluster::await_ready(cluster.manifest(), kRecovery);
  const Agreement agreement = compare_ledgers(settings, *workload.plant);
  progress("Stopping all controllers, and crashing a node under protected chains");
  const PromiseCheck protection = try_protection(cluster, workload.plant);
  progress("Asking for a chain that is too large, on a node with a wrong clock, and with no quorum");
  const PromiseCheck doubt = DoubtTrial(cluster.manifest(), workload.plant, *workload.scenario.front().chain).run();
  return {figures.as_object(),
          {saved(recording, agreement), not_overbooked(checker.findings(), agreement),
           one_order(checker.findings(), agreement), doubt, on_time(figures), two_seconds(figures), protection}};
}

}  // namespace hollowmere::lab
