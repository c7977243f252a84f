#include "server/revocations.h"

#include <algorithm>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "ledger/suspension.h"

namespace hollowmere::server {
namespace {

using ledger::History;
using ledger::HistoryEntry;

std::vector<HistoryEntry> revocations_only_in(const History& one, const History& other) {
  const auto name_of = [](const HistoryEntry& entry) {
    return std::tuple(entry.kind, entry.stamp.wall_us, entry.name);
  };
  std::set<decltype(name_of({}))> known;
  for (const HistoryEntry& entry : revocations_in(other)) known.insert(name_of(entry));
  std::vector<HistoryEntry> found = revocations_in(one);
  std::erase_if(found, [&](const HistoryEntry& entry) {
    return known.contains(name_of(entry)) || entry.stamp.wall_us <= other.forgotten_us[History::upkeep];
  });
  return found;
}

}  // namespace

std::vector<HistoryEntry> revocations_in(const History& history) {
  std::vector<HistoryEntry> found;
  const auto& entries = history.topics[History::upkeep];
  for (std::size_t position = entries.begin_position(); position < entries.end_position(); ++position) {
    HistoryEntry entry = entries.item(position);
    if (entry.kind == HistoryEntry::token_revoked || entry.kind == HistoryEntry::certificate_revoked)
      found.push_back(std::move(entry));
  }
  return found;
}

void suspend_tokens(ledger::Tables& restored) {
  ledger::Access access = *restored.access;
  for (ledger::Token& token : access.tokens) token = suspended(token);
  std::ranges::sort(access.tokens, {}, &ledger::Token::sha256);
  restored.access = std::make_shared<const ledger::Access>(std::move(access));
}

void keep_revocations(const ledger::Tables& replaced, ledger::Tables& restored) {
  const std::vector<HistoryEntry> news = revocations_only_in(replaced.history, restored.history);
  // The replaced ledger may also lack a token because it is older than that token. In doubt, the token goes.
  const auto is_revoked = [&](const ledger::Token& token) {
    const auto is_same = [&](const ledger::Token& other) {
      return other.name == token.name && in_force(other).key() == in_force(token).key();
    };
    const auto names_it = [&](const HistoryEntry& entry) {
      return entry.kind == HistoryEntry::token_revoked && entry.name == token.name;
    };
    return std::ranges::none_of(replaced.access->tokens, is_same) &&
           (std::ranges::any_of(news, names_it) ||
            token.created.wall_us <= replaced.history.forgotten_us[History::upkeep]);
  };
  ledger::Access access;
  std::ranges::remove_copy_if(restored.access->tokens, std::back_inserter(access.tokens), is_revoked);
  std::ranges::set_union(restored.access->revoked, replaced.access->revoked, std::back_inserter(access.revoked), {},
                         &ledger::RevokedKey::sha256, &ledger::RevokedKey::sha256);
  restored.access = std::make_shared<const ledger::Access>(std::move(access));
  for (const HistoryEntry& entry : news) restored.history.add(entry, History::kKept[History::upkeep]);
  // The doubt must reach the next restore as well.
  Micros& forgotten_us = restored.history.forgotten_us[History::upkeep];
  forgotten_us = std::max(forgotten_us, replaced.history.forgotten_us[History::upkeep]);
}

}  // namespace hollowmere::server
