#include "feed/feed.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "feed/agent_view.h"
#include "model/graph.h"
#include "support/small_plant.h"

namespace hollowmere::feed {
namespace {

using namespace hollowmere::testing;
using namespace protocol;
using namespace std::chrono_literals;
using ::testing::ElementsAre;

template <class... Messages>
auto are() {
  return ElementsAre(::testing::VariantWith<Messages>(::testing::_)...);
}

// The switch's agent at one controller, whose log commits at once.
class Feeds : public ::testing::Test, ledger::CommandLog {
 protected:
  Feeds() {
    feed.start_over(ledger.tables());
    say(Hello{.nodes = {"sw"}, .address = "here", .feature_version = kSupportedFeatureVersion});
  }

  void propose(ledger::Command command, Done done) override {
    if (held_up) return held_up->push_back(std::move(done));
    ledger.apply(command);
    for (const ledger::StatusChange& change : ledger.take_changes()) feed.on_change(change);
    if (done) done({});
  }
  void barrier(std::function<void()> done) override { done(); }

  void say(const ToController& message) {
    feed.on_frame(1, encode(message));
    for (int round = 0; round < 2; ++round) feed.work(ledger, now += 10ms, plant_now);
  }
  void admit(const Spec& spec, const GrantPtr& grant) {
    propose({ledger::Decide{.steps = {ledger::Put{.spec = share(spec), .grants = {grant}}}, .plant_version = 1}}, {});
  }
  void admit(const std::string& id, NodeIndex edge) { admit(chain_spec(id), grant_on(edge)); }
  std::vector<NodeIndex> nodes_below(std::uint32_t version, bool are_gone = true) {
    return feed.nodes_below(version, ledger.tables(), [&](NodeIndex) { return are_gone; });
  }
  Outlet::Output output() {
    outlet.take(feed.take_orders(), now);
    return outlet.take_output(now);
  }
  static std::vector<ToAgent> messages_in(const Outlet::Output& output) {
    std::vector<ToAgent> messages;
    for (const auto& [id, frame] : output.frames) {
      for (Decoder in(frame); !in.done();) messages.push_back(in.get<ToAgent>());
    }
    return messages;
  }
  template <class Message>
  std::size_t told() {
    return std::ranges::count_if(messages_in(output()),
                                 [](const auto& one) { return std::holds_alternative<Message>(one); });
  }
  void change_plant(const std::function<void(Layout&)>& edit) {
    Layout layout = ledger.plant().layout();
    edit(layout);
    propose({ledger::SetPlant{.edit = edit_between(ledger.plant(), Plant(layout)),
                              .plant_version = ledger.tables().plant_version}},
            {});
    feed.on_new_plant(ledger.tables(), ledger.plant_change().get());
    say(Heartbeat{});
  }

  ledger::Ledger ledger{ledger::genesis(small_plant(), 1, true)};
  delivery::Store counts;
  std::vector<NodeIndex> heard;
  bool is_doubted = false;
  std::optional<std::vector<Done>> held_up;  // in a log that commits nothing
  std::optional<PlantTime> rival_word;
  std::vector<std::string> second_agents;
  Feed feed{*this,
            counts,
            {[this](std::uint64_t, const Heartbeat& heartbeat) { heard = heartbeat.links.nodes; }, [](auto&&...) {},
             [this](const Grant& /*grant*/) { return is_doubted; },
             [this](NodeIndex, const Hello& hello) {
               return hello.address == "here" || hello.address.empty() ? rival_word : std::nullopt;
             },
             [this](std::string name) { second_agents.push_back(std::move(name)); }}};
  Outlet outlet;
  HostTime now;
  PlantTime plant_now{1s};
};

TEST_F(Feeds, AnAgentOfAnEarlierFeatureVersionIsRejected) {
  say(Heartbeat{});
  feed.on_frame(2, encode(ToController(Hello{.nodes = {"edge-a"}, .address = "there"})));
  EXPECT_EQ(told<Rejected>(), 1);
}

TEST_F(Feeds, AnAgentThatOwesItsTalliesIsAskedOnlyByANewReader) {
  say(Subscribe{1});
  const auto is_asked = [&](std::uint64_t query, const delivery::Awaited& awaited) {
    feed.ask_tallies({query}, awaited);
    return told<AskTallies>() == 1;
  };
  EXPECT_TRUE(is_asked(0, {}));
  EXPECT_FALSE(is_asked(0, {}));
  EXPECT_TRUE(is_asked(8, {}));
  EXPECT_FALSE(is_asked(8, std::vector{kSwitch}));
  say(Tallies{8});
  EXPECT_FALSE(is_asked(8, std::vector{kEdgeA}));
  EXPECT_TRUE(is_asked(8, std::vector{kSwitch}));
  say(Subscribe{2});
  EXPECT_TRUE(is_asked(8, std::vector{kSwitch}));
}

TEST_F(Feeds, AnAgentHoldsTheNextVersionBackUntilItSaysSoOrHasFailed) {
  const std::uint32_t present = kSupportedFeatureVersion;
  ledger.apply({ledger::Register{{kEdgeA}, "there"}});
  EXPECT_THAT(nodes_below(present), ElementsAre(kEdgeA));
  ledger.apply({ledger::SetHealth{{{node_part(kEdgeA), Condition::failed}}}});
  EXPECT_THAT(nodes_below(present), ElementsAre());
  EXPECT_THAT(nodes_below(present + 1), ElementsAre(kSwitch));
}

TEST_F(Feeds, AnAgentThatHangsHoldsNoUpgradeBackOnceItsNodeHasFailedOrHasAnother) {
  const std::uint32_t next = kSupportedFeatureVersion + 1;
  ledger.apply({ledger::Register{{kSwitch}, "here"}});
  EXPECT_THAT(nodes_below(next), ElementsAre(kSwitch));
  ledger.apply({ledger::SetHealth{{{node_part(kSwitch), Condition::failed}}}});
  EXPECT_THAT(nodes_below(next), ElementsAre());
  feed.on_frame(2, encode(ToController(Hello{.nodes = {"sw"}, .address = "there", .feature_version = next})));
  ledger.apply({ledger::Register{{kSwitch}, "there"}});
  ledger.apply({ledger::SetHealth{{{node_part(kSwitch), Condition::healthy}}}});
  EXPECT_THAT(nodes_below(next), ElementsAre());
}

TEST_F(Feeds, AnAgentThatIsHeardHoldsTheNextVersionBackThoughItsNodeHasFailed) {
  ledger.apply({ledger::SetHealth{{{node_part(kSwitch), Condition::failed}}}});
  EXPECT_THAT(nodes_below(kSupportedFeatureVersion + 1, false), ElementsAre(kSwitch));
}

TEST_F(Feeds, AnAddressFromBeforeARestoreIsMarkedUntilItsAgentIsBack) {
  ledger.apply({ledger::Register{{kSwitch}, "here"}});
  ledger::Tables restored = ledger::decode_tables(ledger::encode_tables(ledger.tables()));
  ledger::begin_epoch(restored, 2, 1'000);
  ledger = ledger::Ledger(ledger::decode_tables(ledger::save_tables(restored)));
  const auto is_marked = [&] { return slice_for(*ledger.view(), std::array{kEdgeA}).ports.at(0).is_inherited; };
  EXPECT_TRUE(is_marked());
  say(Subscribe{1});
  EXPECT_FALSE(is_marked());
}

TEST_F(Feeds, N2120ARevokedKeyFromBeforeARestoreCountsOnceItsAgentStaysAway) {
  const std::string key(64, '5');
  ledger.apply({ledger::Register{{kSwitch}, "here", ledger::short_key(key)}});
  ledger::Tables restored = ledger::decode_tables(ledger::encode_tables(ledger.tables()));
  ledger::begin_epoch(restored, 2, 1'000);
  ledger = ledger::Ledger(ledger::decode_tables(ledger::save_tables(restored)));
  const auto is_shut_out = [&] {
    const Slice::Port port = slice_for(*ledger.view(), std::array{kEdgeA}).ports.at(0);
    return port.is_revoked && !port.is_inherited;
  };
  ledger.apply({ledger::RevokeKey{{key, "agent-sw"}}});
  EXPECT_FALSE(is_shut_out()) << "it may be in line with a newer key";
  ledger.apply({ledger::SetHealth{{{node_part(kSwitch), Condition::unreachable}}}});
  EXPECT_TRUE(is_shut_out());
}

TEST_F(Feeds, AHeartbeatNeedsNoSubscriptionAndCountsOnlyForTheAgentsOwnNodes) {
  say(Heartbeat{.links = {{kSwitch, kCamera, kEdgeA, 99}}});
  EXPECT_THAT(heard, ElementsAre(kSwitch, kCamera));
}

TEST_F(Feeds, ABeatRepeatsAsMuchOfTheLastHeartbeatAsTheAgentMaySayByThen) {
  say(Heartbeat{.links = {{kSwitch, kCamera}}});
  const auto heard_in_a_beat = [&] {
    heard = {kEdgeA};
    say(Beat{});
    return heard;
  };
  rival_word = plant_now;
  EXPECT_THAT(heard_in_a_beat(), ElementsAre());
  rival_word.reset();
  EXPECT_THAT(heard_in_a_beat(), ElementsAre(kSwitch, kCamera));
  Layout layout = ledger.plant().layout();
  layout.nodes[kSwitch].id = "another";
  feed.on_new_plant(ledger::genesis(std::make_shared<const Plant>(std::move(layout)), 1));
  feed.on_frame(1, encode(ToController(Beat{})));
  EXPECT_THAT(heard, ElementsAre());
}

TEST_F(Feeds, OnlyASubscriberGetsATableAndChanges) {
  admit("a", kEdgeA);
  EXPECT_EQ(told<Install>(), 0);
  say(Subscribe{1});
  EXPECT_EQ(told<Table>(), 1);
  EXPECT_EQ(ledger.tables().addresses[kSwitch], "here");
  admit("b", kEdgeB);
  EXPECT_EQ(told<Install>(), 1);
  say(Unsubscribe{});
  admit("c", kEdgeC);
  EXPECT_EQ(told<Install>(), 0);
}

TEST_F(Feeds, AnAgentWithABookmarkGetsOnlyTheChainsThatHaveChangedSince) {
  admit("in the table", kEdgeA);
  say(Subscribe{1});
  admit("in the news", kEdgeB);
  const Bookmark bookmark = std::get<Bookmark>(messages_in(output()).back());
  say(Unsubscribe{});
  admit("missed", kEdgeC);
  say(Subscribe{2, true, bookmark});
  const std::vector<ToAgent> messages = messages_in(output());
  ASSERT_THAT(messages, (are<protocol::Welcome, Table, Bookmark>()));
  const auto& table = std::get<Table>(messages[1]);
  EXPECT_EQ(table.kept.size(), 2);
  ASSERT_EQ(table.grants.size(), 1);
  EXPECT_EQ(table.grants[0].holding.spec->id, "missed");
}

TEST_F(Feeds, ABookmarkFromBeforeARestoreOrForAnotherSliceCountsForNothing) {
  admit("a", kEdgeA);
  say(Subscribe{1});
  std::vector<ToAgent> messages = messages_in(output());
  const auto expect_a_whole_table = [&](std::uint64_t subscription) {
    say(Subscribe{subscription, true, std::get<Bookmark>(messages.back())});
    messages = messages_in(output());
    ASSERT_THAT(messages, (are<protocol::Welcome, Slice, Table, Bookmark>()));
    EXPECT_EQ(std::get<Table>(messages[2]).grants.size(), 1);
  };
  ledger.apply({ledger::Register{{kEdgeA}, "a new neighbour"}});
  expect_a_whole_table(2);
  ledger::Tables restored = ledger::decode_tables(ledger::encode_tables(ledger.tables()));
  ledger::begin_epoch(restored, 2, 1'000);
  ledger = ledger::Ledger(std::move(restored));
  expect_a_whole_table(3);
}

TEST_F(Feeds, HeartbeatsAreAnsweredWhileATableIsBeingMadeAndChangesWaitForIt) {
  say(Subscribe{1});
  admit("a", kEdgeA);
  outlet.answer(1, 0, now);
  Orders orders = feed.take_orders();
  orders.emplace_back(StandingAnswer{.at = now, .until = now + 100ms});
  const Order table = take_welcomes(orders).at(0);
  outlet.take(orders, now);
  EXPECT_THAT(messages_in(output()), (are<protocol::Welcome, Ack>()));
  outlet.take({&table, 1}, now);
  EXPECT_THAT(messages_in(output()), (are<Slice, Table, Install, Bookmark>()));
}

TEST_F(Feeds, ATableThatWasMadeForAnEarlierSubscriptionIsDropped) {
  say(Subscribe{1});
  Orders orders = feed.take_orders();
  Orders late{take_welcomes(orders).at(0)};
  outlet.take(orders, now);
  say(Subscribe{2});
  output();
  outlet.take(std::exchange(late, {}), now);
  EXPECT_EQ(told<Table>(), 0);
  say(Heartbeat{});
  EXPECT_EQ(told<Table>(), 1);
}

TEST_F(Feeds, AChangeOfThePlantTellsAnAgentOnlyWhatConcernsIt) {
  say(Subscribe{1});
  output();
  change_plant([](Layout& layout) { ++layout.nodes[kEdgeA].lanes; });
  EXPECT_THAT(messages_in(output()), are<>());
  change_plant([](Layout& layout) { ++layout.links[link_to(kEdgeA)].delay_us; });
  EXPECT_THAT(messages_in(output()), (are<Slice, Bookmark>()));
  change_plant([](Layout& layout) {
    Link cable = layout.links[link_to(kCamera)];
    cable.id = "new cable";
    (cable.a == kCamera ? cable.a : cable.b) = layout.nodes.size();
    layout.links.push_back(cable);
    layout.nodes.push_back({.id = "new camera", .kind = NodeKind::device});
  });
  EXPECT_THAT(messages_in(output()), (are<protocol::Welcome, Slice, Table, Bookmark>()));
}

TEST_F(Feeds, ATableHasTheDutyOfASpecThatIsDueAndHasNoGrant) {
  const ledger::Put put{.spec = share(chain_spec("a")), .grants = {grant_on(kEdgeA)}};
  propose({ledger::Decide{.steps = {put}, .plant_version = 1, .at = Instant{2 * kSecond, 2 * kSecond}}}, {});
  propose({ledger::Started{"a", ledger.find("a")->grants.at(0).id}}, {});
  ledger.advance(2 * kSecond);
  const auto duties_in_a_table = [&] {
    std::string bytes;
    Welcome(ledger.view(), {{.hosted = {kSwitch, kCamera, kPlc}}}, counts).brief([&](const Briefing& one) {
      bytes = one.table;
    });
    return std::get<Table>(Decoder(bytes).get<ToAgent>()).duties.size();
  };
  EXPECT_EQ(duties_in_a_table(), 1);
  ledger.apply({ledger::SetHealth{{{node_part(kEdgeA), Condition::failed, 2 * kSecond}}}});
  ASSERT_TRUE(ledger.find("a")->grants.empty());
  EXPECT_EQ(duties_in_a_table(), 1);
  ledger = ledger::Ledger(ledger::decode_tables(ledger::save_tables(ledger.tables())));
  EXPECT_EQ(duties_in_a_table(), 1);
  ledger.apply({ledger::Decide{.steps = {ledger::Retire{"a"}}, .plant_version = 1}});
  EXPECT_EQ(duties_in_a_table(), 0);
}

TEST_F(Feeds, AGrantProtectsOnlyAChainThatRunsAlready) {
  Spec spec = chain_spec("a");
  spec.protection = Protection::edge;
  admit(spec, grant_on(kEdgeA));
  const Holding first = ledger.find("a")->grants.front();
  EXPECT_FALSE(install_for(ledger.plant(), *ledger.find("a"), first).protects);
  propose({ledger::Started{"a", first.id}}, {});
  EXPECT_TRUE(install_for(ledger.plant(), *ledger.find("a"), first).protects);
}

TEST_F(Feeds, AnAgentWhoseRegistrationIsOvertakenIsSentAwayToMakeAnother) {
  say(Subscribe{1});
  EXPECT_THAT(output().close, ElementsAre());
  propose({ledger::Register{{kSwitch}, "its last run"}}, {});
  feed.on_registered({kSwitch});
  say(Heartbeat{});
  EXPECT_THAT(output().close, ElementsAre(1));
}

TEST_F(Feeds, AnAgentWhoseNodeAnotherGoesOnServingIsNotBelievedAndIsRejected) {
  propose({ledger::Register{{kSwitch}, "spare"}}, {});
  rival_word = plant_now;
  say(Subscribe{1, true});
  rival_word = plant_now += 500ms;
  say(Heartbeat{.links = {{kSwitch}}});
  EXPECT_THAT(heard, ElementsAre());
  EXPECT_EQ(told<Rejected>(), 1);
  EXPECT_EQ(ledger.tables().addresses[kSwitch], "spare");
  EXPECT_THAT(second_agents, ElementsAre("sw from here"));
}

TEST_F(Feeds, AnAgentWhoseSinksAnotherHasCountedStartsAfresh) {
  counts.merge({.boot = 0, .nodes = {kSwitch}, .from_us = 1});
  counts.merge({.boot = 7, .nodes = {kEdgeA}, .from_us = 2});
  propose({ledger::Register{{kSwitch}, "never had a table"}}, {});
  say(Subscribe{1, true});
  EXPECT_EQ(told<Table>(), 1);

  counts.merge({.boot = 8, .nodes = {kSwitch}, .from_us = 2});
  propose({ledger::Register{{kSwitch}, "spare"}}, {});
  say(Subscribe{2, true});
  EXPECT_EQ(told<Rejected>(), 1);
  EXPECT_EQ(ledger.tables().addresses[kSwitch], "spare");
}

TEST_F(Feeds, AnAgentOfAnotherClusterIsNotBelievedAndGetsNoTable) {
  feed.set_cluster(1);
  say(Heartbeat{.links = {{kSwitch}}, .cluster = 1});
  EXPECT_THAT(heard, ElementsAre(kSwitch));
  say(Heartbeat{.links = {{kSwitch}}, .cluster = 2});
  EXPECT_THAT(heard, ElementsAre());
  EXPECT_EQ(told<Rejected>(), 0) << "a controller that has no majority may be the stranger";
  say(Subscribe{1, true});
  EXPECT_EQ(told<Rejected>(), 1);
}

TEST_F(Feeds, ANewAgentWaitsForItsPredecessorOnlyWhileThatIsConnectedAndHeard) {
  rival_word = plant_now;
  propose({ledger::Register{{kSwitch}, "has hung up"}}, {});
  feed.on_frame(3, encode(ToController(
                       Hello{.nodes = {"sw"}, .address = "has hung up", .feature_version = kSupportedFeatureVersion})));
  feed.on_arrival({3, std::nullopt});
  say(Subscribe{1});
  EXPECT_EQ(told<Table>(), 1);

  propose({ledger::Register{{kSwitch}, "connected"}}, {});
  feed.on_frame(2, encode(ToController(
                       Hello{.nodes = {"sw"}, .address = "connected", .feature_version = kSupportedFeatureVersion})));
  say(Subscribe{2});
  EXPECT_EQ(told<Table>(), 0);
  rival_word.reset();
  say(Heartbeat{});
  EXPECT_EQ(told<Table>(), 1);
}

TEST_F(Feeds, N2382ANewAgentYieldsToOneThatIsHeardOnlyThroughAnotherController) {
  propose({ledger::Register{{kSwitch}, "first"}}, {});
  for (const bool has_hung_up : {false, true}) {
    const SessionId id = has_hung_up ? 3 : 1;
    rival_word = plant_now;
    if (has_hung_up) {
      for (const auto& [session, address] : {std::pair<SessionId, const char*>{2, "first"}, {id, "here"}}) {
        const Hello hello{.nodes = {"sw"}, .address = address, .feature_version = kSupportedFeatureVersion};
        feed.on_frame(session, encode(ToController(hello)));
      }
      feed.on_arrival({2, std::nullopt});
      rival_word = plant_now += timers::kOverdueAfter;
    }
    feed.on_frame(id, encode(ToController(Subscribe{1})));
    feed.work(ledger, now += 10ms, plant_now);
    rival_word = plant_now += 500ms;
    feed.work(ledger, now += 10ms, plant_now);
    EXPECT_EQ(told<Rejected>(), 1);
    EXPECT_EQ(ledger.tables().addresses[kSwitch], "first");
  }
}

TEST_F(Feeds, AControllerThatHasStartedAwaitsEachAgentThatIsNotKnownToBeAway) {
  ledger.apply({ledger::Register{{kEdgeA}, "a"}});
  ledger.apply({ledger::Register{{kEdgeB, kEdgeC}, "b"}});
  ReturningAgents returning;
  returning.count(ledger.tables(), {}, now);
  EXPECT_EQ(returning.awaited(), 2);
  returning.count(ledger.tables(), {"b"}, now);
  EXPECT_EQ(returning.awaited(), 1);
  ledger.apply({ledger::SetHealth{{{node_part(kEdgeA), Condition::failed}}}});
  returning.count(ledger.tables(), {"b"}, now);
  EXPECT_EQ(returning.awaited(), std::nullopt);
  returning.count(ledger.tables(), {}, now);
  EXPECT_EQ(returning.awaited(), std::nullopt);
}

TEST_F(Feeds, AControllerGivesUpOnAFewAgentsThatCannotReachItButNotOnMost) {
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC})
    ledger.apply({ledger::Register{{edge}, ledger.plant().nodes()[edge].id}});
  ReturningAgents returning;
  for (const Duration wait : {0s, 60s}) returning.count(ledger.tables(), {"edge-a"}, now += wait);
  EXPECT_EQ(returning.awaited(), 2);
  for (const Duration wait : {0s, 9s}) returning.count(ledger.tables(), {"edge-a", "edge-b"}, now += wait);
  EXPECT_EQ(returning.awaited(), 1);
  returning.count(ledger.tables(), {"edge-a", "edge-b"}, now + 1s);
  EXPECT_EQ(returning.awaited(), std::nullopt);
}

TEST_F(Feeds, OnlySoundMeasurementsOfTheAgentsOwnHopsAreKept) {
  analysis::Histogram sound;
  sound.add(50);
  const ResourceIndex arriving = link_resource(link_to(kEdgeA), false);
  const ResourceIndex leaving = link_resource(link_to(kEdgeA), true);
  say(Timings{{{{arriving}, sound}, {{leaving}, sound}, {{3'000}, sound}, {{arriving}, {{{9, -1}}}}}});
  EXPECT_THAT(feed.timings(ledger.tables()), ElementsAre());
  say(Subscribe{1});
  const TimingsPtr kept = feed.timings(ledger.tables()).at(0);
  ASSERT_EQ(kept->all.size(), 1U);
  EXPECT_EQ(kept->all[0].recent, sound);
  EXPECT_THAT(kept->nodes.value, ElementsAre(*ledger.tables().plant->find_node("sw")));
}

TEST_F(Feeds, OnlyTheOutletThatServesASessionTellsItAnything) {
  admit("a", kEdgeA);
  say(Subscribe{1});
  admit("b", kEdgeB);
  const Orders orders = feed.take_orders();
  Outlet other([](SessionId session) { return session != 1; });
  other.take(orders, now);
  EXPECT_THAT(other.take_output(now).frames, ElementsAre());

  outlet.take(orders, now);
  std::vector<std::string> in_order;
  for (const auto& [id, frame] : outlet.take_output(now).frames) {
    for (Decoder in(frame); !in.done();) {
      const auto message = in.get<ToAgent>();
      if (const auto* table = std::get_if<Table>(&message)) {
        for (const Install& install : table->grants) in_order.push_back("table " + install.holding.spec->id);
      }
      if (const auto* install = std::get_if<Install>(&message)) in_order.push_back(install->holding.spec->id);
    }
  }
  EXPECT_THAT(in_order, ElementsAre("table a", "b"));
}

TEST_F(Feeds, ASourceWhoseClockIsAheadCannotPutAStartIntoTheFuture) {
  say(Subscribe{1});
  admit("a", kEdgeA);
  say(Started{"a", ledger.find("a")->grants.at(0).id, micros(1h)});
  EXPECT_EQ(ledger.find("a")->grants.at(0).start_us, micros(1s + 10ms));
}

TEST_F(Feeds, N2441ASlowLogGetsARepeatedReportOnlyOnceUnlessItIsLost) {
  say(Subscribe{1});
  admit("a", kEdgeA);
  held_up.emplace();
  const GrantId grant = ledger.find("a")->grants.at(0).id;
  for (int repeat = 0; repeat < 10; ++repeat) say(Started{"a", grant, micros(1s + repeat * 10ms)});
  ASSERT_EQ(held_up->size(), 1);
  std::exchange(held_up, std::nullopt)->front()({ledger::CommitResult::lost});
  say(Started{"a", grant, micros(1s)});
  EXPECT_EQ(ledger.find("a")->state, State::running);
}

TEST_F(Feeds, AMoveDoesNotTakeOverOnAPathThatMayHaveFailed) {
  say(Subscribe{1});
  admit("a", kEdgeA);
  say(Started{"a", ledger.find("a")->grants.at(0).id, micros(1s)});
  admit(chain_spec("a", 5'000), grant_on(kEdgeB, 5));
  const Started started{"a", ledger.find("a")->grants.at(0).id, micros(1s)};
  is_doubted = true;
  say(started);
  EXPECT_EQ(ledger.find("a")->state, State::admitted);
  is_doubted = false;
  say(started);
  EXPECT_EQ(ledger.find("a")->state, State::running);
}

TEST_F(Feeds, AGraphStartsThoughTheControllerOfItsFirstSourceDoesNotHearTheOther) {
  Spec spec = chain_spec("a");
  spec.other_sources = {{kEdgeB, 1'000}};
  Grant grant = *grant_on(kEdgeA);
  grant.wiring = {{sent_by(kCamera)}, {sent_by(kEdgeB)}, {made_by(0), {0, 1}}, {made_by(0), {2}}, {made_by(0), {3}}};
  admit(spec, std::make_shared<const Grant>(std::move(grant)));
  feed.on_frame(2, encode(ToController(
                       Hello{.nodes = {"edge-b"}, .address = "there", .feature_version = kSupportedFeatureVersion})));
  for (const Phase phase : {Phase::installing, Phase::active}) {
    const Started started{"a", ledger.find("a")->grants.at(0).id, micros(1s)};
    feed.on_frame(2, encode(ToController(started)));
    say(started);
    EXPECT_EQ(ledger.find("a")->grants.at(0).phase, phase);
    plant_now += 100ms;
  }
}

}  // namespace
}  // namespace hollowmere::feed
