#include "commissioning/demand.h"

#include <algorithm>
#include <cmath>

#include "model/graph.h"
#include "model/passive.h"
#include "model/segment.h"
#include "model/state.h"

namespace hollowmere::commissioning {
namespace {

// To a host, waking up for a message is about as much work as so many bytes are.
constexpr double kBytesForAMessage = 30'000;
// A chain with this deadline or a shorter one would cross a further link to have both of its ends on one host.
constexpr double kTightDeadlineUs = 8'000;

// A frame may take about two thirds of the time that the stages leave, and at most its period.
double likely_mbps(const Spec& spec, double bytes) {
  double left_us = spec.deadline_us;
  if (!spec.stages.empty()) left_us -= std::ranges::max(spec.stages, {}, &Stage::wcet_us).wcet_us;
  return 8 * bytes / std::clamp(left_us * 2 / 3, 1.0, static_cast<double>(spec.period_us));
}

}  // namespace

bool Demand::is_small(const Plant& plant) const {
  return largest_bytes && paced_bytes(plant, *largest_bytes, false) < full_frame(plant);
}

std::vector<Demand> demands_of(const Plant& plant, std::span<const SpecPtr> chains) {
  std::vector<Demand> demands(plant.nodes().size());
  for (const SpecPtr& chain : chains) {
    const Spec& spec = *chain;
    for (const Source& source : sources_of(spec)) {
      Demand& demand = demands[source.node];
      demand.sent_mbps += likely_mbps(spec, source.bytes);
      demand.work_mbps += likely_mbps(spec, source.bytes) + 8 * kBytesForAMessage / spec.period_us;
      demand.largest_bytes = std::max(demand.largest_bytes.value_or(0), source.bytes);
    }
    for (std::size_t index = 0; index < spec.stages.size(); ++index) {
      const Stage& stage = spec.stages[index];
      if (stage.state_bytes > 0) demands[keeper_of(spec, index).node].kept.push_back(&stage);
      for (const Message input : frame_inputs_of(spec, index)) {
        if (!is_from_source(input)) continue;
        demands[source_of(input)].lanes += static_cast<double>(stage.wcet_us) / spec.period_us;
        demands[source_of(input)].stages.push_back(&stage);
      }
    }
    const double gain = std::pow(std::min(kTightDeadlineUs / spec.deadline_us, 1.0), 2);
    for (const Sink& sink : sinks_of(spec)) {
      Demand& demand = demands[sink.node];
      demand.received_mbps += likely_mbps(spec, bytes_of(spec, sink.from));
      demand.work_mbps += 8 * (bytes_of(spec, sink.from) + kBytesForAMessage) / spec.period_us;
      demand.largest_bytes = std::max(demand.largest_bytes.value_or(0), bytes_of(spec, sink.from));
      if (demand.lanes == 0 && !spec.stages.empty() && sink.deadline_us < demand.tightest_us) {
        demand.stages = {&spec.stages.back()};
        demand.tightest_us = sink.deadline_us;
      }
      demand.partners.emplace_back(spec.source, gain);
      demands[spec.source].partners.emplace_back(sink.node, gain);
    }
  }
  return demands;
}

}  // namespace hollowmere::commissioning
