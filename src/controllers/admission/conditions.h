#pragma once

// A condition on the whole ledger can be tested only once, since a request's own first effect ends it. What the request
// does later is held to the specs that its chains had then.

#include <variant>

#include "ledger/command.h"

namespace hollowmere::admission {

// `chain` is the step's, or null, at that revision or later. A step with a condition of its own is left as it is.
// A status does not say when its chain was retired, so one that has drained since then counts as changed.
inline void require_spec_as_of(Revision revision, const ChainPtr& chain, ledger::Step& step) {
  std::visit(
      [&](auto& change) {
        if (change.if_match || change.if_spec) return;
        const bool is_retired = chain && chain->state == State::retired;
        if (!chain || (is_retired && (chain->revision <= revision || std::holds_alternative<ledger::Retire>(step)))) {
          change.if_match = 0;
        } else if (!is_retired && chain->spec_revision <= revision) {
          change.if_spec = chain->spec;
        } else {
          change.if_match = revision;
        }
      },
      step);
}

// `made` is the request's own last change of that chain.
inline void require_outcome_of(const ledger::Step& made, ledger::Step& step) {
  std::visit(
      [&](auto& change) {
        if (change.if_match || change.if_spec) return;
        const auto* put = std::get_if<ledger::Put>(&made);
        put != nullptr ? void(change.if_spec = put->spec) : void(change.if_match = 0);
      },
      step);
}

}  // namespace hollowmere::admission
