#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "health/status.h"
#include "ledger/command_log.h"
#include "ledger/tables.h"

namespace hollowmere::controller {

// What a controller has found of tokens and keys in the ledgers that it has set aside.
struct FormerAccess {
  struct RevokedToken {
    std::string name;
    Micros wall_us = 0;
    TAGS(name = 1, wall_us = 2);
  };

  std::vector<std::uint64_t> in_force;  // each Token::key of the newest of those ledgers, if that is whole; ascending
  std::vector<RevokedToken> revoked_tokens;
  std::vector<ledger::RevokedKey> revoked_keys;
  TAGS(in_force = 1, revoked_tokens = 2, revoked_keys = 3);
};

// After a restore, each controller revokes again what it knows to have been revoked, and then vouches for the suspended
// tokens (ledger/suspension.h) that were in force in its own ledger. A confirmed revocation is in the logs of a
// majority. So once all have spoken, the leader confirms each token for which a majority vouches.
class RestoredAccess {
 public:
  explicit RestoredAccess(ledger::CommandLog& log) : log_(log) {}

  // It has been read while the ledger had that epoch.
  void recall(std::uint64_t epoch, FormerAccess former);
  // Proposes the revocations that the ledger lacks. Once there are none, it gives this controller's word.
  [[nodiscard]] std::optional<health::Vouching> vouch(const ledger::Tables& tables);
  // For the leader.
  void confirm(const ledger::Tables& tables, std::span<const health::MemberStatus> members);

 private:
  void propose(ledger::Command command);

  ledger::CommandLog& log_;
  std::uint64_t epoch_ = 0;
  FormerAccess former_;
  std::size_t proposed_ = 0;  // and not yet applied or lost
  ledger::AccessPtr judged_;  // for which `word_` was worked out
  std::optional<health::Vouching> word_;
};

}  // namespace hollowmere::controller
