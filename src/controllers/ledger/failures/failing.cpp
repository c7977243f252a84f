#include "ledger/failures/failing.h"

#include <algorithm>

#include "model/hosted.h"
#include "model/remnant.h"

namespace hollowmere::ledger {
namespace {

// Agents report the failures of a program on trial only through its checklist.
bool has_failed_its_trial(const Holding& holding, const WalkedHop& hop, NodeIndex node) {
  return std::ranges::any_of(entries_of(holding.checklist.failed), [&](Check check) {
    return hop.is_job() ? check.kind == Check::stage && check.index == hop.stage()
                        : check.kind == Check::source && sources_of(*holding.spec)[check.index].node == node;
  });
}

bool has_failing_program(const Tables& tables, const Holding& holding, const WalkedHop& hop) {
  const Spec& spec = *holding.spec;
  if (!hop.is_job() && !hop.after().empty()) return false;
  const NodeIndex node = tables.plant->from(hop.resource);
  if (has_failed_its_trial(holding, hop, node)) return true;
  std::optional<NodeIndex> host;
  if (tables.plant->is_hosted(node)) host = source_host(*tables.plant, *holding.grant, node);
  const AttachedProgram* program = hop.is_job()
                                       ? tables.programs->find(node, ProgramRole::stage, program_key(spec, hop.stage()))
                                       : tables.programs->find(node, ProgramRole::source, key_of_name(spec.id), host);
  const ChainStage job{holding.grant->chain, static_cast<std::uint8_t>(hop.is_job() ? hop.stage() + 1 : 0)};
  return program != nullptr && std::ranges::count(program->failing, job) > 0;
}

// Its frames are late or lost on the way.
bool hears_only_failures(const Tables& tables, const Holding& holding, NodeIndex sink) {
  std::optional<NodeIndex> host;
  if (tables.plant->is_hosted(sink)) host = sink_host(*tables.plant, *holding.grant, sink);
  const AttachedProgram* program = tables.programs->find(sink, ProgramRole::sink, key_of_name(holding.spec->id), host);
  return program != nullptr && !program->failing.empty();
}

bool is_dead(const Tables& tables, const Holding& holding, const WalkedHop& hop) {
  const PartIndex part = part_of(hop.resource);
  return has_failing_program(tables, holding, hop) || is_silent(tables.health_on(*holding.grant, part).condition) ||
         (hop.is_job() && is_silent(tables.health_of(part, program_key(*holding.spec, hop.stage())).condition));
}

// A fallback gets frames only while a part that it covers does not work.
bool has_frames(const Tables& tables, const Version& version, const Holding& holding) {
  if (holding.phase != Phase::active || holding.generation != version.generation) return false;
  if (!holding.grant->is_fallback()) return true;
  const auto twin = std::ranges::find(version.grants, holding.twin, &Holding::id);
  return twin != version.grants.end() &&
         std::ranges::any_of(walk(*twin->spec, *twin->grant), [&](const WalkedHop& hop) {
           const auto covers = [&](PartIndex part) { return std::ranges::binary_search(holding.grant->covers, part); };
           return is_dead(tables, *twin, hop) &&
                  (covers(part_of(hop.resource)) || covers(node_part(tables.plant->to(hop.resource))));
         });
}

}  // namespace

bool gives_no_results(const Tables& tables, const Version& version) {
  if (!version.spec->attached || !version.has_frames) return false;
  bool has_failure = false;
  for (const Holding& holding : version.grants) {
    if (!has_frames(tables, version, holding)) continue;
    const auto stops_frames = [&](const WalkedHop& hop) {
      has_failure |= has_failing_program(tables, holding, hop);
      return is_dead(tables, holding, hop);
    };
    for (const Sink& sink : remnant_of(*tables.plant, *holding.spec, *holding.grant, stops_frames).sinks) {
      if (!hears_only_failures(tables, holding, sink.node)) return false;
      has_failure = true;
    }
  }
  return has_failure;
}

}  // namespace hollowmere::ledger
