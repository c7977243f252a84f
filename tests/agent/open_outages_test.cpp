// Agents that hear late, or stand still. A test that ends in `expected_failure` shows an open bug.

#include <gmock/gmock.h>

#include "one_chain.h"
#include "support/known.h"

namespace hollowmere::agent {
namespace {

// An agent misses its controller after three heartbeats, and then asks its neighbours.
constexpr Micros kToHearFromANeighbour = 400 * kMs;

class OpenOutages : public OneChain {
 protected:
  using OneChain::OneChain;

  [[nodiscard]] const Chain& chain() const { return *ledger.find("c"); }
  [[nodiscard]] std::vector<Micros> turns_of(const std::string& camera) const {
    std::vector<Micros> instances;
    for (const Carriers::Called& call : carriers.calls) {
      if (call.program.role == Role::source && call.program.node == camera) instances.push_back(call.instance_us);
    }
    return instances;
  }
  // Its connection stays open, so it takes some heartbeats to notice.
  void lose_controllers(NodeIndex node) {
    rig.at(node).connected = false;
    rig.answers = [id = ledger.plant().nodes()[rig.at(node).nodes[0]].id](auto, const protocol::Hello& hello) {
      return hello.nodes[0] != id;
    };
  }
  // That node's agent loses them just before it would hear the instant of the switch.
  void put_unheard_by(NodeIndex node) {
    ASSERT_TRUE(put(spec));
    before_news = [this, node] {
      if (has_named_instant()) lose_controllers(node);
    };
    run(2 * kSecond);
    ASSERT_THAT(turns_of("plc"), testing::Not(testing::IsEmpty()));
    ASSERT_TRUE(heard("c").back().is_intact);
  }
  // The second camera's agent loses them just as a trial is taken back. Returns by when it has heard.
  Micros take_back_unheard() {
    begin();
    spec.stages[0].program = "v2";
    EXPECT_TRUE(put(spec));
    run(100 * kMs);
    run(instant_of(chain()) - 5 * kMs - rig.plant_time());
    lose_controllers(kPlc);
    fail_trial();
    EXPECT_TRUE(chain().failed_change);
    const Micros back_us = std::ranges::find(chain().grants, chain().generation, &Holding::generation)->from_us;
    run(2 * kSecond);
    EXPECT_TRUE(heard("c").back().is_intact);
    EXPECT_THAT(chain().unconfirmed, testing::ElementsAre(kPlc));
    EXPECT_EQ(ledger.find_change(chain().change_id())->state, ChangeState::aborting);
    EXPECT_TRUE(each_frame_is_told());
    return back_us + kToHearFromANeighbour;
  }
};

TEST_F(OpenOutages, ACameraThatMissesAnAbortIsNamedAndSoonFollows) {
  add_camera(1);
  const Micros back_us = take_back_unheard();
  EXPECT_TRUE(std::ranges::all_of(carriers.calls, [&](const Carriers::Called& call) {
    return call.program.role != Role::stage || call.instance_us < back_us ||
           call.inputs == std::vector{Cause::none, Cause::none};
  }));
}

TEST_F(OpenOutages, AlsoIfAJoinCannotDoWithoutIt) {
  add_camera(0);
  const Micros back_us = take_back_unheard();
  EXPECT_TRUE(std::ranges::all_of(
      heard("c"), [&](const Carriers::Heard& result) { return result.instance_us < back_us || result.is_intact; }));
}

TEST_F(OpenOutages, AFormerCameraThatMissesItsEndIsNamedAndSoonStops) {
  begin();
  spec.source = kPlc;
  put_unheard_by(kCam);
  EXPECT_THAT(chain().unconfirmed, testing::ElementsAre(kCam));
  EXPECT_LT(turns_of("cam").back(), turns_of("plc").front() + kToHearFromANeighbour);
  EXPECT_TRUE(all_are_good());
}

TEST_F(OpenOutages, ItsLastFramesAreToldByTheirOwnNames) {
  spec.release_us = 0;
  begin();
  spec.source = kPlc;
  spec.release_us = 250;
  put_unheard_by(kCam);
  expected_failure("K11", each_frame_is_told());
}

TEST_F(OpenOutages, ANewGraphWhoseCameraHearsLateTellsOfEachFrameAndCountsNoMiss) {
  add_camera(0);
  put_unheard_by(kPlc);
  EXPECT_THAT(chain().unconfirmed, testing::ElementsAre(kPlc));
  EXPECT_EQ(chain().state, State::admitted);
  EXPECT_LT(turns_of("plc").front(), turns_of("cam").front() + kToHearFromANeighbour);
  EXPECT_TRUE(each_frame_is_told());
  for (const Delivery& row : rig.at(kCam).agent->tallies(rig.now())) EXPECT_EQ(row.on_time, row.cycles());
}

// The edge node's host loses 3.7% of its time, in pieces of a third of a period. The deadline has room for
// one of those and the job.
TEST_F(OpenOutages, ABusyHostCostsNoMoreThanOneFrameInAThousand) {
  spec.deadline_us = 7 * kMs;
  begin();
  carriers.is_stalled = [&](NodeIndex node) { return node == edge() && rig.plant_time() % 89'000 < 3'300; };
  run(3 * kSecond);
  EXPECT_GE(rig.delivery().on_time * 1'000, rig.delivery().cycles() * 999);
}

// The plant gives the PLC to the first edge node's agent, which hears of that later than the others.
class DevicePasses : public OpenOutages {
 protected:
  void pass_with_a_lag_of(Micros lag_us) {
    begin();
    std::erase(rig.at(kPlc).nodes, kPlc);
    rig.at(kEdge1).nodes.push_back(kPlc);
    for (const NodeIndex node : {kSw1, kEdge2, kSw2}) tell(rig.at(node));
    run(lag_us);
    tell(rig.at(kPlc));
    for (const auto& [id, install] : std::map(rig.grants)) rig.send(install);
    for (const auto& [generation, duty] : std::map(rig.duties)) rig.send(duty);
    run(kSecond);
    ASSERT_TRUE(heard("c").back().is_intact);
    ASSERT_GT(heard("c").back().instance_us, rig.plant_time() - spec.deadline_us);
  }
  void tell(Rig::Process& process) {
    process.frames.emplace_back(process.controller, encode(protocol::ToAgent(rig.slice_for(process))));
  }
  [[nodiscard]] std::ptrdiff_t frames_lost() const {
    return std::ranges::count_if(sent("c"), [&](Micros instance_us) {
      const auto is_its_result = [&](const Carriers::Heard& one) {
        return one.instance_us == instance_us && one.is_intact;
      };
      return instance_us < rig.plant_time() - spec.deadline_us && std::ranges::none_of(carriers.heard, is_its_result);
    });
  }
};

// A change of the plant does this only if it may interrupt the device's chains.
TEST_F(DevicePasses, AFewFramesAreLostIfItsNewAgentHearsAPeriodLater) {
  pass_with_a_lag_of(kPeriod);
  EXPECT_LE(frames_lost(), 2);
  expected_failure("N75", frames_lost() == 0);
}

TEST_F(DevicePasses, TheInterruptionEndsAsSoonAsThatAgentHears) {
  pass_with_a_lag_of(2 * kSecond);
  EXPECT_LE(frames_lost(), 2 * kSecond / kPeriod + 1);
  expected_failure("N292", frames_lost() <= 2);
}

class OpenSwitches : public OpenOutages {
 protected:
  OpenSwitches() : OpenOutages(false, 1) {}
};

TEST_F(OpenSwitches, TheCyclesAfterATimedSwitchAreDueThoughItsGrantsAreGone) {
  spec.attached = false;
  spec.stages[0].on = {kEdge1};
  ASSERT_TRUE(put(spec));
  run(500 * kMs);
  spec.stages[0].on = {kEdge2};
  const Micros at_us = (rig.plant_time() / kPeriod + 150) * kPeriod;
  put_at(spec, at_us);
  run(200 * kMs);
  for (const NodeIndex node : {kEdge1, kEdge2})
    ledger.apply({ledger::SetHealth{{{node_part(node), Condition::failed, rig.plant_time()}}}});
  const ledger::Repair::Item item{.id = "c",
                                  .spec_revision = chain().spec_revision,
                                  .revocation = make_refusal(Reason::path_failed, "no other place")};
  apply_repair(item);
  ASSERT_THAT(chain().grants, testing::IsEmpty());
  run(at_us + 500 * kMs - rig.plant_time());
  ASSERT_EQ(*chain().spec, spec);
  ASSERT_EQ(chain().state, State::displaced);
  const std::uint64_t counted = rig.delivery().cycles();
  run(kSecond);
  EXPECT_TRUE(rig.delivery().cycles() > counted);
}

}  // namespace
}  // namespace hollowmere::agent
