#include "controller/standing.h"

#include <fmt/core.h>

namespace hollowmere::controller {
namespace {

// Long enough to sit out an election.
constexpr Micros kWaitForQuorum = 2 * kSecond;
constexpr Micros kWaitForDecision = 10 * kSecond;

}  // namespace

RefusalPtr Standing::unfit() const {
  if (!serving() || leading() || !(role.stands_aside || lags)) return nullptr;
  const char* why = !role.stands_aside                          ? "lags behind the others"
                    : role.ailment == replica::Ailment::starved ? "gets too little processor time"
                                                                : "has a slow disk";
  return make_refusal(Reason::no_quorum, fmt::format("this controller {}; ask another, with the same key", why));
}

RefusalPtr Standing::overdue(Micros since) const {
  if (RefusalPtr refusal = now - since > kWaitForQuorum && lags ? unfit() : nullptr) return refusal;
  if (now - since > kWaitForQuorum && !serving()) {
    return make_refusal(Reason::no_quorum,
                        role.quarantined
                            ? "this controller is catching up; the outcome is unknown, so retry with the same key"
                            : "no majority of controllers answers; the outcome is unknown, so retry with the same key");
  }
  if (now - since <= kWaitForDecision) return nullptr;
  return make_refusal(Reason::timed_out,
                      "no decision came in time; the outcome is unknown, so retry with the same key");
}

}  // namespace hollowmere::controller
