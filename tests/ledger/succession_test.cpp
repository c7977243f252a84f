// One spec follows another while something else happens to the chain.

#include "fixture.h"

namespace hollowmere::ledger {
namespace {

class Succession : public LedgerTest {
 protected:
  Succession() {
    Tables tables = genesis(small_plant(), 1, true);
    tables.programs = std::make_shared<const AttachedPrograms>();  // with no agents there would be no handover
    ledger = Ledger(std::move(tables), kKept);
    run("c", kEdgeA);
    pass(kSecond);
  }

  // The PLC stands in for a second camera.
  static Put from_the_other_camera(NodeIndex edge, std::int32_t slots = 6) {
    Spec spec = chain_spec("c", slots * 1'000);
    spec.source = kPlc;
    Grant grant = *grant_on(edge, slots);
    grant.hops[0].resource = link_resource(link_to(kPlc), false);
    return {.spec = share(spec), .grants = {std::make_shared<const Grant>(std::move(grant))}};
  }

  void lose_with_no_other_place(NodeIndex edge) {
    judge(edge, Condition::failed, ledger.tables().time_us);
    repair("c", {.revocation = make_refusal(Reason::path_failed, "there is no other place")});
  }

  ChainPtr chain() { return ledger.find("c"); }
};

TEST_F(Succession, ANewSpecThatLosesItsOnlyPlaceBeforeItHasRunIsTakenBack) {
  for (const Put& put : {put_on("c", kEdgeB, 5), from_the_other_camera(kEdgeB)}) {
    apply(request(put));
    lose_with_no_other_place(kEdgeB);
    EXPECT_EQ(state("c"), State::running);
    EXPECT_EQ(*chain()->spec, chain_spec("c"));
    EXPECT_TRUE(chain()->failed_change);
    EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
    judge(kEdgeB, Condition::healthy);
  }
}

TEST_F(Succession, ASupersededSpecOfAnotherCameraDoesNotStopTheOneThatHasTheDuty) {
  Put pair = from_the_other_camera(kEdgeB);
  Spec spec = *pair.spec;
  spec.standby = true;
  apply(request(Put{.spec = share(spec), .grants = {pair.grants[0], from_the_other_camera(kEdgeC).grants[0]}}));
  apply({Started{"c", chain()->grants.front().id, ledger.tables().time_us}});
  apply(request(from_the_other_camera(kEdgeC, 5)));
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}, {kEdgeA, Phase::active}, {kEdgeB, Phase::draining}}));
  EXPECT_EQ(chain()->committed().until_us, 0);
}

TEST_F(Succession, NoSpecTakesOverPastATimedRetire) {
  const Instant at{3 * kSecond, 6};
  apply({Decide{.steps = {Retire{"c"}}, .at = at}});

  pass(at.plant_us - ledger.tables().time_us - 100);
  apply(request(from_the_other_camera(kEdgeB)));
  start("c");
  EXPECT_EQ(chain()->until_us, at.plant_us);
  pass(100);
  EXPECT_EQ(state("c"), State::retired);
}

// The grant that it has just left would have served that period, and the new one's first release lies in the next.
TEST_F(Succession, APeriodWhoseFrameAHandoverWithholdsIsNotDue) {
  const auto with_phase = [](NodeIndex edge, std::int32_t slots, std::int32_t phase) {
    Grant grant = *grant_on(edge, slots);
    grant.release_us = phase * 1'000;
    for (Hop& hop : grant.hops) hop.runs.front().first += phase;
    return std::make_shared<const Grant>(std::move(grant));
  };
  const Duty duty = *chain()->duty;
  ASSERT_EQ(duty.from_us % 10'000, 500);
  pass(2'000);
  apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  repair("c", {.grants = {with_phase(kEdgeB, 6, 1)}});
  apply({Started{"c", chain()->grants.front().id, kSecond + 11'000}});
  ASSERT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeA, Phase::draining}}));
  apply(request(Put{.spec = share(chain_spec("c", 5'000)), .grants = {with_phase(kEdgeC, 5, 3)}}));
  const GrantId next = chain()->grants.front().id;
  apply({Started{"c", next, kSecond + 3'000}});
  ASSERT_EQ(chain()->from_us, kSecond + 10'000);
  start("c");
  const auto& ended = ledger.tables().ended;
  ASSERT_EQ(ended.size(), 1U);
  EXPECT_EQ(cycles_ended_by(duty, ended[ended.begin_position()].until_us), cycles_ended_by(duty, kSecond + 10'000));
}

// After a restart of all controllers, the followers may have the agents' time before the leader does.
TEST_F(Succession, ASwitchIsNotConfirmedWhileTheLedgersTimeIsBehind) {
  apply(request(put_on("c", kEdgeB, 5)));
  apply({Started{"c", chain()->grants.front().id, ledger.tables().time_us}});
  const Micros switched_us = chain()->from_us + 3 * kSecond;
  for (const Micros passed_us : {Micros{0}, 3 * kSecond + 100 * kMillisecond}) {
    pass(passed_us);
    apply({Confirm{"c", chain()->order, {kCamera}, switched_us}});
  }
  EXPECT_EQ(chain()->duty->generation, chain()->generation);
  EXPECT_EQ(chain()->duty->from_us, switched_us);
}

TEST_F(Succession, N2265TheOldGrantOutlastsALateSwitchThatIsConfirmedAfterTheCommit) {
  const GrantId old = chain()->grants.front().id;
  apply(request(put_on("c", kEdgeB, 5)));
  apply({Started{"c", chain()->grants.front().id, ledger.tables().time_us}});
  pass(100 * kMillisecond);
  apply({Commit{chain()->immediate()->change}});
  ASSERT_EQ(chain()->immediate(), nullptr);
  const Micros switched_us = ledger.tables().time_us + 30 * kMillisecond;
  apply({Confirm{"c", chain()->order, {kCamera}, switched_us}});
  EXPECT_TRUE(chain()->unconfirmed.empty());
  const auto holding = std::ranges::find(chain()->grants, old, &Holding::id);
  ASSERT_NE(holding, chain()->grants.end());
  EXPECT_EQ(drained_at(*holding), switched_us + holding->spec->deadline_us);
}

TEST_F(Succession, ASecondCopyDoesNotTakeOverWhileItsTwinsFallbackLoads) {
  Put put = from_the_other_camera(kEdgeB, 3);
  Spec spec = *put.spec;
  spec.protection = Protection::full;
  Grant fallback = *from_the_other_camera(kEdgeA, 3).grants[0];
  for (Hop& hop : std::span(fallback.hops).subspan(1)) hop.runs.front().first += 6;
  fallback.covers = {node_part(kEdgeB), link_part(link_to(kEdgeB))};
  std::ranges::sort(fallback.covers);
  fallback.kept_at = 1;
  std::vector<GrantPtr> grants;
  for (Grant grant : {*put.grants[0], *from_the_other_camera(kEdgeC, 3).grants[0], fallback}) {
    bind_to_chain(grant, spec);
    grants.push_back(std::make_shared<const Grant>(std::move(grant)));
  }
  apply(request(Put{.spec = share(spec), .grants = grants}));
  const Revision old = chain()->duty->generation;
  ASSERT_NE(chain()->generation, old);
  for (const ChainPtr status = chain(); const Holding& holding : status->grants) {
    if (!holding.grant->is_fallback()) apply({Started{"c", holding.id, ledger.tables().time_us}});
  }
  judge(kEdgeB, Condition::suspect, ledger.tables().time_us);
  EXPECT_EQ(chain()->duty->generation, old);
  start("c");
  EXPECT_EQ(chain()->duty->generation, chain()->generation);
}

// The grants with which a chain was last protected can have both, and it would get them again without end.
TEST_F(Succession, AFallbackThatIsTooSlowDoesNotReplaceOneThatIsNot) {
  Spec spec = chain_spec("d", 3'000);
  spec.protection = Protection::edge;
  spec.survival_us = 20'000;
  const auto grant_for = [&](NodeIndex edge, std::int32_t later_by) {
    Grant grant = *grant_on(edge, 3);
    if (edge != kEdgeB) {
      for (Hop& hop : std::span(grant.hops).subspan(1)) hop.runs.front().first += later_by;
      grant.covers = {node_part(kEdgeB)};
      grant.kept_at = 1;
    }
    bind_to_chain(grant, spec);
    return std::make_shared<const Grant>(std::move(grant));
  };
  apply(
      request(Put{.spec = share(spec), .grants = {grant_for(kEdgeB, 0), grant_for(kEdgeC, 34), grant_for(kEdgeC, 0)}}));
  start("d");
  pass(kSecond);
  EXPECT_FALSE(ledger.find("d")->protection_missing);
  EXPECT_LE(ledger.find("d")->gap_us, *spec.survival_us);
}

}  // namespace
}  // namespace hollowmere::ledger
