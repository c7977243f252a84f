#include "converter/frozen/ledger/home.h"

#include <algorithm>

namespace frozen::ledger {
namespace {

GrantId newest_grant(const Chain& chain) {
  return chain.grants.empty() ? 0 : std::ranges::max_element(chain.grants, {}, &Holding::id)->id;
}

}  // namespace

bool is_hurt(const Chain& chain) {
  return chain.state == State::displaced || chain.state == State::revoked || chain.protection_missing ||
         chain.standby_missing || chain.degraded || !chain.without.empty();
}

std::vector<GrantPtr> lasting(std::span<const GrantPtr> grants) {
  std::vector<GrantPtr> kept;
  for (std::size_t index = 0; index < grants.size(); ++index) {
    const auto is_covered_later = [&](PartIndex part) {
      return std::ranges::any_of(grants.subspan(index + 1), [&](const GrantPtr& later) {
        return std::ranges::binary_search(later->covers, part);
      });
    };
    if (!grants[index]->is_fallback() || !std::ranges::all_of(grants[index]->covers, is_covered_later))
      kept.push_back(grants[index]);
  }
  return kept;
}

std::vector<GrantPtr> place_of(const Chain& chain) {
  std::vector<GrantPtr> place;
  for (const Holding& holding : chain.grants) {
    const Holding& best = chain.grants.front();
    if (holding.phase != Phase::draining && holding.generation == chain.generation &&
        (holding.id == best.id || holding.twin == best.id || holding.id == best.twin))
      place.push_back(holding.grant);
  }
  return lasting(place);
}

bool is_same_place(std::span<const GrantPtr> one, std::span<const GrantPtr> other) {
  return std::ranges::is_permutation(one, other, [](const GrantPtr& a, const GrantPtr& b) {
    return a == b || (a->release_us == b->release_us && a->covers == b->covers && a->hops == b->hops);
  });
}

void note_home(const Chain& before, Chain& after) {
  if (after.spec_revision != before.spec_revision || after.state == State::retired ||
      (after.state == State::revoked && !after.spec->readmit)) {
    after.home.clear();
  } else if (!after.home.empty()) {
    if (!is_hurt(after) && is_same_place(place_of(after), after.home)) after.home.clear();
  } else if (is_hurt(after) && !is_hurt(before) && newest_grant(after) <= newest_grant(before)) {
    // A chain also lacks its standby while a move's new one starts, but that begins with new grants.
    after.home = place_of(before);
  }
}

}  // namespace frozen::ledger
