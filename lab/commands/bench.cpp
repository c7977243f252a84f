#include <array>

#include "base/error.h"
#include "base/machine.h"
#include "benchmark/benchmark.h"
#include "cli/terminal.h"
#include "cli/up.h"
#include "client/calls.h"
#include "client/interrupt.h"
#include "commands/figures.h"
#include "format/read.h"
#include "format/text.h"
#include "net/loop.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::number_of;
using client::text_of;

// Each prints a run for a person, and adds its headline figures to `figures`.
using Show = void (*)(const json::value& run, json::object& figures, bool print);

void show_held(const json::value& run, json::object& figures, bool print) {
  figures["held_" + text_of(run, "plant")] = field_of(run, "held");
  if (!print) return;
  say("{} chains held on the {} plant, with {:.1f}% of its compute booked: {}", text_of(run, "held"),
      text_of(run, "plant"), 100 * number_of(run, "compute_booked"), requests_text(field_of(run, "load")));
}

void show_outage(const json::value& run, json::object& figures, bool print) {
  int number = 0;
  std::int64_t revoked = 0;
  for (const json::value& fault : client::list_of(run, "faults")) {
    figures[fmt::format("outage_{}_p99_ms", ++number)] = field_of(field_of(fault, "outage_ms"), "p99");
    revoked += client::integer_of(fault, "revoked");
  }
  figures["outage_revoked"] = revoked;
  if (!print) return;
  print_faults(run);
  say("Changes meanwhile: {}", requests_text(field_of(run, "changes")));
  Table table({"WAIT ms", "COUNT", "p50", "p99", "MAX"});
  for (const char* until : {"admitted", "running"}) {
    table.add(summary_row(fmt::format("until {}", until), field_of(field_of(run, "waits_ms"), until)));
  }
  table.print();
}

void show_waits(const json::value& run, json::object& figures, bool print) {
  Table table({"WAIT ms", "COUNT", "p50", "p99", "MAX", "REQUESTS"});
  for (const std::string until : {"admitted", "running"}) {
    const json::value& requests = field_of(run, "until_" + until);
    const json::value& summary = field_of(requests, "admitted_ms");
    for (const char* rank : {"p50", "p99"}) figures[fmt::format("{}_{}_ms", until, rank)] = field_of(summary, rank);
    std::vector<std::string> row = summary_row("until " + until, summary);
    row.push_back(requests_text(requests));
    table.add(row);
  }
  if (print) table.print();
}

void show_rate(const json::value& run, json::object& figures, bool print) {
  const json::value& saturation = field_of(run, "saturation");
  const json::value& waits = field_of(saturation, "decided_ms");
  figures["decisions_per_second"] = field_of(saturation, "per_second");
  figures["saturated_p99_ms"] = field_of(waits, "p99");
  figures["saturated_refused"] = field_of(saturation, "refused");
  if (!print) return;
  say("{} decisions a second from {} clients (p50 {:.2f} ms, p99 {:.2f} ms): {}", text_of(saturation, "per_second"),
      text_of(saturation, "clients"), number_of(waits, "p50"), number_of(waits, "p99"), requests_text(saturation));
  say("The load of {} chains booked {:.1f}% of the compute, and was decided in {:.2f} s",
      text_of(field_of(run, "load"), "admitted"), 100 * number_of(run, "compute_booked"),
      number_of(field_of(run, "load"), "decided_ms") / 1000);
}

struct Part {
  std::string_view name;
  json::array (lab::Benchmark::*measure)() const;
  Show show;
};

constexpr std::array<Part, 4> kParts{{{"held", &lab::Benchmark::held, show_held},
                                      {"outage", &lab::Benchmark::outage, show_outage},
                                      {"waits", &lab::Benchmark::waits, show_waits},
                                      {"rate", &lab::Benchmark::rate, show_rate}}};

bool show_checks(const json::value& run, bool print) {
  std::vector<std::string> passed, failed;
  for (const auto& [name, outcome] : field_of(run, "checks").as_object()) {
    (outcome.as_bool() ? passed : failed).emplace_back(name);
  }
  if (print) {
    say("  {} edge nodes, {} controllers, {} agent processes, traffic {:g}", text_of(run, "edge_nodes"),
        text_of(run, "controllers"), text_of(run, "agents"), number_of(run, "traffic"));
    say("  checks passed: {}", fmt::join(passed, ", "));
    if (!failed.empty()) say("  checks FAILED: {}", fmt::join(failed, ", "));
    print_line("");
  }
  return failed.empty();
}

lab::Benchmark benchmark_of(const Arguments& arguments) {
  lab::Benchmark benchmark{.duration_us = arguments.duration("--duration"), .progress = remark};
  benchmark.seed = arguments.integer("--seed", 0, INT64_MAX);
  benchmark.clients = arguments.integer("--clients", 1, 10'000);
  benchmark.up = up_options(arguments);
  if (arguments.has("--edge-nodes"))
    benchmark.edge_nodes = arguments.integer("--edge-nodes", 4, workload::kMaxEdgeNodes);
  if (arguments.has("--plant") != arguments.has("--scenario")) throw InputError("--plant and --scenario go together");
  if (arguments.has("--plant")) {
    if (benchmark.edge_nodes) throw InputError("--edge-nodes sizes a generated plant, so it cannot go with --plant");
    const PlantPtr plant = format::load_plant(arguments.text("--plant"));
    benchmark.given = {plant, format::load_scenario(arguments.text("--scenario"), *plant)};
  }
  return benchmark;
}

int bench(const Arguments& arguments) {
  const std::vector<std::string>& wanted = arguments.list("--part");
  for (const std::string& name : wanted) {
    if (std::ranges::count(kParts, name, &Part::name) > 0) continue;
    throw InputError(fmt::format("--part must be held, outage, waits or rate, not {}", format::quote(name)));
  }
  const lab::Benchmark benchmark = benchmark_of(arguments);
  client::catch_interrupts();
  net::raise_open_file_limit();
  json::object result{{"seed", benchmark.seed}, {"cores", usable_cores()}};
  json::object figures;
  bool passed = true;
  for (const Part& part : kParts) {
    if (!wanted.empty() && std::ranges::count(wanted, part.name) == 0) continue;
    for (const json::value& run : result[part.name].emplace_array() = (benchmark.*part.measure)()) {
      part.show(run, figures, !arguments.json());
      passed = show_checks(run, !arguments.json()) && passed;
    }
  }
  result["ok"] = figures["checks_passed"] = passed;
  result["figures"] = figures;
  if (arguments.json()) {
    print_json(result);
  } else {
    for (const auto& [name, value] : figures) say("{} {}", std::string_view(name), json_text(value));
  }
  return passed ? kOk : kFaultOrChanges;
}

const Registration kBench({
    "On this machine",
    "bench",
    "Measure chains held, outages, waits and decisions a second, and check each run",
    {{"--part", "Any of held, outage, waits and rate [default: all]", Option::list},
     {"--seed", "Picks the generated workloads", Option::optional, "1"},
     {"--edge-nodes", "The size of the generated plants [default: 400, and 4000 for rate]"},
     {"--plant", "A plant's file, instead of the generated ones"},
     {"--scenario", "Its scenario: outage plays all of it, and the other parts its initial load"},
     {"--duration", "Of each run of requests in waits and rate", Option::optional, "4s"},
     {"--clients", "Connections in rate", Option::optional, "512"},
     {"--controllers", "1, 3 or 5 [default: 3]"},
     {"--agents", "Agent processes [default: as for `up`, but one for each core in held and rate]"},
     {"--traffic", "The share of chains that carry frames [default: 1, but 0.01 in rate]"},
     {"--planners", "Each controller's --planners [default: fitted to the cores]"},
     {"--tls", "Use certificates, as separate machines would", Option::flag},
     {"--dir", "A folder on the disk to be measured [default: the temporary folder]"}},
    bench,
});

}  // namespace
}  // namespace hollowmere::cli
