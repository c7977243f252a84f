#include "model/ways.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "analysis/service.h"
#include "analysis/survival.h"
#include "model/protection.h"
#include "planner/desk.h"
#include "planner/detour.h"

namespace hollowmere::workshop {
namespace {

// Passive switches with some loops, and two devices and two edge nodes that hang on one or two of them.
struct Maze {
  Maze(std::uint64_t seed, std::optional<std::int32_t> max_trees) : dice(seed) {
    std::vector<NodeIndex> switches{sketch.passive_switch()};
    const auto plug_in = [&](NodeIndex node) {
      for (int left = dice.one_in(3) ? 2 : 1; left > 0; --left)
        sketch.link(node, dice.pick(switches), dice.pick<std::int32_t>({12'500, 125'000}));
      return node;
    };
    for (int left = dice.between(2, 12); left > 0; --left) switches.push_back(plug_in(sketch.passive_switch()));
    for (const NodeIndex end : ends) plug_in(end);
    Layout layout = sketch.plant()->layout();
    for (Link& link : layout.links) link.trees.reset();
    layout.max_trees = max_trees;
    plant = std::make_shared<const Plant>(std::move(layout));
  }

  // Whether `test` holds for some way to an edge node, and for some way from there to the sink.
  template <class Test>
  [[nodiscard]] bool has_route(Test test) const {
    return std::ranges::any_of(std::span(ends).last(2), [&](NodeIndex edge) {
      return std::ranges::any_of(ways_between(*plant, spec.source, edge), test) &&
             std::ranges::any_of(ways_between(*plant, edge, spec.sink), test);
    });
  }

  Dice dice;
  Sketch sketch;
  std::vector<NodeIndex> ends{sketch.device(), sketch.device(), sketch.edge(), sketch.edge()};
  Spec spec = chain(ends[0], ends[1], 40'000, {100});
  PlantPtr plant;
};

TEST(Ways, TakeTheSameLinksBothWaysAndNeedJustTheSwitchesEntries) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Maze maze(seed, {});
    const Plant& plant = *maze.plant;
    std::set<std::array<std::uint32_t, 3>> entries;
    std::set<std::array<std::uint32_t, 3>> needed;
    std::map<std::array<std::uint32_t, 3>, ResourceIndex> ports;  // a switch has one for each tree and receiver
    for_each_destination(plant, [&](const Destination& to) {
      for (const ResourceIndex last : to.lasts) {
        for (const ResourceIndex trunk : to.trunks) entries.insert({last, to.tree, trunk});
      }
    });
    for (const NodeIndex sender : maze.ends) {
      for (const NodeIndex receiver : maze.ends) {
        for (const Way& way : ways_between(plant, sender, receiver)) {
          std::vector<ResourceIndex> links = links_of(plant, way);
          for (const ResourceIndex link : std::span(links).subspan(1)) {
            EXPECT_EQ(ports.try_emplace({plant.from(link), way.tree, way.last}, link).first->second, link);
            if (link != way.last) needed.insert({way.last, way.tree, link});
          }
          std::ranges::reverse(links);
          std::ranges::transform(links, links.begin(), opposite);
          EXPECT_EQ(links_of(plant, reversed(way)), links) << seed;
        }
      }
    }
    EXPECT_TRUE(std::ranges::includes(entries, needed)) << seed;
    // There are also entries between two cards of one node.
    if (std::ranges::all_of(maze.ends, [&](NodeIndex end) { return plant.ports(end).size() == 1; })) {
      EXPECT_EQ(entries, needed) << seed;
    }
  }
}

TEST(Ways, ThePlannerFindsARouteAroundAPartExactlyIfTheyHaveOne) {
  std::map<bool, int> answers;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    const Maze maze(seed, 1 + seed % 5);
    const Plant& plant = *maze.plant;
    for (PartIndex part = 0; part < plant.part_bound(); ++part) {
      if (!plant.has_part(part)) continue;
      const bool exists = maze.has_route([&](const Way& way) {
        return std::ranges::none_of(links_of(plant, way), [&](ResourceIndex link) {
          return part == part_of(link) || part == node_part(plant.from(link)) || part == node_part(plant.to(link));
        });
      });
      Desk desk(maze.plant);
      desk.planner.set_open(part, false);
      EXPECT_EQ(desk.put(maze.spec).index() == 0, exists) << seed << " without " << plant.part_id(part);
      EXPECT_EQ(analysis::has_way_around(plant, maze.spec, part), exists) << seed << " without " << plant.part_id(part);
      ++answers[exists];
    }
  }
  EXPECT_GT(std::min(answers[false], answers[true]), 500);
}

TEST(Ways, ThePlannerTakesNoClosedOneAndGivesUpOnlyWhenNoneIsLeft) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Maze maze(seed, {});
    Desk desk(maze.plant);
    std::vector<Way> closed;
    const auto is_open = [&](const Way& way) { return std::ranges::count(closed, undirected(way)) == 0; };
    while (maze.has_route(is_open)) {
      const GrantPtr grant = desk.admit(maze.spec).front();
      std::vector<Way> taken;
      for (const Segment& segment : segments_of(grant->hops))
        taken.push_back(way_of(*maze.plant, segment).value_or(Way{}));
      ASSERT_TRUE(std::ranges::all_of(taken, is_open)) << seed;
      desk.release(*grant);
      closed.push_back(undirected(maze.dice.pick(taken)));
      desk.planner.set_closed_ways(closed);
    }
    EXPECT_EQ(desk.refuse(maze.spec).reason, Reason::path_unhealthy) << seed;
  }
}

// The quick trunk is in no tree, as if a spanning tree had blocked it.
TEST(Ways, ADeadlineThatOnlyABlockedTrunkCouldMeetIsImpossible) {
  Sketch sketch;
  const Spec spec = chain(sketch.device(), sketch.device(), 1'500);
  const std::array switches{sketch.passive_switch(), sketch.passive_switch()};
  sketch.link(spec.source, switches[0], 12'500);
  sketch.link(spec.sink, switches[1], 12'500);
  sketch.link(switches[0], switches[1], 12'500, kNoJitter, 2'000);
  sketch.link(switches[0], switches[1], 12'500);
  Desk(sketch.plant()).admit(spec);
  Layout layout = sketch.plant()->layout();
  layout.links.back().trees.emplace();
  const Refusal refusal = Desk(std::make_shared<const Plant>(layout)).refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_GT(refusal.best_deadline_us, 2'000);
}

// The last keep-alive may be anywhere on the way when a part fails, and it passes other queues than the frames do.
TEST(Ways, AFailureIsKnownAfterTheWholeWayBackWhateverTheQueuesOnTheWayThere) {
  Sketch sketch;
  Spec spec = chain(sketch.device(), sketch.device(), 10'000, {100});
  spec.protection = Protection::edge;
  const NodeIndex hub = sketch.passive_switch();
  for (const NodeIndex end : {spec.source, spec.sink, sketch.edge(), sketch.edge()})
    sketch.link(end, hub, 12'500, kNoJitter, 500);
  const std::vector<GrantPtr> grants = Desk(sketch.plant()).admit(spec);
  for (const Hop& hop : std::span(grants[0]->hops).first(3)) {
    const SwitchOver times = switch_over(*sketch.plant(), *grants[0], *grants[1], part_of(hop.resource));
    EXPECT_EQ(times.detection_us, 14'000 + 2 * 500 + 4'000);
  }
}

TEST(Ways, ASenderKeepsToOneOfTwoTrunksSoThatEachHasFewInputs) {
  Sketch sketch;
  const std::array switches{sketch.passive_switch(), sketch.passive_switch()};
  const std::array cameras{sketch.device(), sketch.device()};
  const NodeIndex plc = sketch.device();
  sketch.link(plc, switches[1], 125'000);
  for (const NodeIndex camera : cameras) {
    sketch.link(camera, switches[0], 12'500);
    sketch.link(switches[0], switches[1], 12'500);
  }
  Desk desk(sketch.plant());
  std::set<std::pair<std::uint32_t, std::uint32_t>> inputs;
  for (const std::size_t camera : {0, 1, 1, 1, 0, 0}) {
    Spec spec = chain(cameras[camera], plc, 10'000);
    spec.bytes = 10'000;
    inputs.emplace(camera, desk.admit(spec).front()->hops[1].resource);
  }
  EXPECT_EQ(inputs.size(), 2);
}

// A fallback is put off by a few slots to shorten its gap. A segment that was just like its twin's then no longer is.
TEST(Ways, AFallbackThatIsPutOffGetsPacersOfItsOwn) {
  int proven = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const Maze maze(seed, {});
    planner::Planner planner(maze.plant);
    const planner::Plan plan = planner.plan(maze.spec);
    const auto* own = std::get_if<std::vector<GrantPtr>>(&plan);
    if (own == nullptr) continue;
    Grant later = *own->front();
    later.covers = {part_of(later.hops.front().resource)};
    for (Hop& hop : later.hops) {
      for (auto& run : hop.runs) ++run.first;
    }
    const GrantPtr fallback = planner::Detours(planner.search(), maze.spec, *own).proven(later);
    if (!fallback) continue;
    ++proven;
    EXPECT_EQ(analysis::pacer_fault(*maze.plant, *fallback, *own->front()), std::nullopt) << seed;
  }
  EXPECT_GT(proven, 0);
}

}  // namespace
}  // namespace hollowmere::workshop
