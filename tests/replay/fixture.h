#pragma once

#include <boost/json/parse.hpp>

#include "format/read.h"
#include "replay/replay.h"

namespace hollowmere::lab {

inline PlantPtr two_edge_plant() {
  return std::make_shared<const Plant>(format::read_layout(boost::json::parse(R"({
    "name": "test", "cycle_us": 10000, "slot_us": 125,
    "nodes": [{"id": "sw", "kind": "switch"}, {"id": "e1", "kind": "edge", "lanes": 1},
              {"id": "e2", "kind": "edge", "lanes": 1}, {"id": "cam", "kind": "device"}],
    "links": [{"id": "l1", "a": "sw", "b": "e1", "mbps": 1000}, {"id": "l2", "a": "sw", "b": "e2", "mbps": 1000},
              {"id": "l3", "a": "sw", "b": "cam", "mbps": 1000}]})")));
}

inline constexpr NodeIndex kEdge1 = 1;
inline constexpr NodeIndex kEdge2 = 2;

inline SpecPtr spec_of(const std::string& id, std::int32_t bytes = 100) {
  return std::make_shared<const Spec>(Spec{id, 3, 3, 10'000, bytes, 10'000});
}

inline Event put(const std::string& id, std::int32_t bytes = 100) { return {.chain = spec_of(id, bytes), .id = id}; }

}  // namespace hollowmere::lab
