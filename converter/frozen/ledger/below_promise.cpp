#include "converter/frozen/ledger/below_promise.h"

#include <algorithm>
#include <tuple>

namespace frozen::ledger {

BelowPromise BelowPromise::with(std::vector<Entry> news, Micros now_us) const {
  news.insert(news.end(), entries.begin(), entries.end());
  std::erase_if(news, [&](const Entry& entry) { return entry.until_us <= now_us; });
  std::ranges::sort(
      news, [](const Entry& a, const Entry& b) { return std::tie(a.id, b.until_us) < std::tie(b.id, a.until_us); });
  news.erase(std::ranges::unique(news, {}, &Entry::id).begin(), news.end());
  return {std::move(news)};
}

}  // namespace frozen::ledger
