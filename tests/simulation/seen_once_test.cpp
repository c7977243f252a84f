// What is known of the triggers of faults that were seen once (journal/bugs/k72-k78-seen-once.md).

#include "simulation/coincidences.h"

namespace hollowmere::simulation {
namespace {

Spec line_with_two_sinks(const Script& plant, std::string model) {
  Spec spec = plant.line("press", std::move(model));
  spec.stages[0].name = "look";
  spec.stages[0].from = {sent_by(spec.source)};
  spec.other_sinks = {{plc_of(1), made_by(0)}};
  return spec;
}

void add_second_links(Layout& layout) {
  for (NodeIndex cell = 0; cell < 3; ++cell) {
    for (const NodeIndex node : {edge_of(cell), camera_of(cell), plc_of(cell)}) {
      Link link = layout.links.back();
      std::tie(link.id, link.a, link.b) = std::tuple(layout.nodes[node].id + "-b", switch_of((cell + 1) % 3), node);
      layout.links.push_back(link);
    }
  }
}

// The links without which none of its working grants would work, if only fallbacks carry it.
std::vector<PartIndex> links_that_its_fallbacks_need(const Plant& plant, const Chain& chain, PartIndex failed) {
  std::vector<GrantPtr> working;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::active && !uses(plant, *holding.grant, failed)) working.push_back(holding.grant);
  }
  if (working.empty() || !std::ranges::all_of(working, &Grant::is_fallback)) return {};
  std::vector<PartIndex> needed;
  for (LinkIndex link = 0; link < plant.links().size(); ++link) {
    const auto needs_it = [&](const GrantPtr& grant) {
      return std::ranges::any_of(grant->hops, [&](const Hop& hop) { return part_of(hop.resource) == link_part(link); });
    };
    if (std::ranges::all_of(working, needs_it)) needed.push_back(link_part(link));
  }
  return needed;
}

TEST(SeenOnce, AGraphOnAFallbackListsThatOnesLinksAsExposed) {
  int statuses_on_fallbacks = 0;
  for (std::size_t hop = 0, hops = 1; hop < hops; ++hop) {
    Script plant(1, add_second_links);
    Spec spec = line_with_two_sinks(plant, "");
    spec.attached = false;
    spec.protection = Protection::full;
    plant.admit(spec);
    plant.run(kSecond);
    const GrantPtr first = plant.status("press")->grants.at(0).grant;
    hops = first->hops.size();
    const PartIndex failed = part_of(first->hops[hop].resource);
    plant.record.on_revision.emplace_back([&](const ledger::StatusChange& change) {
      const std::vector<PartIndex> needed = links_that_its_fallbacks_need(*plant.plant, *change.after, failed);
      EXPECT_THAT(change.after->exposed, ::testing::IsSupersetOf(needed)) << hop;
      statuses_on_fallbacks += needed.empty() ? 0 : 1;
    });
    const std::uint32_t index = index_of_part(failed);
    ASSERT_TRUE(is_link_part(failed)
                    ? plant.breakdowns.inflict(Breakdowns::Kind::silence_link, plant.plant->links()[index].a, index)
                    : plant.breakdowns.inflict(Breakdowns::Kind::kill, index));
    plant.run(3 * kSecond);
  }
  EXPECT_GT(statuses_on_fallbacks, 0);
}

TEST_P(Coincidences, ABadSpecIsTakenBackThoughItsGraphLosesASinkInTheTrial) {
  plant.start_model("old", edge_of(0));
  plant.start_model("new", edge_of(0), Mood::failing);
  plant.admit(line_with_two_sinks(plant, "old"));
  const ChangeId change = plant.put(line_with_two_sinks(plant, "new")).changes.at(0);
  plant.run(4 * shift());
  ASSERT_NE(plant.state_of(change), ChangeState::aborted);
  plant.breakdowns.inflict(Kind::kill, switch_of(1));
  plant.run(15 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_EQ(plant.hears("press", kSecond, plc_of(0)), Words{"old"});
}

TEST_P(Coincidences, EachSinkOfAReadmittedGraphHearsOfItsFirstFrame) {
  plant.start_model("old", edge_of(0));
  Spec spec = line_with_two_sinks(plant, "old");
  spec.readmit = true;
  plant.admit(spec);
  plant.breakdowns.inflict(Kind::kill, edge_of(0));
  plant.run(3 * kSecond + shift());
  ASSERT_EQ(plant.status("press")->state, State::revoked);
  const Programs::Log& log = plant.agents.programs.log_of("press");
  const std::size_t first = log.sent.size();
  plant.breakdowns.heal();
  ASSERT_TRUE(plant.world.run_until(30 * kSecond, [&] { return log.sent.size() > first; }));
  plant.run(kSecond);
  Words sinks;
  for (const Programs::Frame& word : log.heard) {
    if (word.instance_us == log.sent[first].instance_us) sinks.push_back(word.node);
  }
  EXPECT_THAT(sinks, ::testing::UnorderedElementsAre("plc0", "plc1"));
}

TEST_P(Coincidences, ARetireCostsNoCycleWhileItsSourceIsCutOff) {
  Spec spec = simulated_line("press", 0);
  spec.sink = plc_of(1);
  plant.admit(spec);
  plant.run(kSecond);
  plant.breakdowns.cut_off_hall(0, 2 * kSecond);
  plant.run(31 * shift());
  ASSERT_FALSE(plant.retire("press").refusal);
  plant.run(4 * kSecond);
  ASSERT_THAT(delivery::add_up(plant.ask(controller::ReadDelivery{}).tallies), ::testing::SizeIs(1));
  EXPECT_EQ(missed("press"), 0);
}

TEST_P(Coincidences, AMoveCostsNoCycleThoughAllControllersPauseInIt) {
  Spec spec = simulated_line("press", 0);
  plant.admit(spec);
  for (NodeIndex move = 1; move <= 4; ++move) {
    spec.stages[0].on = {edge_of(move % 2)};
    const ChangeId change = plant.put(spec).changes.at(0);
    plant.run(shift() * move / 2);
    pause_controllers(300 * kMillisecond * move);
    plant.run(3 * kSecond);
    ASSERT_EQ(plant.state_of(change), ChangeState::committed);
  }
  EXPECT_EQ(missed("press"), 0);
}

}  // namespace
}  // namespace hollowmere::simulation
