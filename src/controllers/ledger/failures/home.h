#pragma once

// A chain's home is what it held before a failure first took something from it. The homes of one failure's chains fit
// beside each other, so going home undoes that failure exactly, which no search would on a full plant.

#include <span>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// It is out of service, or lacks something.
bool is_hurt(const Version& version);

inline bool is_out(const Version& version) {
  return version.state == State::displaced || version.state == State::revoked;
}

// Those that a chain would keep of them: a fallback goes once later ones cover all that it does.
std::vector<GrantPtr> lasting(std::span<const GrantPtr> grants);
// Its best grant, and then the lasting twins and fallbacks of that. Empty if it has none.
std::vector<GrantPtr> place_of(const Version& version);
// Whether they have the same ways and slots, in whatever order.
bool is_same_place(std::span<const GrantPtr> one, std::span<const GrantPtr> other);

// Keeps in Version::former_grants the place from which a chain is displaced, so that a put finds it if the chain is
// revoked. Call it before note_home.
void note_lost_place(const Version& before, Version& after);
// Sets Version::home when a failure hurts the chain, and clears it once the chain is there again or has another spec.
void note_home(const Version& before, Version& after);

}  // namespace hollowmere::ledger
