#include "cli/plant_advice.h"

#include <algorithm>

#include "cli/terminal.h"
#include "commissioning/assign.h"
#include "commissioning/further_trees.h"
#include "model/graph.h"
#include "model/passive.h"
#include "model/trees.h"

namespace hollowmere::cli {
namespace {

// A trunk that stays below this share has short queues in any tree.
constexpr double kRoomyTrunk = 0.25;

void name_assign_if_it_helps(const Plant& plant, std::span<const SpecPtr> specs) {
  if (specs.empty()) {
    // Without the chains, only the number of devices can tell.
    constexpr std::ptrdiff_t kManyDevices = 20;
    const auto is_open = [&](const Link& link) {
      return !link.trees && (plant.is_hosted(link.a) || plant.is_hosted(link.b));
    };
    if (const auto open = std::ranges::count_if(plant.links(), is_open);
        open >= kManyDevices && plant.trees().count() > 1)
      say("{} hosted devices state no tree, so all are in the first of {}. Such a plant may hold only a third of its "
          "chains. "
          "Run `assign` before you set the switches up.",
          open, plant.trees().count());
    return;
  }
  const commissioning::Assignment better = commissioning::assign(plant, specs, {});
  if (better.fullest_trunk_before > std::max(kRoomyTrunk, 1.1 * better.fullest_trunk_after)) {
    say("`assign` would help: it spreads {} over the trees, so that the fullest trunk has about {:.0f}% of its rate "
        "booked in place of {:.0f}%.",
        counted(better.given_trees, "hosted device"), 100 * better.fullest_trunk_after,
        100 * better.fullest_trunk_before);
  }
  if (better.given_small > 0)
    say("`assign` would help: it gives the small class to {} with no stated class.",
        counted(better.given_small, "hosted device"));
}

// `assign` cannot add the class, since the switches must get its queue first.
void name_small_class_if_it_helps(const Plant& plant, std::span<const SpecPtr> specs) {
  // A loop with less time than this cannot wait behind pictures at each port of a full plant.
  constexpr std::int32_t kTightUs = 10'000;
  if (plant.layout().packets.has_small_class()) return;
  const auto is_small = [&](const SpecPtr& spec) { return is_line(*spec) && spec->bytes < full_frame(plant); };
  const auto loops = std::ranges::count_if(specs, [&](const SpecPtr& spec) {
    return is_small(spec) && spec->deadline_us <= kTightUs && plant.is_hosted(spec->source);
  });
  if (loops == 0 || std::ranges::all_of(specs, is_small) || std::ranges::none_of(plant.nodes(), &Node::passive)) return;
  say("Pictures share their queues with {} of {} or less, which may not fit so. State small_dscp and small_pcp, and "
      "run `assign`.",
      counted(loops, "control loop"), duration_text(kTightUs));
}

void name_more_trees_if_they_help(const Plant& plant) {
  std::vector<NodeIndex> devices;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (plant.nodes()[node].hosts.size() > 1) devices.push_back(node);
  }
  if (const std::size_t forks = commissioning::forks_without_tree(plant, devices).size(); forks > 0)
    say("{} `assign --more-trees` adds such trees for devices that state none.", commissioning::describe_forks(forks));
}

}  // namespace

void advise_on(const Plant& plant, std::span<const SpecPtr> specs) {
  if (!plant.has_segments()) return;
  name_assign_if_it_helps(plant, specs);
  name_small_class_if_it_helps(plant, specs);
  name_more_trees_if_they_help(plant);
}

}  // namespace hollowmere::cli
