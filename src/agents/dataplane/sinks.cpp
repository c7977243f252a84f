#include "dataplane/sinks.h"

#include <algorithm>
#include <utility>

#include "model/graph.h"

namespace hollowmere::dataplane {
namespace {

constexpr std::size_t kMaxEarly = 4'096;
constexpr std::size_t kMaxPast = 100'000;

// In order, since the table's own order differs from run to run.
template <class Table, class Test>
std::vector<Sinks::Key> keys_where(const Table& accounts, Test test) {
  std::vector<Sinks::Key> found;
  for (const auto& [key, account] : accounts) {
    if (test(account)) found.push_back(key);
  }
  std::ranges::sort(found);
  return found;
}

}  // namespace

Sinks::Account& Sinks::account_of(Key key, Micros now) {
  const auto [entry, added] = accounts_.try_emplace(key);
  if (added) entry->second.watched_from_us = now;
  return entry->second;
}

std::uint32_t Sinks::key_of(NodeIndex sink) const {
  const auto found = sink_keys_.find(sink);
  return found != sink_keys_.end() ? found->second : 0;
}

std::string Sinks::row_of(const std::string& chain, const Duty& duty) const {
  const auto first = sinks_of_lines_.find(chain);
  const bool is_later_sink =
      !duty.index && first != sinks_of_lines_.end() && first->second != std::pair(duty.sink, key_of(duty.sink));
  return row_id(chain, is_later_sink ? 0 : duty.index, duty.sink, key_of(duty.sink));
}

CycleLog* Sinks::log_before(const Account& account) {
  const auto old = accounts_.find(account.tried_for);
  return old != accounts_.end() && old->second.log ? &*old->second.log : nullptr;
}

void Sinks::adopt(NodeIndex node, Micros now) {
  if (watching_since_ != kNever) adopted_us_[node] = now;
}

void Sinks::expect(const Holding& holding, std::size_t sink, Micros now) {
  // A grant that has yet to start has sent nothing, however long its news took, and whenever its duty is dated.
  const Micros watched_from_us = holding.phase == Phase::installing ? std::min(watching_since_, now) : now;
  Account& account = account_of({holding.generation, sink}, watched_from_us);
  ++account.grants;
  account.came_running |= holding.phase != Phase::installing;
  account.cycles = Cycles(*holding.grant);
  // A chain that needs a new path has not only waited for agents that are starting.
  if (account.log && holding.phase == Phase::installing && !holding.grant->is_fallback()) account.log->end_joining();
}

void Sinks::unexpect(Key key) { --accounts_.at(key).grants; }

void Sinks::note_terms(const Holding& holding) {
  for (std::size_t sink = 0; sink <= holding.spec->other_sinks.size(); ++sink) {
    const auto found = accounts_.find({holding.generation, sink});
    if (found == accounts_.end() || holding.phase == Phase::draining) continue;
    const Micros until_us = holding.until_us != 0 ? holding.until_us : kNever;
    if (std::exchange(found->second.until_us, until_us) < until_us) take_back_trials(found->first);
    if (holding.tenure != Tenure::on_trial || !holding.spec->attached) continue;
    const NodeIndex node = sinks_of(*holding.spec)[sink].node;
    for (auto& [key, account] : accounts_) {
      if (!account.log || account.log->ended()) continue;
      const Duty& duty = account.log->duty();
      if (duty.sink != node || account.row != row_of(holding.spec->id, duty)) continue;
      found->second.tried_for = key;
      account.has_trial = true;
      const bool has_same_row = has_graph_form(*holding.spec) ? duty.index == sink : !duty.index;
      if (!has_same_row || duty.period_us != holding.spec->period_us || duty.rate != holding.spec->rate) continue;
      found->second.trial.emplace(duty).deadline_us = sinks_of(*holding.spec)[sink].deadline_us;
    }
  }
}

// The spec has its source again, so the periods of a trial stay its own, and count as what the sink got in them.
void Sinks::take_back_trials(Key key) {
  std::optional<CycleLog>& log = accounts_.at(key).log;
  if (!log || !std::exchange(accounts_.at(key).has_trial, false)) return;
  // The earliest first, since a log closes its old periods as it goes.
  std::vector<Key> trials = keys_where(accounts_, [&](const Account& one) { return one.tried_for == key; });
  std::ranges::stable_sort(trials, {}, [&](Key tried) {
    const std::vector<Arrivals>& early = accounts_.at(tried).early;
    return early.empty() ? kNever : early.front().first_release_us;
  });
  for (const Key& tried : trials) {
    Account& account = accounts_.at(tried);
    if (!std::exchange(account.is_taken_back, true)) record_early(account, *log, kNever);
  }
}

void Sinks::arrive(Key key, Micros release_us, protocol::Fate fate, Micros now) {
  Account& account = account_of(key, now);
  if (account.tentative) {
    account.tentative->from_us = release_us;
    open(account, *std::exchange(account.tentative, std::nullopt), now);
    account.log->end(account.tentative_until_us);
  }
  if (account.log ? release_us < account.log->duty().from_us : account.is_taken_back) {
    if (CycleLog* old = log_before(account)) old->record(release_us, fate, now);
  }
  if (account.log) return account.log->record(release_us, fate, now);
  if (account.trial && !account.trial_log) {
    account.trial->from_us = release_us;
    account.trial_log.emplace(*account.trial, account.watched_from_us);
  }
  if (account.trial_log) account.trial_log->record(release_us, fate, now);
  if (!account.early.empty()) {
    auto& [first_us, last_us, their_fate] = account.early.back();
    if (fate == their_fate && first_us <= release_us && release_us <= account.cycles.after(last_us, 1))
      return void(last_us = std::max(last_us, release_us));
  }
  if (account.early.size() == kMaxEarly) {
    account.early.erase(account.early.begin(), account.early.begin() + kMaxEarly / 2);
    account.watched_from_us = account.early.front().first_release_us;
  }
  account.early.push_back({release_us, release_us, fate});
}

void Sinks::begin(const protocol::BeginDuty& message, Micros now) {
  Account& account = account_of({message.duty.generation, message.duty.index.value_or(0)}, now);
  // A restored ledger may come to a generation again that it had ended for being ahead of the backup. And a
  // controller of 0.3.0 leaves a duty out of its tables until it has started.
  if (!message.is_tentative && std::exchange(account.is_in_doubt, false) && account.log && account.log->ended())
    close(account, now);
  if (account.log) return account.log->follow(message.duty);
  account.row = row_of(message.chain, message.duty);
  account.sink_key = key_of(message.duty.sink);
  if (message.is_tentative) {
    Duty duty = message.duty;
    if (account.early.empty()) return void(account.tentative = duty);
    duty.from_us = account.early.front().first_release_us;
    return open(account, duty, now);
  }
  // A graph runs without a sink that it cannot reach, so no grant may have announced these cycles.
  const auto past = past_.find(account.row);
  const bool is_counted = past != past_.end() && past->second.generation >= message.duty.generation;
  if (message.duty.index && !is_counted && account.early.size() < kMaxEarly / 2)
    account.watched_from_us = std::min(account.watched_from_us, watching_since_);
  open(account, message.duty, now);
}

void Sinks::record_early(const Account& account, CycleLog& log, Micros now, Micros before_us) {
  for (const auto& [first_us, last_us, fate] : account.early) {
    for (Micros at_us = first_us; at_us < std::min(last_us, before_us); at_us = account.cycles.after(at_us, 1))
      log.record(at_us, fate, std::min(now, at_us));
    if (last_us < before_us) log.record(last_us, fate, std::min(now, last_us));
  }
}

void Sinks::open(Account& account, const Duty& duty, Micros now) {
  if (const auto adopted = adopted_us_.find(duty.sink); adopted != adopted_us_.end())
    account.watched_from_us = std::max(account.watched_from_us, adopted->second);
  const Micros first_frame_us = account.early.empty() ? kNever : account.early.front().first_release_us;
  account.watched_from_us = std::max(account.watched_from_us, std::min(restored_us_, first_frame_us));
  account.log.emplace(duty, account.watched_from_us);
  if (account.came_running && account.watched_from_us <= watching_since_) account.log->join(watching_since_);
  if (!duty.index) sinks_of_lines_.try_emplace(account.row, duty.sink, account.sink_key);
  // The ledger dates a switch by the last source, and a spec that can spare that one has given results before.
  if (CycleLog* old = log_before(account)) record_early(account, *old, now, duty.from_us);
  record_early(account, *account.log, now);
  account.early = {};
  account.trial.reset();
  account.trial_log.reset();
}

void Sinks::end(const protocol::EndDuty& message) {
  for (std::size_t sink = 0; sink < kMaxSinks; ++sink) {
    const auto found = accounts_.find({message.generation, sink});
    if (found == accounts_.end()) continue;
    found->second.is_in_doubt = false;
    found->second.tentative_until_us = message.until_us;
    // A restored ledger may make a timed change that had been cancelled, and date it before the restore.
    if (found->second.log) found->second.log->end_unless_served(message.until_us, restored_us_);
  }
}

void Sinks::set_epoch(std::uint64_t epoch, Micros now) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  if (watching_since_ != kNever) restored_us_ = now;
  for (auto& [key, account] : accounts_) account.is_in_doubt = account.log.has_value();
}

void Sinks::keep_only(const std::vector<protocol::BeginDuty>& duties, Micros at_us, Micros now) {
  watching_since_ = std::min(watching_since_, now);
  absl::flat_hash_map<std::string, const Duty*> kept;
  for (const protocol::BeginDuty& begin : duties) {
    const Duty& duty = begin.duty;
    kept.emplace(row_of(begin.chain, duty), &duty);
    const auto found = accounts_.find({duty.generation, duty.index.value_or(0)});
    if (found == accounts_.end() || !found->second.log) continue;
    Account& account = found->second;
    account.log->follow(duty);
    if (account.log->duty() == duty && !account.log->ended()) continue;
    // Only a ledger restored from a backup takes up a generation again.
    account.log->end_unknown(now);
    close(account, now);
  }
  for (auto& [key, account] : accounts_) {
    if (!account.log || account.log->ended()) continue;
    const auto found = kept.find(account.row);
    if (found != kept.end() && found->second->generation == key.first) continue;
    // A later generation from a backup may date from before this one was taken up again.
    const bool succeeded = found != kept.end() && found->second->generation > key.first && !account.is_in_doubt;
    account.log->end_unknown(succeeded ? found->second->from_us : at_us);
    account.is_in_doubt = true;
  }
}

void Sinks::step(Micros from_us, Micros to_us) {
  watching_since_ = to_us;
  restored_us_ = std::min(restored_us_, to_us);
  for (auto& [node, since_us] : adopted_us_) since_us = std::min(since_us, to_us);
  for (const Key& key : keys_where(accounts_, [](const Account&) { return true; })) {
    Account& account = accounts_.at(key);
    if (account.watched_from_us <= to_us && to_us < from_us) {
      if (account.log) account.log->rewind(to_us);
      if (account.trial_log) account.trial_log->rewind(to_us);
      std::erase_if(account.early, [&](const auto& run) { return run.first_release_us > to_us; });
      continue;
    }
    const auto duty = account.log && !account.log->ended() ? std::optional(account.log->duty()) : std::nullopt;
    if (account.log) close(account, from_us);
    account.early.clear();
    account.trial_log.reset();
    account.watched_from_us = to_us;
    if (duty) account.log.emplace(*duty, to_us);
  }
}

void Sinks::close(Account& account, Micros now) {
  Past& past = past_[account.row];
  past.delivery.add(account.log->tally(now));
  past.delivery.sink_key = account.sink_key;
  past.generation = std::max(past.generation, account.log->duty().generation);
  past_order_.erase(std::exchange(past.stamp, ++stamp_));
  past_order_.emplace(stamp_, account.row);
  if (past_.size() > kMaxPast) {
    const std::string oldest = past_order_.extract(past_order_.begin()).mapped();
    past_.erase(oldest);
    sinks_of_lines_.erase(oldest);
  }
  account.log.reset();
  account.watched_from_us = now;
}

void Sinks::sweep(Micros now) {
  const auto over = [&](const Account& account) {
    return account.grants == 0 && (!account.log || account.log->settled(now));
  };
  for (const Key& key : keys_where(accounts_, over)) {
    if (Account& account = accounts_.at(key); account.log) close(account, now);
    accounts_.erase(key);
  }
}

std::vector<Delivery> Sinks::tallies(Micros now, Micros known_us) const {
  absl::btree_map<std::string_view, Delivery> by_chain;
  for (const auto& [chain, past] : past_) by_chain[chain].add(past.delivery);
  for (const auto& [key, account] : accounts_) {
    const Micros until_us = std::min(known_us, account.until_us);
    if (account.log) {
      Delivery& row = by_chain[account.row];
      row.add(account.log->tally(now, until_us));
      row.sink_key = account.sink_key;
    }
    const auto old = account.trial_log && !account.is_taken_back ? accounts_.find(account.tried_for) : accounts_.end();
    if (old != accounts_.end() && old->second.log && !old->second.log->ended())
      by_chain[old->second.row].add(account.trial_log->tally(now, until_us));
  }
  std::vector<Delivery> all;
  all.reserve(by_chain.size());
  for (auto& [chain, delivery] : by_chain) {
    delivery.id = chain;
    all.push_back(std::move(delivery));
  }
  return all;
}

}  // namespace hollowmere::dataplane
