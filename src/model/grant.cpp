#include "model/grant.h"

namespace hollowmere {

void bind_to_chain(Grant& grant, const Spec& spec) {
  grant.chain = chain_key(spec.id);
  grant.attached = spec.attached;
  grant.programs.clear();
  std::size_t index = 0;
  for (const Hop& hop : grant.hops) {
    if (is_link_resource(hop.resource) || index == spec.stages.size()) continue;
    const Stage& stage = spec.stages[index];
    if (stage.must_be_loaded())
      grant.programs.push_back({index_of_resource(hop.resource), program_key(spec, index), stage.memory_mb});
    ++index;
  }
}

}  // namespace hollowmere
