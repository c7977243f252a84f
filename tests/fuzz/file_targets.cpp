// What users write. Whatever is accepted must also be written out and read back the same.

#include <boost/json/parse.hpp>

#include "analysis/audit.h"
#include "base/check.h"
#include "format/write.h"
#include "fuzz/target.h"
#include "measured/delays.h"
#include "simulator/bench_plant.h"

namespace hollowmere::fuzz {
namespace {

using namespace format;

const Plant& plant() {
  static const Plant kPlant = simulator::bench_plant(R"({"table": [[50, 0.1], [100, 0]]})");
  return kPlant;
}

// What the product wrote itself may not be refused.
template <class Read>
auto read_back(Read read) noexcept {
  return read();
}

void read_json(std::string_view text) {
  parse_json(text);
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  boost::json::error_code error;
  boost::json::parse(text, error);
  CHECK(!error);
}

void read_plant(std::string_view text) {
  const Plant read(read_layout(parse_json(text)));
  std::string out;
  write_layout(out, read.layout());
  CHECK(read_back([&] { return read_layout(parse_json(out)); }) == read.layout());
}

void read_scenario(std::string_view text) {
  for (const Event& event : parse_scenario(text, plant())) {
    std::string out;
    write_event(out, event, plant());
    const Event again = read_back([&] { return parse_scenario(out, plant()).at(0); });
    CHECK(again.at_ms == event.at_ms && again.id == event.id && again.nodes == event.nodes);
    CHECK(!event.chain || *again.chain == *event.chain);
  }
}

// Also holds the proof against the simulator: a hard bound that passes the audit never misses.
void read_ledger(std::string_view text) {
  const std::vector<ChainPtr> chains = parse_ledger(text, plant());
  const analysis::Audit audit = analysis::audit(plant(), chains);
  const auto is_short = [](const ChainPtr& chain) { return chain->spec->deadline_us < kSecond; };
  if (!std::ranges::all_of(chains, is_short)) return;
  for (const Delivery& chain : simulator::simulate(plant(), chains, {.cycles = 6})) {
    CHECK(!audit.faults.empty() || audit.worst_miss_bound > 0 || chain.jitter + chain.lost == 0);
  }
}

std::vector<std::string> ledger_seeds() {
  std::string text;
  write_ledger(text, 2, std::vector{simulator::chain_of({"a", 0, 1, 1, 400}), simulator::chain_of({"b", 9, 1, 1, 400})},
               plant());
  return {text};
}

// The first byte stands for the command's options.
void read_delays(std::string_view text) {
  if (text.empty()) return;
  const auto has = [&](int bit) { return (text.front() >> bit & 1) != 0; };
  measured::DelayHints hints{.unit = has(0) ? "ms" : "",
                             .column = has(1) ? "2" : "",
                             .histogram = has(2),
                             .mark = has(3) ? DecimalMark::comma : DecimalMark::unstated};
  if (has(4)) hints.samples = 1'000;
  if (has(7)) hints.interval_us = kSecond;
  const measured::Delays delays = measured::parse_delays(text.substr(1), hints);
  const auto table =
      analysis::bound_tail(std::span(delays.series).first(std::min<std::size_t>(delays.series.size(), 3)), 0.95);
  CHECK(std::ranges::is_sorted(table, {}, &Jitter::Point::us) && table.back().tail > 0 && table.front().tail <= 1);
}

const Registration kJson("json", read_json, {R"({"a": [1, -2.5e3, true, null, "caf\u00e9\n"], "b": {"c": 1e-7}})"});
const Registration kYaml("yaml", [](std::string_view text) { parse_yaml(text); },
                         {"a: &a {x: 1, y: [no, 010, '5']}\nb:\n  <<: *a\n  z: |\n    text\n---\n- !!str 1\n- .5\n"});
const Registration kPlantFile("plant", read_plant, {R"({"name": "p", "cycle_us": 1e3, "slot_us": 125,
  "hyperperiod_us": 4000, "clock_error_us": 1, "jitter_independent": true,
  "jitter": {"e": {"exponential_p99_us": 20}, "t": {"table": [[9, 0.5], [4, 0.1]]}},
  "nodes": [{"id": "s", "kind": "switch", "zone": "z"},
            {"id": "n", "kind": "edge", "lanes": 2, "labels": ["gpu"], "jitter": "t"}],
  "links": [{"id": "l", "a": "s", "b": "n", "mbps": 99.5, "delay_us": 5, "jitter": "e", "reservable": 0.9}]})"});
const Registration kScenario(
    "scenario", read_scenario,
    {R"({"at_ms":0,"op":"put","chain":{"id":"c","source":"cam","sink":"plc","deadline_us":900,"bytes":60,)"
     R"("period_us":3000,"release_us":100,"max_miss":0,"priority":1,"standby":true,)"
     R"("stages":[{"wcet_us":5,"out_bytes":8,"needs":["gpu"],"on":["edge"],"startup_us":7}]}})",
     "{\"at_ms\":1.5,\"op\":\"retire\",\"id\":\"c\"}\r\n"
     R"({"at_ms":2,"op":"fail","how":"kill","nodes":["sw"],"links":["up"],"controllers":["leader",1]})",
     R"({"at_ms":3,"op":"skew","nodes":["edge"],"offset_us":-5})"});
const Registration kLedger("ledger", {read_ledger, ledger_seeds});
const Registration kDelays("delays", read_delays,
                           {" title\ntime;\"delay (ms)\"\n1;0.5\n2;7\n", "51\t0.750\n2\t0.250\n3\t0\n",
                            " count,lower,upper\n5,1,2\n3,2,4\n", "     0:   0:   17\n    1:   0:    4\n",
                            (" # Histogram\n000000 000003\n000001 000090\n# Min Latencies: 00000\n"
                             "# Max Latencies: 00061\n# Histogram Overflows: 00003\n")});

}  // namespace
}  // namespace hollowmere::fuzz
