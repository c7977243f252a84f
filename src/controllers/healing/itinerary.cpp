#include "healing/itinerary.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "ledger/failures/home.h"

namespace hollowmere::healing {
namespace {

bool is_at(const ledger::Ledger& ledger, const Itinerary::Leg& leg, const job_pool::Grants& place) {
  const ChainPtr chain = ledger.find(leg.id);
  return chain && chain->spec_revision == leg.spec_revision && chain->state != State::retired &&
         ledger::is_same_place(grants_of(*chain), place);
}

}  // namespace

Itinerary::Itinerary(std::vector<Leg> legs, std::uint64_t plant_version)
    : legs_(std::move(legs)), plant_version_(plant_version) {
  std::ranges::stable_sort(legs_, {}, &Leg::wave);
}

std::optional<ledger::Decide> Itinerary::next_wave(const ledger::Ledger& ledger) {
  if (ledger.tables().plant_version != plant_version_) legs_.clear();
  absl::flat_hash_set<std::size_t> failed;
  for (const Leg& leg : std::exchange(begun_, {})) {
    if (!is_at(ledger, leg, leg.to)) failed.insert(leg.errand);
  }
  while (begun_.empty() && !legs_.empty()) {
    const auto end = std::ranges::upper_bound(legs_, legs_.front().wave, {}, &Leg::wave);
    for (Leg& leg : std::span(legs_.begin(), end)) {
      // A repair may have been quicker to take it there.
      if (is_at(ledger, leg, leg.to)) continue;
      is_at(ledger, leg, leg.from) ? begun_.push_back(std::move(leg)) : void(failed.insert(leg.errand));
    }
    legs_.erase(legs_.begin(), end);
    for (std::vector<Leg>* legs : {&begun_, &legs_})
      std::erase_if(*legs, [&](const Leg& leg) { return failed.contains(leg.errand); });
  }
  if (begun_.empty()) return std::nullopt;
  ledger::Decide decide{.plant_version = plant_version_};
  for (const Leg& leg : begun_) {
    decide.moves.push_back(
        {.id = leg.id, .revision = ledger.find(leg.id)->revision, .grants = leg.to, .purpose = leg.purpose});
  }
  return decide;
}

}  // namespace hollowmere::healing
