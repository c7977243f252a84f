#pragma once

#include <map>
#include <vector>

#include "controller/outbox.h"
#include "ledger/ledger.h"

namespace hollowmere::controller {

// Changes of the plant that are waiting to be proposed. A budget is freed by plant time, but an agent that lags may
// still hold its last frames, so a change waits for those. It was checked against the grants of a moment ago, and this
// checks those that are made meanwhile.
class Alterations {
 public:
  // True on the first call for a change that must wait. The second call makes the change ready to be proposed.
  bool must_wait(RequestId id, const ledger::Ledger& ledger, ledger::SetPlant& change);
  void on_change(const ledger::Tables& tables, const Chain& chain);
  // When changes have been skipped.
  void spoil_all();
  void forget(RequestId id) { waiting_.erase(id); }

 private:
  struct Alteration {
    PlantPtr next;
    std::vector<PartIndex> parts;  // ascending
    std::uint64_t plant_version = 0;
    GrantId proven_below = 0;
    bool spoilt = false;

    // False if a grant that the first check did not see would break, or needs all bookings summed to tell.
    [[nodiscard]] bool spares(const ledger::Tables& tables, const Chain& chain) const;
  };

  std::map<RequestId, Alteration> waiting_;
};

}  // namespace hollowmere::controller
