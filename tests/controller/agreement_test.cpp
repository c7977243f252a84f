#include "controller/agreement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

class Agreements : public ::testing::Test {
 protected:
  Agreements() {
    for (replica::Member member = 0; member < 3; ++member) {
      ledgers.emplace_back(ledger::genesis(testing::small_plant(), 1));
      members.emplace_back(member, 3, [this, member](Fingerprint fingerprint) {
        for (replica::Member to = 0; to < 3; ++to) {
          if (to != member) members[to].on_peer(member, fingerprint);
        }
      });
    }
  }

  void apply_entry_at(Micros now) {
    ++index;
    for (replica::Member member = 0; member < 3; ++member) {
      const Micros before = ledgers[member].tables().time_us;
      ledgers[member].advance(now);
      if (const auto chore = members[member].on_entry(ledgers[member], index, before)) (*chore)();
    }
  }

  void cordon_only_at(replica::Member member, NodeIndex node) {
    ledgers[member].apply({ledger::SetMode{{node_part(node)}, Mode::cordoned}});
  }

  void tend_all() {
    for (Agreement& member : members) member.tend();
  }

  std::deque<ledger::Ledger> ledgers;
  std::deque<Agreement> members;
  replica::Index index = 0;
};

TEST_F(Agreements, EqualLedgersAreComparedNowAndThen) {
  for (Micros now = 0; now <= 3 * Agreement::kEvery; now += kSecond) {
    apply_entry_at(now);
    tend_all();
  }
  EXPECT_EQ(members[1].comparisons(), 6);
  EXPECT_EQ(members[1].differences(), 0);
}

TEST_F(Agreements, OnlyTheMemberThatDiffersStops) {
  cordon_only_at(0, 0);
  apply_entry_at(Agreement::kEvery);
  tend_all();
  EXPECT_THROW(members[0].tend(), Diverged);
  members[1].tend();
  members[2].tend();
  EXPECT_EQ(members[1].differences(), 1);
}

TEST_F(Agreements, NobodyStopsWithoutAMajorityToFollow) {
  cordon_only_at(0, 0);
  cordon_only_at(1, 1);
  apply_entry_at(Agreement::kEvery);
  tend_all();
  tend_all();
  EXPECT_EQ(members[2].differences(), 2);
}

}  // namespace
}  // namespace hollowmere::controller
