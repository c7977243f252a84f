// The net under the two seconds. At a fixed time it revokes whatever has no place, beside the round that is under way.
// A chain that has not had its turn gets a little longer. Turns go by priority, so those are the lowest.

#include <algorithm>

#include "model/timers.h"
#include "repair/queue.h"

namespace hollowmere::repair {
namespace {

using ledger::Need;

// A chain that has waited for a doubt or a drain gets this long for its last try.
constexpr Duration kLastTry = std::chrono::milliseconds(40);
constexpr Duration kGiveUpAfter = timers::kRecheckUntil + kLastTry;
// One that has not had its turn probably has a place, and little is left to do for it then.
constexpr Duration kGiveUpUnsearchedAfter = timers::kPromise - std::chrono::milliseconds(250);
// The chains whose time is up within so long are revoked in one entry.
constexpr Duration kGiveUpTogether = std::chrono::milliseconds(20);

static_assert(timers::kVerdict + timers::kFailover + timers::kDownAfter < timers::kPromise);

}  // namespace

// A late verdict, a new leader or one that has stood still leaves time for one try.
HostTime Queue::end_of(const Entry& entry) const {
  if (!entry.out_since) return host_time(kNever);
  const HostTime end = entry.has_had_its_turn ? *entry.out_since + kGiveUpAfter
                                              : std::max(*entry.out_since + kGiveUpUnsearchedAfter,
                                                         std::max(entry.final_since, woke_at_) + timers::kDownAfter);
  return std::max({end, entry.spared_until, entry.waits_until.value_or(kLongAgo) + kLastTry,
                   leading_since_.value_or(kLongAgo) + timers::kDownAfter});
}

void Queue::on_refused(std::span<const std::string> ids) {
  if (round_->has_part_come_back) return;
  for (const std::string& id : ids) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || entry->second.stage != Entry::Stage::planning) continue;  // it was a loser
    entry->second.has_had_its_turn = true;
    gives_up_at_ = std::min(gives_up_at_, end_of(entry->second));
  }
}

HostTime Queue::keep_time(const ledger::Ledger& ledger, HostTime now, bool leading) {
  const ledger::Tables& tables = ledger.tables();
  if (std::exchange(time_kept_at_, now) + timers::kMaxLag < now) woke_at_ = now;
  // The ledger's time lags while its entries queue up.
  if (const Duration ahead = now - host_time(tables.time_us);
      ahead <= host_ahead_ || now > host_ahead_at_ + timers::kPromise)
    std::tie(host_ahead_, host_ahead_at_) = std::pair(ahead, now);
  for (const std::string& id : std::exchange(newly_final_, {})) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end()) continue;
    const ChainPtr chain = ledger.find(id);
    const std::optional<Need> need = chain ? need_of(tables, *chain) : std::nullopt;
    if (!need || !need->is_last_chance() || !need->version->displacement || is_loading_unheard(tables, *need)) continue;
    // If the two seconds are over already, no controller was working, and they begin again.
    const HostTime began = host_time(need->version->displacement->began_us()) + host_ahead_;
    entry->second.out_since = now < began + timers::kPromise ? began : now;
    entry->second.final_since = now;
    entry->second.spared_until = now + kLastTry;
    gives_up_at_ = std::min(gives_up_at_, end_of(entry->second));
  }
  if (!leading) return leading_since_.reset(), host_time(kNever);
  if (!leading_since_) leading_since_ = now;
  if (now < gives_up_at_) return gives_up_at_;
  gives_up_at_ = host_time(kNever);
  for (auto& [id, entry] : entries_) {
    if (entry.out_since && now > end_of(entry) + timers::kRepair) entry.out_since = now;  // this one has stood still
    gives_up_at_ = std::min(gives_up_at_, end_of(entry));
  }
  return gives_up_at_;
}

ledger::Repair Queue::take_overdue(const ledger::Ledger& ledger, HostTime now) {
  std::vector<Entry*> overdue;
  for (auto& [id, entry] : entries_) {
    if (end_of(entry) <= now + kGiveUpTogether) overdue.push_back(&entry);
  }
  std::ranges::sort(overdue, {}, &Entry::urgency);
  std::vector<Task> tasks;
  for (Entry* entry : overdue) {
    entry->spared_until = now + kLastTry;
    const ChainPtr chain = ledger.find(std::get<std::string>(entry->urgency));
    const std::optional<Need> need = chain ? need_of(ledger.tables(), *chain) : std::nullopt;
    if (!need || !need->is_last_chance()) continue;
    tasks.push_back({chain, *need});
    if (!entry->has_had_its_turn)
      tasks.back().why = make_refusal(Reason::search_gave_up, "its time ran out before the leader had searched for it");
  }
  return Round(ledger.tables(), std::move(tasks), {.kind = Round::Kind::give_up}).take_command();
}

}  // namespace hollowmere::repair
