#pragma once

// What the calls that change the ledger have in common.

#include <optional>
#include <string>

#include "api/call.h"

namespace hollowmere::api {

// The headers and query parameters of a change.
struct WriteOptions {
  explicit WriteOptions(const Call& call);

  // `canonical()` gives the request in a form that is the same whenever it is sent again. It is called only if needed.
  template <class Canonical>
  [[nodiscard]] controller::Write write(decltype(ledger::Command::action) action, Canonical canonical) const {
    controller::Write write{{std::move(action)}, dry_run, wait_running && !dry_run};
    write.make_room = make_room;
    if (!key || dry_run) return write;
    write.former_claim = claim(canonical());
    write.command.claim = with_details(*write.former_claim);
    return write;
  }
  // There must be a key.
  [[nodiscard]] ledger::Claim claim(const std::string& canonical) const {
    return ledger::make_claim(*key, canonical + (make_room ? "make room\n" : ""));
  }
  // For a part of the request that its canonical form lacks. That form cannot change, since stored keys know it.
  void add_detail(std::string_view text);
  [[nodiscard]] ledger::Claim with_details(ledger::Claim claim) const;

  std::optional<std::string> key;
  std::uint64_t details = 0;         // their hash
  std::optional<Revision> if_match;  // 0 for If-None-Match: *
  bool dry_run = false;
  bool wait_running = false;
  bool make_room = false;
};

// For a call that cannot test a revision. Throws InputError if it is given one.
WriteOptions unconditional_options(const Call& call);

// The canonical form of a step, and of a condition on a revision.
std::string describe(const ledger::Step& step, const Plant* plant);
std::string describe(std::optional<Revision> if_match);

// The id in the call's path. Throws InputError if no chain can have it.
const std::string& chain_id(const Call& call);
// For a put. A chain that has such an id already can still be read and retired.
void require_reachable(std::string_view id, const std::string& field);

// A step's status or its error, with the change that it belongs to.
void write_result(std::string& out, const controller::Result& result, const Plant* plant);

// Nothing was decided, since the write was read against an old plant.
bool must_read_again(const controller::Reply& reply);

// For `wait=running`. A key keeps the status of its decision, and the ledger only the present one. So where a spec has
// been replaced since, this looks for its last status among the kept revisions.
void with_last_statuses(Call& call, controller::Reply& reply, const Call::OnReply& then);

// As Call::ask_anyway, and counts the decision.
void decide(Call& call, controller::Write write, Call::OnReply then);
void count_decision(const Context& context, const controller::Reply& reply);

}  // namespace hollowmere::api
