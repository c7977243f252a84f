#include "feed/own_word.h"

#include <absl/container/btree_set.h>
#include <algorithm>
#include <tuple>

#include "base/sorted.h"
#include "delivery/own_rows.h"

namespace hollowmere::feed {
namespace {

// A device may have lived in the agent until lately, if that is another of its hosts or switches.
bool speaks_for(const Plant& plant, std::span<const NodeIndex> hosted, NodeIndex node) {
  return std::ranges::binary_search(hosted, node) ||
         (node < plant.nodes().size() && plant.nodes()[node].kind == NodeKind::device &&
          delivery::can_live_in(plant, node, hosted));
}

}  // namespace

void keep_own_word(protocol::Heartbeat& heartbeat, std::span<const NodeIndex> hosted) {
  protocol::LinkReports& links = heartbeat.links;
  const auto is_anothers = [&](NodeIndex node) { return !std::ranges::binary_search(hosted, node); };
  if (!std::ranges::equal(links.nodes, hosted)) {
    std::erase_if(links.nodes, is_anothers);
    sort_and_drop_repeats(links.nodes);
  }
  // Each of a node's reports is compared with all its earlier ones, so repeats would cost their square.
  absl::btree_set<std::tuple<std::uint32_t, std::uint32_t, std::optional<Way>>> subjects;
  std::erase_if(links.reports, [&](const protocol::LinkReport& report) {
    return is_anothers(report.witness) || !subjects.emplace(report.witness, report.link, report.way).second;
  });
  std::erase_if(links.programs, [&](const AttachedProgram& program) { return is_anothers(program.witness()); });
}

void keep_own_word(protocol::Timings& timings, const Plant& plant, std::span<const NodeIndex> hosted) {
  std::erase_if(timings.all, [&](const protocol::Measurement& one) {
    const ResourceIndex resource = one.subject.resource;
    return !plant.has_part(part_of(resource)) || !std::ranges::binary_search(hosted, plant.to(resource)) ||
           !one.recent.is_valid() || !one.total.is_valid();
  });
  std::erase_if(timings.ages, [&](const protocol::Ages& one) {
    return !speaks_for(plant, hosted, one.sink) || !one.recent.is_valid() || one.too_old < 0 ||
           one.too_old > one.recent.samples() || one.beyond_rate < 0 || one.beyond_rate > INT32_MAX;
  });
  std::erase_if(timings.saved_late, [&](const protocol::SavedLate& one) {
    constexpr std::int64_t kMostResults = std::int64_t{1} << 36;  // so that no sum overflows
    return !speaks_for(plant, hosted, one.sink) || one.results <= 0 || one.results > kMostResults;
  });
}

void keep_own_word(protocol::Misses& misses, const Plant& plant, std::span<const NodeIndex> hosted) {
  using enum protocol::Mishap;
  std::erase_if(misses.missed, [&](const protocol::MissedCycles& run) { return !speaks_for(plant, hosted, run.sink); });
  std::erase_if(misses.drops, [&](const protocol::Drop& drop) {
    const bool blames_a_program = drop.mishap == source || drop.mishap == stage || drop.mishap == sink;
    return !speaks_for(plant, hosted, drop.witness) || (blames_a_program && !speaks_for(plant, hosted, drop.hop.from));
  });
}

}  // namespace hollowmere::feed
