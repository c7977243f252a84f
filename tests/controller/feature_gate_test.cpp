#include "controller/feature_gate.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "base/codec.h"
#include "ledger/features.h"
#include "ledger/ledger.h"
#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class FeatureGates : public ::testing::Test, public ledger::CommandLog {
 protected:
  void propose(ledger::Command command, Done /*done*/) override {
    in_use = std::get<ledger::RaiseFeatures>(command.action).version;
  }
  void barrier(std::function<void()> /*done*/) override {}

  void start(replica::Member member, std::uint32_t supported) {
    gates[member].emplace(
        member, gates.size(), supported, *this,
        [this, member](replica::Member to, FeatureOffer offer) { gates[to]->on_offer(member, offer, now); });
  }

  // Member 0 leads. Gives the version that is in use afterwards.
  std::uint32_t pass_a_second() {
    for (const Micros end = now + kSecond; now < end; now += 50 * kMillisecond) {
      for (auto& gate : gates) {
        if (gate) gate->tend(in_use, 0, now, [&](std::uint32_t version) { return version <= of_agents; });
      }
    }
    return in_use;
  }

  std::array<std::optional<FeatureGate>, 3> gates;
  std::uint32_t in_use = 1;
  std::uint32_t of_agents = 9;
  Micros now = 0;
};

TEST_F(FeatureGates, RiseToWhatEveryMemberSupports) {
  start(0, 4);
  start(1, 3);
  EXPECT_EQ(pass_a_second(), 1);  // one is down
  start(2, 1);
  EXPECT_EQ(pass_a_second(), 1);
  start(2, 2);
  EXPECT_EQ(pass_a_second(), 2);
  start(2, 4);
  EXPECT_EQ(pass_a_second(), 3);
}

TEST_F(FeatureGates, WaitForTheAgents) {
  for (const replica::Member member : {0, 1, 2}) start(member, 2);
  of_agents = 1;
  EXPECT_EQ(pass_a_second(), 1);
  of_agents = 2;
  EXPECT_EQ(pass_a_second(), 2);
}

TEST_F(FeatureGates, ForgetTheOfferOfAMemberThatWentBack) {
  start(0, 2);
  start(1, 2);
  pass_a_second();
  start(1, 1);
  pass_a_second();
  start(2, 2);
  EXPECT_EQ(pass_a_second(), 1);
}

TEST(FeatureVersion, LastsInSnapshotsAndNeverFalls) {
  ledger::Tables tables = ledger::genesis(testing::small_plant(), 1);
  tables.feature_version = 0;
  ledger::Ledger ledger(ledger::decode_tables(ledger::encode_tables(tables)));
  EXPECT_EQ(ledger.view()->feature_version, 0);
  for (const std::uint32_t version : {1, 0}) ledger.apply({ledger::RaiseFeatures{version}});
  EXPECT_EQ(ledger.tables().feature_version, 1);
}

TEST(FeatureVersion, ABuildThatIsTooOldRefusesTheEntryAndTheSnapshot) {
  ledger::Tables tables = ledger::genesis(testing::small_plant(), 1);
  ledger::Ledger ledger(ledger::decode_tables(ledger::encode_tables(tables)));
  tables.feature_version = kSupportedFeatureVersion + 1;
  const auto refuses = ThrowsMessage<DecodeError>(HasSubstr("install a newer one"));
  EXPECT_THAT([&] { ledger.apply({ledger::RaiseFeatures{tables.feature_version}}); }, refuses);
  EXPECT_THAT([&] { ledger::decode_tables(ledger::encode_tables(tables)); }, refuses);
}

}  // namespace
}  // namespace hollowmere::controller
