// How the outcome of a changeover is shown.

#include <absl/container/flat_hash_map.h>
#include <array>

#include "cli/changeover.h"
#include "cli/gap.h"
#include "cli/statuses.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/wording.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::text_of;
using Effect = Changeover::Effect;

constexpr std::size_t kMostRows = 200;
constexpr std::size_t kMostRefusals = 20;

struct Words {
  const char* done;
  const char* planned;
};
constexpr std::array<Words, 11> kWords{{{"added", "add"},
                                        {"moved", "move"},
                                        {"retired", "retire"},
                                        {"cancelled", "cancel"},
                                        {"unchanged", "unchanged"},
                                        {"absent", "absent"},
                                        {"refused", "refused"},
                                        {"kept", "kept"},
                                        {"timed", "timed"},
                                        {"undone", "undone"},
                                        {"undecided", "undecided"}}};

const char* word_for(Effect effect, bool dry_run) {
  const Words& words = kWords.at(static_cast<std::size_t>(effect));
  return dry_run ? words.planned : words.done;
}

bool has_objects(const json::value& list) {
  return list.is_array() && !list.as_array().empty() && list.at(0).is_object();
}

// Stages go by their programs, and sources and sinks by their nodes.
std::string shown(const json::value& value) {
  if (value.is_null()) return "default";
  if (value.is_string()) return value.as_string().c_str();
  if (value.is_object()) {
    const std::string name = text_of(value, "program") + text_of(value, "node");
    return name.empty() ? text_of(value, "wcet_us") + " us" : name;
  }
  if (!value.is_array()) return json_text(value);
  json::array items;
  for (const json::value& item : value.as_array()) items.emplace_back(shown(item));
  return '[' + some_of(items) + ']';
}

// Params are any JSON, and have no defaults.
std::string shown_param(const json::value& value) {
  constexpr std::size_t kLongest = 60;
  const std::string text = json_text(value);
  return value.is_null() ? "none" : text.size() <= kLongest ? text : fmt::format("({} bytes)", text.size());
}

// Names each value that differs by its path, which the only stage needs none of.
void add_differences(std::vector<std::string>& out, const std::string& path, const json::value& before,
                     const json::value& after) {
  if (before == after) return;
  if ((before.is_object() || before.is_null()) && (after.is_object() || after.is_null())) {
    json::object fields = after.is_object() ? after.as_object() : json::object();
    if (before.is_object()) fields.insert(before.as_object().begin(), before.as_object().end());
    for (const auto& field : fields) {
      const std::string name = field.key();
      add_differences(out, path.empty() ? name : fmt::format("{}.{}", path, name), field_of(before, name),
                      field_of(after, name));
    }
  } else if (has_objects(before) && has_objects(after) && before.as_array().size() == after.as_array().size()) {
    for (std::size_t index = 0; index < after.as_array().size(); ++index) {
      const bool is_only_stage = path == "stages" && after.as_array().size() == 1;
      add_differences(out, is_only_stage ? "" : fmt::format("{}[{}]", path, index), before.at(index), after.at(index));
    }
  } else {
    const auto show = path.starts_with("params") ? shown_param : shown;
    out.push_back(fmt::format("{} {} -> {}", path, show(before), show(after)));
  }
}

}  // namespace

std::string differences(const json::value& before, const json::value& after) {
  std::vector<std::string> changed;
  add_differences(changed, "", before, after);
  return some_of(json::array(changed.begin(), changed.end()));
}

Micros Changeover::gap_of(const Item& item) const { return is_refused(item) || item.undone ? 0 : item.gap_us; }

std::int64_t Changeover::late_results_of(const Item& item) const {
  if (effect_of(item) != Effect::moved || item.interrupts || text_of(item.before, "state") != "running") return 0;
  const json::value& spec = spec_in(item.result);
  const bool is_attached =
      field_of(spec, "attached") == true && field_of(field_of(item.before, "spec"), "attached") == true;
  return is_attached ? most_late_results(item.before, spec, *plant_) : 0;
}

std::string Changeover::summary() const {
  std::vector<std::string> counts;
  for (std::size_t i = 0; i < kWords.size(); ++i) {
    const auto effect = static_cast<Effect>(i);
    const bool is_ahead = dry_run_ || (is_timed() && effect != Effect::cancelled);
    const char* to = is_ahead && effect <= Effect::cancelled ? "to " : "";
    if (count(effect) > 0) counts.push_back(fmt::format("{} {}{}", count(effect), to, word_for(effect, is_ahead)));
  }
  return counts.empty() ? "no changes" : fmt::format("{}", fmt::join(counts, ", "));
}

void Changeover::print_table() const {
  Table table({"CHAIN", "CHANGE", dry_run_ ? "NOW" : "STATE", "EDGE NODES", "DETAIL"});
  std::size_t rows = 0;
  for (const Item& item : items_) {
    const Effect effect = effect_of(item);
    const bool stays = effect == Effect::refused || effect == Effect::kept || effect == Effect::undecided;
    const json::value& shown = dry_run_ || stays ? item.before : item.result;
    const std::string state = item.overtaken.empty() ? text_of(shown, "state") : item.overtaken;
    const bool of_note = effect == Effect::refused || (!dry_run_ && item.change.spec && state == "revoked");
    if ((items_.size() > kMostRows && !of_note) || ++rows > kMostRows) continue;
    const std::string detail = !item.overtaken.empty() ? "somebody has changed it again since"
                               : effect == Effect::moved
                                   ? differences(field_of(status_before(item), "spec"), spec_in(item.result))
                               : item.is_later ? "at " + local_time_text(item.change.next->at)
                                               : text_of(item.result, "advice");
    table.add({item.change.id, word_for(effect, dry_run_ || (is_timed() && effect != Effect::cancelled)),
               state.empty() ? "-" : state,
               edge_nodes_of(stays ? item.before : item.result, is_timed() && !dry_run_ && effect <= Effect::moved),
               of_note ? text_of(item.result, "reason") : detail});
  }
  if (rows > 0) table.print();
  if (items_.size() > kMostRows) say("{} more are listed by -o json.", items_.size() - std::min(rows, kMostRows));
}

void Changeover::print_refusals() const {
  std::vector<std::vector<const Item*>> groups;
  absl::flat_hash_map<std::pair<std::string, bool>, std::size_t> by_reason;
  for (const Item& item : items_) {
    if (effect_of(item) != Effect::refused) continue;
    const auto [found, is_new] =
        by_reason.try_emplace({text_of(item.result, "message"), item.was_live && item.change.spec}, groups.size());
    (is_new ? groups.emplace_back() : groups[found->second]).push_back(&item);
  }
  for (const std::vector<const Item*>& group : std::span(groups).first(std::min(groups.size(), kMostRefusals))) {
    json::array ids;
    for (const Item* item : group) ids.emplace_back(item->change.id);
    print_line("");
    print_refusal(some_of(ids), group.front()->result);
    if (group.front()->was_live && group.front()->change.spec && !is_superseded(group.front()->result))
      say("  {} {} as it was", ids.size() > 1 ? "each" : "it", dry_run_ ? "would stay" : "stays");
  }
}

void Changeover::print_gaps() const {
  json::array ids;
  Micros longest = 0;
  for (const Item& item : items_) {
    const Micros gap = gap_of(item);
    if (gap > 0) ids.emplace_back(item.change.id);
    longest = std::max(longest, gap);
  }
  if (ids.empty()) return;
  remark(fmt::format("Warning: this {} a gap of {}about {} in the results of {}: {}.",
                     dry_run_ ? "would cost" : "costs", ids.size() > 1 ? "up to " : "",
                     duration_text(static_cast<double>(longest)), counted(ids.size(), "chain"), some_of(ids)));
}

void Changeover::print_late_results() const {
  json::array ids;
  std::int64_t most = 0;
  for (const Item& item : items_) {
    const std::int64_t late = late_results_of(item);
    if (late > 0) ids.emplace_back(item.change.id);
    most = std::max(most, late);
  }
  if (ids.empty()) return;
  remark(
      fmt::format("Warning: results stay in order, so up to {} can miss the shorter deadline behind the old spec's "
                  "last one, in {}: {}.",
                  most, counted(ids.size(), "chain"), some_of(ids)));
}

// What an operator can do about the changes that this command has stopped waiting for.
void Changeover::print_open_changes() const {
  std::set<ChangeId> told;
  for (const Item& item : items_) {
    const json::value& change = open_change_of(item);
    const bool is_of_note = has_failed_for_good(item) ||
                            ((patience_.waits || !item.change.spec) && !change.is_null() && is_unfinished(item));
    if (!is_of_note || told.size() == kMostRefusals || !told.insert(item.made).second) continue;
    const std::string note = note_on_change(change);
    remark(fmt::format("Change {} is still open ({}){}{}.", item.made, text_of(change, "state"),
                       note.empty() ? "" : ": ", note));
    if (text_of(change, "state") != "trial") continue;
    remark("  The new specs have the frames. " + ways_to_end(change));
  }
}

void Changeover::print(bool as_json) const {
  const json::array moved(moved_.begin(), moved_.end());
  if (as_json) {
    json::array results;
    for (const Item& item : items_) {
      const json::value& status = item.kept ? item.before : item.result;
      json::object& result = results.emplace_back(status.is_null() ? json::object() : status).as_object();
      result["id"] = item.change.id;
      if (!item.overtaken.empty()) result["state"] = item.overtaken;
      result["change"] = word_for(effect_of(item), false);
      if (const Micros gap = gap_of(item); gap > 0) result["expected_gap_us"] = gap;
      if (const std::int64_t late = late_results_of(item); late > 0) result["most_late_results"] = late;
    }
    return print_json({{"revision", revision_},
                       {"dry_run", dry_run_},
                       {"atomic", atomic_},
                       {"change_id", atomic_ && !whole_.empty() ? json::value(whole_.front()->made) : nullptr},
                       {"at", is_timed() ? json::value(at_) : nullptr},
                       {"moved", moved},
                       {"results", results}});
  }
  print_table();
  print_refusals();
  print_line("");
  print_moved(moved, dry_run_);
  const std::string when = is_timed() ? " for " + local_time_text(at_) : "";
  // Without waiting, a put is done once it is admitted. A retire is not while its chain may run on.
  const auto is_left = [&](const Item& item) { return (patience_.waits || !item.change.spec) && is_unfinished(item); };
  const bool is_over = unconfirmed_.empty() && std::ranges::none_of(items_, is_left);
  const bool only_cancels = count(Effect::cancelled) > 0 && std::ranges::all_of(items_, [](const Item& item) {
                              return field_of(item.result, "next").is_null();
                            });
  const char* outcome = !is_timed()                                     ? (is_over ? "Done" : "Recorded")
                        : only_cancels                                  ? "Nothing is set"
                        : changes_some() || count(Effect::refused) == 0 ? "Set"
                                                                        : "Not set";
  dry_run_ ? say("Plan{}: {}. Nothing is reserved.", when, summary()) : say("{}{}: {}.", outcome, when, summary());
  print_open_changes();
  if (count(Effect::kept) > 0)
    remark("Nothing is pruned while a spec is refused, revoked, replaced or on trial, since it may be the successor.");
  if (count(Effect::undone) > 0) remark("These changes are all or nothing, so those that were made have been undone.");
  print_gaps();
  print_late_results();
  const std::size_t pending = std::ranges::count_if(
      items_, [](const Item& item) { return !item.is_later && field_of(item.result, "next").is_object(); });
  if (pending > 0 && !is_timed())
    remark(fmt::format("A change that is set for a time still stands for {}; see `hollowmere get`.",
                       counted(pending, "chain")));
}

}  // namespace hollowmere::cli
