// What release 0.5.0 has stored loads, and the leader takes away the grants that do not fit or that prove nothing.

#include "base/codec.h"
#include "ledger/decider.h"
#include "model/state_names.h"
#include "plant_scenes.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST(UnsoundLedger, N1501AChainThatNoAgentCanCarryIsRevokedWithThatReason) {
  Bench old(camera_on_its_server());
  ASSERT_FALSE(old.put(real_chain("real")));
  ASSERT_FALSE(old.put(chain_spec("other")));
  Bench bench(stored_with(old, with_cable_to_switch(camera_on_its_server())));
  bench.settle();
  ASSERT_EQ(bench.ledger.find("real")->state, State::revoked);
  EXPECT_THAT(bench.ledger.find("real")->trouble.value()->message, HasSubstr("its carry_mbps is 100"));
  EXPECT_EQ(bench.ledger.find("other")->revision, old.ledger.find("other")->revision);
  EXPECT_THAT(bench.faults(), IsEmpty());
}

TEST(UnsoundLedger, N1502TheOlderGrantStaysAndTheOtherGoesThroughTheLog) {
  Bench old(two_lines());
  for (const std::uint32_t number : {1, 2}) ASSERT_FALSE(old.put(line(number)));
  ledger::Ledger follower(stored_with(old, with_foreign_traffic(two_lines())));
  EXPECT_EQ(follower.tables().revision, old.ledger.tables().revision);
  ledger::Decider decider(follower.frozen_tables(), ledger::kRemembered);
  follower.replay(decider.advance(kSecond, 0));
  EXPECT_EQ(follower.find("line-1")->revision, old.ledger.find("line-1")->revision);
  EXPECT_EQ(follower.find("line-2")->state, State::displaced);
  EXPECT_THAT(analysis::audit(follower.plant(), follower.tables().sorted_chains()).faults, IsEmpty());
}

TEST(UnsoundLedger, N1502AnOverbookingInTheLogIsMendedByTheNextLeader) {
  Bench old(two_lines());
  for (const std::uint32_t number : {1, 2}) ASSERT_FALSE(old.put(line(number)));
  ledger::Ledger next(stored_with(old, two_lines()));
  ledger::Effects logged{.books = {.next_grant = next.tables().next_grant}};
  logged.edit_rare().layout = std::make_shared<const Layout>(with_foreign_traffic(two_lines()));
  next.replay(logged);
  next.advance(kSecond);
  EXPECT_EQ(next.find("line-2")->state, State::displaced);
}

TEST(UnsoundLedger, AChainThatFitsElsewhereIsPlacedAgain) {
  Layout roomy = small_layout();
  roomy.nodes[kEdgeA].lanes = 2;
  Bench old(roomy);
  old.leader.apply({ledger::SetMode{{node_part(kEdgeB), node_part(kEdgeC)}, Mode::cordoned}});
  for (const char* id : {"a", "b"}) ASSERT_FALSE(old.put(chain_spec(id)));
  old.leader.apply({ledger::SetMode{{node_part(kEdgeB)}, Mode::open}});
  Bench bench(stored_with(old, small_layout()));
  bench.settle();
  EXPECT_EQ(bench.ledger.find("a")->revision, old.ledger.find("a")->revision);
  ASSERT_EQ(bench.ledger.find("b")->state, State::running);
  EXPECT_EQ(edge_of(bench.ledger.find("b")->grants.front()), kEdgeB);
}

TEST(UnsoundLedger, N1508AGrantWithoutAProofGoesWithTheFirstEntry) {
  Bench old(with_jitter_at_the_plc(1'000));
  ASSERT_FALSE(old.put(tracker()));
  Bench bench(stored_with(old, with_jitter_at_the_plc(9'000)));
  bench.settle();
  ASSERT_EQ(bench.ledger.find("tracker")->state, State::revoked);
  EXPECT_THAT(bench.ledger.find("tracker")->trouble.value()->message, HasSubstr("it may miss 1 of its cycles"));
}

TEST(UnsoundLedger, N1875TheFirstEntryNamesTheStatesOfATimedSpecThatReordersThem) {
  Bench old;
  Spec spec = old.spec(R"({"id": "g", "attached": true, "deadline_us": 40000,
      "sources": [{"node": "cam", "bytes": 100}], "sinks": [{"node": "plc"}], "stages": [
      {"name": "a", "program": "p", "from": ["cam"], "wcet_us": 500, "out_bytes": 8, "state_bytes": 8},
      {"name": "b", "program": "p", "from": ["cam"], "wcet_us": 500, "out_bytes": 8, "state_bytes": 8},
      {"name": "join", "program": "q", "from": ["a", "b"], "wcet_us": 500, "out_bytes": 8}]})");
  old.leader.pass(kSecond);
  ASSERT_FALSE(old.put(spec));
  std::swap(spec.stages[0].name, spec.stages[1].name);
  ASSERT_FALSE(old.put(spec, 100 * kSecond));
  const auto identities = [&](const ledger::Ledger& of) { return identities_in(of.find("g")->state_names, spec); };
  ASSERT_THAT(identities(old.ledger), ::testing::Not(IsEmpty()));
  ledger::Tables tables = stored_with(old, small_layout());
  Chain unnamed = *old.ledger.find("g");
  unnamed.state_names.clear();
  tables.chains.edit(0) = std::make_shared<const Chain>(std::move(unnamed));
  ledger::Ledger follower(std::move(tables));
  ASSERT_THAT(identities(follower), IsEmpty());
  follower.replay(ledger::Decider(follower.frozen_tables(), ledger::kRemembered).advance(2 * kSecond, 0));
  EXPECT_EQ(identities(follower), identities(old.ledger));
}

// The log's grant fitted by the count of its release. One member replays that entry, and one has it in its snapshot.
TEST(UnsoundLedger, N1509MembersAgreeOnAnOldLogThatOverbooksByTodaysCount) {
  Layout weak = two_lines();
  weak.nodes[1].carry_mbps = 10;
  Bench old(two_lines());
  const ledger::Effects put = ledger::Decider(old.ledger.frozen_tables(), ledger::kRemembered)
                                  .decide({old.plan({share(small_real_message("c"))}).decide});
  const auto stored_at = [&](std::uint32_t version) {
    ledger::Tables tables = stored_with(old, weak);
    tables.feature_version = version;
    return tables;
  };
  EXPECT_THROW(ledger::Ledger(stored_at(kLeastFeatureVersion)).replay(put), DecodeError);
  for (const std::uint32_t version : {4, 5}) {
    for (const bool leads_from_snapshot : {false, true}) {
      ledger::Ledger replayed(stored_at(version));
      ledger::Decider decider(replayed.frozen_tables(), ledger::kRemembered);
      replayed.replay(put);
      decider.follow({&put, 1});
      ledger::Ledger loaded(ledger::decode_tables(ledger::save_tables(replayed.tables())));
      ledger::Decider other(loaded.frozen_tables(), ledger::kRemembered);
      const ledger::Effects first = (leads_from_snapshot ? other : decider).advance(kSecond, 0);
      for (ledger::Ledger* member : {&replayed, &loaded}) {
        member->replay(first);
        EXPECT_EQ(member->tables().feature_version, kLeastFeatureVersion);
        EXPECT_EQ(member->find("c")->state, State::displaced);
      }
      EXPECT_EQ(ledger::save_tables(replayed.tables()), ledger::save_tables(loaded.tables()));
    }
  }
}

}  // namespace
}  // namespace hollowmere::admission
