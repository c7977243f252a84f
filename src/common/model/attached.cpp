#include "model/attached.h"

#include <algorithm>

#include "model/draw.h"
#include "model/remnant.h"
#include "model/state_copy.h"
#include "model/walk.h"

namespace hollowmere {

std::string_view name_of(ProgramRole role) {
  return role == ProgramRole::source ? "source" : role == ProgramRole::sink ? "sink" : "stage";
}

std::string_view name_of(Ailment ailment) {
  return ailment == Ailment::hangs    ? "hangs"
         : ailment == Ailment::fails  ? "fails"
         : ailment == Ailment::spoils ? "spoils"
                                      : "none";
}

const AttachedProgram* AttachedPrograms::find(NodeIndex node, ProgramRole role, ProgramKey program,
                                              std::optional<NodeIndex> host) const {
  const auto name = [](const AttachedProgram& one) { return std::pair(one.role, key_of_name(one.name)); };
  const AttachedProgram* best = nullptr;
  for (const AttachedProgram& one : std::ranges::equal_range(on(node), std::pair(role, program), {}, name)) {
    if ((!host || one.witness() == *host) && (best == nullptr || one.processes > best->processes)) best = &one;
  }
  // Every agent runs the copy by itself.
  static const AttachedProgram copy{.name = std::string(kCopyProgram), .processes = INT32_MAX};
  static const ProgramKey copy_key = key_of_name(kCopyProgram);
  return best == nullptr && role == ProgramRole::stage && program == copy_key ? &copy : best;
}

std::span<const AttachedProgram> AttachedPrograms::on(NodeIndex node) const {
  const auto range = std::ranges::equal_range(all, node, {}, &AttachedProgram::node);
  return {range.begin(), range.end()};
}

std::int32_t AttachedPrograms::processes(NodeIndex node, ProgramRole role, ProgramKey program,
                                         std::optional<NodeIndex> host) const {
  if (assumed) return INT32_MAX;
  const AttachedProgram* found = find(node, role, program, host);
  return found != nullptr ? found->processes : 0;
}

bool AttachedPrograms::is_in_doubt(NodeIndex node, ProgramKey program, ChainKey chain) const {
  const AttachedProgram* found = find(node, ProgramRole::stage, program);
  return found != nullptr && std::ranges::count(found->streaks, chain, &Streak::chain) > 0;
}

const Suspect* AttachedPrograms::suspect(ProgramKey program, ChainKey chain) const {
  const auto found = std::ranges::equal_range(suspects, std::pair(program, chain), {}, &Suspect::key);
  return found.empty() ? nullptr : &found.front();
}

bool AttachedPrograms::is_barred(NodeIndex node, ProgramKey program, ChainKey chain) const {
  const Suspect* found = suspect(program, chain);
  return found != nullptr && std::ranges::binary_search(found->barred, node);
}

bool AttachedPrograms::can_run(const Grant& grant) const {
  return !grant.attached || std::ranges::all_of(grant.programs, [&](const ProgramUse& use) {
    return serves(use.node, use.program, grant.chain);
  });
}

bool AttachedPrograms::lacks(const Spec& spec, ProgramRole end) const {
  if (!spec.attached) return false;
  std::vector<NodeIndex> lost = ends_without(spec, end);
  if (lost.empty() || is_line(spec)) return !lost.empty();
  // One device may be both a source and a sink, so the sinks are taken out afterwards.
  const Remnant left = remnant_of(spec, ends_without(spec, ProgramRole::source));
  lost = ends_without(spec, ProgramRole::sink);
  if (left.sinks.empty()) return end == ProgramRole::source || lost.size() == sinks_of(spec).size();
  return end == ProgramRole::sink &&
         std::ranges::all_of(left.sinks, [&](const Sink& sink) { return std::ranges::count(lost, sink.node) > 0; });
}

std::vector<NodeIndex> AttachedPrograms::ends_without(const Spec& spec, ProgramRole end) const {
  std::vector<NodeIndex> nodes;
  const auto check = [&](const auto& ends) {
    for (const auto& one : ends) {
      if (processes(one.node, end, key_of_name(spec.id)) == 0) nodes.push_back(one.node);
    }
  };
  end == ProgramRole::source ? check(sources_of(spec)) : check(sinks_of(spec));
  return nodes;
}

void AttachedPrograms::set(const AttachedProgram& program) {
  const auto place = std::ranges::lower_bound(all, program.key(), {}, &AttachedProgram::key);
  if (place != all.end() && place->key() == program.key()) {
    *place = program;
  } else {
    all.insert(place, program);
  }
}

void AttachedPrograms::set_suspect(const Suspect& suspect) {
  const auto known = std::ranges::equal_range(suspects, suspect.key(), {}, &Suspect::key);
  const auto place = suspects.erase(known.begin(), known.end());
  if (!suspect.is_cleared) suspects.insert(place, suspect);
}

std::vector<std::int32_t> calls_of(const Grant& grant, const Timing& timing, NodeIndex node, ProgramKey program) {
  std::vector<std::int32_t> calls(timing.slots());
  if (!grant.attached) return calls;
  auto use = grant.programs.begin();
  for (const WalkedHop& job : jobs_of(grant)) {
    if (use == grant.programs.end()) break;
    if (const ProgramUse& here = *use++; here.node != node || here.program != program || job.hop->seats > 0) continue;
    for_each_draw(grant, timing.slot_us, job.resource, job.runs(),
                  [&](const Draw& draw, std::int32_t /*instance*/) { add_draw(draw, 1, std::span(calls)); });
  }
  return calls;
}

}  // namespace hollowmere
