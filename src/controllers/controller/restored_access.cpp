#include "controller/restored_access.h"

#include <algorithm>
#include <utility>

#include "ledger/suspension.h"

namespace hollowmere::controller {

void RestoredAccess::recall(std::uint64_t epoch, FormerAccess former) {
  epoch_ = epoch;
  former_ = std::move(former);
  judged_ = nullptr;
}

void RestoredAccess::propose(ledger::Command command) {
  ++proposed_;
  log_.propose(std::move(command), [this](const ledger::CommitResult& result) {
    --proposed_;
    if (result.kind != ledger::CommitResult::applied) judged_ = nullptr;
  });
}

std::optional<health::Vouching> RestoredAccess::vouch(const ledger::Tables& tables) {
  if (epoch_ != tables.epoch || proposed_ > 0) return std::nullopt;
  if (std::exchange(judged_, tables.access) == tables.access) return word_;
  for (const ledger::RevokedKey& key : former_.revoked_keys) {
    if (!std::ranges::binary_search(judged_->revoked, key.sha256, {}, &ledger::RevokedKey::sha256))
      propose({ledger::RevokeKey{key}});
  }
  health::Vouching word{tables.epoch};
  for (const ledger::Token& token : judged_->tokens) {
    if (!is_suspended(token)) continue;
    const auto names_it = [&](const FormerAccess::RevokedToken& revoked) {
      return revoked.name == token.name && revoked.wall_us >= token.created.wall_us;
    };
    if (const std::uint64_t key = in_force(token).key(); std::ranges::binary_search(former_.in_force, key)) {
      word.tokens.push_back(key);
    } else if (std::ranges::any_of(former_.revoked_tokens, names_it)) {
      propose({ledger::RevokeToken{token.name}});
    }
  }
  std::ranges::sort(word.tokens);
  const bool is_needed = proposed_ == 0 && std::ranges::any_of(judged_->tokens, ledger::is_suspended);
  return word_ = is_needed ? std::optional(std::move(word)) : std::nullopt;
}

void RestoredAccess::confirm(const ledger::Tables& tables, std::span<const health::MemberStatus> members) {
  const auto has_spoken = [&](const health::MemberStatus& member) {
    return member.vouching && member.vouching->epoch == tables.epoch;
  };
  if (!std::ranges::all_of(members, has_spoken)) return;
  for (const ledger::Token& token : tables.access->tokens) {
    const auto vouches = [key = in_force(token).key()](const health::MemberStatus& member) {
      return std::ranges::binary_search(member.vouching->tokens, key);
    };
    if (is_suspended(token) && 2 * std::ranges::count_if(members, vouches) > std::ssize(members))
      propose({ledger::CreateToken{token}});
  }
}

}  // namespace hollowmere::controller
