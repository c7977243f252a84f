#include "converter/frozen/ledger/history.h"

#include <algorithm>

namespace frozen::ledger {
namespace {

History::Topic topic_of(HistoryEntry::Kind kind) {
  if (kind < HistoryEntry::refused) return History::requests;
  if (kind == HistoryEntry::refused) return History::refusals;
  if (kind < HistoryEntry::verdict) return History::outages;
  const bool is_verdict =
      kind == HistoryEntry::verdict || kind == HistoryEntry::interrupted || kind == HistoryEntry::resumed;
  return is_verdict ? History::verdicts : History::upkeep;
}

}  // namespace

void History::add(HistoryEntry entry, std::size_t most) {
  const Topic topic = topic_of(entry.kind);
  const Label label{++count, entry.stamp.wall_us};
  topics[topic].push_back(label, std::move(entry));
  keep_newest(topic, std::min(most, kKept[topic]));
}

void History::keep_newest(std::size_t topic, std::size_t most) {
  for (auto& entries = topics[topic]; entries.size() > most; entries.pop_front())
    forgotten_us[topic] = entries.label(entries.begin_position()).wall_us;
}

}  // namespace frozen::ledger
