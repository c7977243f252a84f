// A plant on the first line, and a chain on each of the others. Whatever the readers accept, the planner must answer.

#include "analysis/proof.h"
#include "base/check.h"
#include "format/lines.h"
#include "format/read.h"
#include "fuzz/target.h"
#include "planner/planner.h"

namespace hollowmere::fuzz {
namespace {

void plan_chains(std::string_view text) {
  format::Lines lines(text);
  const auto plant = std::make_shared<const Plant>(format::read_layout(format::parse_json(lines.next().value_or(""))));
  planner::Planner planner(plant);
  while (const auto line = lines.next()) {
    const Spec spec = format::read_spec(format::parse_json(*line), *plant, "c");
    const planner::Plan plan = planner.plan(spec);
    if (plan.index() != 0) continue;
    for (const GrantPtr& grant : std::get<0>(plan)) {
      CHECK(!analysis::proof_fault(*plant, spec, *grant) && planner.book(grant));
    }
  }
}

const Registration kPlanning(
    "planning", plan_chains,
    {R"({"cycle_us":2000,"slot_us":100,"jitter_independent":true,"jitter":{"e":{"exponential_p99_us":90},)"
     R"("t":{"table":[[100,0]]},"u":{"table":[[50,1e-3]]}},"nodes":[{"id":"s","kind":"switch"},)"
     R"({"id":"d","kind":"device"},{"id":"m","kind":"edge","lanes":1},)"
     R"({"id":"n","kind":"edge","lanes":2,"jitter":"t"}],"links":[{"id":"1","a":"s","b":"d","mbps":80,"jitter":"e"},)"
     R"({"id":"2","a":"s","b":"m","mbps":80},{"id":"3","a":"s","b":"n","mbps":80,"jitter":"u"}]})"
     "\n"
     R"({"source":"d","sink":"d","deadline_us":1100,"bytes":100,"stages":[{"wcet_us":500,"out_bytes":9}]})"
     "\n"
     R"({"source":"d","sink":"d","deadline_us":9000,"bytes":900,"standby":true,"max_miss":1e-5,"release_us":100})"});

}  // namespace
}  // namespace hollowmere::fuzz
