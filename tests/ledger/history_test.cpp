#include <gmock/gmock.h>

#include "fixture.h"

namespace hollowmere::ledger {
namespace {

using ::testing::ElementsAre;

class Story : public LedgerTest {
 protected:
  Story() {
    at(1);
    apply({CreateToken{{"alice", "a1", Role::write}}});
  }

  void at(Micros wall_us) { ledger.advance(ledger.tables().time_us, wall_us); }

  Outcome apply_as(const std::string& name, Command command, const std::string& message = {}) {
    command.author = std::make_shared<const Author>(Author{name, message});
    return apply(command);
  }

  static std::vector<std::pair<HistoryEntry::Kind, std::string>> told(const Tables& tables, History::Topic topic) {
    std::vector<std::pair<HistoryEntry::Kind, std::string>> entries;
    const auto& kept = tables.history.topics[topic];
    for (std::size_t position = kept.begin_position(); position < kept.end_position(); ++position)
      entries.emplace_back(kept.item(position).kind, kept.item(position).subject());
    return entries;
  }
};

TEST_F(Story, AStatusKeepsItsLastRequestWhileTheClusterChangesIt) {
  at(100);
  apply_as("alice", request(put_on("c", kEdgeA)), "wider coil");
  EXPECT_EQ(**ledger.find("c")->changed.author, (Author{"alice", "wider coil"}));
  at(50);  // a wall clock may step back
  start("c");
  apply_as("admin", request(put_on("c", kEdgeA)), "changes nothing");
  const Tables tables = decode_tables(encode_tables(ledger.tables(), Form::backup));
  const ChainPtr chain = tables.sorted_chains().at(0);
  EXPECT_EQ(chain->changed.wall_us, 50);
  EXPECT_FALSE(chain->changed.author);
  EXPECT_EQ(chain->applied.wall_us, 100);
  EXPECT_EQ(**chain->applied.author, (Author{"alice", "wider coil"}));
  EXPECT_EQ(tables.access->tokens.at(0).name, "alice");
  EXPECT_THAT(told(tables, History::requests), ElementsAre(std::pair(HistoryEntry::added, "c")));
}

TEST_F(Story, AFloodOfRequestsAndRefusalsPushesOutNoOutage) {
  run("c", kEdgeA);
  judge(kEdgeA, Condition::suspect);
  judge(kEdgeA, Condition::healthy);
  for (Micros round = 1; round <= 10; ++round) {
    at(round * kSecond);
    apply(request(put_on("brief", kEdgeB)));
    apply(request(Retire{"brief"}));
    const Put refused{.spec = share(chain_spec("big")), .refusal = make_refusal(Reason::no_room, "full")};
    for (int retry = 0; retry < 2; ++retry) apply({request(refused).action, make_claim(std::to_string(round), "")});
  }
  const std::string bytes = encode_tables(ledger.tables());
  const Tables tables = decode_tables(bytes);
  EXPECT_EQ(encode_tables(tables), bytes);
  EXPECT_THAT(told(tables, History::outages),
              ElementsAre(std::pair(HistoryEntry::displaced, "c"), std::pair(HistoryEntry::recovered, "c")));
  EXPECT_THAT(told(tables, History::verdicts), ElementsAre()) << "a false alarm is no verdict";
  EXPECT_EQ(told(tables, History::requests).size(), kKept);
  EXPECT_EQ(told(tables, History::refusals), std::vector(kKept, std::pair(HistoryEntry::refused, std::string("big"))));
  EXPECT_EQ(tables.history.forgotten_us[History::refusals], 6 * kSecond) << "a retry is not refused again";
}

TEST_F(Story, ARequestIsRefusedIfItsTokenWasRevokedOnItsWay) {
  apply({RevokeToken{"alice"}});
  EXPECT_EQ((*apply_as("alice", request(put_on("c", kEdgeA))).refusal)->reason, Reason::unauthorized);
  EXPECT_EQ(ledger.find("c"), nullptr);
}

TEST_F(Story, ATokenIsNeverReplacedByAccident) {
  EXPECT_FALSE(apply({CreateToken{{"alice", "a1", Role::write}}}).refusal) << "a retry";
  EXPECT_TRUE(apply({CreateToken{{"alice", "b2", Role::write}}}).refusal);
  EXPECT_TRUE(apply({CreateToken{{"alice", "a1", Role::admin}}}).refusal);
  EXPECT_TRUE(apply({CreateToken{{"bob", "a1", Role::write}}}).refusal);
  EXPECT_EQ(ledger.tables().access->tokens.size(), 1U);
}

}  // namespace
}  // namespace hollowmere::ledger
