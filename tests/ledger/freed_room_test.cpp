#include "ledger/grants/freed_room.h"

#include <gtest/gtest.h>

#include "ledger/ledger.h"
#include "support/passive_ring.h"

namespace hollowmere::ledger {
namespace {

class FreedSegments : public hollowmere::testing::PassiveRing {
 protected:
  static Holding attached(Grant grant) {
    grant.attached = true;
    return {.id = 1, .grant = std::make_shared<const Grant>(std::move(grant))};
  }
};

// The newcomer passes no switch of the freed segment. It makes the bursts of another larger, which then meet that one.
TEST_F(FreedSegments, HoldUpAGrantThatReachesThemOnlyThroughOthers) {
  const GrantPtr between = segment(0, 3, 4'000);
  const GrantPtr far = segment(2, 1, 2'000);
  const GrantPtr freed = segment(2, 1, 4'000);
  const GrantPtr tight = allowing(*far, stay_of(with({between, far, freed}), *far));
  Tables tables = genesis(plant, 1);
  Chain before;
  before.grants.push_back(attached(*freed));
  before.grants.back().spec = std::make_shared<const Spec>(Spec{.period_us = 1'000});
  note_freed_room(tables, &before, Chain());
  ASSERT_EQ(tables.freed_room.size(), 1);

  const Holding near = attached(*segment(kSwitches - 1, 2, 6'000));
  const Holding elsewhere = attached(*segment(3, 1, 6'000));
  Occupancy booked = with({between, tight});
  ASSERT_TRUE(booked.book(elsewhere.grant));
  EXPECT_FALSE(must_await_room(tables, booked, {}, elsewhere));
  ASSERT_TRUE(booked.book(near.grant));
  EXPECT_TRUE(must_await_room(tables, booked, {}, near));
  EXPECT_FALSE(must_await_room(tables, booked, {}, elsewhere));
  tables.freed_room.clear();
  EXPECT_FALSE(must_await_room(tables, booked, {}, near));
}

}  // namespace
}  // namespace hollowmere::ledger
