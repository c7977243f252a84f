#pragma once

#include <algorithm>
#include <span>

#include "model/health.h"
#include "model/ways.h"

namespace hollowmere::ledger {

// A way across passive switches that is silent or degraded, though none of its parts is. Either the keep-alives cannot
// tell which of several parts is at fault, or a switch has lost just this way. The chains on it fare as if `link` had
// that condition, and no other chain notices.
struct BadWay {
  Way way;             // undirected
  LinkIndex link = 0;  // one of its own
  Condition condition = Condition::healthy;
  Micros since_us = 0;
  bool operator==(const BadWay&) const = default;

  TAGS(way = 1, link = 2, condition = 3, since_us = 4);
};

// They ascend by their ways. Null if there is none for that undirected name.
inline const BadWay* find_bad_way(std::span<const BadWay> all, const Way& way) {
  const auto found = std::ranges::lower_bound(all, way, {}, &BadWay::way);
  return found != all.end() && found->way == way ? &*found : nullptr;
}

}  // namespace hollowmere::ledger
