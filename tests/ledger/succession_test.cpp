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

TEST_F(Succession, AHandoverAtOneCameraDoesNotStopTheOtherThatHasTheDuty) {
  Put pair = from_the_other_camera(kEdgeB);
  Spec spec = *pair.spec;
  spec.standby = true;
  apply(request(Put{.spec = share(spec), .grants = {pair.grants[0], from_the_other_camera(kEdgeC).grants[0]}}));
  apply({Started{"c", chain()->grants.front().id, ledger.tables().time_us}});
  apply(request(from_the_other_camera(kEdgeC, 5)));
  apply({Started{"c", chain()->grants.front().id, ledger.tables().time_us}});
  ASSERT_GT(chain()->handover_us.value_or(0), 0);
  for (const Holding& holding : chain()->grants)
    EXPECT_EQ(holding.until_us, edge_of(holding) == kEdgeB ? *chain()->handover_us : 0);
}

TEST_F(Succession, NoSpecTakesOverPastATimedRetire) {
  const Instant at{3 * kSecond, 6};
  apply({Decide{.steps = {Retire{"c"}}, .at = at}});
  const Revision generation = chain()->duty->generation;
  pass(at.plant_us - ledger.tables().time_us - 100);
  apply(request(from_the_other_camera(kEdgeB)));
  start("c");
  EXPECT_EQ(chain()->duty->generation, generation);
  pass(100);
  EXPECT_EQ(state("c"), State::retired);
}

}  // namespace
}  // namespace hollowmere::ledger
