#include "controller/sink_book.h"

#include <algorithm>

#include "agent/routes.h"
#include "controller/agent_view.h"

namespace hollowmere::controller {
namespace {

constexpr std::size_t kMostProcesses = 16'384;
// An agent's controller may be behind this one, so a tally does not prove that it has heard of every earlier end.
constexpr Micros kMostLag = 5 * kSecond;

std::int64_t periods_ended(const Duty& duty, Micros by_us) {
  return std::max<Micros>(0, by_us - duty.from_us) / duty.period_us;
}

// Of two records of one process, the greater knows more.
auto extent_of(const SinkRecord& record) {
  std::uint64_t unseen = 0;
  for (const SinkRecord::Unseen& row : record.unseen) unseen += row.cycles;
  return std::tuple(record.counted_us, record.failed, unseen);
}

}  // namespace

void SinkBook::take(const AgentTallies& answer) {
  const protocol::Tallies& tallies = answer.tallies;
  if (!is_instant(tallies.from_us) || !is_instant(tallies.at_us) || answer.nodes.empty()) return;
  SinkRecord& record = records_[answer.boot];
  for (const NodeIndex node : answer.nodes) latest_[node] = answer.boot;
  if (tallies.query == 0 && tallies.at_us < record.counted_us) return;
  // A process that was only paused has now counted for itself what it missed.
  record = {.boot = answer.boot,
            .nodes = answer.nodes,
            .from_us = tallies.from_us,
            .counted_us = tallies.at_us,
            .chains = std::make_shared<const std::vector<Delivery>>(tallies.chains)};
  traffic_ = tallies.traffic;
  trim();
}

void SinkBook::adopt(SinkRecord record) {
  if (!is_instant(record.from_us) || !is_instant(record.counted_us) || !is_instant(record.witnessed_us)) return;
  const auto [own, is_new] = records_.try_emplace(record.boot);
  if (is_new || extent_of(record) > extent_of(own->second)) own->second = std::move(record);
  trim();
}

void SinkBook::recall(SinkRecord record) {
  record.closed |= !record.failed;
  adopt(std::move(record));
}

void SinkBook::trim() {
  if (records_.size() <= kMostProcesses) return;
  records_.erase(std::ranges::min_element(records_, {}, [](const auto& entry) { return entry.second.counted_us; }));
}

void SinkBook::on_verdicts(const ledger::SetHealth& set, const Plant& plant) {
  const auto record_of = [&](NodeIndex node) {
    const auto boot = latest_.find(node);
    return boot == latest_.end() ? records_.end() : records_.find(boot->second);
  };
  for (const auto& [part, condition, since_us] : set.verdicts) {
    if (condition < Condition::suspect || !plant.has_part(part)) continue;
    if (!is_link_part(part)) {
      const auto found = record_of(index_of_part(part));
      if (found == records_.end() || condition != Condition::failed) continue;
      found->second.closed = false;  // it has this node, so it was only recalled
      // Deep in a silent region it has no witness of its own. The region fell silent when its borders did.
      if (!std::exchange(found->second.failed, true) && found->second.witnessed_us == 0)
        found->second.witnessed_us = last_failure_us_;
      continue;
    }
    if (condition == Condition::failed) last_failure_us_ = std::max(last_failure_us_, since_us);
    const Link& link = plant.links()[index_of_part(part)];
    for (const NodeIndex end : {link.a, link.b}) {
      const auto found = record_of(plant.home(end));
      if (found == records_.end() || found->second.failed) continue;
      found->second.witnessed_us = std::max(found->second.witnessed_us, since_us);
    }
  }
}

SinkBook::Blindness SinkBook::find_blindness(const Plant& plant) {
  std::vector<SinkRecord*> newest_first;
  newest_first.reserve(records_.size());
  for (auto& [boot, record] : records_) newest_first.push_back(&record);
  std::ranges::stable_sort(newest_first, std::greater(), &SinkRecord::from_us);
  Blindness blindness;
  absl::btree_map<NodeIndex, Micros> taken_over;
  latest_.clear();
  for (SinkRecord* record : newest_first) {
    bool replaced = true;
    for (const NodeIndex node : record->nodes) {
      const auto [successor, is_latest] = taken_over.try_emplace(node, kNever);
      const Micros taken_over_us = std::exchange(successor->second, record->from_us);
      if (is_latest) latest_[node] = record->boot;
      replaced &= !is_latest;
      // One that is only out of touch with the controllers goes on counting.
      if (record->closed || (is_latest && !record->failed)) continue;
      for (const NodeIndex sink : hosted_by(plant, {node})) {
        if (plant.nodes()[sink].kind == NodeKind::device) blindness.insert({sink, {record, taken_over_us}});
      }
    }
    record->closed |= replaced;
  }
  return blindness;
}

void SinkBook::reckon(const ledger::Tables& tables, Micros now) {
  count_unseen(find_blindness(*tables.plant), tables, now);
}

void SinkBook::count_unseen(const Blindness& blindness, const ledger::Tables& tables, Micros now) {
  if (blindness.empty()) return;
  const auto count = [&](const std::string& id, const Duty& duty, Micros until_us) {
    const auto [first, last] = blindness.equal_range(duty.sink);
    for (auto blind = first; blind != last && is_counted(id); ++blind) {
      const auto& [record, taken_over_us] = blind->second;
      // Neighbours may vouch that it outlived its last tally. What it saw in between is not known, and is left out.
      const Micros from = std::max(record->counted_us, record->witnessed_us);
      const Micros to = std::min(until_us, taken_over_us == kNever ? now - duty.deadline_us : taken_over_us);
      const std::uint64_t lost = std::max<std::int64_t>(0, periods_ended(duty, to) - periods_ended(duty, from));
      std::vector<SinkRecord::Unseen>& unseen = record->unseen;
      auto row = std::ranges::lower_bound(unseen, duty.generation, {}, &SinkRecord::Unseen::generation);
      if (row == unseen.end() || row->generation != duty.generation) {
        if (lost == 0) continue;
        row = unseen.insert(row, {duty.generation, id});
      }
      row->cycles = lost;
    }
  };
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain && chain->duty) count(chain->id(), *chain->duty, kNever);
  });
  Micros earliest_us = kNever;
  for (const auto& [sink, blind] : blindness) earliest_us = std::min(earliest_us, informed_until(blind.first->boot));
  tables.for_each_ended(earliest_us,
                        [&](const ledger::EndedDuty& ended) { count(ended.chain, ended.duty, ended.until_us); });
}

Micros SinkBook::informed_until(std::uint64_t boot) const {
  const auto found = records_.find(boot);
  return found == records_.end() ? -kNever : found->second.counted_us - kMostLag;
}

bool SinkBook::is_counted(std::string_view chain) const { return agent::carries_frames(chain, traffic_); }

}  // namespace hollowmere::controller
