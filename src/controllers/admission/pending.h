#pragma once

// A request's life cycle at its controller. It can be answered in any state, which ends it.
//
//                 ┌───────────────── needs no plan ─────────────────┐
//    ─► queued ───┴──► planning ──┬──► advising ──┬─────────────────┴──► proposed
//         ▲               │       └───────────────┤                         │
//         │               ▼                       ▼                         │
//         ├─ plan again ──┴─────────────────── deferred ◄──── must wait ────┤
//         └─────────────────────────────────────────────────── lost a race ─┘
//
// A refusal for lack of room is `unsure` before it is proposed, and may be planned again from there.

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "admission/plan_request.h"
#include "base/check.h"

namespace hollowmere::admission {

enum class RequestState : std::uint8_t {
  queued,    // for its turn
  planning,  // on a planner thread
  advising,  // it lacks room, and waits to be told who holds that
  unsure,    // it lacks room, and waits for the fate of the plans that were held beside it
  proposed,  // on its way through the log
  deferred,  // what is in its way is about to pass
};

constexpr bool may_follow(RequestState from, RequestState to) {
  using enum RequestState;
  switch (to) {
    case queued:
      return from == planning || from == unsure || from == proposed || from == deferred;
    case planning:
      return from == queued;
    case advising:
      return from == planning;
    case unsure:
      return from == planning || from == advising;
    case proposed:
      return from == queued || from == planning || from == advising || from == unsure;
    case deferred:
      return from != deferred;
  }
  return false;
}

// A request with more puts than this could keep a short one waiting, and is planned in the background.
inline constexpr std::size_t kFewPuts = 8;

// A write that has not been answered, with what its attempts have found out.
class Pending {
 public:
  Pending(Write given, std::size_t count, Micros now)
      : write(std::move(given)), puts(count), arrived(now), since(now) {}

  [[nodiscard]] RequestState state() const { return state_; }
  void enter(RequestState next) {
    CHECK(may_follow(state_, next));
    state_ = next;
    job = nullptr;
  }

  [[nodiscard]] bool is_long() const { return puts > kFewPuts || lacked_room; }

  Write write;
  std::shared_ptr<Request> request;          // has taken over the write's Decide, if that has puts
  std::shared_ptr<ledger::Command> planned;  // made from the request by the planner thread
  std::size_t puts;
  job_pool::ProgressPtr job;  // while planning
  Micros arrived;
  Micros since;                                    // when it arrived, or came back from a long job
  int races = 0;                                   // lost
  int second_looks = 0;                            // for room that a lapsed plan had held
  std::uint64_t lapsed_before = 0;                 // Pool::plans_lapsed, when its job was submitted
  std::uint64_t plans_seen = 0;                    // Pool::plans_held, when its job came back
  bool caught_up = false;                          // the ledger here is known to be newer than the request
  bool lacked_room = false;                        // and asks for it, so it is planned among the other chains
  std::vector<ledger::NominationPtr> nominations;  // that it has waited for
  std::vector<std::string> moved;                  // for it, so far
  std::vector<std::string> moving;                 // those that it still waits for
  Micros moving_until = 0;
  Micros blocked_since = kNever;  // when an open change first kept it waiting

 private:
  RequestState state_ = RequestState::queued;
};

}  // namespace hollowmere::admission
