#pragma once

#include <cstdint>
#include <string_view>

#include "base/tags.h"
#include "base/time.h"

namespace hollowmere {

// What the evidence says of a node or a link, from the best to the worst. The last three follow from the age of a
// silence alone, which model/timers.h sets. Only the first two take new grants.
enum class Condition : std::uint8_t {
  healthy,
  unwatched,    // among passive switches: other failures stop all keep-alives that cross it, so nobody can tell
  held,         // a link that works again, but failed too often of late: its chains stay where they are
  unreachable,  // a node whose agent no controller hears: its chains stay
  unheard,      // the same for its neighbours and for most of the plant, so the controllers may be the island
  degraded,     // a link that loses or delays more than its chains can bear: they leave if they can
  doubted,      // among passive switches: it or another part has failed, and the keep-alives cannot tell which
  suspect,      // it has fallen silent: its chains get a second grant
  down,         // for so long that frames are surely lost: a chain may exchange its grant for another
  failed,       // for good: its grants are freed, and a chain with no other place is revoked
};

// Nothing is known against it.
constexpr bool is_well(Condition condition) { return condition <= Condition::unwatched; }
constexpr bool is_silent(Condition condition) { return condition >= Condition::suspect; }
// No controller can give it a table.
constexpr bool is_out_of_touch(Condition condition) {
  return condition == Condition::unreachable || condition == Condition::unheard;
}

// What an operator has asked for. Each goes further than the one before.
enum class Mode : std::uint8_t {
  open,
  cordoned,              // no new grants
  draining,              // and its chains move away where they can
  draining_unprotected,  // even if that costs them their protection or their standby; users see it as `draining`
};

constexpr bool is_draining(Mode mode) { return mode >= Mode::draining; }

std::string_view name_of(Condition condition);
std::string_view name_of(Mode mode);

struct Health {
  Condition condition = Condition::healthy;
  Mode mode = Mode::open;
  Micros since_us = 0;  // the plant time at which its silence began, or else its condition

  [[nodiscard]] bool takes_grants() const { return is_well(condition) && mode == Mode::open; }
  // It works, so it takes a chain that would otherwise be revoked.
  [[nodiscard]] bool is_last_resort() const { return condition == Condition::held && mode == Mode::open; }
  // It works badly and keeps the chains that it has. It is a last resort too, as far as `may_take_degraded` allows.
  [[nodiscard]] bool only_keeps_chains() const { return condition == Condition::degraded && mode == Mode::open; }

  TAGS(condition = 1, mode = 2, since_us = 3);
};

}  // namespace hollowmere
