#include "delivery/store.h"

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "model/hosted.h"
#include "model/timers.h"
#include "protocol/tallies.h"
#include "protocol/traffic.h"

namespace hollowmere::delivery {
namespace {

constexpr std::size_t kMostProcesses = 16'384;
// A node's last processes are never summed up, since one may come back, or its outage may have yet to be counted.
constexpr std::ptrdiff_t kKeptApart = 3;
// An agent's controller may be behind this one, so a tally does not prove that it has heard of every earlier end.
constexpr Micros kMostLag = 5 * kSecond;

// An agent that waits longer for its first table is not just starting together with its controllers.
constexpr Micros kLongestStart = 3 * kSecond;

// Takes the place of a process's random number.
std::uint64_t name_of_sum(NodeIndex node) { return ~std::uint64_t{node}; }

bool is_sound(const SinkRecord& record) {
  return std::ranges::all_of(
             std::array{record.from_us, record.counted_us, record.silent_us, record.presumed_us, record.waited_us},
             [](Micros time) { return is_instant(time); }) &&
         std::ranges::adjacent_find(*record.chains, std::greater_equal(), &Delivery::id) == record.chains->end();
}

bool is_old_row(const Delivery& row) { return !row.sink && !row.is_named_later; }

const Delivery* find_row(const SinkRecord& record, const std::string& id) {
  const auto found = std::ranges::lower_bound(*record.chains, id, {}, &Delivery::id);
  return found != record.chains->end() && found->id == id ? &*found : nullptr;
}

// A verdict is dated by the agent's last word. One that is out of touch works on, until its neighbours miss it too.
Micros silent_since(NodeIndex node, const ledger::Tables& tables) {
  Micros since_us = tables.health[node_part(node)].since_us;
  for (const Plant::Port& port : tables.plant->ports(node)) {
    const Health& link = tables.health[link_part(port.link)];
    if (is_silent(link.condition)) since_us = std::max(since_us, link.since_us);
  }
  return since_us;
}

// When the last of its nodes fell silent, or kNever unless the ledger has given up all of them.
Micros given_up_since(const SinkRecord& record, const ledger::Tables& tables) {
  Micros since_us = 0;
  for (const NodeIndex node : record.nodes) {
    if (!tables.plant->has_part(node_part(node))) continue;
    if (tables.health[node_part(node)].condition < Condition::down) return kNever;
    since_us = std::max(since_us, silent_since(node, tables));
  }
  return since_us;
}

// A count is never taken back, and a process that was only paused still delivers the frames of its last moments.
Micros surely_lost_until(const SinkRecord& record, const Store::AbsentAt& absent_at) {
  const std::optional<PlantTime> absent = record.nodes.empty() ? std::nullopt : absent_at(record.nodes.front());
  return absent ? micros(*absent - timers::kMaxLag) : -kNever;
}

// A time in which one process's sinks counted nothing, and what was due in it.
struct Absence {
  void add(const std::string& chain, const Duty& duty, std::uint32_t sink_key, Micros until_us) {
    const auto periods_since = [&](Micros from_us) {
      const auto ended_by = [&](Micros time) { return cycles_ended_by(duty, time); };
      return static_cast<std::uint64_t>(std::max<Micros>(0, ended_by(std::min(until_us, to_us)) - ended_by(from_us)));
    };
    const std::uint64_t cycles = periods_since(std::max(record.silent_us, record.presumed_us));
    // A tally has only the cycles whose deadline has passed.
    const std::uint64_t unobserved =
        is_replaced ? periods_since(record.counted_us - duty.deadline_us) - periods_since(record.silent_us) : 0;
    if (cycles + unobserved == 0) return;
    Delivery& row =
        lost.emplace_back(Delivery{.id = chain, .lost = cycles, .longest_gap_cycles = periods_since(record.silent_us)});
    const Delivery* own = find_row(record, row.id);
    const bool is_later_sink = !duty.index && own != nullptr && own->sink &&
                               (own->sink != duty.sink || (own->sink_key != 0 && own->sink_key != sink_key));
    row.id = row_id(chain, is_later_sink ? 0 : duty.index, duty.sink, sink_key);
    row.unobserved = unobserved;
    row.sink = duty.sink;
    row.sink_key = sink_key;
  }

  SinkRecord record;
  Micros to_us = 0;
  bool is_replaced = false;  // so nobody will tell of the time between its last tally and its silence
  std::vector<Delivery> lost;
};

}  // namespace

void Store::merge(const SinkRecord& record) {
  if (!is_sound(record)) return;
  // Two controllers may have summed up to different instants. Taken to the same one, their sums merge like any records.
  if (record.sum_for) sum_up(*record.sum_for, record.counted_us);
  const auto sum = record.nodes.empty() ? entries_.end() : entries_.find(name_of_sum(record.nodes.front()));
  if (sum == entries_.end() || record.from_us > sum->second.record.counted_us) put(record);
}

void Store::put(const SinkRecord& record) {
  const auto [found, is_new] = entries_.try_emplace(record.boot);
  Entry& entry = found->second;
  entry.record = is_new ? record : delivery::merge(entry.record, record);
  entry.checksum = checksum(entry.record);
  has_newcomer_ |= is_new;
  may_have_old_rows_ |= is_new && std::ranges::any_of(*record.chains, is_old_row);
  if (record.sum_for) entry.replaced_us = 0;
}

void Store::sum_up(NodeIndex node, Micros until_us) {
  std::vector<SinkRecord> records;
  std::erase_if(entries_, [&](const auto& each) {
    const SinkRecord& one = each.second.record;
    const bool is_part =
        one.sum_for == node || (!one.nodes.empty() && one.nodes.front() == node && one.from_us <= until_us);
    if (is_part) records.push_back(one);
    return is_part;
  });
  Tallies tallies;
  for (const SinkRecord& record : records) {
    if (record.sum_for) until_us = std::max(until_us, record.counted_us);
    tallies.push_back(record.chains);
  }
  put({.boot = name_of_sum(node),
       .counted_us = until_us,
       .chains = std::make_shared<const std::vector<Delivery>>(add_up(tallies)),
       .sum_for = node});
}

void Store::sum_up_old_records() {
  if (entries_.size() <= kMostProcesses) return;
  std::map<NodeIndex, std::vector<Micros>> starts;
  for (const auto& [boot, entry] : entries_) {
    if (!entry.record.nodes.empty()) starts[entry.record.nodes.front()].push_back(entry.record.from_us);
  }
  for (auto& [node, times] : starts) {
    std::ranges::sort(times, std::greater());
    if (std::ssize(times) > kKeptApart) sum_up(node, times[kKeptApart]);
  }
}

void Store::name_old_rows(const ledger::Tables& tables) {
  if (!std::exchange(may_have_old_rows_, false)) return;
  std::vector<SinkRecord> records = records_other_than({});
  std::vector<Delivery> rows;
  for (const SinkRecord& record : records) rows.insert(rows.end(), record.chains->begin(), record.chains->end());
  if (std::ranges::none_of(rows, is_old_row)) return;
  absl::flat_hash_map<std::string_view, SpecPtr> live;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain) live.emplace(chain->id(), chain->spec);
  });
  absl::flat_hash_map<std::string_view, std::size_t> retired;
  for (std::size_t at = tables.retired.begin_position(); at < tables.retired.end_position(); ++at)
    retired.emplace(tables.retired.label(at), at);
  hollowmere::name_old_rows(rows, [&](std::string_view id) {
    return live.contains(id) ? live.at(id) : retired.contains(id) ? tables.retired.item(retired.at(id))->spec : nullptr;
  });
  auto next = rows.begin();
  for (SinkRecord& record : records) {
    const auto first = std::exchange(next, next + std::ssize(*record.chains));
    record.chains = std::make_shared<const std::vector<Delivery>>(first, next);
    put(record);
  }
}

void Store::find_successors() {
  if (!std::exchange(has_newcomer_, false)) return;
  std::vector<Entry*> oldest_first;
  oldest_first.reserve(entries_.size());
  for (auto& [boot, entry] : entries_) oldest_first.push_back(&entry);
  std::ranges::stable_sort(oldest_first, {}, [](const Entry* entry) { return entry->record.from_us; });
  latest_.clear();
  for (const Entry* entry : oldest_first) {
    for (const NodeIndex node : entry->record.nodes) {
      const auto [latest, is_first] = latest_.try_emplace(node, entry->record.boot);
      if (is_first) continue;
      const SinkRecord& next = entry->record;
      Entry& former = entries_.at(std::exchange(latest->second, next.boot));
      former.replaced_us = std::min(former.replaced_us, next.from_us);
      if (next.waited_us > kLongestStart) former.vacant_us = std::min(former.vacant_us, next.from_us - next.waited_us);
    }
  }
}

void Store::note_silences(const ledger::Tables& tables, std::span<const PartIndex> parts) {
  find_successors();
  for (const PartIndex part : parts) {
    if (is_link_part(part) || !latest_.contains(index_of_part(part))) continue;
    const Health& health = tables.health[part];
    if (!is_silent(health.condition) && health.condition != Condition::unheard) continue;
    Entry& entry = entries_.at(latest_.at(index_of_part(part)));
    entry.record.silent_us =
        std::max({entry.record.silent_us, entry.record.counted_us + 1, silent_since(index_of_part(part), tables)});
    entry.checksum = checksum(entry.record);
  }
}

bool Store::has_successor(std::uint64_t boot) const {
  const auto found = entries_.find(boot);
  return found != entries_.end() && std::ranges::any_of(entries_, [&own = found->second.record](const auto& each) {
           const SinkRecord& other = each.second.record;
           return other.from_us > own.from_us &&
                  std::ranges::find_first_of(other.nodes, own.nodes) != other.nodes.end();
         });
}

bool Store::has_row(std::uint64_t boot, const Delivery& row) const {
  const auto found = entries_.find(boot);
  const Delivery* known = found != entries_.end() ? find_row(found->second.record, row.id) : nullptr;
  return known != nullptr && known->sink == row.sink;
}

std::vector<Delivery> Store::follow(std::uint64_t boot, std::vector<Delivery> counted) const {
  const auto found = entries_.find(boot);
  return found == entries_.end() ? std::move(counted) : protocol::follow_tallies(*found->second.record.chains, counted);
}

std::vector<SinkRecord> Store::presume_lost(const ledger::Tables& tables, const AbsentAt& absent_at) {
  find_successors();
  std::deque<Absence> times;
  absl::flat_hash_map<NodeIndex, std::vector<Absence*>> by_node;
  Micros earliest_us = kNever;
  for (const auto& [boot, entry] : entries_) {
    // A process that was replaced with no verdict in between, as by `down` and `up`, missed nothing that was due.
    // But no verdict is made while the controllers are away, and its successor then waits for them.
    const SinkRecord& record = entry.record;
    const Micros since_us = entry.replaced_us == kNever            ? given_up_since(record, tables)
                            : record.silent_us > record.counted_us ? record.silent_us
                                                                   : entry.vacant_us;
    const Micros silent_us = std::max({since_us, record.silent_us, record.counted_us + 1});
    const Micros from_us = std::max(silent_us, record.presumed_us);
    const Micros to_us = std::min(
        entry.replaced_us == kNever ? surely_lost_until(record, absent_at) : entry.replaced_us, tables.time_us);
    const bool is_replaced = to_us == entry.replaced_us && std::max(record.counted_us, record.presumed_us) < to_us;
    if (from_us >= to_us && !is_replaced) continue;
    times.push_back({record, to_us, is_replaced});
    times.back().record.silent_us = std::min(silent_us, to_us);
    for (const NodeIndex node : record.nodes) by_node[node].push_back(&times.back());
    earliest_us = std::min(earliest_us, is_replaced ? record.counted_us : from_us);
  }
  if (times.empty()) return {};

  const auto count = [&](const std::string& chain, const Duty& whole, Micros until_us) {
    for (const Duty& duty : duties_of(whole)) {
      if (!tables.plant->has_part(node_part(duty.sink))) continue;
      const auto found = by_node.find(tables.plant->home(sink_host(duty)));
      if (found == by_node.end() || !is_counted(chain)) continue;
      for (Absence* time : found->second)
        time->add(chain, duty, sink_key_of(tables.plant->nodes()[duty.sink]), until_us);
    }
  };
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain && chain->duty) count(chain->id(), *chain->duty, kNever);
  });
  tables.for_each_ended(earliest_us,
                        [&](const ledger::EndedDuty& ended) { count(ended.chain, ended.duty, ended.until_us); });

  std::vector<SinkRecord> changed;
  for (auto& [record, to_us, is_replaced, lost] : times) {
    const bool has_losses = !lost.empty();
    record.presumed_us = to_us;
    const Tallies both{record.chains, std::make_shared<const std::vector<Delivery>>(std::move(lost))};
    record.chains = std::make_shared<const std::vector<Delivery>>(add_up(both));
    merge(record);
    if (has_losses) changed.push_back(record);
  }
  return changed;
}

std::vector<Digest> Store::digests() const {
  std::vector<Digest> digests;
  digests.reserve(entries_.size());
  for (const auto& [boot, entry] : entries_) digests.push_back({boot, entry.checksum});
  return digests;
}

std::vector<SinkRecord> Store::records_other_than(std::span<const Digest> digests) const {
  std::vector<SinkRecord> records;
  for (const auto& [boot, entry] : entries_) {
    if (!std::binary_search(digests.begin(), digests.end(), Digest{boot, entry.checksum}))
      records.push_back(entry.record);
  }
  return records;
}

Counts Store::counts() const {
  Counts counts;
  for (const auto& [boot, entry] : entries_) {
    counts.tallies.push_back(entry.record.chains);
  }
  return counts;
}

std::size_t Store::live_rows() const {
  std::size_t rows = 0;
  for (const auto& [boot, entry] : entries_) rows += entry.replaced_us == kNever ? entry.record.chains->size() : 0;
  return rows;
}

std::size_t Store::rows() const {
  std::size_t rows = 0;
  for (const auto& [boot, entry] : entries_) rows += entry.record.chains->size();
  return rows;
}

std::size_t Store::live_processes() const {
  return std::ranges::count_if(entries_, [](const auto& each) { return each.second.replaced_us == kNever; });
}

Micros Store::informed_until(std::uint64_t boot) const {
  const auto found = entries_.find(boot);
  return found == entries_.end() ? -kNever : found->second.record.counted_us - kMostLag;
}

bool Store::is_counted(std::string_view chain) const { return protocol::carries_frames(chain, traffic_); }

}  // namespace hollowmere::delivery
