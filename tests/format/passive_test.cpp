#include <gtest/gtest.h>

#include "format/samples.h"
#include "model/plant_change.h"

namespace hollowmere::format {
namespace {

using testing::HasSubstr;

constexpr std::string_view kPassive = R"({"cycle_us": 10000, "slot_us": 125, "small_dscp": 48, "small_pcp": 6,
  "jitter": {"noisy": {"exponential_p99_us": 2000}, "port": {"table": [[5, 0.1], [25, 0]]}, "open": {"table": [[5, 1e-9]]}},
  "nodes": [{"id": "cam", "kind": "device", "host": ["edge"], "stall": "port", "send_window_us": 20, "class": "small"},
            {"id": "sw", "kind": "switch", "passive": true, "buffer_bytes": 512000, "port_buffer_bytes": 128000},
            {"id": "edge", "kind": "edge", "lanes": 4, "stall": "noisy", "carry_mbps": 25000},
            {"id": "gate", "kind": "switch"}, {"id": "far", "kind": "edge", "lanes": 1},
            {"id": "plc", "kind": "device"}],
  "links": [{"id": "l1", "a": "cam", "b": "sw", "mbps": 1000, "jitter": "port", "other_bytes": 9042},
            {"id": "l2", "a": "sw", "b": "edge", "mbps": 1000}, {"id": "l3", "a": "sw", "b": "gate", "mbps": 1000},
            {"id": "l4", "a": "gate", "b": "far", "mbps": 1000, "jitter": "noisy"},
            {"id": "l5", "a": "plc", "b": "gate", "mbps": 100}, {"id": "l6", "a": "plc", "b": "sw", "mbps": 100}]})";

TEST(PassivePlants, AreReadBackAsTheyWereWritten) {
  const Layout layout = read_layout(parse_json(kPassive));
  EXPECT_EQ(layout.nodes[1].port_buffer_bytes, 128'000);
  EXPECT_EQ(layout.links[0].other_bytes, 9'042);
  EXPECT_EQ(layout.nodes[0].queue_class, QueueClass::small);
  EXPECT_EQ(layout.packets.dscp_of(QueueClass::small), 48);
  std::string text;
  write_layout(text, layout);
  EXPECT_EQ(read_layout(parse_json(text)), layout);
  EXPECT_EQ(read_layout(edited(kPassive, "/nodes/0/host", R"("edge")")), layout);
}

TEST(PassivePlants, AreRefusedWithTheFieldThatTheProofLacks) {
  for (const auto& [pointer, value, wanted] : std::initializer_list<std::array<std::string_view, 3>>{
           {"/small_pcp", "", "small_dscp: the small class needs both"},
           {"/small_dscp", "47", "small_dscp: must be in a higher class"},
           {"/small_pcp", "5", "small_pcp: must be higher"},
           {"/nodes/0/class", R"("tiny")", "nodes[0].class"},
           {"/nodes/5/class", R"("large")", "nodes[5].class: only a device with a host"},
           {"/nodes/1/buffer_bytes", "", "nodes[1].buffer_bytes"},
           {"/nodes/1/buffer_bytes", "128", "nodes[1].buffer_bytes"},
           {"/nodes/1/port_buffer_bytes", "512001", "nodes[1].port_buffer_bytes"},
           {"/nodes/1/stall", R"("port")", "nodes[1].stall: a passive switch runs no agent"},
           {"/nodes/2/passive", "true", "nodes[2].passive: only a switch"},
           {"/nodes/2/stall", R"("noisey")", "nodes[2].stall: the plant has no jitter profile"},
           {"/nodes/2/host", R"(["far"])", "nodes[2].host: only a device"},
           {"/nodes/2/carry_mbps", "0", "nodes[2].carry_mbps"},
           {"/nodes/3/buffer_bytes", "512000", "nodes[3].buffer_bytes: only a passive switch"},
           {"/nodes/0/carry_mbps", "100", "nodes[0].carry_mbps: a device with a host"},
           {"/nodes/0/host", "[]", "nodes[0].host: needs at least one"},
           {"/nodes/0/host", R"(["sw"])", "nodes[0].host[0]: \"sw\" is neither"},
           {"/nodes/0/host", R"(["gate", "far"])", R"(nodes[0].host: "cam" reaches "far" neither)"},
           {"/links/1/jitter", R"("noisy")", "links[1].jitter: \"sw\" runs no agent"},
           {"/links/1/jitter", R"("open")", "links[1].jitter: \"sw\" runs no agent"}}) {
    const boost::json::value plant = edited(kPassive, pointer, value);
    EXPECT_THAT(complaint([&] { read_layout(plant); }), HasSubstr(wanted));
  }
}

TEST(PassivePlants, HaveSmallDevicesOnlyWithASmallClass) {
  boost::json::value plant = edited(kPassive, "/small_dscp", "");
  plant.as_object().erase("small_pcp");
  EXPECT_THAT(complaint([&] { read_layout(plant); }), HasSubstr("nodes[0].class: the plant has no small class"));
}

TEST(PassivePlants, GiveADeviceOnAPassiveSwitchAnAgentOfItsOwn) {
  EXPECT_EQ(Plant(read_layout(parse_json(kPassive))).home(5), 5);
}

TEST(PassivePlants, KeepTheirHostsWhenTheyAreRenumbered) {
  const Plant next(renumber(sample_plant(), read_layout(parse_json(kPassive))));
  EXPECT_EQ(next.nodes()[next.nodes()[next.find_node("cam").value_or(0)].hosts.at(0)].id, "edge");
}

}  // namespace
}  // namespace hollowmere::format
