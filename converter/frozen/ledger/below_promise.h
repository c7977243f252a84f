#pragma once

// The chains that have missed too many cycles of late. Any controller that sees it in the sinks' counts says so in the
// log, so that all tell the same, also one that has just started. No decision depends on it.

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/base/time.h"

namespace frozen::ledger {

struct BelowPromise {
  struct Entry {
    std::string id;
    Micros until_us = 0;  // in plant time, if it misses no more
    FROZEN_TAGS(id = 1, until_us = 2);
  };

  std::vector<Entry> entries;  // sorted by id

  // With the news, and without the entries that are over.
  [[nodiscard]] BelowPromise with(std::vector<Entry> news, Micros now_us) const;

  FROZEN_TAGS(entries = 1);
};

using BelowPromisePtr = std::shared_ptr<const BelowPromise>;

}  // namespace frozen::ledger
