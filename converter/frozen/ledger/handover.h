#pragma once

// How a new spec takes its source over from the old one, so that each instance belongs to one of them.
//
//   in line ──its grants are ready──► on trial ──the source says that results flow──► the old grants drain
//                                         └──the sink says that none is good──► the old spec has the chain again
//
// The ledger names the instant: the old grants release nothing from then on, and the new ones nothing before. A source
// that hears of it late switches at the next instance that it can, so the old grants are held until it has answered.
// Another camera must first say that it has heard, and only then is the old one told. So late news costs no cycle.

#include <optional>
#include <string_view>
#include <vector>

#include "converter/frozen/ledger/command.h"
#include "converter/frozen/ledger/tables.h"

namespace frozen::ledger {

class Ledger;

// Simulated frames from different sources share no slot, and no program sees them. Such grants simply overlap, and only
// the sink's duty passes at one instance. An attached chain's first spec has a handover too, from nothing, so that no
// put supersedes a grant that real frames are on.
bool needs_handover(const Tables& tables, const Chain& before, const Spec& spec);
// Its source may have switched or not, so it takes no further put until the trial is over.
inline bool is_on_trial(const Chain& chain) { return chain.handover_us.value_or(0) != 0; }

// What a real source needs to hear that its turns pass to a grant with another phase. The old one must still carry
// the frames that were taken for it meanwhile.
Micros notice_of_phase(const Tables& tables, const Holding& old, const Holding& next);

// When the present spec stops for its timed change. A frame rate's cycle that has begun by then is still its own.
Micros timed_instant(const Chain& chain);
// It has just been retired by a changeover that puts it again, and stays due meanwhile.
inline bool is_interrupted(const Chain& chain, Micros now_us) {
  return chain.state == State::retired && chain.due_us != 0 && chain.due_us == now_us && !chain.duty;
}
// Its spec is due since an instant, as after a timed change, and has yet to start. The ledger will then date its duty
// back, but its sinks must count the outage meanwhile, also if it never does start.
std::optional<Duty> awaited_duty(const Chain& chain);
// Whether a source's report on that grant changes anything.
bool is_news(const Chain& chain, const Holding& holding, const Started& started);
// For a chain whose duty is still that of an old spec. Null if it has no way back.
SpecPtr spec_to_go_back_to(const Tables& tables, const Chain& chain);
// Its trial is overdue though its ends are heard, so it waits for a frame. A put that is admitted takes it back.
bool has_stalled_trial(const Tables& tables, const Chain& chain);
// The new spec lacks a source's or a sink's program, so an old one that does too keeps its grants. That lasts
// until the old path has failed or has to be left, and before the trial only while it works. Then it is `dormant`.
bool awaits_ends_beside_old_spec(const Tables& tables, const Chain& chain);
// A source or a sink that the old spec still has a way for, and that this grant on trial is without.
std::optional<NodeIndex> end_lost_by(const Tables& tables, const Chain& chain, const Holding& tried);
// What a client is told of a change that is taken back for that cause.
RefusalPtr no_result(std::string_view cause);

// For a chain whose new grants are ready. It waits while no controller reaches a source that has to stop.
void begin_trial(const Tables& tables, Chain& chain);
// The new source has heard, and switches then.
void release_old_sources(const Tables& tables, Chain& chain, Micros switched_us);
// Tells each grant when it may release. The upcoming ones are not among them.
void mark_instants(const Tables& tables, Chain& chain);

}  // namespace frozen::ledger
