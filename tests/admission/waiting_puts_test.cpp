// What requests cost the thread that applies the log, while they wait or are read.

#include <ctime>

#include "admission/starts.h"
#include "bench.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;

class WaitingPuts : public ::testing::Test, protected Bench, public Context {
 public:
  [[nodiscard]] const ledger::Ledger& ledger() const override { return Bench::ledger; }
  [[nodiscard]] Micros now() const override { return 0; }
  [[nodiscard]] Micros plant_now() const override { return 0; }
  [[nodiscard]] bool serving() const override { return true; }
  [[nodiscard]] RefusalPtr overdue(Micros /*since*/) const override { return nullptr; }
  [[nodiscard]] Micros heard_us(NodeIndex /*node*/) const override { return 0; }
  [[nodiscard]] bool is_alarmed() const override { return false; }
  [[nodiscard]] std::int64_t plans_for_advice() const override { return 0; }
  void answer(RequestId /*id*/, Answer /*answer*/) override {}
};

// It compares the processor's time for two runs, so the speed of the machine does not matter.
TEST_F(WaitingPuts, N1517CostNoMoreWhenManyChangesHaveEnded) {
  ledger::Ledger& books = Bench::ledger;
  const ledger::Outcome added = books.apply({plan({share(chain_spec("loads"))}).decide});
  Starts starts(*this);
  Answer answer;
  answer.results.push_back({.status = added.statuses.at(0)});
  answer.changes = added.changes;
  for (RequestId id = 0; id < 5'000; ++id) starts.hold(id, answer, 0, false);
  ASSERT_EQ(starts.size(), 5'000U);
  const auto cost = [&] {
    const std::clock_t began = std::clock();
    for (int round = 0; round < 20; ++round) starts.expire();
    return std::clock() - began;
  };
  const std::clock_t alone = cost();
  const ledger::Decide brief = plan({share(chain_spec("brief"))}).decide;
  for (int count = 0; count < 2'000; ++count) {
    ASSERT_FALSE(books.apply({brief}).again);
    books.apply({ledger::Decide{{ledger::Retire{"brief"}}}});
  }
  EXPECT_LT(cost(), 20 * alone + CLOCKS_PER_SEC / 50);
}

TEST(RetiredChains, N1520AreNotUnpackedToPlanAPut) {
  Bench bench;
  const ledger::Put put{share(chain_spec("c"))};
  bench.ledger.apply({bench.plan(put).decide});
  bench.ledger.apply({ledger::Decide{{ledger::Retire{"c"}}}});
  bench.ledger.apply({ledger::Confirm{"c", bench.ledger.find("c")->order, {kCamera}}});
  ASSERT_TRUE(bench.ledger.find("c")->grants.empty());
  const Request request = bench.plan(put);
  EXPECT_EQ(request.present.at(0), nullptr);
  EXPECT_EQ(bench.ledger.apply({request.decide}).statuses.at(0)->state, State::admitted);
}

}  // namespace
}  // namespace hollowmere::admission
