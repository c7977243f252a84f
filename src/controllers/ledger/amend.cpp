#include "ledger/amend.h"

#include <fmt/core.h>
#include <algorithm>

#include "ledger/suspension.h"

namespace hollowmere::ledger {
namespace {

// Of tokens, and of revoked keys. Each change copies the lists.
constexpr std::size_t kMostEntries = 10'000;

Outcome refused(Reason reason, std::string message) { return {.refusal = make_refusal(reason, std::move(message))}; }

// It creates nothing, so a revocation that overtakes it holds.
Outcome confirm(Tables& tables, const Token& wanted) {
  Access access = *tables.access;
  const auto token = std::ranges::find(access.tokens, wanted.name, &Token::name);
  if (token == access.tokens.end() || in_force(*token).key() != in_force(wanted).key())
    return refused(Reason::not_found, fmt::format("there is no token {}", wanted.name));
  if (!is_suspended(*token)) return {};
  *token = in_force(*token);
  std::ranges::sort(access.tokens, {}, &Token::sha256);
  tables.access = std::make_shared<const Access>(std::move(access));
  return {};
}

void note_machine(Tables& tables, std::span<const NodeIndex> nodes, const Machine& timed) {
  Machines machines = tables.programs->machines;
  machines.hear(nodes, timed);
  if (machines == tables.programs->machines) return;
  AttachedPrograms programs = *tables.programs;
  programs.machines = std::move(machines);
  tables.programs = std::make_shared<const AttachedPrograms>(std::move(programs));
  // It may have time for a chain that was refused, or that waits for a place.
  ++tables.openings;
  ++tables.reliefs;
}

}  // namespace

Outcome amend(Tables& tables, const Chronicle& chronicle, const CreateToken& create) {
  const Token& wanted = create.token;
  if (is_suspended(wanted)) return confirm(tables, wanted);
  for (const Token& token : tables.access->tokens) {
    if (token.name == wanted.name && in_force(token).sha256 == wanted.sha256 && token.role == wanted.role)
      return confirm(tables, wanted);
    if (token.name == wanted.name)
      return refused(Reason::stale_revision, fmt::format("there is a token {} already", token.name));
    if (in_force(token).sha256 == wanted.sha256)
      return refused(Reason::bad_input, fmt::format("token {} has the same secret", token.name));
  }
  if (tables.access->tokens.size() >= kMostEntries)
    return refused(Reason::too_large, fmt::format("there can be at most {} tokens", kMostEntries));
  Access access = *tables.access;
  access.tokens.insert(std::ranges::lower_bound(access.tokens, wanted.sha256, {}, &Token::sha256), wanted)->created =
      chronicle.stamp();
  tables.access = std::make_shared<const Access>(std::move(access));
  chronicle.record({.kind = HistoryEntry::token_created, .name = wanted.name});
  return {};
}

Outcome amend(Tables& tables, const Chronicle& chronicle, const RevokeToken& revoke) {
  Access access = *tables.access;
  if (std::erase_if(access.tokens, [&](const Token& token) { return token.name == revoke.name; }) == 0)
    return refused(Reason::not_found, fmt::format("there is no token {}", revoke.name));
  tables.access = std::make_shared<const Access>(std::move(access));
  chronicle.record({.kind = HistoryEntry::token_revoked, .name = revoke.name});
  return {};
}

Outcome amend(Tables& tables, const Chronicle& chronicle, const RevokeKey& revoke) {
  Access access = *tables.access;
  const auto place = std::ranges::lower_bound(access.revoked, revoke.key.sha256, {}, &RevokedKey::sha256);
  if (place != access.revoked.end() && place->sha256 == revoke.key.sha256) return {};
  if (access.revoked.size() >= kMostEntries)
    return refused(Reason::too_large, fmt::format("at most {} certificates can be revoked", kMostEntries));
  access.revoked.insert(place, revoke.key)->revoked = chronicle.stamp();
  tables.access = std::make_shared<const Access>(std::move(access));
  chronicle.record({.kind = HistoryEntry::certificate_revoked, .name = revoke.key.name});
  return {};
}

Outcome amend(Tables& tables, const Chronicle& chronicle, const NoteGaps& note) {
  for (const auto& [id, began, gap_us, sink] : note.gaps)
    chronicle.record({.kind = HistoryEntry::measured, .revision = began, .name = id, .parts = sink, .gap_us = gap_us});
  if (note.below_promise.empty()) return {};
  const BelowPromisePtr before = tables.below_promise.value_or(std::make_shared<const BelowPromise>());
  tables.below_promise = std::make_shared<const BelowPromise>(before->with(note.below_promise, tables.time_us));
  return {};
}

Outcome amend(Tables& tables, const Chronicle& /*chronicle*/, const Register& agent) {
  for (const NodeIndex node : agent.nodes) {
    if (node >= tables.addresses.size() || (agent.is_only_key && tables.addresses[node] != agent.address)) continue;
    if (tables.agent_key(node) != agent.key) {
      tables.agent_keys.grow(node + 1);
      tables.agent_keys.edit(node) = agent.key;
    }
    if (agent.is_only_key) continue;
    tables.addresses.edit(node) = agent.address;
    std::erase(tables.inherited, node);
  }
  if (agent.machine) note_machine(tables, agent.nodes, *agent.machine);
  return {};
}

}  // namespace hollowmere::ledger
