// An abort and a failure can both want the room that a successor's fallback has taken from a retired chain.

#include "simulation/coincidences.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

TEST(SharedReserve, N622ARetiredChainComesBackThoughANewcomersFallbackCarries) {
  Script plant;
  const auto heavy = [&](const char* id, NodeIndex cell) {
    Spec spec = plant.line(id, "", cell);
    spec.attached = false;
    spec.stages[0].wcet_us = spec.period_us * 6 / 10;
    spec.stages[0].on = {edge_of(0)};
    if (cell == 0) return spec;
    spec.protection = Protection::edge;
    spec.stages[0].on.push_back(edge_of(cell));
    return spec;
  };
  plant.start_model("new", edge_of(1));
  plant.admit(heavy("press", 0));
  Spec saw = heavy("saw", 1);
  saw.stages[0].startup_us = 5 * kSecond;
  const ChangeId change =
      plant.changeover({ledger::Retire{"press"}, plant.step(saw), plant.step(plant.line("lamp", "new", 1))})
          .changes.at(0);
  plant.put(heavy("gauge", 2));
  plant.run(500 * kMillisecond);
  plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(2));
  plant.run(500 * kMillisecond);
  ASSERT_FALSE(plant.cancel(change).refusal);
  plant.run(3 * kSecond);
  expected_failure("N622", plant.status("press")->state == State::running);
}

}  // namespace
}  // namespace hollowmere::simulation
