// POST /v1/rebalance.

#include "healing/rebalance.h"

#include <fmt/format.h>
#include <algorithm>

#include "api/json.h"
#include "api/routes.h"
#include "api/writes.h"
#include "base/error.h"
#include "base/sorted.h"
#include "job_pool/mirror.h"

namespace hollowmere::api {
namespace {

void answer(Call& call, Revision revision, std::vector<std::string> moved) {
  sort_and_drop_repeats(moved);
  call.answer(json([&](Object& out) { out.add("revision", revision).list("moved", moved); }));
}

// A round is planned on the ledger as it is when the last round's chains have arrived. Each claims a key of its own,
// and so does the last, which moves nothing. A retry is therefore told the same rounds, and stops where the first try
// did.
void go_on(Call& call, const WriteOptions& options, int round, std::vector<std::string> moved) {
  call.with_ledger([=, moved = std::move(moved)](Call& call, const ledger::View& view) {
    ledger::Decide decide{.plant_version = view->plant_version};
    if (round < healing::kRebalanceRounds) {
      planner::Planner planner = job_pool::planner_for(*view);
      decide.moves = healing::plan_rebalance(planner, *view, *call.progress);
    }
    if (call.progress->abandoned) return answer(call, view->revision, moved);
    WriteOptions own = options;
    if (own.key && round > 0) *own.key += fmt::format("\nround {}", round);
    controller::Write write = own.write(std::move(decide), [] { return std::string("rebalance\n"); });
    write.progress = call.progress;
    call.ask(std::move(write), [=](Call& call, auto& reply) {
      if (reply.moved.empty()) return answer(call, reply.revision, moved);
      reply.moved.insert(reply.moved.begin(), moved.begin(), moved.end());
      go_on(call, options, round + 1, std::move(reply.moved));
    });
  });
}

}  // namespace

void post_rebalance(Call& call) {
  const WriteOptions options = unconditional_options(call);
  if (!options.dry_run) return go_on(call, options, 0, {});
  call.with_ledger([](Call& call, const ledger::View& view) {
    answer(call, view->revision, healing::rehearse_rebalance(*view, *call.progress));
  });
}

}  // namespace hollowmere::api
