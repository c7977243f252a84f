#include "ledger/checks.h"

#include <algorithm>
#include <tuple>

#include "model/graph.h"
#include "model/walk.h"

namespace hollowmere::ledger {
namespace {

Checks bit(Check::Kind kind, std::size_t index) { return bit_of({kind, static_cast<std::uint8_t>(index)}); }

// The node of the entry's program, unless the grant does without it.
std::optional<NodeIndex> node_of(Check check, const Spec& spec, const Grant& grant) {
  if (check.kind == Check::stage) {
    for (const WalkedHop& job : jobs_of(grant)) {
      if (job.stage() == check.index) return index_of_resource(job.resource);
    }
    return std::nullopt;
  }
  const NodeIndex node =
      check.kind == Check::source ? sources_of(spec)[check.index].node : sinks_of(spec)[check.index].node;
  return std::ranges::count(grant.without, node) == 0 ? std::optional(node) : std::nullopt;
}

// A grant does not list a source as lacking if that leads only to sinks which it lacks.
bool is_unused_source(Check check, const Spec& spec, const Grant& grant) {
  if (check.kind != Check::source || grant.without.empty()) return false;
  for (const WalkedHop& hop : walk(spec, grant)) {
    if (hop.message == sent_by(sources_of(spec)[check.index].node)) return false;
  }
  return true;
}

Checks programs_of(const Spec& spec) {
  Checks all = 0;
  for (std::size_t index = 0; index <= spec.other_sources.size(); ++index) all |= bit(Check::source, index);
  for (std::size_t index = 0; index < spec.stages.size(); ++index) all |= bit(Check::stage, index);
  for (std::size_t index = 0; index <= spec.other_sinks.size(); ++index) all |= bit(Check::sink, index);
  return all;
}

// The programs that have a part in the message.
Checks programs_behind(const Spec& spec, Message message) {
  if (is_from_source(message)) {
    const Sources sources = sources_of(spec);
    return bit(Check::source, std::ranges::find(sources, source_of(message), &Source::node) - sources.begin());
  }
  Checks all = bit(Check::stage, stage_of(message));
  for (const Message input : frame_inputs_of(spec, stage_of(message))) all |= programs_behind(spec, input);
  return all;
}

// Whether a program would notice no difference between its parts in the two specs, nodes apart.
bool is_same_program(const Spec& old, Check was, const Spec& spec, Check check) {
  if (was.kind != check.kind) return false;
  if (check.kind != Check::sink && old.params != spec.params) return false;
  if (check.kind == Check::source) return sources_of(old)[was.index].bytes == sources_of(spec)[check.index].bytes;
  if (check.kind == Check::sink)
    return program_bytes_of(old, sinks_of(old)[was.index].from) ==
           program_bytes_of(spec, sinks_of(spec)[check.index].from);
  const auto look = [](const Stage& one) {
    return std::tie(one.program, one.out_bytes, one.wcet_us, one.wcet_us_on, one.batch_us, one.min_inputs,
                    one.state_bytes);
  };
  // A program finds its inputs by their names.
  const auto is_same_input = [&](Message before, Message input) {
    const bool has_same_name = is_from_source(before) || is_from_source(input)
                                   ? before == input
                                   : old.stages[stage_of(before)].name == spec.stages[stage_of(input)].name;
    return has_same_name && program_bytes_of(old, before) == program_bytes_of(spec, input);
  };
  return look(old.stages[was.index]) == look(spec.stages[check.index]) &&
         std::ranges::equal(frame_inputs_of(old, was.index), frame_inputs_of(spec, check.index), is_same_input);
}

// Whether the entry's program has given a good answer for the version, on that node if one is named.
bool has_passed(const Version& version, Check check, std::optional<NodeIndex> node) {
  const auto is_own = [&](const Holding& one) {
    return one.generation == version.generation && !one.grant->is_fallback();
  };
  // On a line that gives results, a sink may rarely get one, and a graph does without a broken camera. Waiting for
  // those again would hold up every later grant.
  if (check.kind != Check::stage && !version.is_candidate && has_result(version)) return true;
  // A source or a sink has its node by the spec. Once all grants are lost, only `has_run` tells of its answers.
  const bool needs_node = check.kind == Check::stage && node;
  if (std::ranges::none_of(version.grants, is_own)) return version.has_run && !needs_node;
  return std::ranges::any_of(version.grants, [&](const Holding& one) {
    return is_own(one) && (one.checklist.untested & bit_of(check)) == 0 &&
           (!needs_node || node_of(check, *version.spec, *one.grant) == node);
  });
}

// The committed version has the same program, and that has passed. With no node, any node will do.
bool is_unchanged(const Version& committed, const Spec& spec, Check check, std::optional<NodeIndex> node) {
  if (committed.over() || !committed.spec->attached) return false;
  const Spec& old = *committed.spec;
  return std::ranges::any_of(entries_of(programs_of(old)), [&](Check was) {
    // An earlier stage may skip nearly every frame. A trial then waits for this one only if it is changed.
    const auto is_skipped = [&](const Holding& one) {
      return one.generation == committed.generation && one.checklist.has_result &&
             (one.checklist.failed & bit_of(was)) == 0 && node_of(was, old, *one.grant) == node;
    };
    return is_same_program(old, was, spec, check) &&
           (has_passed(committed, was, node) || std::ranges::any_of(committed.grants, is_skipped)) &&
           (!node || was.kind == Check::stage || node_of(was, old, {}) == node);
  });
}

}  // namespace

Checklist checklist_for(const Version& committed, const Version& version, const Grant& grant) {
  const Spec& spec = *version.spec;
  if (!spec.attached || grant.is_fallback()) return {};
  Checklist list;
  for (const Check check : entries_of(programs_of(spec))) {
    const std::optional<NodeIndex> node = node_of(check, spec, check.kind == Check::stage ? grant : Grant());
    if (!has_passed(version, check, node) && (&committed == &version || !is_unchanged(committed, spec, check, node)))
      list.untested |= bit_of(check);
  }
  const Checks programs = list.untested;
  const Checks inherited = untested_of(version);
  const Sinks sinks = sinks_of(spec);
  for (std::size_t sink = 0; sink < sinks.size(); ++sink) {
    const Checks behind = bit(Check::sink, sink) | programs_behind(spec, sinks[sink].from);
    if ((programs & behind) != 0 || (inherited & bit(Check::arrival, sink)) != 0)
      list.untested |= bit(Check::arrival, sink);
  }
  for (const Check check : entries_of(list.untested)) {
    if (!node_of(check, spec, grant) || is_unused_source(check, spec, grant)) list.idle |= bit_of(check);
  }
  return list;
}

void renew_timed_checklists(const Tables& tables, Draft& chain) {
  if (!chain.timed || !chain.timed->version || tables.programs->assumed) return;
  Version& timed = *chain.timed->version;
  const Version untried{.spec = timed.spec, .generation = timed.generation};
  for (Holding& holding : timed.grants) holding.checklist = checklist_for(chain.committed, untried, *holding.grant);
}

bool has_result(const Version& version) {
  return std::ranges::any_of(version.grants, [&](const Holding& holding) {
    return holding.generation == version.generation && holding.checklist.has_result;
  });
}

bool may_run(const Checklist& checklist, bool is_candidate) {
  if (is_candidate || !checklist.is_settled()) return checklist.untested == 0;
  // One camera's or display's program must not keep a graph's other sinks from being served.
  return (checklist.failed & (all_checks(Check::stage) | all_checks(Check::arrival))) == 0 &&
         (checklist.failed == 0 || checklist.has_result);
}

bool may_replace(const Checklist& checklist, bool must_prove) {
  if (!checklist.is_settled()) return false;
  if (checklist.failed == 0) return true;
  // No sink gets a good result from any grant, so none loses by it. A chain whose frames fail everywhere must still be
  // able to leave a node.
  const Checks arrivals = checklist.untested & all_checks(Check::arrival);
  return !must_prove && !checklist.has_result && arrivals != 0 && (arrivals & checklist.idle) == arrivals;
}

}  // namespace hollowmere::ledger
