#include <gtest/gtest.h>

#include "dataplane/flows.h"

namespace hollowmere::dataplane {
namespace {

// All of a camera's grants have the same slot on its cable.
protocol::Install grant_in_shared_slot(GrantId id, bool is_graph) {
  const Spec spec{.id = "c", .sink = 1, .deadline_us = 10'000, .bytes = 100, .period_us = 10'000};
  Grant grant{.period_us = spec.period_us, .hops = {{link_resource(0, false), {{0, 1, 142}}}}};
  if (is_graph) grant.wiring = {{sent_by(spec.source)}};
  bind_to_chain(grant, spec);
  return {{id, id, std::make_shared<Spec>(spec), std::make_shared<Grant>(grant)}, {0, 1}};
}

TEST(SlotsOfSiblings, AFrameThatHasPassedOnOneLineStillPassesOnTheOtherWhenAGraphJoinsThem) {
  Fabric fabric(1);
  fabric.configure({.timing = {10'000, 125, 10'000},
                    .nodes = {{0, {}}},
                    .ports = {{0, 0, {.a = 0, .b = 1, .slot_bytes = 142}, "far"}}},
                   {});
  Flows flows(fabric, nullptr);
  const auto bytes_needed_by = [&](GrantId id) {
    return flows.find(id)->legs[0].shared->beyond_other_copies(7, 0, 142);
  };
  for (const GrantId line : {1, 2}) flows.install(grant_in_shared_slot(line, false), 0, {});
  ASSERT_EQ(bytes_needed_by(1), 142);
  flows.install(grant_in_shared_slot(3, true), 0, {});
  EXPECT_EQ(bytes_needed_by(2), 0);
}

}  // namespace
}  // namespace hollowmere::dataplane
