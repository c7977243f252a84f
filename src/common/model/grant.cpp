#include "model/grant.h"

#include "model/graph.h"
#include "model/state.h"
#include "model/walk.h"

namespace hollowmere {

void bind_to_chain(Grant& grant, const Spec& spec) {
  grant.chain = chain_key(spec.id);
  grant.attached = spec.attached;
  grant.books_headers = spec.books_headers.value;
  grant.payloads.clear();
  if (spec.attached) {
    for (const Source& source : senders_of(spec)) grant.payloads.push_back({sent_by(source.node), source.bytes});
    for (std::size_t stage = 0; stage < spec.stages.size(); ++stage)
      grant.payloads.push_back({made_by(stage), bytes_of(spec, made_by(stage))});
  }
  grant.programs.clear();
  for (const WalkedHop& job : jobs_of(grant)) {
    if (job.stage() >= spec.stages.size() || !spec.stages[job.stage()].must_be_loaded()) continue;
    grant.programs.push_back(
        {index_of_resource(job.resource), program_key(spec, job.stage()), spec.stages[job.stage()].memory_mb});
  }
}

}  // namespace hollowmere
