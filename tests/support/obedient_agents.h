#pragma once

// Stands in for agents that do as they are told, and whose programs all work.

#include <string>

#include "ledger/ledger.h"

namespace hollowmere::testing {

// Reports the chain's grants, confirms its orders and passes its checklists, until it waits for nothing but a set time.
// `apply` takes a command, and `pass` lets so much time go by.
void obey(const ledger::Ledger& ledger, const std::string& id, Micros first_release_in_us, auto apply, auto pass) {
  for (Revision seen = 0; seen != ledger.tables().revision;) {
    seen = ledger.tables().revision;
    const ChainPtr chain = ledger.find(id);
    for (const Holding& holding : chain->grants) {
      if (holding.phase == Phase::installing)
        apply(ledger::Command{ledger::Started{id, holding.id, ledger.tables().time_us + first_release_in_us}});
      const bool is_releasing = !holding.is_held && !chain->is_upcoming(holding);
      for (const Check check : entries_of(is_releasing ? holding.checklist.untested : 0))
        apply(ledger::Command{ledger::Checked{id, holding.id, check}});
    }
    if (!chain->unconfirmed.empty()) apply(ledger::Command{ledger::Confirm{id, chain->order, chain->unconfirmed}});
    if (const Candidate* own = chain->immediate(); own != nullptr && own->state == ChangeState::armed)
      pass(own->from_us - ledger.tables().time_us);
  }
}

}  // namespace hollowmere::testing
