#include "controller/look_ahead.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "model/timers.h"

namespace hollowmere::controller {
namespace {

// A follower's Decider is not woken for each entry.
constexpr Micros kFollowEvery = 10 * kMillisecond;

// A verdict, its repair and the report that this runs each wait at most so long behind clients' requests, and then for
// the one that is being decided.
constexpr Micros kLateAfter = 100 * kMillisecond;

std::shared_ptr<ProposedEntry> joined(const ProposedEntry& earlier, ProposedEntry later) {
  later.batches.insert(later.batches.begin(), earlier.batches.begin(), earlier.batches.end());
  later.faulty = earlier.faulty;
  return std::make_shared<ProposedEntry>(std::move(later));
}

bool has_verdict_or_repair(const Batch& batch) {
  return std::ranges::any_of(batch.commands, [](const ledger::Command& command) {
    return std::holds_alternative<ledger::SetHealth>(command.action) ||
           std::holds_alternative<ledger::Repair>(command.action);
  });
}

void end_rests(ledger::FaultyChains& faulty, Micros plant_us) {
  absl::erase_if(faulty.resting, [&](const auto& one) { return one.second <= plant_us; });
  if (faulty.time_rests_until_us <= plant_us) faulty.time_rests_until_us = 0;
}

}  // namespace

void LookAhead::on_new_ledger(ledger::Ledger& committed) {
  uncommitted_.clear();
  undecided_ = nullptr;
  faulty_ = {};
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

std::shared_ptr<LookAhead::Decided> LookAhead::take_undecided() {
  const auto failed = std::ranges::find_if(uncommitted_, [](const auto& one) { return one->has_failed.load(); });
  if (failed == uncommitted_.end()) return nullptr;
  auto all = std::make_shared<Decided>();
  all->term = (*failed)->term;
  all->commands = (*failed)->commands;
  all->proposed_at = (*failed)->proposed_at;
  for (auto later = failed + 1; later != uncommitted_.end(); ++later)
    all->commands = joined(*all->commands, *(*later)->commands);
  uncommitted_.erase(failed, uncommitted_.end());
  return all;
}

void LookAhead::restart_if_failed(ledger::Ledger& committed) {
  undecided_ = take_undecided();
  if (!undecided_) return;
  const ledger::FaultyChains& found = undecided_->commands->faulty;
  faulty_ = {.resting = found.resting, .time_rests_until_us = found.time_rests_until_us};
  restart_ = std::make_shared<ledger::Tables>(committed.frozen_tables());
  for (const std::shared_ptr<Decided>& own : uncommitted_) to_follow_.emplace_back(own, &own->entry);
}

void LookAhead::mark_late_entries(const std::optional<ProposedEntry>& proposed, Micros now) {
  if (proposed && std::ranges::any_of(proposed->batches, has_verdict_or_repair))
    urgent_until_ = now + micros(timers::kPromise);
  if (now >= urgent_until_) return;
  for (const std::shared_ptr<Decided>& own : uncommitted_) {
    if (now < own->proposed_at + kLateAfter) break;
    own->is_late = true;
  }
}

Outbox::Decide LookAhead::take_work(replica::Term term, std::optional<ProposedEntry> proposed, Micros now) {
  mark_late_entries(proposed, now);
  if (!proposed && !restart_ && (to_follow_.empty() || now < next_follow_)) return {};
  next_follow_ = now + kFollowEvery;
  std::shared_ptr<Decided> decided = std::exchange(undecided_, nullptr);
  if (proposed && decided) {
    CHECK(decided->term == term);
    decided->commands = joined(*decided->commands, std::move(*proposed));
  } else if (proposed) {
    decided = std::make_shared<Decided>();
    decided->term = term;
    decided->proposed_at = now;
    end_rests(faulty_, proposed->plant_us);
    proposed->faulty = faulty_;
    decided->commands = std::make_shared<ProposedEntry>(std::move(*proposed));
  }
  if (decided) uncommitted_.push_back(decided);
  return [term = decided ? decided->term : term, decided, slot = decider_, remembered = remembered_,
          restart = std::exchange(restart_, nullptr), to_follow = std::exchange(to_follow_, {})] {
    if (restart) slot->emplace(std::move(*restart), remembered);
    Outbox::Decision decision{.term = term};
    if (!*slot) return decision;
    ledger::Decider& decider = **slot;
    for (const auto& entry : to_follow) decider.follow(entry->effects);
    if (decided) {
      std::optional<LogEntry> entry =
          try_to_decide(decider, *decided->commands, [&] { return decided->is_late.load(); });
      if (!entry) {
        slot->reset();
        decided->has_failed = true;
        return decision;
      }
      decided->entry = std::move(*entry);
      decision.commands = std::move(decided->commands);
      decision.entry = decided->bytes = std::make_shared<const std::string>(encode_entry(decided->entry));
    }
    decision.chores = decider.take_chores();
    return decision;
  };
}

}  // namespace hollowmere::controller
