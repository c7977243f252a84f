#pragma once

#include <span>

#include "admission/booking.h"
#include "ledger/old_room.h"

namespace hollowmere::admission {

// A planner has both the old and the new grants of a changeover that is on trial. This finds a put that it has refused
// a place that fits if the changeover stands, and also if it is taken back.
class EitherWay {
 public:
  EitherWay(planner::Planner& planner, std::span<const ledger::OldRoom> rooms) : planner_(planner), rooms_(rooms) {}

  // Books nothing. If there is no such place, it adds to the refusal whether the old room is in the way.
  Grants place(const Spec& spec, Refusal& refusal);

 private:
  planner::Planner& planner_;
  std::span<const ledger::OldRoom> rooms_;  // the ledger lets one request count on one of them
};

}  // namespace hollowmere::admission
