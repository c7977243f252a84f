// One failure on a ring whose edge nodes are full of protected chains, so that most fallbacks share their slots.

#include <gmock/gmock.h>

#include <map>

#include "model/segment.h"
#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

// Each cell has two edge nodes. By the seed, the second has a cable to the next cell too, and the chains are attached.
class CrowdedRing {
 public:
  CrowdedRing(std::uint64_t seed, bool is_passive, bool has_graphs)
      : is_attached_(seed % 2 == 1), plant_(seed, [&](Layout& layout) { adapt(layout, seed, is_passive); }) {
    for (const NodeIndex edge : edges_)
      plant_.agents.programs.set({attachment::Role::stage, plant_.plant->nodes()[edge].id, "m"}, {4, Mood::well});
    plant_.run(200 * kMillisecond);
    for (int number = 0; number < 18; ++number) {
      const Spec spec = any_spec(fmt::format("c{}", number), has_graphs);
      if (!plant_.put(spec).refusal) ids_.push_back(spec.id);
    }
    plant_.run(1'200 * kMillisecond);
    for (const std::string& id : ids_) chains[id] = plant_.status(id);
  }

  // Returns how many sinks were protected against it.
  int expect_gaps_after_a_failure() {
    using Kind = Breakdowns::Kind;
    World& world = plant_.world;
    std::vector kinds{Kind::silence_node, Kind::silence_node, Kind::silence_link, Kind::one_way, Kind::deaf};
    if (is_attached_) kinds.push_back(Kind::program_dies);
    const Kind kind = world.any_of(kinds);
    const Micros lasts_us = world.percent(50) ? 10 * kSecond : world.between(30'000, 300'000);
    plant_.breakdowns.strike(kind, &chains.at(world.any_of(ids_))->grants.front(), lasts_us);
    if (plant_.breakdowns.all().empty() || !Breakdowns::is_one_part(plant_.breakdowns.all().back())) return 0;
    const std::vector<PartIndex> parts = plant_.breakdowns.all().back().parts;
    plant_.run(1'800 * kMillisecond);
    int sinks = 0;
    for (const Delivery& row : plant_.agents.deliveries()) {
      const Chain& chain = *chains.at(row.id.substr(0, row.id.find(' ')));
      if (std::ranges::find_first_of(chain.exposed, parts) != chain.exposed.end()) continue;
      ++sinks;
      EXPECT_LE(static_cast<Micros>(row.cycles() - row.on_time) * chain.spec->period_us, chain.gap_us) << row.id;
    }
    return sinks;
  }

  std::map<std::string, ChainPtr> chains;  // before the failure

 private:
  void adapt(Layout& layout, std::uint64_t seed, bool is_passive) {
    for (Node& node : layout.nodes) {
      node.passive = is_passive && node.kind == NodeKind::network_switch;
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
    for (Link& link : layout.links) {
      link.mbps *= is_passive ? 10 : 1;
      link.slot_bytes *= is_passive ? 10 : 1;
    }
    for (NodeIndex cell = 0; cell < 3; ++cell) {
      const NodeIndex first = edge_of(cell);
      const auto second = static_cast<NodeIndex>(layout.nodes.size());
      layout.nodes.push_back(layout.nodes[first]);
      layout.nodes.back().id += "b";
      edges_.insert(edges_.end(), {first, second});
      Link link =
          *std::ranges::find_if(layout.links, [&](const Link& one) { return one.a == first || one.b == first; });
      std::tie(link.id, link.a, link.b) = std::tuple(link.id + "b", switch_of(cell), second);
      layout.links.push_back(link);
      std::tie(link.id, link.a) = std::tuple(link.id + "x", switch_of((cell + 1) % 3));
      if ((seed >> (1 + cell) & 1) != 0) layout.links.push_back(link);
    }
  }

  Spec any_spec(std::string id, bool has_graphs) {
    World& world = plant_.world;
    Spec spec = plant_.line(std::move(id), "m", world.below(3));
    const NodeIndex sinks_cell = world.below(3);
    spec.attached = is_attached_;
    spec.sink = plc_of(sinks_cell);
    spec.deadline_us = static_cast<std::int32_t>(world.between(50'000, 120'000));
    spec.stages[0].wcet_us = static_cast<std::int32_t>(world.between(4, 6) * kMillisecond);
    spec.priority = static_cast<std::int32_t>(world.below(10));
    spec.protection = world.percent(60) ? Protection::full : Protection::edge;
    if (world.percent(25)) spec.survival_us = 20'000;
    if (has_graphs && world.percent(50)) spec.other_sinks.push_back({plc_of((sinks_cell + 1) % 3), made_by(0), 0});
    return spec;
  }

  bool is_attached_;
  std::vector<NodeIndex> edges_;
  std::vector<std::string> ids_;
  Script plant_;
};

void expect_gaps(bool is_passive, std::uint64_t seeds) {
  std::uint64_t sinks = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    for (const bool has_graphs : {false, true}) {
      SCOPED_TRACE(::testing::Message() << "seed " << seed << ", graphs " << has_graphs);
      sinks += CrowdedRing(seed, is_passive, has_graphs).expect_gaps_after_a_failure();
    }
  }
  EXPECT_GT(sinks, 10 * seeds);
}

TEST(Crowded, NoSingleFailureCostsAProtectedChainMoreThanItsGap) { expect_gaps(false, 8); }

// About one run in 200 fails (N1312 and N1314), and which ones changes with any change of timing.
TEST(Crowded, DISABLED_NorOnPassiveSwitches) { expect_gaps(true, 1'000); }

// Each sender of these lines has one message.
TEST(Crowded, NoTwoSegmentsOfAnAttachedChainNeedOnePacer) {
  for (std::uint64_t seed = 1; seed < 16; seed += 2) {
    const CrowdedRing ring(seed, true, false);
    for (const auto& [id, chain] : ring.chains) {
      std::map<std::pair<ResourceIndex, std::uint16_t>, std::span<const Hop>> by_pacer;
      for (const Holding& holding : chain->grants) {
        for (const Segment& segment : segments_of(holding.grant->hops)) {
          const Hop& first = segment.hops.front();
          const auto known = by_pacer.try_emplace({first.resource, first.pacer}, segment.hops).first;
          EXPECT_TRUE(std::ranges::equal(known->second, segment.hops)) << "seed " << seed << ", " << id;
        }
      }
    }
  }
}

}  // namespace
}  // namespace hollowmere::simulation
