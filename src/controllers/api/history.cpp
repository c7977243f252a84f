// GET /v1/history.

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <array>
#include <variant>

#include "api/activity.h"
#include "api/routes.h"
#include "format/write.h"

namespace hollowmere::api {
namespace {

using ledger::History;
using ledger::HistoryEntry;

constexpr std::size_t kDefaultLimit = 1'000;

struct Wanted {
  Micros since_us = 0;
  Micros until_us = kNever;
  std::optional<std::string> chain;
  std::size_t limit = kDefaultLimit;

  [[nodiscard]] bool covers(Micros wall_us) const { return wall_us >= since_us && wall_us < until_us; }
};

// Entries are decoded only as they are written, so a long answer takes little memory.
struct Found {
  std::uint64_t number = 0;
  History::Topic topic = History::outages;
  std::size_t position = 0;  // in its topic, or among the story's outages
};

struct Story {
  ledger::View view;
  std::vector<Found> found;
  std::vector<Outage> outages;
};

// The changes of several chains that name this one, as far as the ledger remembers them. The chain's own entries in the
// history tell of older ones.
absl::flat_hash_set<ChangeId> changes_of(const ledger::Tables& tables, const std::string& chain) {
  absl::flat_hash_set<ChangeId> ids;
  tables.for_each_change([&](const ledger::ChangePtr& change) {
    if (change->chains.size() > 1 && std::ranges::count(change->chains, chain) > 0) ids.insert(change->id);
  });
  return ids;
}

void find_entries(Story& story, const Wanted& wanted) {
  absl::flat_hash_set<ChangeId> changes;
  if (wanted.chain) changes = changes_of(*story.view, *wanted.chain);
  const auto is_about_chain = [&](const HistoryEntry& entry) {
    if (entry.subject() != wanted.chain) return entry.kind == HistoryEntry::change && changes.contains(entry.change_id);
    changes.insert(entry.change_id);
    return true;
  };
  for (const History::Topic topic : {History::requests, History::refusals, History::verdicts, History::upkeep}) {
    if (wanted.chain && topic == History::upkeep) continue;
    const auto& entries = story.view->history.topics[topic];
    for (std::size_t position = entries.begin_position(); position < entries.end_position(); ++position) {
      const History::Label& label = entries.label(position);
      if (wanted.covers(label.wall_us) && (!wanted.chain || is_about_chain(entries.item(position))))
        story.found.push_back({label.number, topic, position});
    }
  }
}

void find_outages(Story& story, const Wanted& wanted, const Outages& outages) {
  for (const Outage& outage : outages.all()) {
    if (outage.number > story.view->history.count) break;
    if (!wanted.covers(outage.stamp.wall_us) || (wanted.chain && outage.spec->id != wanted.chain)) continue;
    story.found.push_back({outage.number, History::outages, story.outages.size()});
    story.outages.push_back(outage);
  }
}

std::string_view kind_of(const HistoryEntry& entry) {
  switch (entry.kind) {
    case HistoryEntry::added:
      return "added";
    case HistoryEntry::changed:
      return "changed";
    case HistoryEntry::retired:
      return "retired";
    case HistoryEntry::timed:
      return "timed";
    case HistoryEntry::cancelled:
      return "cancelled";
    case HistoryEntry::readmitted:
      return "readmitted";
    case HistoryEntry::refused:
      return "refused";
    case HistoryEntry::verdict:
      return "verdict";
    case HistoryEntry::mode_set:
      return "maintenance";
    case HistoryEntry::plant_changed:
      return "plant_changed";
    case HistoryEntry::token_created:
      return "token_created";
    case HistoryEntry::token_revoked:
      return "token_revoked";
    case HistoryEntry::certificate_revoked:
      return "certificate_revoked";
    case HistoryEntry::interrupted:
      return "interrupted";
    case HistoryEntry::resumed:
      return "resumed";
    case HistoryEntry::change:
      return "change";
    default:
      return "outage";
  }
}

// The history knows when it began only in plant time.
void add_interruption(Object& out, const HistoryEntry& entry) {
  const Micros lasted_us = std::max<Micros>(0, entry.plant_us - entry.since_us);
  out.add("role", name_of(*entry.role))
      .add("ailment", entry.ailment == Ailment::none ? "gone" : name_of(entry.ailment));
  if (!entry.program.empty()) out.add("program", entry.program);
  format::write_time(out.key("since"), entry.stamp.wall_us - lasted_us);
  if (entry.kind == HistoryEntry::resumed) out.add("lasted_us", lasted_us);
}

void write_entry(std::string& text, const HistoryEntry& entry, const Plant& plant) {
  format::write_stamp(text, entry.stamp);
  Object out = Object::reopen(text);
  out.add("kind", kind_of(entry)).add("revision", entry.revision);
  const bool is_change = entry.kind == HistoryEntry::change;
  if (is_change) out.add("change_id", entry.change_id).add("change_state", name_of(entry.change_state));
  if (!entry.subject().empty())
    out.add(entry.kind <= HistoryEntry::refused || entry.role || is_change ? "chain" : "name", entry.subject());
  if (entry.spec) format::write_spec(out.key("spec"), **entry.spec, plant);
  if (entry.previous) format::write_spec(out.key("previous"), **entry.previous, plant);
  if (entry.due_us != 0) format::write_time(out.key("due"), entry.due_us);
  if (entry.why) write_error(out.key("error"), **entry.why, &plant);
  if (!entry.parts.empty()) format::write_parts(out.key("parts"), entry.parts, plant);
  if (entry.role) add_interruption(out, entry);
  if (entry.kind == HistoryEntry::verdict) out.add("condition", name_of(entry.condition));
  if (entry.kind == HistoryEntry::mode_set) out.add("mode", name_of(entry.mode));
  if (entry.kind == HistoryEntry::mode_set && entry.mode == Mode::draining_unprotected)
    out.add("give_up_protection", true);
}

void write_outage(std::string& text, const Outage& outage, const Plant& plant) {
  format::write_stamp(text, outage.stamp);
  Object out = Object::reopen(text);
  out.add("kind", outage.displaced ? "displaced" : (outage.is_failure() ? "switched" : "moved"))
      .add("revision", outage.revision)
      .add("chain", outage.spec->id)
      .add("state", name_of(outage.outcome));
  if (outage.spec->other_sinks.empty()) out.add("sink", plant.nodes()[outage.spec->sink].id);
  if (outage.cause) {
    format::write_parts(out.key("parts"), {*outage.cause}, plant);
    out.add("condition", name_of(outage.condition)).add("mode", name_of(outage.mode));
    // The ledger files a way's own condition under one of its links, which may be sound.
    if (is_link_part(*outage.cause) && outage.condition >= Condition::degraded && plant.has_part(*outage.cause) &&
        plant.is_paced(link_resource(index_of_part(*outage.cause), false)))
      out.add("way", true);
    if (!outage.program.empty()) out.add("program", outage.program);
  }
  if (outage.purpose != Purpose::none) out.add("purpose", name_of(outage.purpose));
  add_course(out, outage, plant);
  if (outage.why) write_error(out.key("error"), *outage.why, &plant);
}

}  // namespace

void get_history(Call& call) {
  Wanted wanted{.since_us = call.target.time("since").value_or(0),
                .until_us = call.target.time("until").value_or(kNever),
                .limit = call.target.number("limit").value_or(kDefaultLimit)};
  if (const auto chain = call.target.text("chain")) wanted.chain = *chain;
  call.with_ledger([wanted](Call& call, const ledger::View& view) {
    const auto story = std::make_shared<Story>(Story{view});
    find_entries(*story, wanted);
    call.context.activity.with_outages(*view, [&](const Outages& outages) { find_outages(*story, wanted, outages); });
    std::ranges::sort(story->found, {}, &Found::number);
    const std::size_t omitted = story->found.size() - std::min(story->found.size(), wanted.limit);
    const Micros forgotten_us = std::ranges::max(view->history.forgotten_us);
    http::Response start{.body = json([&](Object& out) {
                           out.add("revision", view->revision).add("omitted", omitted);
                           if (forgotten_us != 0 && forgotten_us >= wanted.since_us)
                             format::write_time(out.key("complete_after"), forgotten_us);
                         })};
    call.answer_list(std::move(start), "entries", story->found.size() - omitted,
                     [story, omitted](std::string& out, std::size_t index) {
                       const auto& [number, topic, position] = story->found[omitted + index];
                       const ledger::Tables& tables = *story->view;
                       if (topic == History::outages) return write_outage(out, story->outages[position], *tables.plant);
                       write_entry(out, tables.history.topics[topic].item(position), *tables.plant);
                     });
  });
}

}  // namespace hollowmere::api
