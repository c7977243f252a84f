#include "converter/frozen/model/grant.h"

#include "converter/frozen/model/walk.h"

namespace frozen {

void bind_to_chain(Grant& grant, const Spec& spec) {
  grant.chain = chain_key(spec.id);
  grant.attached = spec.attached;
  grant.books_headers = spec.books_headers.value;
  grant.programs.clear();
  for (const WalkedHop& job : jobs_of(grant)) {
    if (job.stage() >= spec.stages.size() || !spec.stages[job.stage()].must_be_loaded()) continue;
    grant.programs.push_back(
        {index_of_resource(job.resource), program_key(spec, job.stage()), spec.stages[job.stage()].memory_mb});
  }
}

}  // namespace frozen
