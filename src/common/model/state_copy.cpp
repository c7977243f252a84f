#include "model/state_copy.h"

#include "model/graph.h"

namespace hollowmere {

std::optional<std::size_t> copy_before(const Spec& spec, NodeIndex sink) {
  for (const Sink& one : sinks_of(spec)) {
    if (one.node != sink || is_from_source(one.from)) continue;
    const Stage& stage = spec.stages[stage_of(one.from)];
    if (is_copy(stage) && stage.state_bytes > 0) return stage_of(one.from);
  }
  return std::nullopt;
}

}  // namespace hollowmere
