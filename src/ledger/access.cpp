// The commands that say who may use the cluster.

#include "ledger/access.h"

#include <fmt/core.h>
#include <algorithm>
#include <array>

#include "ledger/ledger.h"

namespace hollowmere::ledger {
namespace {

// Of tokens, and of revoked keys. Each change copies the lists.
constexpr std::size_t kMostEntries = 10'000;

Outcome refused(Reason reason, std::string message) { return {.refusal = make_refusal(reason, std::move(message))}; }

}  // namespace

std::string_view name_of(Role role) {
  static constexpr std::array<std::string_view, 3> kNames{"read", "write", "admin"};
  return kNames.at(static_cast<std::size_t>(role));
}

std::uint64_t Token::key() const { return (key_of_name(sha256) << 2) + static_cast<std::uint64_t>(role) + 1; }

bool Access::knows(std::string_view author, std::uint64_t key) const {
  if (author == kFileTokenName) return true;
  const auto token = std::ranges::find(tokens, author, &Token::name);
  return token != tokens.end() && (key == 0 || key == token->key());
}

Outcome Ledger::run(const CreateToken& create) {
  const Token& wanted = create.token;
  for (const Token& token : tables_.access->tokens) {
    if (token.name == wanted.name && token.sha256 == wanted.sha256 && token.role == wanted.role) return {};
    if (token.name == wanted.name)
      return refused(Reason::stale_revision, fmt::format("there is a token {} already", token.name));
    if (token.sha256 == wanted.sha256)
      return refused(Reason::bad_input, fmt::format("token {} has the same secret", token.name));
  }
  if (tables_.access->tokens.size() >= kMostEntries)
    return refused(Reason::too_large, fmt::format("there can be at most {} tokens", kMostEntries));
  Access access = *tables_.access;
  access.tokens.insert(std::ranges::lower_bound(access.tokens, wanted.sha256, {}, &Token::sha256), wanted)->created =
      stamp_;
  tables_.access = std::make_shared<const Access>(std::move(access));
  record({.kind = HistoryEntry::token_created, .name = wanted.name});
  return {};
}

Outcome Ledger::run(const RevokeToken& revoke) {
  Access access = *tables_.access;
  if (std::erase_if(access.tokens, [&](const Token& token) { return token.name == revoke.name; }) == 0)
    return refused(Reason::not_found, fmt::format("there is no token {}", revoke.name));
  tables_.access = std::make_shared<const Access>(std::move(access));
  record({.kind = HistoryEntry::token_revoked, .name = revoke.name});
  return {};
}

Outcome Ledger::run(const RevokeKey& revoke) {
  Access access = *tables_.access;
  const auto place = std::ranges::lower_bound(access.revoked, revoke.key.sha256, {}, &RevokedKey::sha256);
  if (place != access.revoked.end() && place->sha256 == revoke.key.sha256) return {};
  if (access.revoked.size() >= kMostEntries)
    return refused(Reason::too_large, fmt::format("at most {} certificates can be revoked", kMostEntries));
  access.revoked.insert(place, revoke.key)->revoked = stamp_;
  tables_.access = std::make_shared<const Access>(std::move(access));
  record({.kind = HistoryEntry::certificate_revoked, .name = revoke.key.name});
  return {};
}

}  // namespace hollowmere::ledger
