#include "controller/controller.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <map>
#include <random>

#include "admission/plant_change.h"
#include "base/codec.h"
#include "controller/gossip.h"
#include "ledger/features.h"
#include "support/inline_workers.h"
#include "support/known.h"
#include "support/small_plant.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming): the sanitizers choose this name
extern "C" [[gnu::weak]] std::size_t __sanitizer_get_current_allocated_bytes();

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;

// Three controllers on a perfect log, with a network that the test controls. Member 0 leads at first.
class Controllers : public ::testing::Test {
 protected:
  explicit Controllers(const PlantPtr& plant = small_plant(), std::uint32_t max_waiting = 8) {
    const auto seed = std::make_shared<const std::string>(ledger::encode_tables(ledger::genesis(plant, 1, true)));
    for (replica::Member member = 0; member < 3; ++member) {
      members.push_back(
          std::make_unique<Controller>(Settings{.self = member, .boot = member + 1, .max_waiting = max_waiting}));
      outlets.emplace_back(nullptr, std::chrono::milliseconds(60));
      members.back()->on_notice(replica::Snapshot{1, 1, seed}, now);
    }
    elect(0);
    pass(10 * kMillisecond);
  }

  void elect(std::optional<replica::Member> leader) {
    ++term;
    if (leader) commit(std::make_shared<const std::string>());
    for (const auto& member : members) member->on_notice(replica::Role{term, leader, false}, now);
  }

  void commit(const replica::Bytes& entry) {
    ++index;
    for (replica::Member member = 0; member < members.size(); ++member) {
      unapplied[member].push_back({index, term, entry});
      if (!lagging) apply_next(member);
    }
  }

  void apply_next(replica::Member member) {
    if (unapplied[member].empty()) return;
    members[member]->on_notice(unapplied[member].front(), now);
    unapplied[member].pop_front();
  }

  // As if a leader had decided it.
  void commit(const ProposedEntry& proposed) {
    ledger::Decider decider(ledger::decode_tables(ledger::encode_tables(ledger().tables())), ledger::kRemembered);
    commit(std::make_shared<const std::string>(encode_entry(decide(decider, proposed))));
  }

  void pass(Micros time) {
    for (const Micros end = now + time; now < end; now += kMillisecond) {
      std::vector<Outbox> outboxes;
      outboxes.reserve(members.size());
      for (const auto& member : members) outboxes.push_back(member->poll(now));
      for (replica::Member from = 0; from < members.size(); ++from) carry(from, outboxes[from]);
    }
  }

  void carry(replica::Member from, Outbox& outbox) {
    for (auto& finished : workers[from].run(std::move(outbox.tasks)))
      members[from]->on_planned(std::move(finished), now);
    std::ranges::move(outbox.chores, std::back_inserter(chores[from]));
    for (auto& [id, reply] : outbox.replies) EXPECT_TRUE(replies.emplace(id, std::move(reply)).second);
    outlets[from].take(outbox.to_agents, host_time(now));
    for (const auto& [session, frame] : outlets[from].take_output(host_time(now)).frames) {
      for (Decoder in(frame); !in.done();) {
        const auto message = in.get<protocol::ToAgent>();
        if (const auto* install = std::get_if<protocol::Install>(&message)) installs.push_back(*install);
      }
    }
    if (const auto decision = outbox.decide ? outbox.decide() : Outbox::Decision();
        decision.entry && decision.term == term)
      commit(decision.entry);
    for (auto& [to, bytes, is_bulk] : outbox.to_peers) {
      if (delaying && std::holds_alternative<Proposal>(decode<Envelope>(bytes).gossip)) {
        delayed.emplace_back(from, to, std::move(bytes));
      } else {
        members[to]->on_peer(from, read_envelope(bytes).value(), now);
      }
    }
  }

  void deliver_delayed() {
    for (const auto& [from, to, bytes] : delayed) members[to]->on_peer(from, read_envelope(bytes).value(), now);
  }

  RequestId ask(replica::Member member, Request request) {
    members[member]->on_request(++last_request, std::move(request), now);
    return last_request;
  }

  RequestId change(replica::Member member, ledger::Step step, bool dry_run = false) {
    return ask(member, Write{{ledger::Decide{{std::move(step)}}}, dry_run});
  }
  RequestId put(replica::Member member, const std::string& id) {
    return change(member, ledger::Put{share(chain_spec(id))});
  }

  std::optional<Reason> refusal(RequestId id) {
    const RefusalPtr& refused = replies.at(id).refusal;
    return refused ? std::optional(refused->reason) : std::nullopt;
  }
  const ledger::Ledger& ledger() { return *members[0]->ledger(); }

  std::vector<std::unique_ptr<Controller>> members;
  std::array<InlineWorkers, 3> workers;
  std::array<std::vector<ledger::Chore>, 3> chores;  // they wait for the test
  std::deque<feed::Outlet> outlets;
  std::map<RequestId, Reply> replies;
  std::vector<protocol::Install> installs;
  Micros now = kSecond;
  replica::Term term = 1;
  replica::Index index = 1;
  RequestId last_request = 0;
  bool lagging = false;  // the test says when each member applies an entry
  std::array<std::deque<replica::Entry>, 3> unapplied;
  bool delaying = false;
  std::vector<std::tuple<replica::Member, replica::Member, std::string>> delayed;
};

// Without it a restart goes by the wall time in the ledger, which is that of one leader's clock.
TEST_F(Controllers, EachSavesHowItsWallClockStandsAsSoonAsItKnows) {
  pass(500 * kMillisecond);
  for (const auto& member : members) {
    const auto notes = member->poll(now, 1'000 * kSecond).notes;
    EXPECT_TRUE(notes && notes->wall_lead_us);
    EXPECT_FALSE(member->poll(now + kMillisecond, 1'000 * kSecond).notes);
  }
}

TEST_F(Controllers, N1934EachSavesThatAgainWhenItsWallClockHasBeenSet) {
  pass(500 * kMillisecond);
  for (const auto& member : members) {
    ASSERT_TRUE(member->poll(now, 1'000 * kSecond).notes);
    const auto notes = member->poll(now + kMillisecond, 4'600 * kSecond).notes;
    EXPECT_TRUE(notes && notes->wall_lead_us > 4'000 * kSecond);
  }
}

TEST_F(Controllers, U19OneSavesANewKeyOfAnAgentAtOnceAndKnowsItAfterARestart) {
  pass(500 * kMillisecond);
  const health::Ping ping{.relay_keys = {{kEdgeA, {1, 2}, now}}};
  members[0]->on_peer(1, {ledger().tables().epoch, health::PeerMessage(ping)}, now);
  const auto notes = members[0]->poll(now).notes;
  ASSERT_TRUE(notes);
  Controller restarted(Settings{.self = 0, .boot = 9}, decode<delivery::Checkpoint>(encode(*notes)));
  const auto seed = std::make_shared<const std::string>(ledger::encode_tables(ledger().tables()));
  restarted.on_notice(replica::Snapshot{1, 1, seed}, now);
  ASSERT_EQ(restarted.notes()->relay_keys.size(), 1);
  EXPECT_EQ(restarted.notes()->relay_keys[0].key.low, 2);
}

TEST_F(Controllers, OneThatHearsNoOtherDoesNotGoOnNamingItsLastLeader) {
  const auto leader_after = [&](Micros deaf_us) {
    now += deaf_us;
    ask(1, ReadCluster{});
    return members[1]->poll(now).replies.at(0).second.cluster->role.leader;
  };
  pass(200 * kMillisecond);
  EXPECT_EQ(leader_after(kSecond), 0);
  EXPECT_EQ(leader_after(2 * kSecond), std::nullopt);
  pass(200 * kMillisecond);
  EXPECT_EQ(leader_after(0), 0);
}

TEST_F(Controllers, RaiseTheFeatureVersionThatAllOfThemSupport) {
  ledger::Tables earlier = ledger::genesis(small_plant(), 1, true);
  earlier.feature_version = 0;
  const replica::Snapshot snapshot{++index, term, std::make_shared<const std::string>(ledger::encode_tables(earlier))};
  for (const auto& member : members) member->on_notice(snapshot, now);
  pass(200 * kMillisecond);
  for (const auto& member : members) {
    EXPECT_EQ(member->ledger()->tables().feature_version, kSupportedFeatureVersion);
  }
}

TEST_F(Controllers, RacersAllGetAPlaceWhileThereIsOne) {
  const std::vector racers{put(0, "a"), put(1, "b"), put(2, "c")};
  pass(10 * kMillisecond);
  for (const RequestId racer : racers) EXPECT_EQ(refusal(racer), std::nullopt);
  EXPECT_GT(members[1]->counters().lost_races + members[2]->counters().lost_races, 0U);

  const RequestId late = put(1, "d");
  pass(10 * kMillisecond);
  EXPECT_EQ(refusal(late), Reason::no_room);
}

// Fifteen requests for three batches of four seats. The seed decides when each arrives, when its proposal reaches the
// leader, and when each controller applies each entry.
class RaceForSeats : public Controllers {
 public:
  RaceForSeats() : Controllers(plant(), 64) {}
  void TestBody() override {}

  std::ptrdiff_t admitted(std::uint64_t seed) {
    std::mt19937_64 random(seed);
    std::array<std::uint64_t, 5> percent{};
    for (std::uint64_t& chance : percent) chance = 10 + random() % 90;
    const auto happens = [&](std::size_t event) { return random() % 100 < percent[event]; };
    delaying = lagging = true;
    for (const Micros end = now + 3 * kSecond; replies.size() < 15 && now < end; pass(kMillisecond)) {
      while (last_request < 15 && happens(3))
        change(random() % 3, ledger::Put{camera("c" + std::to_string(last_request))});
      if (happens(4)) {
        deliver_delayed();
        delayed.clear();
      }
      for (replica::Member member = 0; member < 3; ++member) {
        while (happens(member)) apply_next(member);
      }
    }
    return std::ranges::count_if(replies, [](const auto& reply) { return !reply.second.refusal; });
  }

 private:
  static PlantPtr plant() {
    Layout layout = small_layout();
    layout.timing.slot_us = 125;
    for (Link& link : layout.links) link.slot_bytes = 15'625;
    return std::make_shared<const Plant>(layout);
  }

  static SpecPtr camera(const std::string& id) {
    Spec spec = chain_spec(id, 5'500);
    spec.bytes = 4'000;
    spec.stages[0].program = "surface";
    spec.stages[0].batch_us = {5'500, 7'000, 8'500, 10'000};
    return share(spec);
  }
};

TEST(RacingControllers, FillEverySeatInAnyOrder) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) EXPECT_EQ(RaceForSeats().admitted(seed), 12) << "seed " << seed;
}

TEST_F(Controllers, ALostProposalIsMadeAgainAndItsLateCopyDoesNothing) {
  delaying = true;
  const RequestId request = put(1, "c");
  pass(5 * kMillisecond);
  delaying = false;
  pass(100 * kMillisecond);
  EXPECT_EQ(refusal(request), std::nullopt);
  change(2, ledger::Retire{"c"});
  pass(10 * kMillisecond);

  deliver_delayed();
  pass(10 * kMillisecond);
  EXPECT_EQ(ledger().find("c")->state, State::retired);
}

TEST_F(Controllers, ARequestOutlivesItsLeader) {
  delaying = true;
  const RequestId request = put(1, "c");
  pass(5 * kMillisecond);
  delaying = false;
  elect(2);
  deliver_delayed();
  pass(20 * kMillisecond);
  EXPECT_EQ(refusal(request), std::nullopt);
  EXPECT_EQ(ledger().tables().revision, 1U);
}

TEST_F(Controllers, WithoutALeaderNothingIsGrantedOrReadAndOverloadIsTurnedAway) {
  elect(std::nullopt);
  const RequestId write = put(1, "c");
  const RequestId read = ask(1, ReadLedger{});
  while (last_request < 9) ask(1, ReadRevision{});
  pass(3 * kSecond);
  EXPECT_EQ(refusal(write), Reason::no_quorum);
  EXPECT_EQ(refusal(read), Reason::no_quorum);
  EXPECT_EQ(refusal(last_request), Reason::busy);
  EXPECT_EQ(ledger().find("c"), nullptr);
}

class WaitingPlantChanges : public Controllers {
 protected:
  // Changes the camera's link, and admits a chain on it while the change waits.
  std::optional<Reason> change_while_admitting(const std::function<void(Link&)>& edit) {
    auto layout = std::make_shared<Layout>(ledger().plant().layout());
    edit(layout->links[link_to(kCamera)]);
    const ledger::Tables& tables = ledger().tables();
    const RequestId request = ask(1, Write{{ledger::SetPlant{edit_between(ledger().plant(), Plant(*layout)),
                                                             tables.plant_version, tables.next_grant}}});
    pass(100 * kMillisecond);
    const RequestId admission = put(2, "c");
    pass(300 * kMillisecond);
    EXPECT_EQ(refusal(admission), std::nullopt);
    EXPECT_EQ(ledger().tables().plant_version, refusal(request) ? 1U : 2U);
    return refusal(request);
  }
};

TEST_F(WaitingPlantChanges, OneGoesAheadIfAGrantMadeMeanwhileStillHolds) {
  EXPECT_EQ(change_while_admitting([](Link& link) { link.slot_bytes *= 2; }), std::nullopt);
}

TEST_F(WaitingPlantChanges, OneIsStaleIfAGrantMadeMeanwhileWouldLoseItsProof) {
  EXPECT_EQ(change_while_admitting([](Link& link) { link.delay_us = 50'000; }), Reason::stale_revision);
}

TEST_F(WaitingPlantChanges, OneIsStaleIfAGrantMadeMeanwhileWouldLoseItsRoom) {
  EXPECT_EQ(change_while_admitting([](Link& link) { link.slot_bytes = 1; }), Reason::stale_revision);
}

TEST_F(Controllers, AChangeOfThePlantWaitsForRepairsButNotForEver) {
  const auto judge_sink = [&](Condition condition) {
    const Micros time_us = ledger().tables().time_us;
    const ledger::SetHealth set{
        {{link_part(link_to(kPlc)), condition, time_us}, {node_part(kPlc), condition, time_us}}};
    commit(ProposedEntry{time_us, {{.commands = {{set}}}}});
  };
  put(0, "a");
  pass(100 * kMillisecond);
  for (const bool is_mended : {true, false}) {
    judge_sink(Condition::suspect);
    ASSERT_EQ(ledger().find("a")->state, State::displaced);
    auto layout = std::make_shared<Layout>(ledger().plant().layout());
    layout->name += "'";
    const RequestId request =
        ask(1, Write{{ledger::SetPlant{edit_between(ledger().plant(), Plant(*layout)), ledger().tables().plant_version,
                                       ledger().tables().next_grant}}});
    pass(200 * kMillisecond);
    EXPECT_FALSE(replies.contains(request));
    if (is_mended) judge_sink(Condition::healthy);
    pass(is_mended ? 100 * kMillisecond : 2 * kSecond);
    ASSERT_TRUE(replies.contains(request));
    EXPECT_EQ(refusal(request), std::nullopt);
  }
}

// N1604. Each change can stall the controllers, after which they wait for the agents anew before they judge one.
TEST_F(Controllers, AChangeOfThePlantWaitsForTheVerdictOnAnAlarm) {
  const auto say = [&](const protocol::ToController& message) { members[1]->on_agent(1, encode(message), now); };
  say(protocol::Hello{.nodes = {"sw"}, .address = "here", .feature_version = kSupportedFeatureVersion});
  const Micros ahead_us = 1000 * kSecond;  // so that each word counts as fresh
  const protocol::LinkReport alarm{
      .link = link_to(kEdgeA), .witness = kSwitch, .since_us = ahead_us - 44 * kMillisecond};
  pass(kSecond);
  lagging = true;
  say(protocol::Heartbeat{now, ahead_us, {{kSwitch}, {alarm}}, 1});
  ask(1, Write{{ledger::SetPlant{edit_between(ledger().plant(), ledger().plant()), 1}}});
  pass(50 * kMillisecond);
  lagging = false;
  for (replica::Member member = 0; member < members.size(); ++member) {
    while (!unapplied[member].empty()) apply_next(member);
  }
  EXPECT_EQ(ledger().tables().plant_version, 1U);
  pass(200 * kMillisecond);
  EXPECT_EQ(ledger().tables().plant_version, 2U);
}

TEST_F(Controllers, ARequestThatAFalseAlarmLeavesNoRoomForIsAdmittedAfterIt) {
  const auto judge = [&](Condition condition) {
    const ledger::SetHealth set{{{link_part(link_to(kEdgeA)), condition}, {node_part(kEdgeA), condition}}};
    commit(ProposedEntry{0, {{.commands = {{set}}}}});
  };
  judge(Condition::suspect);
  const std::vector requests{put(0, "a"), put(1, "b"), put(2, "c")};
  pass(100 * kMillisecond);
  EXPECT_EQ(replies.size(), 2U);
  judge(Condition::healthy);
  pass(300 * kMillisecond);
  for (const RequestId request : requests) EXPECT_EQ(refusal(request), std::nullopt);

  const RequestId too_many = put(1, "d");
  pass(1'300 * kMillisecond);
  EXPECT_NE(refusal(too_many), std::nullopt);
}

TEST_F(Controllers, InAFloodANewGrantWaitsForItsAgentsNextWriteButARepairDoesNot) {
  members[1]->on_agent(1,
                       encode(protocol::ToController(protocol::Hello{
                           .nodes = {"sw"}, .address = "here", .feature_version = kSupportedFeatureVersion})),
                       now);
  members[1]->on_agent(1, encode(protocol::ToController(protocol::Subscribe{1})), now);
  pass(20 * kMillisecond);
  put(1, "c");
  pass(50 * kMillisecond);
  EXPECT_TRUE(installs.empty());
  pass(20 * kMillisecond);
  ASSERT_EQ(installs.size(), 1U);
  EXPECT_TRUE(installs.back().in_flood);

  const ledger::SetHealth set{
      {{node_part(edge_of(Holding{.grant = installs.back().holding.grant})), Condition::failed}}};
  commit(ProposedEntry{0, {{.commands = {{set}}}}});
  pass(5 * kMillisecond);
  ASSERT_EQ(installs.size(), 2U);
  EXPECT_FALSE(installs.back().in_flood);
}

TEST_F(Controllers, ACancelDecidesThoughItsSourceIsNotHeard) {
  const auto say = [&](const protocol::ToController& message) { members[0]->on_agent(1, encode(message), now); };
  say(protocol::Hello{.nodes = {"sw"}, .address = "here", .feature_version = kSupportedFeatureVersion});
  put(0, "c");
  pass(20 * kMillisecond);
  const Instant at{ledger().tables().time_us / kSecond * kSecond + 10 * kSecond, 1};
  ledger::Decide retire{{ledger::Retire{"c"}}, true};
  retire.at = at;
  ask(0, Write{{retire}});
  pass(20 * kMillisecond);
  ASSERT_TRUE(ledger().find("c")->timed);

  const RequestId cancel = ask(0, Write{{ledger::Cancel{at.wall_us}}});
  pass(100 * kMillisecond);
  EXPECT_EQ(refusal(cancel), std::nullopt);
  const ChangeId change = replies.at(cancel).changes.at(0);
  EXPECT_EQ(ledger().find_change(change)->state, ChangeState::aborted);
}

TEST_F(Controllers, ActOnAShortSilenceUnlessTheyHaveJustBeenAway) {
  const auto say = [&](const protocol::ToController& message) { members[0]->on_agent(1, encode(message), now); };
  const Micros ahead_us = 1000 * kSecond;  // so that each word counts as fresh
  const auto acts_on = [&](NodeIndex edge, Micros silence_us) {
    say(protocol::Heartbeat{
        now, ahead_us, {{kSwitch}, {{link_to(edge), kSwitch, protocol::LinkState::silent, ahead_us - silence_us}}}});
    pass(200 * kMillisecond);
    return is_silent(ledger().tables().health[link_part(link_to(edge))].condition);
  };
  say(protocol::Hello{.nodes = {"sw"}, .address = "here", .feature_version = kSupportedFeatureVersion});
  put(0, "c");
  pass(100 * kMillisecond);
  EXPECT_TRUE(acts_on(kEdgeA, 44 * kMillisecond));
  now += 300 * kMillisecond;
  pass(10 * kMillisecond);
  EXPECT_FALSE(acts_on(kEdgeB, 200 * kMillisecond));
  EXPECT_TRUE(acts_on(kEdgeC, 270 * kMillisecond));
  pass(11 * kSecond);
  EXPECT_TRUE(acts_on(kEdgeB, 44 * kMillisecond));
}

TEST_F(Controllers, KeepTheWaitThatAFalseAlarmTaughtThemOverARestart) {
  const auto say = [&](const protocol::ToController& message) { members[0]->on_agent(1, encode(message), now); };
  say(protocol::Hello{.nodes = {"sw"}, .address = "here", .feature_version = kSupportedFeatureVersion});
  const Micros ahead_us = 1000 * kSecond;  // so that each word counts as fresh
  const protocol::LinkReport alarm{.link = ledger().plant().ports(kSwitch).front().link,
                                   .witness = kSwitch,
                                   .since_us = ahead_us - 44 * kMillisecond};
  pass(kSecond);
  say(protocol::Heartbeat{now, ahead_us, {{kSwitch}, {alarm}}});
  pass(5 * kMillisecond);
  say(protocol::Heartbeat{now, ahead_us, {{kSwitch}}});

  Controller restarted(Settings{}, decode<delivery::Checkpoint>(encode(*members[0]->notes())));
  restarted.on_notice(
      replica::Snapshot{index, term, std::make_shared<const std::string>(ledger::encode_tables(ledger().tables()))},
      now);
  EXPECT_EQ(restarted.poll(now).notes->alarm_delay_us, 10 * kMillisecond);
}

TEST_F(Controllers, DryRunsWithoutAQuorumLeaveNothingBehind) {
  elect(std::nullopt);
  for (int round = 0; round < 3; ++round) {
    const RequestId request = change(1, ledger::Put{share(chain_spec("c"))}, true);
    pass(3 * kSecond);
    EXPECT_EQ(refusal(request), Reason::no_quorum);
  }
  elect(0);
  pass(10 * kMillisecond);
  EXPECT_EQ(members[1]->counters().plans, 0U);
}

TEST_F(Controllers, ALargeChangeoverIsNotStarvedByTheLeadersStreamOfRequests) {
  ledger::Decide changeover{.changeover = true};
  for (int chain = 0; chain < 12; ++chain)
    changeover.steps.emplace_back(ledger::Put{share(chain_spec("large" + std::to_string(chain), 1'000))});
  const RequestId request = ask(1, Write{{changeover}});
  // While each attempt is on its way, the leader gives one of its slots to another chain.
  delaying = true;
  for (int turn = 0; turn < 30 && !replies.contains(request); ++turn) {
    pass(3 * kMillisecond);
    change(0, ledger::Put{share(chain_spec("small" + std::to_string(turn), 1'000))});
    pass(3 * kMillisecond);
    deliver_delayed();
    pass(2 * kMillisecond);
  }
  EXPECT_EQ(refusal(request), std::nullopt);
  EXPECT_EQ(members[1]->counters().lost_races, 1U);
}

TEST_F(Controllers, ARetryIsNotRefusedForTheRoomThatItsFirstAttemptHolds) {
  put(0, "a");
  put(0, "b");
  pass(10 * kMillisecond);
  // The retry names another chain only so that it cannot share the first attempt's slots.
  const auto attempt = [&](const std::string& id) {
    return ask(1, Write{{ledger::Decide{{ledger::Put{share(chain_spec(id))}}}, ledger::make_claim("key", "c")}});
  };
  delaying = true;
  const RequestId first = attempt("c");
  pass(5 * kMillisecond);
  delaying = false;
  const RequestId retry = attempt("c-again");
  pass(200 * kMillisecond);
  EXPECT_EQ(refusal(first), std::nullopt);
  EXPECT_EQ(refusal(retry), std::nullopt);
}

// Every node is full, and chain "a" is retired but drains for half a second.
class DrainingGrant : public Controllers {
 protected:
  DrainingGrant() {
    Spec slow = chain_spec("a");
    slow.deadline_us = 500'000;
    change(0, ledger::Put{share(slow)});
    put(0, "b");
    put(0, "c");
    pass(10 * kMillisecond);
    const ledger::Started started{"a", ledger().find("a")->grants.at(0).id};
    commit(ProposedEntry{0, {{.commands = {{started}}}}});
    change(0, ledger::Retire{"a"});
    pass(10 * kMillisecond);
  }

  RequestId put_a_where(const std::string& other_is) {
    Spec spec = chain_spec("a", 9'000);
    spec.release_us = (ledger().find("a")->grants.at(0).grant->release_us + 5'000) % 10'000;
    spec.stages[0].on = {edge_of(ledger().find(other_is)->grants.at(0))};
    return change(1, ledger::Put{share(spec)});
  }
};

TEST_F(DrainingGrant, APutThatLacksOnlyItsRoomWaitsForIt) {
  const RequestId request = put_a_where("a");
  pass(100 * kMillisecond);
  EXPECT_FALSE(replies.contains(request));
  pass(kSecond);
  EXPECT_EQ(refusal(request), std::nullopt);
}

TEST_F(DrainingGrant, APutThatLacksOtherRoomIsRefusedAtOnce) {
  const RequestId request = put_a_where("b");
  pass(20 * kMillisecond);
  ASSERT_TRUE(replies.contains(request));
  EXPECT_EQ(refusal(request), Reason::no_room);
}

TEST_F(Controllers, APutWhoseClientHasLeftIsNotPlanned) {
  elect(std::nullopt);
  const auto left = std::make_shared<std::atomic<bool>>(false);
  const RequestId request =
      ask(1, Write{.command = {ledger::Decide{{ledger::Put{share(chain_spec("c"))}}}}, .client_left = left});
  pass(200 * kMillisecond);
  *left = true;
  elect(0);
  pass(20 * kMillisecond);
  EXPECT_EQ(refusal(request), Reason::busy);
  EXPECT_EQ(members[1]->counters().plans, 0U);
}

TEST_F(Controllers, ADryRunReservesNothing) {
  for (int trial = 0; trial < 5; ++trial) {
    const RequestId request = change(1, ledger::Put{share(chain_spec("c"))}, true);
    pass(10 * kMillisecond);
    EXPECT_EQ(replies.at(request).results.at(0).status->grants.size(), 1U);
  }
  EXPECT_EQ(ledger().tables().revision, 0U);
}

TEST_F(Controllers, K25AFloodOfChangesIsFollowedByOneSnapshot) {
  const auto snapshots = [&] { return members[2]->counters().snapshots_taken; };
  for (int round = 0; round < 30; ++round) {
    ask(0, Write{{ledger::Register{{kEdgeA}, std::string(100'000, static_cast<char>('a' + round % 2))}}});
    pass(100 * kMillisecond);
  }
  EXPECT_EQ(snapshots(), 0);
  pass(2'100 * kMillisecond);
  EXPECT_EQ(snapshots(), 1);
  put(0, "a");
  pass(5 * kSecond);
  EXPECT_EQ(snapshots(), 1);
}

TEST(BulkGossip, ProposalsAndPingsTravelApartFromWhatGrowsWithThePlant) {
  for (const Gossip& small : {Gossip(Proposal{}), Gossip(health::Ping{}), Gossip(health::Pong{})})
    EXPECT_FALSE(is_bulk(small));
  for (const Gossip& large : {Gossip(health::Heard{}), Gossip(delivery::Pulled{}), Gossip(PlantNotice{})})
    EXPECT_TRUE(is_bulk(large));
}

class ControllersOfManyAgents : public Controllers {
 protected:
  static constexpr int kAgents = 4'000;

  ControllersOfManyAgents() : Controllers(std::make_shared<const Plant>(layout())) {}

  static void add(Layout& layout, const std::string& id, NodeKind kind) {
    layout.links.push_back({"to-" + id, static_cast<NodeIndex>(layout.nodes.size()), kSwitch, 1'000, 1, 125'000});
    layout.nodes.push_back({id, kind});
  }
  static Layout layout() {
    Layout all = small_layout();
    for (int agent = 0; agent < kAgents; ++agent) add(all, "sw" + std::to_string(agent), NodeKind::network_switch);
    return all;
  }
  ledger::SetPlant one_more_device() {
    Layout wanted = layout();
    add(wanted, "new", NodeKind::device);
    return std::get<ledger::SetPlant>(admission::change_plant(ledger().tables(), wanted));
  }
  void do_chores(replica::Member member) {
    for (const ledger::Chore& chore : std::exchange(chores[member], {})) chore();
    pass(150 * kMillisecond);
  }
  static std::int64_t bytes_in_use() {
    if (__sanitizer_get_current_allocated_bytes != nullptr)
      return static_cast<std::int64_t>(__sanitizer_get_current_allocated_bytes());
    const auto heap = mallinfo2();
    return static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
  }
};

// All decisions wait while an entry is applied. The memory that it fills counts that work without a clock.
TEST_F(ControllersOfManyAgents, N715AllBuildAPlantBeforeItIsProposedAndItsEntryIsSmall) {
  const ledger::SetPlant change = one_more_device();
  const RequestId expecting = ask(1, ExpectPlant{change.edit, change.plant_version});
  pass(10 * kMillisecond);
  for (const replica::Member member : {1, 0, 2}) {
    EXPECT_FALSE(replies.contains(expecting));
    do_chores(member);
  }
  ASSERT_EQ(refusal(expecting), std::nullopt);
  const PlantPtr built = change_by(change.edit, ledger().plant())->next;
  const PlantPtr old = ledger().tables().plant;  // freeing it would hide its successor
  lagging = true;
  ask(1, Write{{change}});
  pass(50 * kMillisecond);
  for (const replica::Entry& entry : unapplied[2]) EXPECT_LT(entry.data->size(), 500);
  const std::int64_t before = bytes_in_use();
  while (!unapplied[2].empty()) apply_next(2);
  EXPECT_EQ(members[2]->ledger()->tables().plant, built);
  EXPECT_LT(bytes_in_use() - before, 32 * std::int64_t{kAgents});
}

TEST_F(ControllersOfManyAgents, N715OneThatIsSlowToBuildAPlantHoldsItUpOnlyForAWhile) {
  const ledger::SetPlant change = one_more_device();
  const RequestId expecting = ask(1, ExpectPlant{change.edit, change.plant_version});
  pass(3'100 * kMillisecond);
  EXPECT_EQ(refusal(expecting), std::nullopt);
  const RequestId changing = ask(1, Write{{change}});
  pass(50 * kMillisecond);
  EXPECT_EQ(refusal(changing), std::nullopt);
  EXPECT_TRUE(ledger().plant().find_node("new"));
}

}  // namespace
}  // namespace hollowmere::controller
