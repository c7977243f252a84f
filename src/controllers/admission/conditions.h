#pragma once

// A condition on the whole ledger can be tested only once, since a request's own first effect ends it. What the request
// does later is held to the specs that its chains had then.

#include <variant>

#include "ledger/command.h"

namespace hollowmere::admission {

// `chain` is the step's, or null, at that revision or later. A step with a condition of its own is left as it is.
inline void require_spec_as_of(Revision revision, const ChainPtr& chain, ledger::Step& step) {
  std::visit(
      [&](auto& change) {
        if (change.if_match || change.if_spec) return;
        if (!chain || chain->state == State::retired) {
          change.if_match = 0;
        } else if (chain->spec_revision <= revision) {
          change.if_spec = chain->spec;
        } else {
          change.if_match = revision;
        }
      },
      step);
}

}  // namespace hollowmere::admission
