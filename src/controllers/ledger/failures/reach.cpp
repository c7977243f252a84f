#include "ledger/failures/reach.h"

#include <algorithm>
#include <deque>
#include <limits>

#include "analysis/proof.h"
#include "model/graph.h"

namespace hollowmere::ledger {
namespace {

// This bounds the time that one shortage can take from the thread that applies the log.
constexpr std::size_t kMostEntries = 100'000;
constexpr double kNoWay = std::numeric_limits<double>::infinity();

}  // namespace

bool Reach::can_use(const Plant& plant, const Spec& spec, ResourceIndex resource) {
  const bool is_link = is_link_resource(resource);
  const auto is_device = [&](NodeIndex one) { return plant.nodes()[one].kind == NodeKind::device; };
  const NodeIndex node = is_device(plant.from(resource)) ? plant.to(resource) : plant.from(resource);
  const auto may_run = [&](const Stage& stage) { return analysis::may_run(plant, stage, node); };
  if (!is_link && std::ranges::none_of(spec.stages, may_run)) return false;

  // A stage near the source may have made the message smaller. No stage follows the last.
  std::int32_t smallest = INT32_MAX;
  for (std::size_t stage = 0; stage + (is_link ? 0 : 1) < spec.stages.size(); ++stage)
    smallest = std::min(smallest, spec.stages[stage].out_bytes);
  double there_us = kNoWay;
  for (const Source& source : sources_of(spec))
    there_us = std::min(there_us, least_us(plant, source.node, node, std::min(source.bytes, smallest)));
  return std::ranges::any_of(sinks_of(spec), [&](const Sink& sink) {
    if (there_us > sink.deadline_us) return false;
    // A hosted sink's program takes the result on its host, which may be nearer.
    return plant.is_hosted(sink.node) || there_us + least_us(plant, sink.node, node, 0) <= sink.deadline_us;
  });
}

// It leaves out the device's own cable, so that all devices of one switch share their distances.
double Reach::least_us(const Plant& plant, NodeIndex device, NodeIndex node, std::int32_t bytes) {
  double least = device == node ? 0 : kNoWay;
  for (const Plant::Port& port : plant.ports(device)) {
    const Distances* distances = distances_from(plant, port.to);
    if (distances == nullptr) return 0;
    if (const auto found = distances->find(node); found != distances->end())
      least = std::min(least, found->second.delay_us + bytes * found->second.us_per_byte);
  }
  return least;
}

const Reach::Distances* Reach::distances_from(const Plant& plant, NodeIndex start) {
  if (const auto found = known_.find(start); found != known_.end()) return &found->second;
  if (entries_ > kMostEntries) return nullptr;
  Distances& distances = known_[start];
  distances[start] = {};
  for (std::deque<NodeIndex> changed{start}; !changed.empty(); changed.pop_front(), ++entries_) {
    const Distance here = distances.at(changed.front());
    for (const Plant::Port& port : plant.ports(changed.front())) {
      if (plant.nodes()[port.to].kind == NodeKind::device) continue;
      const Link& link = plant.links()[port.link];
      // A passive switch does not wait for the whole message.
      const Distance via{here.delay_us + link.delay_us,
                         here.us_per_byte + (plant.is_paced(port.out) ? 0 : 8 / link.mbps)};
      const auto [entry, is_new] = distances.try_emplace(port.to, via);
      Distance& best = entry->second;
      if (!is_new && best.delay_us <= via.delay_us && best.us_per_byte <= via.us_per_byte) continue;
      best = {std::min(best.delay_us, via.delay_us), std::min(best.us_per_byte, via.us_per_byte)};
      changed.push_back(port.to);
    }
  }
  return &distances;
}

}  // namespace hollowmere::ledger
