#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "replica/tally.h"
#include "replica/wire.h"

namespace hollowmere::simulation {
namespace {

using testing::HasSubstr;

class ThreeMembers : public testing::Test {
 protected:
  void begin() {
    group.start_all();
    ASSERT_TRUE(tally.settle());
    ASSERT_EQ(group.leader(), 0);
    ASSERT_TRUE(tally.commit("early") && tally.settle());
    world.run_for(100 * kMillisecond);
  }

  void restart_with(Member member, const Disk& disk) {
    group.crash(member);
    group[member].disk = disk;
    group[member].lost_data = true;
    group.start(member);
  }

  void crash_all() {
    for (Member member = 0; member < 3; ++member) group.crash(member);
  }

  bool anyone_leads_soon() {
    return world.run_until(5 * kSecond, [&] { return group.leader().has_value(); });
  }

  std::string waiting_for(Member member) { return group[member].replica->status().waiting_for; }

  World world{1};
  Tally tally{world, {.members = 3}};
  Group& group = tally.group;
};

using Quarantine = ThreeMembers;
using Epochs = ThreeMembers;

TEST_F(Quarantine, EmptyMembersNeverCreateACluster) {
  group[0].disk = {};
  group.start_all();
  EXPECT_FALSE(anyone_leads_soon());
  EXPECT_THAT(waiting_for(1), HasSubstr("empty"));
}

TEST_F(ThreeMembers, AMembersFormerMachineThatNobodyDialsDisturbsNobody) {
  begin();
  std::string bytes;
  Encoder out(bytes);
  out.put(replica::kWireVersion);
  out.put(replica::Header{.lineage = group[0].replica->status().lineage, .members = 3, .from = 2, .from_boot = 7});
  out.put(replica::Body());
  for (int beat = 0; beat < 100; ++beat) {
    group[0].process.give([&] { group[0].replica->receive(bytes, group[0].process.now()); });
    world.run_for(7 * kMillisecond);
    ASSERT_TRUE(beat < 10 || group.whole()) << beat;  // its first word passes for a restart
  }
}

TEST_F(Quarantine, AColdStartWaitsForEveryMember) {
  begin();
  crash_all();
  group.start(0);
  group.start(1);
  EXPECT_FALSE(anyone_leads_soon());
  EXPECT_THAT(waiting_for(0), HasSubstr("silent: 2"));
  group.start(2);
  EXPECT_TRUE(tally.settle());
}

TEST_F(Quarantine, AnOldDiskCannotElectAMemberThatLags) {
  begin();
  const Disk old = group[1].disk;
  group.isolate(2);
  ASSERT_TRUE(tally.commit("only on 0 and 1"));

  group[0].process.pause();
  restart_with(1, old);
  group.mend_network();
  EXPECT_FALSE(anyone_leads_soon());

  group[0].process.resume();
  EXPECT_TRUE(tally.settle());  // the group itself checks that the entry keeps its place
}

TEST_F(Quarantine, ADeposedLeaderCannotCommitWithAMemberThatForgotItsVote) {
  begin();
  const Disk old = group[1].disk;
  group[0].process.pause();
  group.isolate(0);
  ASSERT_TRUE(anyone_leads_soon() && tally.commit("under the new leader"));

  restart_with(1, old);
  group.mend_network();
  group.isolate(2);
  group[2].process.pause();
  group[0].process.resume();
  EXPECT_FALSE(tally.commit("under the deposed leader"));
  EXPECT_TRUE(group[1].role.quarantined);
}

TEST_F(Quarantine, AFollowerThatLostEverythingRejoinsWithoutAnElection) {
  begin();
  const replica::Term term = group[0].role.term;
  restart_with(1, {});
  EXPECT_TRUE(tally.settle(100 * kMillisecond));
  EXPECT_EQ(group[1].role.term, term);
}

TEST_F(Quarantine, TwoMembersRestartingInTurnLoseNothing) {
  begin();
  restart_with(1, {});
  group.crash(2);
  group.start(2);
  EXPECT_TRUE(tally.settle() && tally.commit("afterwards"));
}

TEST_F(Quarantine, AMajorityThatLostDataWaitsForAnOperator) {
  begin();
  crash_all();
  group[0].disk = group[1].disk = {};
  group.start_all();
  EXPECT_FALSE(anyone_leads_soon());
  EXPECT_THAT(waiting_for(2), HasSubstr("lost data"));
}

// Otherwise a leader that forgot its term could lead it twice, and give two entries the same place and term.
TEST(Votes, AreNotRepeatedForALaterBootOfTheSameCandidate) {
  replica::Replica voter({.members = 3}, {Tally::kLineage, {.term = 1}, {1, 1, bytes_of("genesis")}}, 1, 0);
  replica::Boot boot = 0;
  int votes = 0;
  const auto turn = [&] {
    const replica::Output output = voter.flush(0);
    if (output.log_write) voter.log_written(0);
    for (const replica::Outgoing& message : output.messages) {
      Decoder decoder(*message.bytes);
      decoder.get<std::uint32_t>();
      boot = decoder.get<replica::Header>().from_boot;
      votes += std::holds_alternative<replica::Vote>(decoder.get<replica::Body>()) ? 1 : 0;
    }
  };
  turn();
  for (const replica::Boot candidate : {1, 2}) {
    voter.receive(encode(replica::kWireVersion) + encode(replica::Header{Tally::kLineage, 3, 1, candidate, boot, 2}) +
                      encode(replica::Body(replica::VoteRequest{false, 2, 1, 1})),
                  0);
    turn();
    turn();
  }
  EXPECT_EQ(votes, 1);
}

TEST_F(Epochs, ARestoreReplacesTheHistoryEverywhere) {
  begin();
  group.crash(2);
  group.seed(2, {Tally::kLineage.cluster, 2, 9}, bytes_of("restored"));
  group.start(2);
  world.run_for(kSecond);
  ASSERT_TRUE(tally.settle());
  for (Member member = 0; member < 3; ++member) EXPECT_EQ(group[member].replica->status().lineage.epoch, 2);
  EXPECT_EQ(group.leader(), 2);
}

TEST_F(Epochs, AnOverrideStartsWithAMajorityOnceOnly) {
  begin();
  crash_all();
  group.seed(1, {Tally::kLineage.cluster, 2, 9}, bytes_of("recovered"), true);
  group.start(0);
  group.start(1);
  EXPECT_TRUE(anyone_leads_soon() && tally.commit("without member 2"));

  crash_all();
  group.start(0);
  group.start(1);
  EXPECT_FALSE(anyone_leads_soon());
  group.start(2);
  EXPECT_TRUE(tally.settle());
}

TEST_F(Epochs, AnOverrideEndsWhenItsMemberHearsThatItWasUsed) {
  begin();
  crash_all();
  group.seed(1, {Tally::kLineage.cluster, 2, 9}, bytes_of("recovered"), true);
  const Disk unused = group[1].disk;
  group.start_all();
  ASSERT_TRUE(tally.settle() && tally.commit("afterwards"));
  restart_with(1, unused);
  ASSERT_TRUE(tally.settle());

  crash_all();
  group.start(0);
  group.start(1);
  EXPECT_FALSE(anyone_leads_soon());
  EXPECT_FALSE(group[1].disk.hard_state().founder);
}

TEST_F(Epochs, AnotherClusterOrATwinEpochIsNeverJoined) {
  begin();
  for (const auto& [lineage, why] : {std::pair(replica::Lineage{8, 5, 1}, "another cluster"),
                                     std::pair(replica::Lineage{7, 1, 2}, "another history")}) {
    group.crash(2);
    group.seed(2, lineage, bytes_of("foreign"));
    group.start(2);
    world.run_for(kSecond);
    EXPECT_THAT(waiting_for(2), HasSubstr(why));
    EXPECT_EQ(group[0].replica->status().lineage, Tally::kLineage);
    EXPECT_TRUE(tally.commit(why));
  }
}

}  // namespace
}  // namespace hollowmere::simulation
