#include "api/outages.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <ranges>

#include "model/timers.h"

namespace hollowmere::api {
namespace {

using ledger::HistoryEntry;

constexpr Micros kCountedWithin = 500 * kMillisecond;  // of a cycle's deadline

void note_cause(Outage& outage, const HistoryEntry& entry) {
  if (entry.parts.empty()) return;
  outage.cause = entry.parts.front();
  outage.program = entry.program;
  outage.condition = entry.condition;
  outage.mode = entry.mode;
}

void note_end(Outage& outage, HistoryEntry& entry) {
  outage.to_us = entry.plant_us;
  if (entry.kind == HistoryEntry::overtaken) {
    outage.outcome = entry.spec ? State::admitted : State::retired;
  } else if (entry.kind == HistoryEntry::revoked) {
    outage.outcome = State::revoked;
    outage.why = entry.why.value_or(nullptr);
  } else {
    outage.outcome = State::running;
    outage.went_to = std::move(entry.went_to);
    if (outage.displaced && entry.until_us >= outage.silent_us) outage.gap_us = entry.until_us - outage.silent_us;
  }
}

}  // namespace

void Outages::catch_up(const ledger::Tables& tables) {
  if (tables.epoch < epoch_) return;
  if (tables.epoch > epoch_) *this = {};
  epoch_ = tables.epoch;
  const auto& entries = tables.history.topics[ledger::History::outages];
  const auto& verdicts = tables.history.topics[ledger::History::verdicts];
  if (entries.size() == 0) return;
  const std::uint64_t oldest = entries.label(entries.begin_position()).number;
  for (; !outages_.empty() && outages_.front().number < oldest; outages_.pop_front()) {
    const auto last = last_of_.find(outages_.front().spec->id);
    if (last->second == &outages_.front()) last_of_.erase(last);
  }
  // Positions differ from snapshot to snapshot; numbers do not.
  const auto first_new = [&](const auto& topic) {
    return *std::ranges::partition_point(std::views::iota(topic.begin_position(), topic.end_position()),
                                         [&](std::size_t position) { return topic.label(position).number <= taken_; });
  };
  std::size_t verdict = first_new(verdicts);
  const auto take_verdicts_before = [&](std::uint64_t number) {
    for (; verdict < verdicts.end_position() && verdicts.label(verdict).number < number; ++verdict)
      blame_nodes(verdicts.item(verdict), *tables.plant);
  };
  for (std::size_t position = first_new(entries); position < entries.end_position(); ++position) {
    take_verdicts_before(entries.label(position).number);
    take(entries.label(position).number, entries.item(position));
  }
  take_verdicts_before(UINT64_MAX);
  taken_ = std::max(taken_, tables.history.count);
}

// A node's death is first seen as the silence of one of its links.
void Outages::blame_nodes(const HistoryEntry& verdict, const Plant& plant) {
  if (verdict.condition != Condition::failed) return;
  const absl::flat_hash_set<PartIndex> failed(verdict.parts.begin(), verdict.parts.end());
  for (Outage& outage : std::views::reverse(outages_)) {
    if (outage.from_us < verdict.plant_us - micros(timers::kPromise)) return;
    if (!outage.cause || !is_link_part(*outage.cause) || !is_silent(outage.condition)) continue;
    const Link& link = plant.links()[index_of_part(*outage.cause)];
    for (const PartIndex end : {node_part(link.a), node_part(link.b)}) {
      if (failed.contains(end)) outage.cause = end;
    }
  }
}

void Outages::take(std::uint64_t number, HistoryEntry entry) {
  if (entry.kind == HistoryEntry::measured) {
    const auto outage = std::ranges::lower_bound(outages_, entry.revision, {}, &Outage::revision);
    if (outage == outages_.end() || outage->revision != entry.revision || outage->measured) return;
    outage->gap_us = entry.gap_us;
    outage->measured = true;
    return;
  }
  const auto found = last_of_.find(entry.subject());
  Outage* outage = found == last_of_.end() ? nullptr : found->second;
  const bool begins = entry.kind == HistoryEntry::displaced || entry.kind == HistoryEntry::moved;
  if (begins || outage == nullptr || outage->outcome != State::displaced) {
    if (!entry.spec || entry.kind == HistoryEntry::overtaken) return;
    outage = &begin(number, entry, outage);
  }
  // A false alarm may have hidden the real failure.
  if (!outage->cause || (is_silent(entry.condition) && is_link_part(*outage->cause))) note_cause(*outage, entry);
  if (entry.kind != HistoryEntry::displaced) note_end(*outage, entry);
}

Outage& Outages::begin(std::uint64_t number, const HistoryEntry& entry, Outage* last) {
  Outage& outage = outages_.emplace_back(Outage{
      .number = number,
      .stamp = entry.stamp,
      .revision = entry.revision,
      .spec = *entry.spec,
      .displaced = entry.kind == HistoryEntry::displaced || entry.kind == HistoryEntry::revoked,
      .was_on = entry.was_on,
      .silent_us = is_silent(entry.condition) ? entry.since_us : entry.plant_us,
      .from_us = entry.plant_us,
  });
  if (last != nullptr && last->is_failure()) outage.previous_us = last->to_us;
  if (last != nullptr && (outage.displaced || is_silent(entry.condition))) last->next_us = outage.silent_us;
  last_of_[outage.spec->id] = &outage;
  return outage;
}

ledger::NoteGaps Outages::measure(const RecentMisses& misses, Micros offset_us, Micros until_us,
                                  absl::FunctionRef<bool(const std::string&)> is_counted) const {
  ledger::NoteGaps note;
  for (const Outage& outage : outages_) {
    if (outage.measured || !outage.is_failure() || outage.outcome != State::running || outage.to_us > until_us)
      continue;
    const Spec& spec = *outage.spec;
    const auto missed = misses.missed_around(spec.id, outage.silent_us + offset_us,
                                             outage.to_us + spec.deadline_us + kCountedWithin + offset_us);
    // Misses that may be another outage's say nothing of this one.
    if (!missed || missed->from_us < outage.previous_us + offset_us || missed->to_us > outage.next_us + offset_us)
      continue;
    // A new grant cannot have started in no time, so the sink has yet to report.
    if (missed->cycles == 0 && (outage.gap_us || !is_counted(spec.id))) continue;
    note.gaps.push_back({spec.id, outage.revision, static_cast<Micros>(missed->cycles) * Cycles(spec).length_us()});
  }
  return note;
}

bool can_name(const Plant& plant, PartIndex part) {
  return index_of_part(part) < (is_link_part(part) ? plant.links().size() : plant.nodes().size());
}

void add_course(Object& out, const Outage& outage, const Plant& plant) {
  const auto known = std::views::filter([&](NodeIndex node) { return can_name(plant, node_part(node)); });
  for (const auto& [name, nodes] : {std::pair("was_on", &outage.was_on), std::pair("went_to", &outage.went_to)}) {
    std::string& text = out.key(name);
    format::write_list(text, *nodes | known,
                       [&](NodeIndex node) { format::write_string(text, plant.nodes()[node].id); });
  }
  out.add("gap_us", outage.gap_us).add("measured", outage.measured);
}

}  // namespace hollowmere::api
