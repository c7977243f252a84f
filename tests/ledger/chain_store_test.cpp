#include "ledger/chain_store.h"

#include <gtest/gtest.h>

#include "support/small_plant.h"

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
    store.store(tables, std::make_shared<const Chain>(Chain{share({.id = std::to_string(number)}), state}));
  };
  for (int number = 0; number < kChains; ++number) keep(number, State::revoked);
  for (int number = 0; number < kChains; number += 7) keep(number, State::retired);
  for (int number = 0; number < kChains; ++number) {
    const ChainPtr found = store.find(tables, std::to_string(number));
    ASSERT_TRUE(found && found->id() == std::to_string(number) && found->state == state_of(number)) << number;
    ASSERT_EQ(store.find(tables, std::to_string(kChains + number)), nullptr);
  }
}

}  // namespace
}  // namespace hollowmere::ledger
