#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <chrono>

#include "attachment/rig.h"

namespace hollowmere::attachment {
namespace {

using namespace std::chrono_literals;
using testing::FieldsAre;

TEST(Stall, OfTheAgentMakesNoProgramHang) {
  const Program stage{Role::stage, "edge", "surface"};
  const Program sink{Role::sink, "plc", "c1"};
  Rig rig;
  rig.attach(stage);
  rig.attach(sink);
  rig.agent->call(stage, {.tag = 1, .instance = {"c1"}, .stage = 1, .finish_by = rig.now + 1ms}, rig.now);
  rig.agent->deliver(sink, {.instance = {"c1"}, .deadline = rig.now + 1ms, .tag = 2}, rig.now);
  rig.poll(2ms);
  rig.agent->excuse(5s);
  EXPECT_THAT(rig.poll(5'900ms).presence, testing::IsEmpty());
  EXPECT_THAT(rig.poll(101ms).presence,
              testing::UnorderedElementsAre(FieldsAre(stage, 0, true), FieldsAre(sink, 0, true)));
}

}  // namespace
}  // namespace hollowmere::attachment
