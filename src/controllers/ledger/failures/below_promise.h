#pragma once

// The chains that have missed too many cycles of late. Any controller that sees it in the sinks' counts says so in the
// log, so that all tell the same, also one that has just started. No decision depends on it.

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "base/time.h"

namespace hollowmere::ledger {

struct BelowPromise {
  struct Entry {
    std::string id;
    Micros until_us = 0;  // in plant time, if it misses no more
    TAGS(id = 1, until_us = 2);
  };

  std::vector<Entry> entries;  // sorted by id

  // 0 for a chain that is not listed.
  [[nodiscard]] Micros until(std::string_view id) const;
  // With the news, and without the entries that are over.
  [[nodiscard]] BelowPromise with(std::vector<Entry> news, Micros now_us) const;

  TAGS(entries = 1);
};

using BelowPromisePtr = std::shared_ptr<const BelowPromise>;

}  // namespace hollowmere::ledger
