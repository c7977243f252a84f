#include "planner/node_kinds.h"

#include <algorithm>

#include "analysis/proof.h"
#include "base/sorted.h"

namespace hollowmere::planner {

NodeKinds::NodeKinds(const Topology& topology, Effort& effort) : topology_(topology), effort_(effort) {
  for (std::uint32_t district = 0; district < topology.district_count(); ++district)
    samples_.push_back(topology.sample_of(district));
  sort_and_drop_repeats(samples_);
}

void NodeKinds::open(const Stage& stage) {
  stage_ = &stage;
  known_.clear();
}

NodeKinds::Fit NodeKinds::find_fit(NodeIndex sample) {
  const Node& node = topology_.plant().nodes()[sample];
  effort_.spend(10 + 2 * std::ssize(node.labels) * (std::ssize(stage_->needs) + std::ssize(stage_->wcet_us_on)));
  Fit fit;
  if (analysis::has_labels(node, *stage_)) {
    const std::int32_t wcet_us = wcet_on(*stage_, node);
    fit.slots = static_cast<std::int32_t>(ceil_div(wcet_us, topology_.plant().timing().slot_us));
    fit.scarce =
        samples_.size() > 1 && stage_->on.empty() && wcet_us >= stage_->wcet_us && node.labels.size() > fewest_labels();
  }
  if (known_.size() < known_.capacity()) known_.emplace_back(sample, fit);
  return fit;
}

std::size_t NodeKinds::fewest_labels() {
  constexpr std::size_t kMostRemembered = 4'096;
  if (fewest_labels_.size() == kMostRemembered) fewest_labels_.clear();
  const auto [entry, fresh] = fewest_labels_.try_emplace(stage_->needs, SIZE_MAX);
  if (!fresh) return entry->second;
  for (const NodeIndex sample : samples_) {
    const Node& node = topology_.plant().nodes()[sample];
    if (analysis::has_labels(node, *stage_)) entry->second = std::min(entry->second, node.labels.size());
  }
  return entry->second;
}

}  // namespace hollowmere::planner
