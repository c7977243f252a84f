#include "delivery/store.h"

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "model/timers.h"
#include "protocol/tallies.h"
#include "protocol/traffic.h"

namespace hollowmere::delivery {
namespace {

constexpr std::size_t kMostProcesses = 16'384;
// An agent's controller may be behind this one, so a tally does not prove that it has heard of every earlier end.
constexpr Micros kMostLag = 5 * kSecond;

// An agent that waits longer for its first table is not just starting together with its controllers.
constexpr Micros kLongestStart = 3 * kSecond;

bool is_sound(const SinkRecord& record) {
  return std::ranges::all_of(
             std::array{record.from_us, record.counted_us, record.silent_us, record.presumed_us, record.waited_us},
             [](Micros time) { return is_instant(time); }) &&
         std::ranges::adjacent_find(*record.chains, std::greater_equal(), &Delivery::id) == record.chains->end();
}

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
struct Unobserved {
  void add(const std::string& chain, const Duty& duty, std::uint32_t sink_key, Micros until_us) {
    const auto periods_since = [&](Micros from_us) {
      const auto ended_by = [&](Micros time) { return cycles_ended_by(duty, time); };
      return static_cast<std::uint64_t>(std::max<Micros>(0, ended_by(std::min(until_us, to_us)) - ended_by(from_us)));
    };
    const std::uint64_t cycles = periods_since(std::max(record.silent_us, record.presumed_us));
    if (cycles == 0) return;
    Delivery& row =
        lost.emplace_back(Delivery{.id = chain, .lost = cycles, .longest_gap_cycles = periods_since(record.silent_us)});
    const Delivery* own = find_row(record, row.id);
    const bool is_later_sink = !duty.index && own != nullptr && own->sink &&
                               (own->sink != duty.sink || (own->sink_key != 0 && own->sink_key != sink_key));
    row.id = row_id(chain, is_later_sink ? 0 : duty.index, duty.sink, sink_key);
    row.sink = duty.sink;
    row.sink_key = sink_key;
  }

  SinkRecord record;
  Micros to_us = 0;
  std::vector<Delivery> lost;
};

}  // namespace

void Store::merge(const SinkRecord& record) {
  if (!is_sound(record)) return;
  const auto [found, is_new] = entries_.try_emplace(record.boot);
  Entry& entry = found->second;
  entry.record = is_new ? record : delivery::merge(entry.record, record);
  entry.checksum = checksum(entry.record);
  has_newcomer_ |= is_new;
  if (entries_.size() <= kMostProcesses) return;
  entries_.erase(
      std::ranges::min_element(entries_, {}, [](const auto& each) { return each.second.record.counted_us; }));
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
  std::deque<Unobserved> times;
  absl::flat_hash_map<NodeIndex, std::vector<Unobserved*>> by_node;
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
    if (from_us >= to_us) continue;
    times.push_back({record, to_us});
    times.back().record.silent_us = silent_us;
    for (const NodeIndex node : record.nodes) by_node[node].push_back(&times.back());
    earliest_us = std::min(earliest_us, from_us);
  }
  if (times.empty()) return {};

  const auto count = [&](const std::string& chain, const Duty& whole, Micros until_us) {
    for (const Duty& duty : duties_of(whole)) {
      if (!tables.plant->has_part(node_part(duty.sink))) continue;
      const auto found = by_node.find(tables.plant->home(duty.sink));
      if (found == by_node.end() || !is_counted(chain)) continue;
      for (Unobserved* time : found->second)
        time->add(chain, duty, sink_key_of(tables.plant->nodes()[duty.sink]), until_us);
    }
  };
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain && chain->duty) count(chain->id(), *chain->duty, kNever);
  });
  tables.for_each_ended(earliest_us,
                        [&](const ledger::EndedDuty& ended) { count(ended.chain, ended.duty, ended.until_us); });

  std::vector<SinkRecord> changed;
  for (auto& [record, to_us, lost] : times) {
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

Micros Store::informed_until(std::uint64_t boot) const {
  const auto found = entries_.find(boot);
  return found == entries_.end() ? -kNever : found->second.record.counted_us - kMostLag;
}

bool Store::is_counted(std::string_view chain) const { return protocol::carries_frames(chain, traffic_); }

}  // namespace hollowmere::delivery
