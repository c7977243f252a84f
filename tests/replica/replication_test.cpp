#include <gtest/gtest.h>

#include "base/codec.h"
#include "replica/tally.h"
#include "replica/wire.h"

namespace hollowmere::simulation {
namespace {

struct Running {
  explicit Running(const replica::Options& options, std::uint64_t seed = 1) : world(seed), tally(world, options) {
    group.start_all();
    world.require(tally.settle(), "the first start does not finish");
    world.run_for(world.between(0, 100 * kMillisecond));
  }

  [[nodiscard]] replica::Term term() const { return group[1].role.term; }

  World world;
  Tally tally;
  Group& group = tally.group;
};

TEST(Replication, EveryMemberAppliesAnEntryAfterOneSyncAndThreeHops) {
  for (const std::uint32_t members : {3, 5}) {
    Running run({.members = members});
    const Micros start = run.world.now();
    ASSERT_TRUE(run.tally.commit("entry") && run.tally.settle());
    EXPECT_LE(run.world.now() - start, run.group[0].sync_time + 3 * run.group.weather().delay + 200) << members;
  }
}

TEST(Replication, OfThreeAFollowerAppliesAnEntryAfterOneSyncAndOneHop) {
  Running run({.members = 3});
  run.group.weather().delay = 5 * kMillisecond;
  const Micros start = run.world.now();
  const replica::Index before = run.group[1].applied;
  run.tally.submit(0, "entry");
  ASSERT_TRUE(run.world.run_until(kSecond, [&] { return run.group[1].applied > before; }));
  EXPECT_LE(run.world.now() - start, run.group[0].sync_time + run.group.weather().delay + 200);
}

TEST(Replication, AProposalForAnotherTermIsDropped) {
  Running run({.members = 3});
  const replica::Index last = run.group[0].replica->status().last_index;
  run.group[0].replica->submit(run.term() - 1, bytes_of("late"));
  run.group[1].replica->submit(run.term(), bytes_of("to a follower"));
  run.world.run_for(kSecond);
  for (Member member = 0; member < 3; ++member) EXPECT_EQ(run.group[member].replica->status().last_index, last);
}

// As when TCP has lost packets of each, and waits before it sends them again.
TEST(Replication, TheLeaderStaysWhileTheConnectionsOfItsLogStandStill) {
  for (const std::uint32_t members : {3, 5}) {
    Running run({.members = members});
    const replica::Term term = run.term();
    for (Member member = 0; member < members; ++member)
      std::ranges::fill(run.group[member].last_arrival, run.world.now() + 700 * kMillisecond);
    EXPECT_TRUE(run.tally.commit("entry") && run.tally.settle());
    EXPECT_EQ(run.term(), term) << members;
  }
}

// Whether the followers replace a leader that stops for so long.
bool replaces(Running& run, Micros pause, bool hurried) {
  const replica::Term term = run.term();
  Process& leader = run.group[*run.group.leader()].process;
  for (Member member = 0; hurried && member < run.group.size(); ++member) {
    Group::Host& host = run.group[member];
    host.process.give([&] { host.replica->hurry(host.process.now()); });
  }
  leader.pause();
  run.world.run_for(pause);
  leader.resume();
  run.world.run_for(200 * kMillisecond);
  return run.term() != term;
}

void starve(Running& run, const std::vector<Member>& members, Micros time) {
  for (const Micros end = run.world.now() + time; run.world.now() < end;) {
    for (const Member member : members) run.group[member].process.pause();
    run.world.run_for(90 * kMillisecond);
    for (const Member member : members) run.group[member].process.resume();
    run.world.run_for(10 * kMillisecond);
  }
}

TEST(Replication, AStarvedLeaderHandsOverOnceAndRecovers) {
  Running run({.members = 3});
  const Member first = *run.group.leader();
  starve(run, {first}, 1'500 * kMillisecond);
  EXPECT_NE(run.group.leader().value_or(first), first);
  EXPECT_EQ(run.group[first].role.ailment, replica::Ailment::starved);
  EXPECT_TRUE(run.group[first].role.stands_aside);
  const replica::Term term = run.term();
  starve(run, {first}, 10 * kSecond);
  run.world.run_for(3 * kSecond);
  EXPECT_EQ(run.term(), term);
  EXPECT_EQ(run.group[first].role.ailment, replica::Ailment::none);
}

TEST(Replication, NobodyStandsAsideWhenAllAreStarvedOrAfterOnePause) {
  Running run({.members = 3});
  const replica::Term term = run.term();
  starve(run, {0, 1, 2}, 5 * kSecond);
  EXPECT_EQ(run.term(), term);
  run.world.run_for(5 * kSecond);
  run.group[1].process.pause();
  run.world.run_for(20 * kSecond);
  run.group[1].process.resume();
  run.world.run_for(kMillisecond);
  EXPECT_EQ(run.group[1].role.ailment, replica::Ailment::none);
}

TEST(Replication, ALeaderWithASlowDiskHandsOver) {
  Running run({.members = 3});
  const Member first = *run.group.leader();
  run.group[first].sync_time = 6 * kSecond;
  ASSERT_TRUE(run.tally.commit("entry"));
  run.world.run_for(1'500 * kMillisecond);
  EXPECT_NE(run.group.leader().value_or(first), first);
  EXPECT_EQ(run.group[first].role.ailment, replica::Ailment::slow_disk);
}

TEST(Replication, InAHurryOnlyALeaderThatHasBeenSteadyIsGivenUpSooner) {
  Running run({.members = 3});
  EXPECT_FALSE(replaces(run, 30 * kMillisecond, true));
  run.world.run_for(kSecond);
  EXPECT_FALSE(replaces(run, 100 * kMillisecond, false));
  EXPECT_FALSE(replaces(run, 100 * kMillisecond, true));
  run.world.run_for(15 * kSecond);
  EXPECT_TRUE(replaces(run, 70 * kMillisecond, true));
}

TEST(Replication, NobodyLeadsWhileTheOnlyFollowersDiskIsStuck) {
  Running run({.members = 3});
  ASSERT_EQ(run.group.leader(), 0U);
  run.group.crash(2);
  run.group[1].sync_time = 60 * kSecond;
  run.group[0].replica->submit(run.group[0].role.term, bytes_of("never confirmed"));
  run.world.run_for(6 * kSecond);
  EXPECT_FALSE(run.world.run_until(10 * kSecond, [&] { return run.group.leader().has_value(); }));
  run.group[1].sync_time = 300;
  EXPECT_TRUE(run.world.run_until(60 * kSecond, [&] { return run.group.leader().has_value(); }));
}

TEST(Replication, ALeaderWhoseApplierIsStuckGivesUpOfficeAndDoesNotStandAgain) {
  Running run({.members = 3});
  const auto run_appliers = [&](Member from) {
    for (int round = 0; round < 20; ++round) {
      for (Member member = from; member < 3; ++member)
        run.group[member].replica->applier_ran(run.group[member].process.now());
      run.world.run_for(50 * kMillisecond);
    }
  };
  run_appliers(0);
  EXPECT_EQ(run.group.leader(), 0U);
  run_appliers(1);
  EXPECT_EQ(run.group.leader(), 1U);
  run_appliers(2);
  EXPECT_EQ(run.group.leader(), 2U);
}

TEST(Replication, AHugeEntryTravelsInPieces) {
  Running run({.members = 3});
  const replica::Term term = run.term();
  EXPECT_TRUE(run.tally.commit(std::string(20 << 20, 'x')) && run.tally.settle());
  EXPECT_EQ(run.term(), term);
}

TEST(Replication, AFollowerBehindTheTrailGetsASnapshot) {
  Running run({.members = 3, .chunk_bytes = 100, .window_bytes = 200, .trail_entries = 5});
  run.group.isolate(2);
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(run.tally.commit(std::to_string(i)));
  const auto before = run.group[2].replica->status().snapshots_installed;
  run.group.mend_network();
  EXPECT_TRUE(run.tally.settle());
  EXPECT_EQ(run.group[2].replica->status().snapshots_installed, before + 1);
}

TEST(Replication, ALeaderWhoseSnapshotHasDecayedLetsAnotherSendOne) {
  Running run({.members = 3, .trail_entries = 5});
  run.group.isolate(2);
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(run.tally.commit(std::to_string(i)));
  ASSERT_EQ(run.group.leader(), 0);
  run.group[0].snapshot_decayed = true;
  run.group.mend_network();
  EXPECT_TRUE(run.tally.settle());
  EXPECT_EQ(run.group.leader(), 1);
}

TEST(Replication, MalformedMessagesChangeNothing) {
  Running run({.members = 3});
  const replica::Role role = run.group[1].role;
  const std::string envelope = encode(replica::kWireVersion) + encode(replica::Header{Tally::kLineage, 3, 0, 1, 1, 99});
  const replica::Append gap{.previous_index = 1, .previous_term = 1, .entries = {{5, 1, bytes_of("")}}};
  const replica::Chunk overlong{.transfer = {true, 1, 1, 0, 2}, .bytes = "abc"};
  for (const std::string& message :
       {std::string(), std::string("\x02 a later format"), envelope, envelope + encode(replica::Body(gap)),
        envelope + encode(replica::Body(overlong))}) {
    run.group[1].replica->receive(message, run.group[1].process.now());
  }
  run.world.run_for(kSecond);
  EXPECT_EQ(run.group[1].role, role);
}

// Virtual time, so this checks the timers' design and not the machine.
TEST(Failover, ASilentLeaderIsReplacedWithinAQuarterSecond) {
  for (const std::uint32_t members : {3, 5}) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      Running run({.members = members}, seed);
      run.tally.submit(0, "in flight");
      run.world.run_for(run.world.between(0, 300));
      run.group[0].process.pause();
      EXPECT_TRUE(run.world.run_until(250 * kMillisecond, [&] { return run.group.leader().has_value(); })) << seed;
    }
  }
}

TEST(Failover, ALeaderThatRestartsAtOnceLeavesTheLeadToThoseWhoStayedUp) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Running run({.members = 3}, seed);
    run.group.crash(0);
    run.group.start(0);
    ASSERT_TRUE(run.tally.settle(150 * kMillisecond)) << seed;
    EXPECT_NE(run.group.leader(), 0) << seed;
  }
}

TEST(Failover, SlowDisksCauseNoElection) {
  Running run({.members = 3});
  const replica::Term term = run.term();
  for (Member member = 0; member < 3; ++member) run.group[member].sync_time = 2 * kSecond;
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(run.tally.commit(std::to_string(i), 5 * kSecond));
  EXPECT_EQ(run.term(), term);
}

TEST(Failover, SlowDisksDoNotLivelockAnElection) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    Running run({.members = 5}, seed);
    for (Member member = 0; member < 5; ++member) run.group[member].sync_time = run.world.spread(300, kSecond);
    run.group.crash(0);
    run.group.crash(3);
    EXPECT_TRUE(run.world.run_until(15 * kSecond, [&] { return run.group.leader().has_value(); })) << seed;
  }
}

TEST(Failover, AStallOfTheWholeMachineCausesNoElection) {
  Running run({.members = 3});
  const replica::Term term = run.term();
  for (Member member = 0; member < 3; ++member) run.group[member].process.pause();
  run.world.run_for(5 * kSecond);
  for (const Member member : {2, 1, 0}) {  // the leader wakes last
    run.group[member].process.resume();
    run.world.run_for(40 * kMillisecond);
  }
  EXPECT_TRUE(run.tally.commit("afterwards"));
  EXPECT_EQ(run.term(), term);
}

TEST(Failover, AMemberThatWasCutOffDeposesNobody) {
  Running run({.members = 3});
  const replica::Term term = run.term();
  run.group.isolate(1);
  run.world.run_for(5 * kSecond);
  run.group.mend_network();
  EXPECT_TRUE(run.tally.settle());
  EXPECT_EQ(run.term(), term);
}

TEST(Failover, AFollowerThatIsNotHeardNamesNoLeader) {
  Running run({.members = 3});
  run.group[1].cut_to[0] = true;
  run.world.run_for(500 * kMillisecond);
  EXPECT_EQ(run.group[1].role.leader, std::nullopt);
  EXPECT_EQ(run.group[2].role.leader, 0);
}

TEST(Failover, ALeaderThatHearsNobodyMakesWay) {
  Running run({.members = 3});
  run.group[1].cut_to[0] = run.group[2].cut_to[0] = true;
  EXPECT_TRUE(run.world.run_until(kSecond, [&] { return run.group.leader().value_or(0) != 0; }));
}

}  // namespace
}  // namespace hollowmere::simulation
