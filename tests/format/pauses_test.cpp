// A machine's pauses are declared once, and its hops inherit them.

#include <gmock/gmock.h>

#include "base/error.h"
#include "format/document.h"
#include "format/read.h"
#include "format/write.h"

namespace hollowmere::format {
namespace {

Layout plant_whose_server_has(const std::string& pauses, const std::string& of_hosted = "") {
  return read_layout(parse_json(R"({"cycle_us": 1000, "slot_us": 100,
    "jitter": {"calm": {"table": [[100, 0.1], [900, 0]]}, "rough": {"table": [[50, 0.5], [500, 0]]},
               "open": {"exponential_p99_us": 10}},
    "nodes": [{"id": "cam", "kind": "device"}, {"id": "sw", "kind": "switch", "pauses": "calm"},
              {"id": "edge", "kind": "edge", "lanes": 1, "pauses": ")" +
                                pauses + R"("},
              {"id": "plc", "kind": "device", "host": "edge")" +
                                of_hosted + R"(}, {"id": "screen", "kind": "device"}],
    "links": [{"id": "in", "a": "cam", "b": "sw", "mbps": 1000}, {"id": "up", "a": "sw", "b": "edge", "mbps": 1000},
              {"id": "own", "a": "screen", "b": "sw", "mbps": 1000, "jitter": "open"},
              {"id": "out", "a": "edge", "b": "plc", "mbps": 1000}]})"));
}

TEST(Pauses, AreInheritedByStagesSendersAndLinksBetweenAgents) {
  const Layout layout = plant_whose_server_has("rough");
  const auto name_of = [&](JitterIndex index) { return index == kNoJitter ? "" : layout.profiles[index].name; };
  EXPECT_EQ(name_of(layout.nodes[1].stall.value()), "calm");
  EXPECT_EQ(name_of(layout.nodes[2].jitter), "rough");
  std::vector<std::string> of_links;
  of_links.reserve(layout.links.size());
  for (const Link& link : layout.links) of_links.push_back(name_of(link.jitter));
  EXPECT_THAT(of_links, ::testing::ElementsAre("calm", "calm-or-rough", "open", ""));
  EXPECT_EQ(layout.profiles.back().table, (std::vector<Jitter::Point>{{50, 1}, {100, 0.5}, {500, 0.1}, {900, 0}}));
  std::string text;
  write_layout(text, layout);
  EXPECT_EQ(read_layout(parse_json(text)), layout);
}

TEST(Pauses, ThatCannotBeInheritedAreRefused) {
  using ::testing::HasSubstr, ::testing::ThrowsMessage;
  EXPECT_THAT([] { plant_whose_server_has("open"); }, ThrowsMessage<InputError>(HasSubstr("state its own jitter")));
  EXPECT_THAT([] { plant_whose_server_has("calm", R"(, "pauses": "calm")"); },
              ThrowsMessage<InputError>(HasSubstr("runs no agent")));
}

}  // namespace
}  // namespace hollowmere::format
