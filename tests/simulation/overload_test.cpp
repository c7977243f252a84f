// Controllers that take time for all that they are told. If being late brought them more, a pause would last for good.

#include <gtest/gtest.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

// Each switch has many cables to its edge node, so that one stall silences many links, as on a large plant.
void add_spare_cables(Layout& layout) {
  constexpr int kSpares = 15;
  for (const Link& link : std::vector(layout.links)) {
    if (layout.nodes[link.a].kind != NodeKind::edge && layout.nodes[link.b].kind != NodeKind::edge) continue;
    for (int spare = 0; spare < kSpares; ++spare) layout.links.emplace_back(link).id += "-" + std::to_string(spare);
  }
}

class Overload : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  // For a minute, the edge nodes stall in turn. They do so seldom enough for their neighbours' patience to fade.
  Overload() {
    plant.controllers.set_time_for_a_kilobyte(15 * kMillisecond);
    for (int stall = 0; stall < 30; ++stall) {
      Process& process = plant.agents.host_of(edge_of(stall % 3)).process;
      plant.world.after(stall * 2 * kSecond, [&process] { process.pause(); });
      plant.world.after(stall * 2 * kSecond + 260 * kMillisecond, [&process] { process.resume(); });
    }
    plant.run(4 * kSecond);
  }

  std::size_t bytes_in(Micros span) {
    const std::size_t before = plant.controllers.bytes_in();
    plant.run(span);
    return plant.controllers.bytes_in() - before;
  }

  // Of a request that goes through the log, and needs no plan.
  bool is_decided_within(Micros time) {
    const auto is_decided = std::make_shared<bool>(false);
    plant.controllers.call(0, controller::Write{{ledger::Decide{{ledger::Retire{"nobody"}}}}},
                           [is_decided](const std::optional<controller::Reply>& reply) {
                             *is_decided = reply && reply->refusal && reply->refusal->reason == Reason::not_found;
                           });
    plant.run(time);
    return *is_decided;
  }

  Script plant{GetParam(), add_spare_cables};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Overload, ::testing::Range<std::uint64_t>(1, 5));

TEST_P(Overload, N2260EndsWithThePauseThatHasBegunIt) {
  constexpr Micros kWatchFor = 12 * kSecond;
  const std::size_t at_rest = bytes_in(kWatchFor);
  ASSERT_TRUE(is_decided_within(500 * kMillisecond));
  Group& group = plant.controllers.group;
  for (Member member = 0; member < group.size(); ++member) group[member].process.pause();
  plant.run(3 * kSecond);
  for (Member member = 0; member < group.size(); ++member) group[member].process.resume();
  const std::size_t before = plant.controllers.bytes_in();
  plant.run(2 * kSecond);
  for (Micros passed = 2 * kSecond; passed < kWatchFor; passed += 500 * kMillisecond)
    EXPECT_TRUE(is_decided_within(500 * kMillisecond)) << passed;
  EXPECT_LE(plant.controllers.bytes_in() - before, 2 * at_rest);
}

}  // namespace
}  // namespace hollowmere::simulation
