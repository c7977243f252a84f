#include "ledger/history.h"

#include <algorithm>

namespace hollowmere::ledger {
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
  Archive<Label, HistoryEntry>& entries = topics[topic];
  const Label label{++count, entry.stamp.wall_us};
  entries.push_back(label, std::move(entry));
  if (entries.size() <= std::min(most, kKept[topic])) return;
  forgotten_us[topic] = entries.label(entries.begin_position()).wall_us;
  entries.pop_front();
}

History History::freeze() {
  History frozen{.count = count, .forgotten_us = forgotten_us};
  for (std::size_t topic = 0; topic < kTopics; ++topic) frozen.topics[topic] = topics[topic].freeze();
  return frozen;
}

}  // namespace hollowmere::ledger
