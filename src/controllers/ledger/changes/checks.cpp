#include "ledger/changes/checks.h"

#include <algorithm>
#include <tuple>

#include "ledger/changes/change.h"
#include "model/graph.h"
#include "model/hosted.h"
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

// An input that came from one program now comes from another that the old spec has too. No trial of a new program
// then shows whether the two go together.
bool is_rewired(const Spec& old, Message before, const Spec& spec, Message input) {
  if (is_from_source(before) || is_from_source(input)) return is_from_source(input) && !is_from_source(before);
  const std::string& maker = spec.stages[stage_of(input)].program;
  return maker != old.stages[stage_of(before)].program && std::ranges::count(old.stages, maker, &Stage::program) > 0;
}

// Whether a program would notice no difference between its parts in the two specs, nodes apart.
bool is_same_program(const Spec& old, Check was, const Spec& spec, Check check) {
  if (was.kind != check.kind) return false;
  if (check.kind != Check::sink && !have_same_params(old, spec)) return false;
  if (check.kind == Check::source) return sources_of(old)[was.index].bytes == sources_of(spec)[check.index].bytes;
  const auto is_same_kind = [&](Message before, Message input) {
    return program_bytes_of(old, before) == program_bytes_of(spec, input) && !is_rewired(old, before, spec, input);
  };
  if (check.kind == Check::sink) return is_same_kind(sinks_of(old)[was.index].from, sinks_of(spec)[check.index].from);
  const auto look = [](const Stage& one) {
    return std::tie(one.program, one.out_bytes, one.wcet_us, one.wcet_us_on, one.batch_us, one.min_inputs,
                    one.state_bytes);
  };
  // A program finds its inputs by their names.
  const auto is_same_input = [&](Message before, Message input) {
    const bool has_same_name = is_from_source(before) || is_from_source(input)
                                   ? before == input
                                   : old.stages[stage_of(before)].name == spec.stages[stage_of(input)].name;
    return has_same_name && is_same_kind(before, input);
  };
  return look(old.stages[was.index]) == look(spec.stages[check.index]) &&
         std::ranges::equal(frame_inputs_of(old, was.index), frame_inputs_of(spec, check.index), is_same_input);
}

// How far a program has come on a version, least first.
enum class Answer : std::uint8_t { none, excused, good };

// A program's entry in the checklist of a grant.
struct Entry {
  Check check;
  const Spec& spec;
  const Grant& grant;
};

Answer answer_in(const Checklist& checklist, Check check) {
  if ((checklist.untested & bit_of(check)) != 0) return Answer::none;
  return (checklist.excused & bit_of(check)) != 0 ? Answer::excused : Answer::good;
}

bool is_own_grant(const Version& version, const Holding& holding) {
  return holding.generation == version.generation && !holding.grant->is_fallback();
}

// Whether the two entries are of one copy of a program. A grant that does without it is taken to have any.
bool have_same_place(const Plant& plant, const Entry& was, const Entry& is) {
  if (is.check.kind == Check::stage) {
    const std::optional<NodeIndex> node = node_of(is.check, is.spec, is.grant);
    return !node || node_of(was.check, was.spec, was.grant) == node;
  }
  const NodeIndex device = *node_of(is.check, is.spec, {});
  if (node_of(was.check, was.spec, {}) != device) return false;
  const ProgramRole role = is.check.kind == Check::source ? ProgramRole::source : ProgramRole::sink;
  const NodeIndex former = host_of_end(plant, was.grant, device, role);
  const NodeIndex host = host_of_end(plant, is.grant, device, role);
  return former == host || former == device || host == device;
}

// What the version knows of the program of its entry `was`, in the place that the other entry has.
Answer answer_of(const Plant& plant, const Version& version, Check was, const Entry& is) {
  const bool is_end = was.kind != Check::stage;
  const auto is_own = [&](const Holding& one) { return is_own_grant(version, one); };
  if (std::ranges::none_of(version.grants, is_own)) {
    const bool is_known = version.has_run && have_same_place(plant, {was, *version.spec, {}}, is);
    return is_known ? answer_in(version.unanswered_ends, was) : Answer::none;
  }
  // On a line that gives results, a sink may rarely get one, and a graph does without a broken camera. Waiting for
  // those again would hold up every later grant.
  const Answer least = is_end && !version.is_candidate && has_result(version) ? Answer::excused : Answer::none;
  Answer best = Answer::none;
  for (const Holding& one : version.grants) {
    if (is_own(one) && have_same_place(plant, {was, *version.spec, *one.grant}, is))
      best = std::max({best, least, answer_in(one.checklist, was)});
  }
  return best;
}

// The best answer that the same program has given in the same place for the committed version.
Answer answer_before(const Plant& plant, const Version& committed, const Entry& is) {
  Answer best = Answer::none;
  if (committed.over() || !committed.spec->attached) return best;
  const Spec& old = *committed.spec;
  for (const Check was : entries_of(programs_of(old))) {
    if (!is_same_program(old, was, is.spec, is.check)) continue;
    // An earlier stage may skip nearly every frame. A trial then waits for this one only if it is changed.
    const auto is_skipped = [&](const Holding& one) {
      return one.generation == committed.generation && one.checklist.has_result &&
             (one.checklist.failed & bit_of(was)) == 0 && have_same_place(plant, {was, old, *one.grant}, is);
    };
    best = std::max(best, answer_of(plant, committed, was, is));
    if (std::ranges::any_of(committed.grants, is_skipped)) best = std::max(best, Answer::excused);
  }
  return best;
}

}  // namespace

Checklist checklist_for(const Tables& tables, const Version& committed, const Version& version, const Grant& grant) {
  const Spec& spec = *version.spec;
  if (!spec.attached || grant.is_fallback() || tables.programs->assumed) return {};
  Checklist list;
  for (const Check check : entries_of(programs_of(spec))) {
    const Entry entry{check, spec, grant};
    Answer answer = answer_of(*tables.plant, version, check, entry);
    if (&committed != &version) answer = std::max(answer, answer_before(*tables.plant, committed, entry));
    if (answer == Answer::none) list.untested |= bit_of(check);
    if (answer == Answer::excused) list.excused |= bit_of(check);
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

void note_unanswered_ends(Version& version) {
  const auto is_own = [&](const Holding& one) { return is_own_grant(version, one); };
  if (!version.spec->attached || std::ranges::none_of(version.grants, is_own)) return;
  Checks unanswered = all_checks(Check::source) | all_checks(Check::sink);
  Checks untested = !version.is_candidate && has_result(version) ? 0 : unanswered;
  for (const Holding& one : version.grants) {
    if (!is_own(one)) continue;
    unanswered &= one.checklist.unanswered();
    untested &= one.checklist.untested;
  }
  version.unanswered_ends = {.untested = untested, .excused = unanswered & ~untested};
}

void renew_timed_checklists(const Tables& tables, Draft& chain) {
  if (!chain.timed || !chain.timed->version) return;
  Version& timed = *chain.timed->version;
  const Version untried{.spec = timed.spec, .generation = timed.generation};
  for (Holding& holding : timed.grants)
    holding.checklist = checklist_for(tables, chain.committed, untried, *holding.grant);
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
