// The ledger books each agent by what that has measured on its machine.

#include "model/machine.h"

#include "bench.h"
#include "format/machines.h"

namespace hollowmere::admission {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::kEdgeA;
using testing::kEdgeB;

// A stage's turn in each cycle takes that share of what the agent may be booked for, and nothing else costs time.
Machine machine_with_turns_of(double share, std::uint64_t kind = 1) {
  constexpr Machine kProbe{.millicores = 4'000, .turn_ns = 1'000};
  const double probes = share / use_of(kProbe, work_of_turn(testing::small_layout().timing.cycle_us)).share;
  return {.millicores = 4'000, .turn_ns = static_cast<std::int32_t>(probes * kProbe.turn_ns), .kind = kind};
}

class TimedAgents : public ::testing::Test {
 protected:
  void hear(std::vector<NodeIndex> nodes, const Machine& machine) {
    bench_.leader.apply({ledger::Register{.nodes = std::move(nodes), .address = "a:1", .machine = machine}});
  }
  [[nodiscard]] Spec chain(const std::string& id, std::vector<NodeIndex> on) const {
    Spec spec = bench_.spec(R"({"id": "c", "source": "cam", "sink": "plc", "deadline_us": 30000, "bytes": 100,
      "attached": true, "stages": [{"program": "p", "wcet_us": 100, "out_bytes": 8}]})");
    spec.id = id;
    spec.stages[0].on = std::move(on);
    return spec;
  }
  // Returns how many there are, and keeps the first refusal.
  int fill(const std::vector<NodeIndex>& on) {
    int count = 0;
    while (count < 20 && !(refusal_ = bench_.put(chain("c" + std::to_string(made_++), on)))) ++count;
    return count;
  }
  [[nodiscard]] const Machines& machines() const { return bench_.ledger.tables().programs->machines; }
  [[nodiscard]] std::vector<std::string> faults() const {
    return analysis::audit(bench_.ledger.plant(), bench_.ledger.tables().sorted_chains(), machines()).faults;
  }

  Bench bench_;
  RefusalPtr refusal_;
  int made_ = 0;
};

TEST_F(TimedAgents, EachTakesWhatItsOwnMachineHasTimeFor) {
  hear({kEdgeA}, machine_with_turns_of(0.3));
  hear({kEdgeB}, machine_with_turns_of(0.19));
  EXPECT_EQ(fill({kEdgeA, kEdgeB}), 3 + 5);
  EXPECT_EQ(refusal_->reason, Reason::no_room);
  EXPECT_EQ(refusal_->field, "machine");
  EXPECT_THAT(refusal_->message, HasSubstr("by its own timing on 4 cores"));
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(TimedAgents, TheNodesOfOneProcessShareItsTime) {
  hear({kEdgeA, kEdgeB}, machine_with_turns_of(0.19));
  EXPECT_EQ(fill({kEdgeA, kEdgeB}), 5);
  hear({kEdgeB}, machine_with_turns_of(0.19));
  EXPECT_EQ(fill({kEdgeA, kEdgeB}), 5);
}

TEST_F(TimedAgents, OfTwoPlansForTheLastTimeOnlyOneIsBooked) {
  hear({kEdgeA, kEdgeB}, machine_with_turns_of(0.6));
  const Request one = bench_.plan({testing::share(chain("one", {kEdgeA}))});
  const Request other = bench_.plan({testing::share(chain("other", {kEdgeB}))});
  EXPECT_FALSE(bench_.leader.apply({one.decide}).again);
  EXPECT_TRUE(bench_.leader.apply({other.decide}).again);
}

TEST_F(TimedAgents, ATimingOnABusyMachineChangesNothing) {
  hear({kEdgeA}, machine_with_turns_of(0.19));
  const AttachedProgramsPtr before = bench_.ledger.tables().programs;
  for (const double share : {0.4, 0.17, 0.21}) hear({kEdgeA}, machine_with_turns_of(share));
  EXPECT_EQ(bench_.ledger.tables().programs, before);
  hear({kEdgeA}, machine_with_turns_of(0.095));
  EXPECT_EQ(fill({kEdgeA}), 10);
}

TEST_F(TimedAgents, FewerCoresAndAFarSlowerTimingAreBelievedAtOnce) {
  Machine machine = default_machine();
  hear({kEdgeA}, machine);
  machine.millicores = 1'500;
  hear({kEdgeA}, machine);
  EXPECT_EQ(machines().of(kEdgeA), machine);
  for (const auto [name, cost] : kMachineCosts) machine.*cost *= 4;
  hear({kEdgeA}, machine);
  EXPECT_EQ(machines().of(kEdgeA), machine);
}

TEST_F(TimedAgents, OneThatComesBackSlowerKeepsItsChainsAndGetsNoMore) {
  hear({kEdgeA}, machine_with_turns_of(0.19));
  for (const char* id : {"a", "b", "c"}) ASSERT_FALSE(bench_.put(chain(id, {kEdgeA})));
  hear({kEdgeA}, machine_with_turns_of(0.45, 2));
  bench_.settle();
  EXPECT_EQ(fill({kEdgeA}), 0);
  EXPECT_THAT(faults(), ::testing::ElementsAre(HasSubstr("135% of the processor time")));

  Bench restored(ledger::decode_tables(ledger::save_tables(bench_.ledger.tables())));
  restored.settle();
  EXPECT_EQ(restored.ledger.tables().programs->machines, machines());
  for (const char* id : {"a", "b", "c"}) EXPECT_EQ(restored.ledger.find(id)->state, State::running);
}

TEST_F(TimedAgents, AStandbyTakesItsTimeInFull) {
  for (const NodeIndex node : {kEdgeA, kEdgeB}) hear({node}, machine_with_turns_of(0.3));
  Spec spec = chain("doubled", {kEdgeA, kEdgeB});
  spec.standby = true;
  ASSERT_FALSE(bench_.put(spec));
  EXPECT_EQ(fill({kEdgeA, kEdgeB}), 2 + 2);
}

TEST_F(TimedAgents, ALedgersFileGivesTheSameMachines) {
  hear({kEdgeA, kEdgeB}, default_machine());
  std::string text;
  format::write_machines(text, machines(), bench_.ledger.plant());
  const boost::json::value list = format::parse_json(text);
  EXPECT_EQ(format::read_machines(format::Field(list), bench_.ledger.plant()), machines());
}

}  // namespace
}  // namespace hollowmere::admission
