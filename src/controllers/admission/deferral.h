#pragma once

#include <absl/container/btree_set.h>
#include <optional>
#include <span>

#include "admission/context.h"
#include "admission/plan_request.h"
#include "ledger/failures/vicinity.h"

namespace hollowmere::admission {

// A request is planned again at `until`, or as soon as there is a verdict on the part.
struct Deferral {
  Micros until = 0;
  std::optional<PartIndex> doubted;
  bool outlasts_alarm = false;  // see Deferrals::is_near_an_alarm
};

// Puts a refusal off for a moment if its cause is about to pass: it lacks only the room of the chain's own draining
// grant, or a part in its way or its neighbourhood is in doubt.
class Deferrals {
 public:
  explicit Deferrals(const Context& context) : context_(context) {}

  // Their health may have changed.
  void on_parts(std::span<const PartIndex> parts);
  void on_new_ledger();

  [[nodiscard]] std::optional<Deferral> of(const Request& request, Micros arrived) const;
  // Whether it takes room that the chains of a failure may need, which has been reported but is not in the ledger yet.
  [[nodiscard]] bool is_near_an_alarm(const ledger::Decide& decide);
  // The request is null if it needs no plan.
  [[nodiscard]] bool is_over(const Deferral& deferral, const Request* request);

 private:
  [[nodiscard]] bool is_in_doubt(PartIndex part) const;
  [[nodiscard]] std::optional<PartIndex> silent_link_near(const Spec& spec) const;

  const Context& context_;
  absl::btree_set<PartIndex> silent_links_;  // that have not failed yet

  // Of the chains on some nodes, as it was lately. Nothing if they have none.
  struct Alarmed {
    PlantPtr plant;
    std::vector<NodeIndex> nodes;
    Micros at = 0;
    std::optional<ledger::Vicinity> vicinity;
  };
  Alarmed alarmed_;
};

}  // namespace hollowmere::admission
