#include "analysis/audit.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "model/load.h"
#include "model/occupancy.h"
#include "simulator/bench_plant.h"

namespace hollowmere::analysis {
namespace {

using simulator::bench_plant;
using simulator::chain_of;
using simulator::draw_up;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> faults(const std::vector<ChainPtr>& chains) { return audit(bench_plant(), chains).faults; }

TEST(Audit, PassesASoundLedgerAndGivesItsFigures) {
  const Audit result = audit(bench_plant(), std::vector{chain_of({}), chain_of({.id = "b", .first_slot = 19})});
  EXPECT_THAT(result.faults, testing::IsEmpty());
  EXPECT_EQ(result.chains, 2);
  EXPECT_DOUBLE_EQ(result.compute_booked, 0.1);
}

TEST(Audit, NamesTheSlotThatIsOverbooked) {
  EXPECT_THAT(faults({chain_of({.amount = 500}), chain_of({.id = "b", .amount = 500})}),
              ElementsAre("node edge: slot 4 is overbooked with 2 of 1 lanes"));
  EXPECT_THAT(faults({chain_of({.amount = 1'001})}),
              Contains("link in from cam: slot 0 is overbooked with 1001 of 1000 bytes"));
}

TEST(Audit, FindsEachFaultOfAStatus) {
  auto [spec, grant] = draw_up({});
  EXPECT_THAT(faults({chain_of({}), chain_of({.first_slot = 1})}), ElementsAre(HasSubstr("listed more than once")));
  EXPECT_THAT(faults({chain_of(spec, {})}), ElementsAre("chain: is running, but has no grant for its spec"));
  Chain revoked = *chain_of({});
  revoked.state = State::revoked;
  EXPECT_THAT(faults({std::make_shared<Chain>(revoked)}), ElementsAre(HasSubstr("still has a grant")));
  --spec.deadline_us;
  EXPECT_THAT(faults({chain_of(spec, {grant})}), ElementsAre(HasSubstr("chain: it may miss")));
}

TEST(Audit, AnAbsurdRunIsAFaultAndNotAnOverflow) {
  for (const std::int32_t count : {60, 10'000, 300'000'000}) {
    auto [spec, grant] = draw_up({});
    grant.hops[4].runs[0].count = count;
    grant.hops[4].runs[0].amount = format::kMaxSlotBytes;
    EXPECT_THAT(faults({chain_of(spec, {grant})}), testing::SizeIs(1));
  }
}

RC_GTEST_PROP(Audit, SumsEverySlotAsTheLedgerDoes, ()) {
  const PlantPtr plant = std::make_shared<Plant>(bench_plant().layout());
  const auto runs = *rc::gen::container<std::vector<hollowmere::Run>>(rc::gen::construct<hollowmere::Run>(
      rc::gen::inRange(0, 200), rc::gen::inRange(1, 150), rc::gen::inRange(1, 1'000)));
  const Grant grant{0, *rc::gen::element(100, 2'000, 3'000, 6'000), {{1, {runs.begin(), runs.end()}}}};
  Occupancy occupancy(plant);
  occupancy.book(std::make_shared<const Grant>(grant));
  std::vector<std::int32_t> sums;
  for_each_load(*plant, std::vector{&grant},
                [&](ResourceIndex, auto slots) { sums.assign(slots.begin(), slots.end()); });
  const std::span<const std::int32_t> row = occupancy.row(1);
  RC_ASSERT(!sums.empty());
  for (std::size_t slot = 0; slot < sums.size(); ++slot)
    RC_ASSERT(sums[slot] == (row.empty() ? 0 : row[slot % row.size()]));
}

}  // namespace
}  // namespace hollowmere::analysis
