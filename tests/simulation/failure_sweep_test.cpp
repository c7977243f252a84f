// Every single and double failure on small passive plants, judged by what the sink hears.

#include <gmock/gmock.h>

#include "simulation/one_switch.h"

namespace hollowmere::simulation::small {
namespace {

using Kind = Breakdowns::Kind;

struct Failure {
  Kind kind = Kind::kill;
  NodeIndex node = 0;
};

std::vector<Failure> failures_of(std::uint32_t servers) {
  std::vector<Failure> all{{Kind::kill, kSwitch}, {Kind::silence_link, kCamera}, {Kind::silence_link, kPlc}};
  for (std::uint32_t number = 0; number < servers; ++number) {
    for (const Kind kind : {Kind::kill, Kind::silence_link}) all.push_back({kind, server(number)});
  }
  return all;
}

// `Breakdowns` allows a passive switch and its cables only one fault at a time, so these go to the agents directly.
void inflict(Script& plant, const Failure& failure) {
  if (failure.kind == Kind::kill && failure.node != kSwitch)
    return plant.agents.kill(plant.agents.host_of(failure.node), false);
  agent::Fault fault{.if_crossed = true};
  const std::string& id = plant.plant->nodes()[failure.node].id;
  failure.node == kSwitch ? fault.nodes.push_back(id) : fault.links.push_back("to-" + id);
  for (Agents::Host& host : plant.agents.hosts()) plant.agents.tell_of_network(host, fault);
}

// The number of servers, the chain's protection, and the time between two failures.
class Sweep : public ::testing::TestWithParam<std::tuple<std::uint32_t, Protection, Micros>> {
 protected:
  static void try_out(const std::vector<Failure>& failures) {
    const auto [servers, protection, apart_us] = GetParam();
    Script plant(1, one_switch(servers, {server(0), server(1)}));
    for (std::uint32_t number = 0; number < servers; ++number)
      plant.agents.programs.set({attachment::Role::stage, fmt::format("edge{}", number), "m"}, {1});
    plant.run(200 * kMillisecond);
    Spec spec = line_on(plant, {}, true);
    spec.protection = protection;
    plant.admit(spec);
    plant.run(500 * kMillisecond);
    std::string story;
    for (const auto& [kind, node] : failures) {
      if (!story.empty()) plant.run(apart_us);
      story += (kind == Kind::kill ? " dead:" : " cut:") + plant.plant->nodes()[node].id;
      inflict(plant, {kind, node});
    }
    plant.run(2 * kSecond);
    const auto is_spared = [&](NodeIndex node) { return std::ranges::count(failures, node, &Failure::node) == 0; };
    const bool has_place = std::ranges::all_of(std::array{kSwitch, kCamera, kPlc}, is_spared) &&
                           (is_spared(server(0)) || is_spared(server(1)));
    const ChainPtr chain = plant.status("c");
    if (chain->trouble) story += "; " + (*chain->trouble)->message;
    const ledger::Tables& tables = plant.record.tables();
    for (PartIndex part = 0; part < tables.health.size(); ++part) {
      if (tables.health[part].condition != Condition::healthy)
        story += fmt::format("; {} is {}", plant.plant->part_id(part), name_of(tables.health[part].condition));
    }
    for (const ledger::BadWay& bad : tables.bad_ways) {
      story += fmt::format("; the way from {} to {} is {}", plant.plant->nodes()[plant.plant->from(bad.way.first)].id,
                           plant.plant->nodes()[plant.plant->to(bad.way.last)].id, name_of(bad.condition));
    }
    if (has_place) {
      EXPECT_EQ(name_of(chain->state), "running") << story;
      EXPECT_EQ(plant.hears("c", 200 * kMillisecond), Script::Words{"m"}) << story;
    } else {
      const bool is_all_silent = std::ranges::count(failures, Kind::kill, &Failure::kind) == servers;
      EXPECT_TRUE(chain->state == State::revoked || (is_all_silent && chain->unheard))
          << name_of(chain->state) << story;
    }
  }
};

TEST_P(Sweep, AChainRunsWithinTwoSecondsIfAHostIsLeftAndIsRevokedIfNot) {
  const auto [servers, protection, apart_us] = GetParam();
  const std::vector<Failure> all = failures_of(servers);
  for (const Failure& first : all) {
    if (apart_us == 0) try_out({first});
    for (const Failure& second : all) {
      if (first.node < second.node || (apart_us > 0 && first.node != second.node)) try_out({first, second});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(OneSwitch, Sweep,
                         ::testing::Combine(::testing::Values(2U, 3U, 5U),
                                            ::testing::Values(Protection::none, Protection::edge),
                                            ::testing::Values(0, 150 * kMillisecond, 1'200 * kMillisecond)));

}  // namespace
}  // namespace hollowmere::simulation::small
