#pragma once

// Whether a change of the plant would break a grant.

#include <absl/container/flat_hash_set.h>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "admission/context.h"
#include "admission/write.h"
#include "ledger/ledger.h"

namespace hollowmere::admission {

// The command that makes `wanted`, as read from a user's file, the running plant; or why it cannot be. If the Write
// that carries it is refused with stale_revision, grants were made meanwhile: ask again with a newer view.
// It reads every chain, so it does not belong on the controller's thread.
std::variant<ledger::SetPlant, RefusalPtr> change_plant(const ledger::Tables& tables, const Layout& wanted,
                                                        bool may_interrupt = false);

// For a change that would break grants: the moves after which it would break none. Nothing if some chain has no place
// that holds both before and after the change.
std::optional<std::vector<ledger::Move>> moves_for_plant(const ledger::Tables& tables, const Layout& wanted,
                                                         bool may_interrupt = false);

// Changes of the plant that are waiting to be proposed. A budget is freed by plant time, but an agent that lags may
// still hold its last frames, so a change waits for those. The leader checks it against the grants that are left
// then, and this checks those that come and go meanwhile.
class PlantChanges {
 public:
  // False if the change alters no part that a grant could be on, and need not wait.
  bool begin(RequestId id, const ledger::Ledger& ledger, const ledger::SetPlant& change);
  [[nodiscard]] bool has(RequestId id) const { return waiting_.contains(id); }
  // Once it has waited: whether an agent that is to take over a chain's device has yet to be heard again.
  [[nodiscard]] bool awaits_agents(RequestId id, const Context& context);
  // Vouches for the later grants too. If one would break, it marks the change as stale instead.
  void end(RequestId id, const ledger::Ledger& ledger, ledger::SetPlant& change);
  void forget(RequestId id) { waiting_.erase(id); }

  // Any change of the plant makes the repairs that are being planned begin again, so they come first.
  [[nodiscard]] bool would_delay_repairs(Micros plant_now) const {
    return !displaced_.empty() && plant_now < repairs_due_us_;
  }

  void on_change(const ledger::Ledger& ledger, const Chain& chain);
  // When changes have been skipped.
  void spoil_all();

 private:
  struct Waiting {
    PlantPtr next;
    std::uint64_t plant_version = 0;
    Revision proven_at = 0;
    bool may_interrupt = false;
    bool spoilt = false;
    absl::flat_hash_set<NodeIndex> hosts;  // the switches whose agents take over a chain's device
    Micros ready_us = kNever;              // when it had waited for the frames

    void check(const ledger::Ledger& ledger, const Chain& chain);
  };

  std::map<RequestId, Waiting> waiting_;
  absl::flat_hash_set<std::string> displaced_;
  Micros repairs_due_us_ = 0;  // of the last of those
};

}  // namespace hollowmere::admission
