// Who has the name of a source or a sink.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <chrono>

#include "attachment/rig.h"
#include "base/descriptor.h"

namespace hollowmere::attachment {
namespace {

using namespace std::chrono_literals;

const Program kSource{Role::source, "hall/cam", "c1"};

class Spares : public testing::Test, public Rig {};

TEST_F(Spares, OneThatNeverFinishesAttachingGivesWay) {
  hm_turn turn;
  hm_program& first = open(kSource);
  ASSERT_EQ(hm_next(&first, &turn, 0), 0);
  for (int step = 0; step < 4; ++step) poll(1ms);
  hm_program& spare = attach(kSource);
  EXPECT_THAT(spare.problem, testing::HasSubstr("another process"));
  poll(2s);
  EXPECT_STREQ(greet(spare).problem, "");
}

TEST_F(Spares, AHungOneGivesWayToAnotherUser) {
  attach(kSource);
  agent->call(kSource, {.finish_by = now + 1ms, .output_bytes = 8}, now);
  for (int step = 0; step < 4; ++step) poll(2s);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder.parent_path()))
    std::filesystem::permissions(entry, std::filesystem::perms::all);
  std::filesystem::permissions(folder.parent_path(), std::filesystem::perms::all);
  hm_program& spare = open(kSource);
  hm_turn turn;
  if (geteuid() != 0 || seteuid(1) != 0) GTEST_SKIP() << "it acts as two users";
  const bool is_in_reach = eaccess(folder.c_str(), X_OK) == 0;
  hm_next(&spare, &turn, 0);
  ASSERT_EQ(seteuid(0), 0);
  if (!is_in_reach) GTEST_SKIP() << "the other user cannot enter the temporary folder";
  ASSERT_GE(spare.socket, 0) << spare.problem;
  poll(1ms);
  poll(1ms);
  hm_next(&spare, &turn, 0);
  EXPECT_GE(spare.socket, 0) << spare.problem;
}

TEST_F(Spares, OneThatIsOnlyIdleDoesNot) {
  attach(kSource);
  poll(2s);
  EXPECT_THAT(attach(kSource).problem, testing::HasSubstr("another process"));
}

TEST_F(Spares, AForkedHelpersCopyOfTheSocketKeepsNoPlaceAfterClose) {
  hm_program& source = attach(kSource);
  const Descriptor inherited(dup(source.socket));
  hm_close(&source);
  poll();
  EXPECT_STREQ(greet(source).problem, "");
}

TEST_F(Spares, AForkedChildThatClosesLeavesItsParentsPlace) {
  hm_program& parent = attach(kSource);
  hm_program child{};
  child.socket = dup(parent.socket);
  child.attached_by = getpid() + 1;
  hm_close(&child);
  EXPECT_THAT(poll().presence, testing::IsEmpty());
}

}  // namespace
}  // namespace hollowmere::attachment
