#include "ledger/store/chain_store.h"

#include <gtest/gtest.h>

#include "fixture.h"

namespace hollowmere::ledger {
namespace {

using namespace hollowmere::testing;

// Among so many, about ten pairs share their 32-bit hash.
TEST(ChainStore, IdsWithTheSameHashStayApart) {
  constexpr int kChains = 300'000;
  Tables tables = genesis(small_plant(), 1, true);
  ChainStore store(tables, kChains);
  const auto state_of = [](int number) { return number % 7 == 0 ? State::retired : State::revoked; };
  const auto keep = [&](int number, State state) {
    store.store(tables, std::make_shared<const Chain>(Chain{{share({.id = std::to_string(number)}), state}}));
  };
  for (int number = 0; number < kChains; ++number) keep(number, State::revoked);
  for (int number = 0; number < kChains; number += 7) keep(number, State::retired);
  for (int number = 0; number < kChains; ++number) {
    const ChainPtr found = store.find(tables, std::to_string(number));
    ASSERT_TRUE(found && found->id() == std::to_string(number) && found->state == state_of(number)) << number;
    ASSERT_EQ(store.find(tables, std::to_string(kChains + number)), nullptr);
  }
}

// A chain with no grant is found by its sink's cables. Every replica must settle the same chains after a verdict.
class NewCable : public LedgerTest {
 protected:
  void lose_the_grant_and_add_a_cable() {
    run("c", kEdgeA);
    judge(kEdgeA, Condition::failed);
    ASSERT_TRUE(ledger.find("c")->grants.empty() && ledger.find("c")->duty);
    Layout layout = small_layout();
    layout.links.push_back({"second", kPlc, kEdgeC, 1'000, 1, 125'000});
    const Tables& tables = ledger.tables();
    ASSERT_FALSE(apply({SetPlant{.edit = edit_between(ledger.plant(), Plant(layout)),
                                 .plant_version = tables.plant_version,
                                 .proven_below = tables.next_grant,
                                 .proven_at = tables.revision}})
                     .again);
  }
  void expect_it_on_the_cable() {
    const std::vector cable{link_part(*ledger.plant().find_link("second"))};
    EXPECT_EQ(Ledger(decode_tables(encode_tables(ledger.tables()))).chains_on(cable).size(), 1);
    EXPECT_EQ(ledger.chains_on(cable).size(), 1);
  }
};

TEST_F(NewCable, LeadsToTheSameChainsAsAfterASnapshot) {
  lose_the_grant_and_add_a_cable();
  expect_it_on_the_cable();
}

}  // namespace
}  // namespace hollowmere::ledger
