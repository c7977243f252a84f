#include "controller/look_ahead.h"

#include <utility>

#include "base/check.h"

namespace hollowmere::controller {
namespace {

// A follower's Decider is not woken for each entry.
constexpr Micros kFollowEvery = 10 * kMillisecond;

}  // namespace

void LookAhead::on_new_ledger(ledger::Ledger& committed) {
  uncommitted_.clear();
  to_follow_.clear();
  restart_ = std::make_shared<ledger::Tables>(committed.frozen_tables());
}

void LookAhead::on_term(ledger::Ledger& committed) {
  if (!uncommitted_.empty()) on_new_ledger(committed);
}

std::shared_ptr<const LogEntry> LookAhead::read(const replica::Bytes& bytes, const ledger::Ledger& committed) {
  if (uncommitted_.empty())
    return to_follow_.emplace_back(std::make_shared<const LogEntry>(decode_entry(*bytes, committed)));
  const std::shared_ptr<Decided> own = std::move(uncommitted_.front());
  uncommitted_.pop_front();
  // It comes as a copy if a second leader has overwritten it in this log, and a third has sent it back.
  CHECK(own->bytes == bytes || (own->bytes && *own->bytes == *bytes));
  return {own, &own->entry};
}

Outbox::Decide LookAhead::take_work(replica::Term term, std::optional<ProposedEntry> proposed, Micros now) {
  if (!proposed && !restart_ && (to_follow_.empty() || now < next_follow_)) return {};
  next_follow_ = now + kFollowEvery;
  const auto commands = proposed ? std::make_shared<const ProposedEntry>(std::move(*proposed)) : nullptr;
  const auto decided = commands ? uncommitted_.emplace_back(std::make_shared<Decided>()) : nullptr;
  return [term, commands, decided, slot = decider_, remembered = remembered_,
          restart = std::exchange(restart_, nullptr), to_follow = std::exchange(to_follow_, {})] {
    ledger::Decider& decider = restart ? slot->emplace(std::move(*restart), remembered) : **slot;
    for (const auto& entry : to_follow) decider.follow(entry->effects);
    Outbox::Decision decision{.term = term, .commands = commands};
    if (commands) {
      decided->entry = decide(decider, *commands);
      decision.entry = decided->bytes = std::make_shared<const std::string>(encode_entry(decided->entry));
    }
    decision.chores = decider.take_chores();
    return decision;
  };
}

}  // namespace hollowmere::controller
