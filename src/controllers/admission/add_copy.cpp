#include "admission/add_copy.h"

#include <algorithm>

#include "format/limits.h"
#include "ledger/state_rules.h"
#include "model/graph.h"
#include "model/state_copy.h"

namespace hollowmere::admission {
namespace {

// Far more than an agent needs to copy the largest state twice.
constexpr std::int32_t kCopyUs = 100;

// Before the sink that takes the last stage's results, on any node but that sink's host.
std::optional<Spec> with_copy(const Plant& plant, Spec spec) {
  const bool is_graph = std::ranges::any_of(spec.stages, [](const Stage& stage) { return !stage.name.empty(); });
  if (spec.stages.size() >= (is_graph ? kMaxGraphStages : kMaxStages)) return std::nullopt;
  const Sinks sinks = sinks_of(spec);
  const Message last = made_by(spec.stages.size() - 1);
  if (std::ranges::count(sinks, last, &Sink::from) != 1) return std::nullopt;
  const auto index = std::ranges::find(sinks, last, &Sink::from) - sinks.begin();

  Stage copy{.wcet_us = kCopyUs,
             .out_bytes = spec.stages.back().out_bytes,
             .program = std::string(kCopyProgram),
             .state_bytes = 1};
  const std::vector<NodeIndex>& hosts = plant.nodes()[sinks[index].node].hosts;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (plant.capacity(node_resource(node)) > 0 && std::ranges::count(hosts, node) == 0) copy.on.push_back(node);
  }
  if (copy.on.empty()) return std::nullopt;
  spec.stages.push_back(std::move(copy));
  // A sink that names no stage takes the last one's results.
  (index == 0 ? spec.sink_from : spec.other_sinks[index - 1].from) = Message::none;
  if (bytes_of(spec, made_by(spec.stages.size() - 1)) > format::kMaxAttachedBytes) return std::nullopt;
  return spec;
}

}  // namespace

void add_copy_if_needed(const ledger::Ledger& ledger, ledger::Step& step) {
  ledger::Put* put = std::get_if<ledger::Put>(&step);
  if (put == nullptr || !lack_of_a_witness(ledger, step)) return;
  std::optional<Spec> spec = with_copy(ledger.plant(), *put->spec);
  if (!spec || lack_of_a_witness(ledger.tables(), nullptr, *spec)) return;
  put->spec = std::make_shared<const Spec>(std::move(*spec));
  put->grants.clear();
}

}  // namespace hollowmere::admission
