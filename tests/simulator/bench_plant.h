#pragma once

// A camera, an edge node and a PLC on one switch, with grants that are laid out by hand.

#include <fmt/format.h>

#include "format/read.h"
#include "simulator/simulate.h"

namespace hollowmere::simulator {

inline constexpr NodeIndex kCamera = 0;
inline constexpr NodeIndex kEdge = 2;
inline constexpr NodeIndex kPlc = 3;

// Slots last 100 us and carry 1,000 bytes. `profile` is the jitter of every link, the camera and the edge node.
inline Plant bench_plant(std::string_view profile = R"({"table": [[0, 0]]})", bool independent = true) {
  return Plant(format::read_layout(format::parse_json(fmt::format(
      R"({{"cycle_us": 2000, "slot_us": 100, "hyperperiod_us": 6000, "clock_error_us": 2, "jitter_independent": {},
          "jitter": {{"j": {}}},
          "nodes": [{{"id": "cam", "kind": "device", "jitter": "j"}}, {{"id": "sw", "kind": "switch"}},
                    {{"id": "edge", "kind": "edge", "lanes": 1, "jitter": "j"}}, {{"id": "plc", "kind": "device"}}],
          "links": [{{"id": "in", "a": "cam", "b": "sw", "mbps": 80, "delay_us": 98, "jitter": "j"}},
                    {{"id": "up", "a": "sw", "b": "edge", "mbps": 80, "delay_us": 98, "jitter": "j"}},
                    {{"id": "out", "a": "sw", "b": "plc", "mbps": 80, "delay_us": 98, "jitter": "j"}}]}})",
      independent, profile))));
}

struct Sketch {
  std::string id = "chain";
  std::int32_t first_slot = 0;
  std::int32_t guard_slots = 0;  // allowed for jitter before each hop, and before the deadline
  std::int32_t chances = 1;      // on each hop, a guard apart
  std::int32_t amount = 1'000;   // the bytes of each message on the wire
  std::int32_t period_us = 2'000;
};

// Camera, switch, edge node, switch, PLC. With no guard, every hop and the deadline fit to the microsecond.
inline std::pair<Spec, Grant> draw_up(const Sketch& sketch) {
  Spec spec{.id = sketch.id, .source = kCamera, .sink = kPlc, .bytes = sketch.amount - 42};
  spec.period_us = sketch.period_us;
  spec.stages = {{.wcet_us = 100, .out_bytes = spec.bytes}};
  Grant grant{.release_us = 100 * sketch.first_slot, .period_us = sketch.period_us};
  std::int32_t slot = sketch.first_slot;
  for (const ResourceIndex resource : {link_resource(0, false), link_resource(1, false), node_resource(kEdge),
                                       link_resource(1, true), link_resource(2, false)}) {
    slot += sketch.guard_slots;
    Hop& hop = grant.hops.emplace_back(Hop{resource});
    for (std::int32_t chance = 0; chance < sketch.chances; ++chance) {
      hop.runs.push_back({slot + chance * (sketch.guard_slots + 1), 1, is_link_resource(resource) ? sketch.amount : 1});
    }
    slot += is_link_resource(resource) ? 2 : 1;
  }
  spec.deadline_us = 100 * (slot - sketch.first_slot + sketch.guard_slots * sketch.chances);
  return {spec, grant};
}

inline ChainPtr chain_of(const Spec& spec, const std::vector<Grant>& grants) {
  auto chain = std::make_shared<Chain>(Chain{{.spec = std::make_shared<Spec>(spec), .state = State::running}});
  for (const Grant& grant : grants) {
    chain->grants.push_back({.spec = chain->spec, .grant = std::make_shared<Grant>(grant), .phase = Phase::active});
  }
  return chain;
}

inline ChainPtr chain_of(const Sketch& sketch) {
  const auto [spec, grant] = draw_up(sketch);
  return chain_of(spec, {grant});
}

}  // namespace hollowmere::simulator
