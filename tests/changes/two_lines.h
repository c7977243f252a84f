#pragma once

// A real ledger for two attached lines, "a" and "b", each with its own camera. Both run the model "v0".

#include <array>
#include <string>
#include <vector>

#include "ledger/ledger.h"
#include "support/obedient_agents.h"
#include "support/small_plant.h"

namespace hollowmere::ledger {

using namespace hollowmere::testing;

inline constexpr NodeIndex kSecondCamera = 6;
inline constexpr std::array kLines{"a", "b"};
inline constexpr Instant kLater{100 * kSecond, 6};

inline NodeIndex camera_of(const std::string& id) { return id == "b" ? kSecondCamera : kCamera; }
inline const std::string& model_of(const Version& version) { return version.spec->stages.front().program; }

// The model takes a lane of that node for six slots in ten.
inline Put put_of(const std::string& id, const std::string& model, NodeIndex edge = kEdgeA) {
  Spec spec = chain_spec(id);
  spec.source = camera_of(id);
  spec.attached = true;
  spec.stages[0].program = model;
  Grant grant = *grant_on(edge);
  grant.hops[0].resource = link_resource(link_to(spec.source), false);
  bind_to_chain(grant, spec);
  return {.spec = share(std::move(spec)), .grants = {std::make_shared<const Grant>(std::move(grant))}};
}

// The same grants for a spec that `edit` has altered.
Put with_spec(Put put, auto edit) {
  Spec spec = *put.spec;
  edit(spec);
  put.spec = share(std::move(spec));
  return put;
}

inline Put with_state(Put put, std::int32_t bytes) {
  return with_spec(std::move(put), [&](Spec& spec) { spec.stages[0].state_bytes = bytes; });
}

inline Command request(std::vector<Step> steps, std::optional<Instant> at = {}) {
  const bool is_changeover = steps.size() > 1;
  return {Decide{.steps = std::move(steps), .changeover = is_changeover, .plant_version = 1, .at = at}};
}

inline void obey(Ledger& ledger, const std::string& id) {
  testing::obey(
      ledger, id, 0, [&](const Command& command) { ledger.apply(command); },
      [&](Micros time) { ledger.advance(ledger.tables().time_us + time); });
}

// kEdgeA has room for all, and each other node for one chain.
inline Ledger two_lines() {
  Layout layout = small_layout();
  layout.nodes[kEdgeA].lanes = 16;
  layout.nodes.push_back({"cam-2"});
  layout.links.push_back({"to-cam-2", kSecondCamera, kSwitch, 1'000, 1, 125'000});
  Tables tables = genesis(std::make_shared<const Plant>(layout), 1, true);
  AttachedPrograms programs;
  for (const char* id : {"a", "b", "c"}) {
    programs.set({camera_of(id), ProgramRole::source, id, 1});
    programs.set({kPlc, ProgramRole::sink, id, 1});
  }
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) {
    for (const char* model : {"v0", "v1", "v2", "v3"}) programs.set({edge, ProgramRole::stage, model, 16});
  }
  tables.programs = std::make_shared<const AttachedPrograms>(std::move(programs));
  Ledger ledger(std::move(tables));
  ledger.advance(kSecond);
  for (const char* id : kLines) {
    ledger.apply(request({put_of(id, "v0")}));
    obey(ledger, id);
  }
  ledger.advance(2 * kSecond);
  return ledger;
}

}  // namespace hollowmere::ledger
