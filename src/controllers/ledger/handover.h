#pragma once

// How a new spec takes its source over from the old one, so that each instance belongs to one of them.
//
//   in line ──its grants are ready──► on trial ──the source says that results flow──► the old grants drain
//                                         └──the sink says that none is good──► the old spec has the chain again
//
// The ledger names the instant: the old grants release nothing from then on, and the new ones nothing before. A source
// that hears of it late switches at the next instance that it can, so the old grants are held until it has answered.

#include <optional>
#include <string_view>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// Simulated frames from different sources share no slot, and no program sees them. Such grants simply overlap, and only
// the sink's duty passes at one instance. An attached chain's first spec has a handover too, from nothing, so that no
// put supersedes a grant that real frames are on.
bool needs_handover(const Tables& tables, const Chain& before, const Spec& spec);
// Its source may have switched or not, so it takes no further put until the trial is over.
inline bool is_on_trial(const Chain& chain) { return chain.handover_us.value_or(0) != 0; }

// It has just been retired by a changeover that puts it again, and stays due meanwhile.
inline bool is_interrupted(const Chain& chain, Micros now_us) {
  return chain.state == State::retired && chain.due_us != 0 && chain.due_us == now_us && !chain.duty;
}
// Whether a source's report on that grant changes anything.
inline bool is_news(const Holding& holding, std::optional<Micros> switched_us) {
  return holding.phase == Phase::installing || (switched_us && holding.tenure == Tenure::on_trial);
}
// What a client is told of a change that is taken back for that cause.
RefusalPtr no_result(std::string_view cause);

// For a chain whose new grants are ready.
void begin_trial(const Tables& tables, Chain& chain);
// Tells each grant when it may release. The upcoming ones are not among them.
void mark_instants(const Tables& tables, Chain& chain);

}  // namespace hollowmere::ledger
