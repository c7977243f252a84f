#include "ledger/requests/timed_phase.h"

#include <fmt/core.h>

#include "ledger/ledger.h"
#include "model/picture_overlap.h"

namespace hollowmere::ledger {
namespace {

// Null if the version has no place.
const Grant* best_grant_of(const Version& version) {
  const bool has_place = !version.over() && version.state != State::displaced && !version.grants.empty();
  return has_place ? version.grants.front().grant.get() : nullptr;
}

RefusalPtr refusal(std::string message) {
  return std::make_shared<const Refusal>(
      Refusal{.reason = Reason::no_room, .message = std::move(message), .field = "release_us"});
}

}  // namespace

RefusalPtr clash_with_timed_phase(const Ledger& ledger, const Decide& decide, const Wish& wish) {
  const Put* put = wish.put;
  if (put == nullptr || !put->spec->attached || put->interrupt || put->grants.empty() || !put->keeps.empty() ||
      !wish.chain || !wish.chain->timed || wish.is_paired || wish.chain->immediate() != nullptr)
    return nullptr;
  const Plant& plant = ledger.plant();
  const Grant& wanted = *put->grants.front();
  const Grant* present = best_grant_of(wish.chain->committed());
  if (present == nullptr) return nullptr;
  if (const Micros too_soon_us = picture_overlap_us(plant, *present, wanted); too_soon_us > 0) {
    return refusal(
        fmt::format("its camera would still be sending the last picture of the present phase; move the "
                    "phase in steps, at first to no less than {} us",
                    wanted.release_us + too_soon_us));
  }
  const std::optional<Version>& timed = (*wish.chain->versions)->timed->version;
  const Grant* later = timed && !decide.at ? best_grant_of(*timed) : nullptr;
  if (later == nullptr || picture_overlap_us(plant, wanted, *later) <= picture_overlap_us(plant, *present, *later))
    return nullptr;
  return refusal(
      fmt::format("at the time of change {} its camera would still be sending the last picture of this "
                  "phase; give it one nearer to {} us, or cancel that change first",
                  wish.chain->next().change, later->release_us));
}

}  // namespace hollowmere::ledger
