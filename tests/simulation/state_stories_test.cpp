// Stories of several single failures and changes, one after another and inside open trials, on both kinds of switch.
// The seed picks each event, and where in a period it comes. None of them may cost the tracker its state.

#include <gmock/gmock.h>

#include "simulation/descent_script.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;

class StateStories : public Descent {
 protected:
  enum class Change : std::uint8_t { none, new_recipe, aborted_recipe, aborted_tracker, timed_recipe, count };
  enum class Fault : std::uint8_t { none, power_loss, spare_machine, agent_restart, dead_stage, drained_stage, count };

  template <class Enum>
  Enum draw() {
    return static_cast<Enum>(dice.below(static_cast<std::uint64_t>(Enum::count)));
  }
  Micros outage() { return dice.percent(50) ? kMillisecond : 3 * kSecond; }
  void pause_briefly() { plant.run(static_cast<Micros>(dice.below(6 * spec.period_us))); }

  void suffer(Fault fault) {
    pause_briefly();
    switch (fault) {
      case Fault::power_loss:
        ASSERT_TRUE(plant.breakdowns.inflict(Kind::kill, machine));
        states.lose_power(machine);
        return boot_after(outage());
      case Fault::spare_machine:
        swap_machine();
        return boot_after(outage());
      case Fault::agent_restart:
        ASSERT_TRUE(plant.breakdowns.inflict(Kind::kill, machine));
        return boot_after(outage());
      case Fault::dead_stage:
        ASSERT_TRUE(plant.breakdowns.inflict(Kind::kill, node_of_tracker()));
        return boot_after(outage());
      case Fault::drained_stage: {
        const NodeIndex node = node_of_tracker();
        drain(node);
        plant.run(4 * kSecond);
        plant.ask(controller::Write{{ledger::SetMode{{node_part(node)}, Mode{}}}});
        return;
      }
      case Fault::none:
      case Fault::count:
        return;
    }
  }

  // The fault comes while the change is open.
  void play(Change change, Fault fault) {
    if (change == Change::none) return suffer(fault);
    Spec next = spec;
    next.params = fmt::format(R"({{"recipe":{}}})", ++recipes);
    if (change == Change::aborted_tracker) next.stages[1].program = "other0";
    const bool is_aborted = change == Change::aborted_recipe || change == Change::aborted_tracker;
    if (is_aborted) {
      plant.stop_line(camera_of(0));
      plant.run(kSecond);
    }
    const controller::Reply reply = change == Change::timed_recipe
                                        ? plant.changeover({plant.step(next)}, plant.instant_in(3 * kSecond))
                                        : plant.put(next);
    ASSERT_FALSE(reply.refusal) << reply.refusal->message;
    if (change != Change::new_recipe) plant.run(3 * kSecond - 3 * spec.period_us);
    suffer(fault);
    if (is_aborted) plant.cancel(reply.changes.at(0));
    plant.run(3 * kSecond);
    plant.start_line(camera_of(0));
  }

  World dice{GetParam()};
  int recipes = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StateStories, ::testing::Range<std::uint64_t>(0, 24));

TEST_P(StateStories, LeaveOneLineOfStates) {
  spec.standby = GetParam() / 2 % 3 == 1;
  if (GetParam() / 2 % 3 == 2)
    std::tie(spec.protection, spec.deadline_us) = std::pair(Protection::edge, 10 * spec.period_us);
  start(spec);
  const std::string backup = back_up();
  constexpr std::uint64_t kEvents = 4;
  const std::uint64_t restore_at = dice.below(2 * kEvents);
  for (std::uint64_t event = 0; event < kEvents && !HasFailure(); ++event) {
    const auto change = draw<Change>();
    const auto fault = draw<Fault>();
    SCOPED_TRACE(fmt::format("event {}: change {}, fault {}", event, fmt::underlying(change), fmt::underlying(fault)));
    play(change, fault);
    plant.run(2 * kSecond);
    if (event == restore_at) {
      lose_controllers();
      restore(backup);
    }
    expect_it_goes_on();
    EXPECT_EQ(beginnings(), 1);
  }
}

}  // namespace
}  // namespace hollowmere::simulation
