// The queue's watch over a crowd's two seconds. It keeps them on a controller that is too slow for the failure.

#include <algorithm>

#include "model/timers.h"
#include "repair/queue.h"

namespace hollowmere::repair {
namespace {

using ledger::Need;

// A chain of a crowd that has found no place is revoked after so long, whatever is left to try. One that has not even
// been searched has longer, since it probably has a place, and little is left to do for it then.
constexpr Duration kGiveUpAfter = timers::kRecheckUntil;
constexpr Duration kGiveUpUnsearchedAfter = timers::kPromise - std::chrono::milliseconds(250);
// The chains whose time is up within so long are revoked in one entry.
constexpr Duration kGiveUpTogether = std::chrono::milliseconds(20);

}  // namespace

// A late verdict or a new leader still leaves time for one try.
HostTime Queue::end_of(const Entry& entry) const {
  if (!entry.out_since) return host_time(kNever);
  return std::max({*entry.out_since + (entry.refused ? kGiveUpAfter : kGiveUpUnsearchedAfter), entry.spared_until,
                   solving_since_.value_or(kLongAgo) + timers::kDownAfter});
}

HostTime Queue::keep_time(const ledger::Ledger& ledger, HostTime now, bool leading) {
  const ledger::Tables& tables = ledger.tables();
  if (!leading || gives_up_at_ == host_time(kNever)) solving_since_.reset();
  // The ledger's time lags while its entries queue up.
  const Duration ahead = now - host_time(tables.time_us);
  host_ahead_ = tables.time_us < crowd_until_us_ ? std::min(host_ahead_, ahead) : ahead;
  if (!newly_final_.empty()) note_crowd(ledger);
  for (const std::string& id : std::exchange(newly_final_, {})) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || tables.time_us >= crowd_until_us_) continue;
    const ChainPtr chain = ledger.find(id);
    const std::optional<Need> need = chain ? need_of(tables, *chain) : std::nullopt;
    if (!need || !need->is_last_chance() || !need->version->displacement || is_loading_unheard(tables, *need)) continue;
    // If the two seconds are over already, no controller was working, and they begin again.
    const HostTime began = host_time(need->version->displacement->began_us()) + host_ahead_;
    entry->second.out_since = now < began + timers::kPromise ? began : now;
    entry->second.spared_until = now + 2 * kGiveUpTogether;
    gives_up_at_ = std::min(gives_up_at_, end_of(entry->second));
  }
  if (!leading || gives_up_at_ == host_time(kNever)) return host_time(kNever);
  if (!solving_since_) solving_since_ = now;
  if (now < gives_up_at_) return gives_up_at_;
  gives_up_at_ = host_time(kNever);
  for (auto& [id, entry] : entries_) {
    if (entry.out_since && now > end_of(entry) + timers::kRepair) entry.out_since = now;  // this one has stood still
    gives_up_at_ = std::min(gives_up_at_, end_of(entry));
  }
  return gives_up_at_;
}

std::vector<Task> Queue::take_overdue(const ledger::Ledger& ledger, HostTime now) {
  std::vector<Urgency> overdue;
  for (const auto& [id, entry] : entries_) {
    if (end_of(entry) <= now + kGiveUpTogether) overdue.push_back(entry.urgency);
  }
  std::ranges::sort(overdue);
  std::vector<Task> tasks;
  for (const Urgency& urgency : overdue) {
    const std::string& id = std::get<std::string>(urgency);
    Entry& entry = entries_.at(id);
    const ChainPtr chain = ledger.find(id);
    const std::optional<Need> need = chain ? need_of(ledger.tables(), *chain) : std::nullopt;
    entry.spared_until = now + 2 * kGiveUpTogether;
    if (!need || !need->is_last_chance()) continue;
    take_from_lines(id);
    entry.stage = Entry::Stage::planning;
    tasks.push_back({chain, *need});
    if (!entry.refused)
      tasks.back().why = make_refusal(Reason::search_gave_up, "so many chains failed at once that its time ran out");
  }
  return tasks;
}

void Queue::drop_round(const ledger::Ledger& ledger) {
  round_.reset();
  std::vector<std::string> ids;
  for (auto& [id, entry] : entries_) {
    if (entry.stage != Entry::Stage::planning) continue;
    entry.stage = Entry::Stage::due;
    due_.insert(entry.urgency);
    ids.push_back(id);
  }
  for (const std::string& id : ids) {
    const ChainPtr chain = ledger.find(id);
    chain ? on_change(ledger.tables(), *chain) : remove(id);
  }
}

}  // namespace hollowmere::repair
