#pragma once

// How a source follows its chain's order. The ledger gives each version a term, and the source runs the version whose
// term contains the present, or of several the one that began last. It need not have heard any earlier order. If it
// hears late, it changes over at the first instance that it has not begun on.

#include <span>

#include "protocol/management.h"

namespace hollowmere::agent {

// A grant releases nothing before the first instant, and nothing from the second on.
struct Term {
  Micros from_us = 0;
  Micros until_us = kNever;
  bool operator==(const Term&) const = default;

  [[nodiscard]] bool is_empty() const { return until_us <= from_us; }
  [[nodiscard]] bool contains(Micros time) const { return from_us <= time && time < until_us; }
};

inline constexpr Term kNoTerm{kNever, -kNever};

// The term that the ledger names. kNoTerm for a grant that is held, or was aborted before its instant.
Term ordered_term(const protocol::HoldingView& holding);

struct OrderedGrant {
  const protocol::HoldingView* holding = nullptr;
  Term ordered;  // by the ledger, as of the last call
  Term kept;     // by the source; kNoTerm for a new grant that has an instant
  // After an abort near the instant, or if its start is put off, it releases nothing from then until its new `from_us`.
  Micros pause_us = kNever;
  bool has_all_sources = true;  // in this agent
  bool changes_a_host = false;  // of a device, against another of these grants
  bool has_hosted_source = false;
};

// Brings the terms up to date with the holdings. The grants are those of one chain with a source in this agent.
void follow_order_at(Micros now_us, std::span<OrderedGrant> grants);

}  // namespace hollowmere::agent
