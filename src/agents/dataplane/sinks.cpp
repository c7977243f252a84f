#include "dataplane/sinks.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "model/graph.h"

namespace hollowmere::dataplane {
namespace {

constexpr std::size_t kMostRuns = 4'096;
constexpr std::size_t kMostRunsOutsideAChange = 32;
constexpr std::size_t kOpenRuns = 4;  // the latest, which a further frame may still change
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

Micros start_of(const CycleLog& log) { return log.duty().from_us; }

Micros release_from(const CycleLog& log, Micros at_us) {
  const Cycles cycles(log.duty());
  return at_us == -kNever ? at_us : cycles.first_release(cycles.phase_of(start_of(log)), at_us);
}

// The end of the period of an account's own last frame. Its log may go on with a successor's frames, but after a
// restore that one counts them itself.
Micros own_frames_until(const auto& account, const CycleLog& log) {
  const Cycles cycles(log.duty());
  Micros until_us = -kNever;
  for (const auto& run : account.arrivals) until_us = std::max(until_us, cycles.after(run.last_release_us, 1));
  return until_us;
}

}  // namespace

// A log's periods begin at its own releases, and another version may release earlier in the same cycle.
Micros Sinks::Account::release_in(const CycleLog& log, const Account& sender, Micros release_us) const {
  if (&sender == this) return release_us;
  const Cycles due(log.duty());
  if (sender.cycles.length_us() != due.length_us()) return release_us;
  return due.first_release(due.phase_of(start_of(log)), due.start_of(due.containing(release_us)));
}

bool Sinks::Account::record(const Account& sender, Micros release_us, protocol::Fate fate, Micros now) {
  // The cycles between a slower successor's frames would count as missed, until the ledger ends this duty.
  if (release_us >= until_us && sender.cycles.length_us() > cycles.length_us()) return false;
  const auto covers = [&](const CycleLog& one) { return one.covers(release_in(one, sender, release_us)); };
  // A duty of an earlier phase begins within the last cycle of the one before.
  const auto log = std::find_if(logs.rbegin(), logs.rend(), covers);
  if (log != logs.rend()) log->record(release_in(*log, sender, release_us), fate, now);
  return log != logs.rend();
}

void Sinks::Account::keep_arrival(Micros release_us, protocol::Fate fate, std::size_t most_runs) {
  // A standby brings a second copy of each frame. Only the better one is kept, or one bad path would end every run.
  const std::span recent = std::span(arrivals).last(std::min(arrivals.size(), kOpenRuns));
  const auto has_it = [&](const Arrivals& run) {
    return run.fate >= fate && run.first_release_us <= release_us && release_us <= run.last_release_us;
  };
  if (std::ranges::any_of(recent, has_it)) return;
  bool is_kept = false;
  for (auto& [first_us, last_us, their_fate] : recent) {
    if (their_fate < fate && first_us == release_us) first_us = cycles.after(first_us, 1);
    if (their_fate != fate || release_us < first_us || release_us > cycles.after(last_us, 1)) continue;
    last_us = release_us;
    is_kept = true;
  }
  const auto is_empty = [](const Arrivals& run) { return run.first_release_us > run.last_release_us; };
  arrivals.erase(std::remove_if(arrivals.end() - std::ssize(recent), arrivals.end(), is_empty), arrivals.end());
  if (is_kept) return;
  if (arrivals.size() >= most_runs) {
    arrivals.erase(arrivals.begin(), arrivals.end() - static_cast<std::ptrdiff_t>(most_runs / 2));
    watched_from_us = std::max(watched_from_us, arrivals.front().first_release_us);
  }
  arrivals.push_back({release_us, release_us, fate});
}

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

void Sinks::name(Account& account, const std::string& chain, const Duty& duty) {
  account.row = row_of(chain, duty);
  account.chain = chain_key(chain);
  account.sink_key = key_of(duty.sink);
  if (!duty.index) sinks_of_lines_.try_emplace(account.row, duty.sink, account.sink_key);
}

void Sinks::adopt(NodeIndex node, Micros now) {
  if (watching_since_ != kNever) adopted_us_[node] = now;
}

void Sinks::expect(const protocol::HoldingView& holding, std::size_t sink, Micros now) {
  // A grant that has yet to start has sent nothing, however long its news took, and whenever its duty is dated.
  const Micros watched_from_us = holding.phase == Phase::installing ? std::min(watching_since_, now) : now;
  Account& account = account_of({holding.generation, sink}, watched_from_us);
  ++account.grants;
  account.came_running |= holding.phase != Phase::installing;
  account.cycles = Cycles(*holding.grant);
  if (has_graph_form(*holding.spec)) account.index = sink;
  account.takes_turns |= holding.spec->attached;
  // A chain that needs a new path has not only waited for agents that are starting.
  if (account.open_log() != nullptr && holding.phase == Phase::installing && !holding.grant->is_fallback())
    account.open_log()->end_joining();

  const Key key{holding.generation, sink};
  if (account.place || holding.grant->chain == kNoChain) return;
  auto& keys = by_place_[account.place.emplace(holding.grant->chain, sinks_of(*holding.spec)[sink].node)];
  account.peers.assign(keys.begin(), keys.end());
  for (const Key& peer : keys) accounts_.at(peer).peers.push_back(key);
  keys.push_back(key);
}

void Sinks::unexpect(Key key) { --accounts_.at(key).grants; }

void Sinks::note_terms(const protocol::HoldingView& holding) {
  for (std::size_t sink = 0; sink <= holding.spec->other_sinks.size(); ++sink) {
    const auto found = accounts_.find({holding.generation, sink});
    if (found == accounts_.end()) continue;
    Account& account = found->second;
    account.takes_turns |= holding.is_held || holding.from_us != 0 || holding.until_us != 0;
    if (holding.phase != Phase::draining) account.until_us = holding.until_us != 0 ? holding.until_us : kNever;
  }
}

void Sinks::arrive(Key key, Micros release_us, protocol::Fate fate, Micros now) {
  Account& account = account_of(key, now);
  const bool is_covered = account.record(account, release_us, fate, now);
  account.keep_arrival(release_us, fate, is_covered && account.peers.empty() ? kMostRunsOutsideAChange : kMostRuns);
  if (is_covered) return;
  for (const Key& other : account.peers) {
    if (Account& peer = accounts_.at(other); account.takes_turns || peer.takes_turns)
      peer.record(account, release_us, fate, now);
  }
}

void Sinks::count_parts(Key key, std::uint32_t parts, protocol::Fate fate, Micros now) {
  Account& account = account_of(key, now);
  (fate == protocol::Fate::on_time ? account.parts_on_time : account.parts_missed) += parts;
}

void Sinks::note_stall(Micros from_us, Micros now) {
  for (auto& [key, account] : accounts_) {
    for (CycleLog& log : account.logs) log.note_stall(from_us, now);
  }
}

void Sinks::begin(const protocol::BeginDuty& message, Micros now) {
  Account& account = account_of({message.duty.generation, message.duty.index.value_or(0)}, now);
  // A restored ledger may come to a generation again that it had ended for being ahead of the backup.
  if (std::exchange(account.is_in_doubt, false) && !account.logs.empty() && account.open_log() == nullptr)
    close(account, now);
  // A duty that was ended before it began may be given again, when that end is taken back.
  if (!account.logs.empty() && start_of(account.logs.back()) == message.duty.from_us && account.logs.back().ended() &&
      !account.logs.back().covers(message.duty.from_us))
    account.logs.pop_back();
  const auto known = std::ranges::find(account.logs, message.duty.from_us, start_of);
  if (known != account.logs.end()) return known->follow(message.duty);
  name(account, message.chain, message.duty);
  // No grant may have announced these cycles: a graph runs without a sink that it cannot reach, and a chain that
  // interrupts is due at once, though its grant may be gone again before this agent hears of it.
  const auto past = past_.find(account.row);
  const bool is_counted = past != past_.end() && past->second.generation >= message.duty.generation &&
                          message.duty.from_us <= past->second.last_from_us;
  if (!is_counted && account.arrivals.size() < kMostRuns / 2)
    account.watched_from_us = std::min(account.watched_from_us, std::max(watching_since_, message.duty.from_us));
  // A table repeats recent duties, also those that have been counted to their end. A hosted sink may have come back
  // since, with frames of the same generation.
  const bool has_new_frames = !account.arrivals.empty() && message.duty.hosts.empty();
  if (is_counted && !has_new_frames)
    account.watched_from_us = std::max(account.watched_from_us, std::min(past->second.closed_us, now));
  open(account, message.duty, now);
}

void Sinks::Account::for_each_arrival(Micros from_us, absl::FunctionRef<void(Micros, protocol::Fate)> visit) const {
  from_us -= cycles.length_us();
  for (const Arrivals& run : arrivals) {
    Micros at_us = run.first_release_us;
    if (at_us < std::min(run.last_release_us, from_us)) at_us = cycles.first_release(cycles.phase_of(at_us), from_us);
    for (; at_us < run.last_release_us; at_us = cycles.after(at_us, 1)) visit(at_us, run.fate);
    visit(run.last_release_us, run.fate);
  }
}

void Sinks::Account::record_arrivals(const Account& sender, CycleLog& log, Micros now) const {
  sender.for_each_arrival(start_of(log), [&](Micros at_us, protocol::Fate fate) {
    log.record(release_in(log, sender, at_us), fate, std::min(now, at_us));
  });
}

void Sinks::open(Account& account, const Duty& duty, Micros now) {
  if (const auto adopted = adopted_us_.find(duty.sink); adopted != adopted_us_.end())
    account.watched_from_us = std::max(account.watched_from_us, adopted->second);
  const Micros first_frame_us = account.arrivals.empty() ? kNever : account.arrivals.front().first_release_us;
  account.watched_from_us = std::max(account.watched_from_us, std::min(restored_us_, first_frame_us));
  const auto later = std::ranges::upper_bound(account.logs, duty.from_us, {}, start_of);
  if (later != account.logs.begin() && !std::prev(later)->ended()) std::prev(later)->end_unknown(duty.from_us, false);
  CycleLog& log = *account.logs.emplace(later, duty, account.watched_from_us);
  log.leave_out_before(account.left_until_us);
  if (account.came_running && account.watched_from_us <= watching_since_) log.join(watching_since_);
  account.record_arrivals(account, log, now);
  for (const Key& key : account.peers) {
    if (const Account& peer = accounts_.at(key); account.takes_turns || peer.takes_turns)
      account.record_arrivals(peer, log, now);
  }
}

void Sinks::end(const protocol::EndDuty& message) {
  for (std::size_t sink = 0; sink < kMaxSinks; ++sink) {
    const auto found = accounts_.find({message.generation, sink});
    if (found == accounts_.end()) continue;
    found->second.is_in_doubt = false;
    found->second.has_passed_on = message.passes_on;
    // An unbroken interlude leads up to the next duty, and is cut short if that ends before it has begun.
    if (Micros& unbroken_until_us = found->second.unbroken_until_us; message.from_us >= unbroken_until_us)
      unbroken_until_us = std::min(unbroken_until_us, message.until_us);
    for (CycleLog& log : found->second.logs) {
      const Micros served_us = std::min(restored_us_, own_frames_until(found->second, log));
      const Micros kept_us = message.passes_on ? release_from(log, found->second.kept_until_us) : -kNever;
      // A restored ledger may make a timed change that had been cancelled, and date it before the restore.
      if (start_of(log) <= message.from_us)
        log.end_unless_served(std::max({message.until_us, vouched_before_restore_us_, kept_us}), served_us);
    }
  }
}

void Sinks::put_off(ChainAtSink place, Micros until_us, bool is_next_host, Micros now) {
  const auto keys = by_place_.find(place);
  if (keys == by_place_.end()) return;
  for (const Key& key : keys->second) {
    Account& account = accounts_.at(key);
    Micros& known_us = is_next_host ? account.left_until_us : account.kept_until_us;
    if (until_us <= known_us) continue;
    known_us = until_us;
    if (account.logs.empty()) continue;
    CycleLog& log = account.logs.back();
    if (is_next_host) {
      log.leave_out_before(until_us);
    } else if (account.has_passed_on) {
      log.prolong(release_from(log, until_us));
      account.record_arrivals(account, log, now);
    }
  }
}

void Sinks::set_epoch(std::uint64_t epoch, Micros now) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  if (watching_since_ != kNever) restored_us_ = now;
  vouched_before_restore_us_ = std::min(vouched_us_, restored_us_);
  for (auto& [key, account] : accounts_) account.is_in_doubt = !account.logs.empty();
}

void Sinks::keep_only(const std::vector<protocol::BeginDuty>& duties, Micros at_us, Micros now) {
  watching_since_ = std::min(watching_since_, now);
  absl::flat_hash_map<std::string, const Duty*> kept;
  for (const protocol::BeginDuty& begin : duties) {
    const Duty& duty = begin.duty;
    kept.emplace(row_of(begin.chain, duty), &duty);
    const auto found = accounts_.find({duty.generation, duty.index.value_or(0)});
    if (found == accounts_.end() || found->second.logs.empty()) continue;
    Account& account = found->second;
    CycleLog& log = account.logs.back();
    log.follow(duty);
    const bool is_after_abort = duty.from_us > start_of(log) && !account.is_in_doubt;
    if (is_after_abort || (log.duty() == duty && !log.ended())) continue;
    // A ledger restored from a backup has taken up an earlier duty again.
    log.end_unknown(now, restored_us_ == now);
    close(account, now);
  }
  for (auto& [key, account] : accounts_) {
    if (account.open_log() == nullptr) continue;
    const auto found = kept.find(account.row);
    if (found != kept.end() && found->second->generation == key.first) continue;
    // A later generation from a backup may date from before this one was taken up again.
    Micros until_us = at_us;
    if (found != kept.end() && found->second->generation > key.first) {
      const Micros served_us =
          account.is_in_doubt ? std::min(at_us, own_frames_until(account, *account.open_log())) : -kNever;
      until_us = std::max(found->second->from_us, served_us);
    }
    account.open_log()->end_unknown(until_us, restored_us_ == now);
    account.is_in_doubt = true;
  }
}

void Sinks::step(Micros from_us, Micros to_us) {
  watching_since_ = to_us;
  restored_us_ = std::min(restored_us_, to_us);
  vouched_us_ = std::min(vouched_us_, to_us);
  vouched_before_restore_us_ = std::min(vouched_before_restore_us_, to_us);
  for (auto& [node, since_us] : adopted_us_) since_us = std::min(since_us, to_us);
  for (const Key& key : keys_where(accounts_, [](const Account&) { return true; })) {
    Account& account = accounts_.at(key);
    if (account.watched_from_us <= to_us && to_us < from_us) {
      for (CycleLog& log : account.logs) log.rewind(to_us);
      const auto ahead =
          std::ranges::remove_if(account.arrivals, [&](const Arrivals& run) { return run.first_release_us > to_us; });
      account.arrivals.erase(ahead.begin(), ahead.end());
      continue;
    }
    const auto duty = account.open_log() != nullptr ? std::optional(account.open_log()->duty()) : std::nullopt;
    close(account, from_us);
    account.arrivals.clear();
    account.watched_from_us = to_us;
    if (duty) account.logs.emplace_back(*duty, to_us);
  }
}

Sinks::Past& Sinks::add_to_past(const Account& account, const CycleLog& log, Micros now) {
  if (past_.size() >= kMaxPast && !past_.contains(account.row)) {
    const std::string oldest = past_order_.extract(past_order_.begin()).mapped();
    past_.erase(oldest);
    sinks_of_lines_.erase(oldest);
  }
  Past& past = past_[account.row];
  past.delivery.add(log.tally(now));
  remember(account, log, log.misses(now));
  past.delivery.sink_key = account.sink_key;
  past_order_.erase(std::exchange(past.stamp, ++stamp_));
  past_order_.emplace(stamp_, account.row);
  return past;
}

void Sinks::close_oldest(Account& account, Micros now) {
  const CycleLog& log = account.logs.front();
  Past& past = add_to_past(account, log, now);
  past.delivery.parts_on_time += std::exchange(account.parts_on_time, 0);
  past.delivery.parts_missed += std::exchange(account.parts_missed, 0);
  past.last_from_us = std::max(past.last_from_us, start_of(log));
  past.closed_us = now;
  past.generation = std::max(past.generation, log.duty().generation);
  const auto note_counted = [&](Account& one) {
    one.counted_until_us = std::max(one.counted_until_us, std::min(now, log.until_us()));
  };
  note_counted(account);
  for (const Key& peer : account.peers) note_counted(accounts_.at(peer));
  account.logs.erase(account.logs.begin());
}

void Sinks::close(Account& account, Micros now) {
  while (!account.logs.empty()) close_oldest(account, now);
  account.watched_from_us = now;
}

void Sinks::erase(Key key) {
  const Account account = std::move(accounts_.extract(key).mapped());
  if (!account.place) return;
  for (const Key& peer : account.peers) std::erase(accounts_.at(peer).peers, key);
  by_place_.at(*account.place).assign(account.peers.begin(), account.peers.end());
  if (account.peers.empty()) by_place_.erase(*account.place);
}

void Sinks::sweep(Micros now) {
  const auto has_old_misses = [](const Account& one) {
    return std::ranges::any_of(one.logs, &CycleLog::has_old_misses);
  };
  for (const Key& key : keys_where(accounts_, has_old_misses)) {
    Account& account = accounts_.at(key);
    for (CycleLog& log : account.logs) remember(account, log, log.take_old_misses());
  }
  const auto is_over = [&](const Account& account) {
    return account.grants == 0 && account.interlude_until_us <= account.counted_until_us &&
           std::ranges::all_of(account.logs, [&](const CycleLog& log) { return log.settled(now); });
  };
  const auto has_old_log = [&](const Account& account) {
    return account.logs.size() > 1 && account.logs.front().settled(now);
  };
  for (const Key& key : keys_where(accounts_, [&](const Account& one) { return is_over(one) || has_old_log(one); })) {
    Account& account = accounts_.at(key);
    if (is_over(account)) {
      close(account, now);
      erase(key);
      continue;
    }
    close_oldest(account, now);
    // A controller may tell of that duty again, and its cycles must not count twice.
    account.watched_from_us = std::max(account.watched_from_us, start_of(account.logs.front()));
  }
}

// A row keeps what it has told. So it tells nothing of a successor's frames if another row is going to count them.
Micros Sinks::countable_until(const Account& account, const CycleLog& log) const {
  const auto has_other_row = [&](const Key& peer) { return accounts_.at(peer).index != account.index; };
  return !log.ended() && std::ranges::any_of(account.peers, has_other_row) ? account.until_us : kNever;
}

std::vector<Delivery> Sinks::tallies(Micros now, Micros known_us) const {
  if (known_us != kNever) vouched_us_ = std::max(vouched_us_, known_us);
  absl::btree_map<std::string_view, Delivery> by_chain;
  for (const auto& [chain, past] : past_) by_chain[chain].add(past.delivery);
  for (const auto& [key, account] : accounts_) {
    const Micros until_us = std::min(known_us, account.until_us);
    if (!account.logs.empty() && account.parts_on_time + account.parts_missed > 0)
      by_chain[account.row].add({.parts_on_time = account.parts_on_time, .parts_missed = account.parts_missed});
    for (const CycleLog& log : account.logs) {
      Delivery& row = by_chain[account.row];
      Delivery counts = log.tally(now, until_us);
      if (countable_until(account, log) < now) {
        CycleLog own = log;
        own.end(until_us);
        counts = own.tally(now);
      }
      row.add(counts);
      row.sink_key = account.sink_key;
    }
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
