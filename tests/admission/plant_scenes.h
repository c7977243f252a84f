#pragma once

// Plants and chains with which release 0.5.0 could be made to hold grants that do not fit, or that prove nothing.

#include "bench.h"

namespace hollowmere::admission {

// As if that release had taken the layout unchecked.
inline ledger::Tables stored_with(const Bench& bench, const Layout& layout) {
  ledger::Tables tables = ledger::decode_tables(ledger::save_tables(bench.ledger.tables()));
  tables.plant = std::make_shared<const Plant>(layout);
  tables.feature_version = 4;
  return tables;
}

// The camera lives in its server's agent, so its pictures load no agent.
inline Layout camera_on_its_server() {
  Layout layout = testing::small_layout();
  layout.links[testing::link_to(testing::kCamera)].b = testing::kEdgeA;
  layout.nodes[testing::kSwitch].carry_mbps = 100;
  return layout;
}

inline Layout with_cable_to_switch(Layout layout) {
  layout.links.push_back({"spare", testing::kCamera, testing::kSwitch, 1'000, 1, 125'000});
  return layout;
}

inline Spec real_chain(const std::string& id) {
  Spec spec = testing::chain_spec(id, 2'000);
  spec.attached = true;
  spec.bytes = 200'000;
  spec.stages[0].program = "model";
  return spec;
}

// Two cameras and two PLCs on one passive switch.
inline Layout two_lines() {
  Layout layout{"lines", {50'000, 500, 50'000}};
  layout.nodes = {{.id = "sw", .kind = NodeKind::network_switch, .passive = true, .buffer_bytes = 30'000}};
  for (const std::string id : {"cam-1", "cam-2", "plc-1", "plc-2"}) {
    layout.links.push_back({"to-" + id, 0, static_cast<NodeIndex>(layout.nodes.size()), 1'000, 1, 62'500});
    layout.nodes.push_back({id});
  }
  return layout;
}

// The switch then has memory for the first line alone.
inline Layout with_foreign_traffic(Layout layout) {
  layout.links[2].other_bytes = 26'000;
  return layout;
}

inline Spec line(std::uint32_t number) {
  return {"line-" + std::to_string(number), number, number + 2, 100'000, 20'000, 50'000};
}

inline Spec small_real_message(const std::string& id) {
  Spec spec{id, 1, 3, 2'000, 1'400, 50'000};
  spec.attached = true;
  return spec;
}

inline Layout with_more_devices() {
  Layout layout = testing::small_layout();
  for (const char* id : {"hmi", "cam2"}) {
    layout.links.push_back({id, static_cast<NodeIndex>(layout.nodes.size()), testing::kSwitch, 1'000, 1, 125'000});
    layout.nodes.push_back({id});
  }
  return layout;
}

// For that plant. The second camera feeds only the second sink.
inline constexpr std::string_view kGraphOfTwoSinks = R"({"id": "g", "deadline_us": 40000,
    "sources": [{"node": "cam", "bytes": 100}, {"node": "cam2", "bytes": 100}],
    "stages": [{"name": "a", "from": ["cam"], "wcet_us": 1000, "out_bytes": 10},
               {"name": "b", "from": ["a", "cam2"], "wcet_us": 1000, "out_bytes": 10}],
    "sinks": [{"node": "plc", "from": "a"}, {"node": "hmi", "from": "b"}]})";

inline Layout with_jitter_at_the_plc(double most_us) {
  Layout layout = testing::small_layout();
  layout.profiles = {{.name = "plc", .table = {{most_us, 0}}}};
  layout.nodes[testing::kPlc].jitter = 0;
  return layout;
}

// Its deadline is four periods, so its state leaves three periods after the release.
inline Spec tracker() {
  Spec spec = real_chain("tracker");
  spec.stages[0].state_bytes = 8;
  return spec;
}

}  // namespace hollowmere::admission
