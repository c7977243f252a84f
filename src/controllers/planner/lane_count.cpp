#include "planner/lane_count.h"

#include <algorithm>

#include "analysis/proof.h"
#include "model/remnant.h"

namespace hollowmere::planner {
namespace {

// If more nodes than this have a gap but no place, the question is left to the search, which stays near the source.
constexpr int kMostNodesRead = 64;

// An upper bound on the jobs of that length: each lies within one series of slots that all have a lane free.
std::int64_t most_jobs_in(std::span<std::int32_t> free, std::int64_t length) {
  std::ranges::rotate(free, std::ranges::find(free, 0));
  std::int64_t jobs = 0;
  for (auto slot = free.begin(); slot != free.end();) {
    const auto first = slot = std::find_if(slot, free.end(), [](std::int32_t lanes) { return lanes > 0; });
    std::int64_t room = 0;
    for (; slot != free.end() && *slot > 0; ++slot) room += *slot;
    if (slot - first >= length) jobs += room / length;
  }
  return jobs;
}

void keep_only_slots_in_time(const Plant& plant, const Spec& spec, std::span<std::int32_t> free) {
  const Slots deadline = ceil_div(latest_deadline_us(spec), plant.timing().slot_us);
  if (!spec.release_us || deadline >= std::ssize(free)) return;
  std::ranges::rotate(free, free.begin() + *spec.release_us / plant.timing().slot_us % std::ssize(free));
  std::ranges::fill(free.subspan(deadline), 0);
}

}  // namespace

bool competes_with(const Stage& stage, const Stage& longer) {
  return longer.needs == stage.needs && longer.on == stage.on && longer.wcet_us >= stage.wcet_us &&
         longer.wcet_us_on == stage.wcet_us_on;
}

bool has_too_few_lanes(const Topology& topology, Bookings& bookings, const Marks& marks, const Spec& spec, int copies) {
  const Plant& plant = topology.plant();
  bookings.focus(spec);
  std::vector<std::int32_t> free(spec.period_us / plant.timing().slot_us);
  const auto lacks_places = [&](const Stage& stage) {
    // Frames in a batch share a place.
    const std::int64_t in_a_copy = std::ranges::count_if(
        spec.stages, [&](const Stage& other) { return !other.can_be_batched() && competes_with(stage, other); });
    std::int64_t wanted = copies * in_a_copy;
    int nodes_read = 0;
    for (std::uint32_t district = 0; district < topology.district_count(); ++district) {
      const Node& kind = plant.nodes()[topology.sample_of(district)];
      if (!analysis::has_labels(kind, stage)) continue;
      const Slots length = std::max<Slots>(ceil_div(wcet_on(stage, kind), plant.timing().slot_us), 1);
      for (const NodeIndex node : topology.members_of(district)) {
        if (wanted <= 0 || nodes_read == kMostNodesRead) return false;
        if (plant.capacity(node_resource(node)) == 0 || (marks[node_part(node)] & SearchFilter{}.barred) != 0 ||
            !analysis::allows(plant, stage, node) || bookings.vacancy(node).longest < length)
          continue;
        ++nodes_read;
        Effort uncounted;
        bookings.read_free(node_resource(node), free, uncounted);
        keep_only_slots_in_time(plant, spec, free);
        wanted -= std::min(most_jobs_in(free, length), in_a_copy);
      }
    }
    return wanted > 0;
  };
  return std::ranges::any_of(spec.stages, [&](const Stage& stage) {
    const auto is_alike = [&](const Stage& other) {
      return competes_with(stage, other) && competes_with(other, stage);
    };
    return std::none_of(spec.stages.data(), &stage, is_alike) && lacks_places(stage);
  });
}

}  // namespace hollowmere::planner
