#include "api/outages.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <ranges>

#include "api/cursor.h"
#include "model/graph.h"
#include "model/timers.h"

namespace hollowmere::api {
namespace {

using ledger::HistoryEntry;

constexpr Micros kCountedWithin = 500 * kMillisecond;  // of a cycle's deadline

bool is_end_of(PartIndex node, PartIndex link, const Plant& plant) {
  if (is_link_part(node) || !is_link_part(link) || !can_name(plant, link)) return false;
  const Link& ends = plant.links()[index_of_part(link)];
  return node == node_part(ends.a) || node == node_part(ends.b);
}

// An edge node fails when all its links do, even if nothing is wrong with it. This gives the switch to blame for that,
// if all that the node's cables lead to have failed.
std::optional<PartIndex> switch_that_cut_off(PartIndex part, const absl::flat_hash_set<PartIndex>& failed,
                                             const Plant& plant) {
  if (is_link_part(part) || plant.nodes()[index_of_part(part)].kind == NodeKind::network_switch) return std::nullopt;
  std::optional<PartIndex> culprit;
  for (const Plant::Port& port : plant.ports(index_of_part(part))) {
    if (!failed.contains(node_part(port.to))) return std::nullopt;
    if (plant.nodes()[port.to].kind == NodeKind::network_switch) culprit = node_part(port.to);
  }
  return culprit;
}

// The first to be missed need not be what failed. A dead node's links are reported one by one, and a switch behind a
// cut link is suspect until it is heard. So the later word counts, but for that of a false alarm's end.
bool is_better_cause(const Outage& outage, const HistoryEntry& entry, const Plant& plant) {
  if (!outage.cause || entry.parts.empty()) return !outage.cause;
  if (is_link_part(*outage.cause)) return is_silent(entry.condition);
  return outage.program.empty() && outage.condition != Condition::failed &&
         is_end_of(*outage.cause, entry.parts.front(), plant);
}

// A chain with several paths may change twice for one failure: from a link's second copy to its node's fallback.
bool is_same_failure(const Outage& last, const HistoryEntry& entry, const Plant& plant) {
  return entry.kind == HistoryEntry::moved && is_silent(entry.condition) && !last.displaced && last.is_failure() &&
         !last.measured && last.cause && entry.plant_us - last.from_us < micros(timers::kPromise) &&
         (last.cause == entry.parts.front() || is_end_of(entry.parts.front(), *last.cause, plant));
}

bool leaves_fallback(const Outage& last, const HistoryEntry& entry) {
  return entry.kind == HistoryEntry::moved && entry.parts.empty() && entry.purpose == Purpose::none &&
         last.on_fallback && !last.via && entry.was_on == last.went_to;
}

// It stays on the fallback until the programs of its new grant have loaded.
bool is_part_of_repair(const Outage& last, const HistoryEntry& entry) {
  return entry.plant_us - last.to_us < micros(timers::kPromise) + startup_of(*last.spec);
}

void note_cause(Outage& outage, const HistoryEntry& entry) {
  if (entry.parts.empty()) return;
  outage.cause = entry.parts.front();
  outage.program = entry.program;
  if (is_silent(outage.condition) && !is_silent(entry.condition)) return;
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
    outage.without = std::move(entry.without);
    outage.on_fallback = entry.on_fallback;
    if (outage.displaced && entry.until_us >= outage.silent_us) outage.gap_us = entry.until_us - outage.silent_us;
  }
}

struct Worst {
  NodeIndex sink = 0;
  std::uint64_t cycles = 0;
};

// Nothing unless every sink's misses are known.
std::optional<Worst> worst_of(const Outage& outage, const RecentMisses& misses, Micros offset_us) {
  const Spec& spec = *outage.spec;
  Worst worst{spec.sink};
  for (const Sink& sink : sinks_of(spec)) {
    const Micros deadline_us = std::max(spec.deadline_us, sink.deadline_us);
    const auto missed = misses.missed_around(spec, sink.node, outage.silent_us + offset_us,
                                             outage.to_us + deadline_us + kCountedWithin + offset_us);
    // Misses that may be another outage's say nothing of this one.
    if (!missed || missed->from_us < outage.previous_us + offset_us || missed->to_us > outage.next_us + offset_us)
      return std::nullopt;
    if (missed->cycles > worst.cycles) worst = {sink.node, missed->cycles};
  }
  return worst;
}

}  // namespace

void Outages::catch_up(const ledger::Tables& tables) {
  if (tables.epoch < epoch_) return;
  if (tables.epoch > epoch_) *this = {};
  epoch_ = tables.epoch;
  if (tables.history.count > taken_) take_entries(tables);
  if (tables.history.count == taken_) end_by_edits(tables);
}

// No entry tells whether an edit has given a graph its ends back, so its status must.
void Outages::end_by_edits(const ledger::Tables& tables) {
  if (std::ranges::none_of(still_out_, [](const auto& one) { return one.second->is_edited; })) return;
  tables.chains.for_each([&](const ChainPtr& chain) {
    const auto found = chain && chain->without.empty() ? still_out_.find(chain->id()) : still_out_.end();
    if (found == still_out_.end() || !found->second->is_edited) return;
    found->second->back_us = chain->changed_us;
    still_out_.erase(found);
  });
}

void Outages::take_entries(const ledger::Tables& tables) {
  const std::uint64_t oldest = Cursor(tables.history, ledger::History::outages, 0).number();
  for (; !outages_.empty() && outages_.front().number < oldest; outages_.pop_front()) {
    for (auto* index : {&last_of_, &still_out_}) {
      const auto last = index->find(outages_.front().spec->id);
      if (last != index->end() && last->second == &outages_.front()) index->erase(last);
    }
  }
  Cursor entries(tables.history, ledger::History::outages, taken_);
  Cursor verdicts(tables.history, ledger::History::verdicts, taken_);
  Cursor requests(tables.history, ledger::History::requests, taken_);
  for (std::uint64_t next = 0;
       (next = std::min({entries.number(), verdicts.number(), requests.number()})) != Cursor::kEnd;) {
    if (next == entries.number()) {
      take(next, entries.take(), *tables.plant);
    } else if (next == verdicts.number()) {
      take_verdict(verdicts.take(), *tables.plant);
    } else {
      still_out_.empty() ? requests.skip() : take_request(requests.take());
    }
  }
  taken_ = tables.history.count;
}

// What has failed for good was the cause: a node rather than its links, and a link rather than an end that lives.
void Outages::take_verdict(const HistoryEntry& verdict, const Plant& plant) {
  if (verdict.condition != Condition::failed) return;
  const absl::flat_hash_set<PartIndex> failed(verdict.parts.begin(), verdict.parts.end());
  for (Outage& outage : std::views::reverse(outages_)) {
    if (outage.from_us < verdict.plant_us - micros(timers::kPromise)) return;
    if (!outage.cause || !is_silent(outage.condition) || !outage.program.empty()) continue;
    const std::uint32_t index = index_of_part(*outage.cause);
    if (is_link_part(*outage.cause)) {
      for (const PartIndex end : {node_part(plant.links()[index].a), node_part(plant.links()[index].b)}) {
        if (failed.contains(end)) outage.cause = end;
      }
    } else if (outage.condition != Condition::failed && !failed.contains(*outage.cause)) {
      for (const Plant::Port& port : plant.ports(index)) {
        if (failed.contains(link_part(port.link))) outage.cause = link_part(port.link);
      }
    }
    // A node that had failed well before its switch did so by itself.
    const bool failed_earlier = outage.condition == Condition::failed &&
                                verdict.plant_us - outage.from_us > micros(timers::kFailAfter + timers::kOverdueAfter);
    if (!failed_earlier) outage.cause = switch_that_cut_off(*outage.cause, failed, plant).value_or(*outage.cause);
    if (failed.contains(*outage.cause)) outage.condition = Condition::failed;
  }
}

void Outages::take_request(const HistoryEntry& request) {
  if (request.kind == HistoryEntry::timed || request.kind == HistoryEntry::cancelled ||
      request.kind == HistoryEntry::change)
    return;
  const auto found = still_out_.find(request.subject());
  if (found == still_out_.end()) return;
  Outage& outage = *found->second;
  outage.is_edited = request.kind == HistoryEntry::changed && !outage.without.empty();
  if (outage.is_edited) return;
  outage.back_us = request.plant_us;
  still_out_.erase(found);
}

// A graph's outage lasts until it has its ends back. True if the entry says no more than how that goes on.
bool Outages::take_regrowth(HistoryEntry& entry) {
  const auto found = still_out_.find(entry.subject());
  if (found == still_out_.end() || found->second->without.empty()) return false;
  Outage& outage = *found->second;
  const bool is_another = entry.purpose != Purpose::none ||
                          (!entry.parts.empty() && (!is_silent(entry.condition) || entry.since_us > outage.to_us));
  if (entry.kind != HistoryEntry::moved || (is_another && !entry.without.empty())) {
    // The next outage tells of what it still lacks.
    outage.back_us = entry.plant_us;
    still_out_.erase(found);
    return false;
  }
  const auto is_lacking = [&](const Sink& sink) { return std::ranges::count(outage.without, sink.node) > 0; };
  if (std::ranges::any_of(sinks_of(*outage.spec), is_lacking)) outage.gap_us = entry.plant_us - outage.silent_us;
  for (const NodeIndex end : outage.without) {
    if (std::ranges::count(entry.without, end) > 0) continue;
    outage.was_without.push_back(end);
    outage.regrown_us = entry.plant_us;
  }
  note_end(outage, entry);
  if (outage.without.empty()) still_out_.erase(found);
  return true;
}

void Outages::take(std::uint64_t number, HistoryEntry entry, const Plant& plant) {
  if (entry.kind == HistoryEntry::measured) {
    const auto outage = std::ranges::lower_bound(outages_, entry.revision, {}, &Outage::revision);
    if (outage == outages_.end() || outage->revision != entry.revision || outage->measured) return;
    outage->gap_us = entry.gap_us;
    outage->measured = true;
    if (!entry.parts.empty()) outage->worst_sink = index_of_part(entry.parts.front());
    return;
  }
  if (take_regrowth(entry)) return;
  const auto found = last_of_.find(entry.subject());
  Outage* outage = found == last_of_.end() ? nullptr : found->second;
  if (outage != nullptr && leaves_fallback(*outage, entry)) {
    // A later move is also told by itself, with its own time. One for another spec is no end of this outage.
    const bool is_prompt = is_part_of_repair(*outage, entry);
    if (is_prompt || (entry.spec && **entry.spec == *outage->spec))
      outage->via = std::exchange(outage->went_to, entry.went_to);
    if (is_prompt) return;
  }
  const bool begins = entry.kind == HistoryEntry::displaced || entry.kind == HistoryEntry::moved;
  if (outage == nullptr ||
      ((begins || outage->outcome != State::displaced) && !is_same_failure(*outage, entry, plant))) {
    if (!entry.spec || entry.kind == HistoryEntry::overtaken) return;
    outage = &begin(number, entry, outage);
  }
  if (is_better_cause(*outage, entry, plant)) note_cause(*outage, entry);
  if (entry.kind != HistoryEntry::displaced) note_end(*outage, entry);
  if (entry.kind == HistoryEntry::revoked || !outage->without.empty()) still_out_[outage->spec->id] = outage;
}

Outage& Outages::begin(std::uint64_t number, const HistoryEntry& entry, Outage* last) {
  Outage& outage = outages_.emplace_back(Outage{
      .number = number,
      .stamp = entry.stamp,
      .revision = entry.revision,
      .spec = *entry.spec,
      .displaced = entry.kind == HistoryEntry::displaced || entry.kind == HistoryEntry::revoked,
      .purpose = entry.purpose,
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
    if (outage.measured || !outage.is_failure() || outage.outcome != State::running || outage.to_us > until_us ||
        !outage.without.empty())
      continue;
    const Spec& spec = *outage.spec;
    const std::optional<Worst> missed = worst_of(outage, misses, offset_us);
    if (!missed) continue;
    // A new grant cannot have started in no time, so the sink has yet to report.
    if (missed->cycles == 0 && (outage.gap_us || !is_counted(spec.id))) continue;
    note.gaps.push_back({spec.id, outage.revision, static_cast<Micros>(missed->cycles) * Cycles(spec).length_us()});
    if (!spec.other_sinks.empty()) note.gaps.back().sink = {node_part(missed->sink)};
  }
  return note;
}

bool can_name(const Plant& plant, PartIndex part) {
  return index_of_part(part) < (is_link_part(part) ? plant.links().size() : plant.nodes().size());
}

void add_course(Object& out, const Outage& outage, const Plant& plant) {
  const auto add_nodes = [&](std::string_view name, const std::vector<NodeIndex>& of_stages) {
    std::vector<NodeIndex> nodes;
    for (const NodeIndex node : of_stages) {
      if (can_name(plant, node_part(node)) && std::ranges::count(nodes, node) == 0) nodes.push_back(node);
    }
    std::string& text = out.key(name);
    format::write_list(text, nodes, [&](NodeIndex node) { format::write_string(text, plant.nodes()[node].id); });
  };
  add_nodes("was_on", outage.was_on);
  add_nodes("went_to", outage.went_to);
  if (!outage.without.empty()) add_nodes("without", outage.without);
  if (!outage.was_without.empty()) {
    add_nodes("was_without", outage.was_without);
    out.add("was_without_us", outage.regrown_us - outage.silent_us);
  }
  if (outage.on_fallback) {
    out.add("carried_by", "fallback");
  } else if (outage.is_failure() && !outage.displaced && outage.spec->standby) {
    out.add("carried_by", "standby");
  }
  if (outage.via) add_nodes("via", *outage.via);
  out.add("gap_us", outage.gap_us).add("measured", outage.measured);
  if (outage.spec->other_sinks.empty()) return;
  if (const NodeIndex sink = outage.worst_sink.value_or(outage.spec->sink); can_name(plant, node_part(sink)))
    out.add("sink", plant.nodes()[sink].id);
  out.add("sinks", outage.spec->other_sinks.size() + 1);
}

}  // namespace hollowmere::api
