#include "api/refusals.h"

#include "api/cursor.h"

namespace hollowmere::api {

using ledger::History;
using ledger::HistoryEntry;

void Refusals::catch_up(const ledger::Tables& tables) {
  if (tables.epoch < epoch_) return;
  if (tables.epoch > epoch_) *this = {};
  epoch_ = tables.epoch;
  if (tables.history.count <= taken_) return;
  forget_before(Cursor(tables.history, History::refusals, 0).number());
  Cursor refusals(tables.history, History::refusals, taken_);
  Cursor requests(tables.history, History::requests, taken_);
  while (refusals.number() != requests.number()) {
    if (const std::uint64_t number = refusals.number(); number < requests.number()) {
      const HistoryEntry& refused = standing_[number] = refusals.take();
      if (!refused.name.empty()) by_chain_[refused.name].push_back(number);
    } else if (by_chain_.empty()) {
      requests.skip();
    } else if (const HistoryEntry request = requests.take(); request.spec && request.kind != HistoryEntry::cancelled) {
      const auto overtaken = by_chain_.extract(request.subject());
      if (!overtaken) continue;
      for (const std::uint64_t each : overtaken.mapped()) standing_.erase(each);
    }
  }
  taken_ = tables.history.count;
}

void Refusals::forget_before(std::uint64_t number) {
  for (; !standing_.empty() && standing_.begin()->first < number; standing_.erase(standing_.begin())) {
    const auto own = by_chain_.find(standing_.begin()->second.name);
    if (own == by_chain_.end()) continue;
    own->second.erase(own->second.begin());
    if (own->second.empty()) by_chain_.erase(own);
  }
}

}  // namespace hollowmere::api
