#include "client/changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <algorithm>
#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <filesystem>
#include <span>

#include "base/error.h"
#include "format/lines.h"
#include "format/mistakes.h"
#include "format/read.h"
#include "format/read_trigger.h"
#include "format/write.h"

namespace hollowmere::client {
namespace {

using format::Field;
using format::Fields;

constexpr std::array<std::string_view, 5> kEndings{".json", ".jsonl", ".ndjson", ".yaml", ".yml"};

void set_spec(Change& change, const Field& field, const Plant& plant) {
  change.spec = std::make_shared<const Spec>(format::read_spec(field, plant));
  change.id = change.spec->id;
}

// They are only a suggestion, so those of another plant are dropped.
void set_grants(Change& change, const Fields& fields, const Plant& plant) {
  try {
    if (format::read_grants(fields, plant, change.spec).empty()) return;
    for (const char* key : {"grants", "fallbacks"}) {
      if (const auto listed = fields.find(key))
        change.grants += std::string(",\"") + key + "\":" + boost::json::serialize(listed->value());
    }
  } catch (const InputError&) {
    change.grants.clear();
  }
}

// Those of a status's grants and fallbacks that are for its timed change, as they would be listed after it.
boost::json::value upcoming_of(const Fields& status) {
  boost::json::object lists;
  for (const char* key : {"grants", "fallbacks"}) {
    const auto listed = status.find(key);
    if (!listed || !listed->value().is_array()) continue;
    boost::json::array& kept = lists[key].emplace_array();
    for (const boost::json::value& grant : listed->value().get_array()) {
      if (grant.is_object() && grant.get_object().contains("upcoming"))
        kept.emplace_back(grant).get_object().erase("spec");
    }
  }
  return lists;
}

std::optional<Next> read_next(const Fields& owner, const Plant& plant, std::string_view id, const char* key = "next") {
  const auto field = owner.find(key);
  if (!field) return std::nullopt;
  const Fields fields(*field,
                      {"change", "change_id", "at", "at_us", "ready", "hindrance", "spec", "grants", "fallbacks"});
  const std::size_t kind = fields.get("change").one_of({"add", "move", "retire"});
  Next next{.at = std::string(fields.get("at").text()), .adds = kind == 0};
  if (absl::Time time; !absl::ParseTime(absl::RFC3339_full, next.at, &time, nullptr))
    fields.get("at").must_be("a time such as 2031-05-04T06:00:00Z");
  if (const auto change = fields.find("change_id")) next.change = change->integer<ChangeId>(0, INT64_MAX);
  if (kind != 2) next.spec = std::make_shared<const Spec>(format::read_spec(fields.get("spec"), plant, id));
  if (const auto spec = fields.find("spec"); spec && kind == 2) spec->fail("cannot go with a retire");
  if (!next.spec) return next;
  const boost::json::value upcoming = upcoming_of(owner);
  Change put{.spec = next.spec};
  set_grants(put, fields.find("grants") ? fields : Fields(Field(upcoming)), plant);
  next.grants = std::move(put.grants);
  return next;
}

void set_next(Change& change, const Fields& fields, const Plant& plant) {
  change.next = read_next(fields, plant, change.id);
  if (change.waits() && *change.next->spec != *change.spec)
    fields.get("next").fail("has another spec than the chain that waits for it; edit both alike");
}

Change put_of(const Fields& status, const Plant& plant) {
  Change change;
  set_spec(change, status.get("spec"), plant);
  set_grants(change, status, plant);
  return change;
}

Change read_operation(const Field& field, const Plant& plant) {
  const bool puts = Fields(field).get("op").one_of({"put", "retire"}) == 0;
  const Fields fields = puts ? Fields(field, {"op", "chain", "if_match", "if_spec", "interrupt", "grants", "fallbacks",
                                              "at_ms", "next", "if_next", "apart", "may_wait"})
                             : Fields(field, {"op", "id", "if_match", "if_spec", "at_ms", "next", "if_next", "pruned"});
  if (const auto at = fields.find("at_ms"); at && at->number(0, 1e12) > 0)
    at->fail("is for `replay`, which keeps time");
  Change change{.interrupt = fields.flag("interrupt"),
                .pruned = fields.flag("pruned"),
                .is_apart = fields.flag("apart"),
                .may_wait = fields.flag("may_wait")};
  if (const auto revision = fields.find("if_match")) change.if_match = revision->integer<Revision>(0, INT64_MAX);
  if (puts) {
    set_spec(change, fields.get("chain"), plant);
    set_grants(change, fields, plant);
  } else {
    change.id = fields.get("id").name();
  }
  if (const auto spec = fields.find("if_spec"))
    change.if_spec = std::make_shared<const Spec>(format::read_spec(*spec, plant, change.id));
  set_next(change, fields, plant);
  change.if_next = read_next(fields, plant, change.id, "if_next");
  return change;
}

// Such a chain is over, and cannot be put again.
bool has_lost_its_nodes(const Field& spec, const Plant& plant) {
  const auto fits = [&](const Plant& one) { return format::Mistakes().attempt([&] { format::read_spec(spec, one); }); };
  return plant.with_removed_parts() && !fits(plant) && fits(*plant.with_removed_parts());
}

// All but the spec, the grants and the timed change only tell how the chain was doing.
std::optional<Change> declared_by(const Field& field, const Plant& plant) {
  const Fields status(field, {"id",
                              "state",
                              "revision",
                              "changed",
                              "applied",
                              "spec",
                              "grants",
                              "fallbacks",
                              "exposed",
                              "gap_us",
                              "host_loss",
                              "booked_hz",
                              "wait_us",
                              "advice",
                              "next",
                              "protection_missing",
                              "failed_change",
                              "change_id",
                              "retiring",
                              "unconfirmed",
                              "untested",
                              "excused",
                              "waits_for",
                              "reserved",
                              "interrupted",
                              "outdated",
                              "without",
                              "standby_missing",
                              "degraded",
                              "unheard",
                              "successor",
                              "source_missing",
                              "sink_missing",
                              "moved",
                              "reason",
                              "message",
                              "resource",
                              "needed",
                              "available",
                              "unit",
                              "unavoidable",
                              "best_deadline_us",
                              "best_survival_us",
                              "node",
                              "link",
                              "zone",
                              "field",
                              "chains",
                              "make_room_helps",
                              "interrupt_helps",
                              "change",
                              "expected_gap_us",
                              "most_late_results",
                              "cycle_us",
                              "removed_edge_nodes"});
  const std::size_t state = status.get("state").one_of({"retired", "revoked", "admitted", "running", "displaced"});
  const auto retiring = status.find("retiring");
  if (state == 0 || (retiring && retiring->value() == true) ||
      (state == 1 && has_lost_its_nodes(status.get("spec"), plant)))
    return std::nullopt;
  Change change = put_of(status, plant);
  if (const auto id = status.find("id"); id && id->text() != change.id)
    id->fail(fmt::format("is {}, but spec.id is {}", format::quote(id->text()), format::quote(change.id)));
  set_next(change, status, plant);
  change.is_declared = true;
  return change;
}

// Reads every item before it throws.
template <class Read>
void read_each(const Field& list, Read read) {
  format::Mistakes mistakes;
  for (const Field item : list.items()) mistakes.attempt([&] { read(item); });
  mistakes.raise();
}

void set_cycle(Changes& changes, const Field& field) {
  const auto us = field.integer<std::int32_t>(1, INT32_MAX);
  if (changes.cycle_us != 0 && changes.cycle_us != us) field.fail("differs from an earlier one in this file");
  changes.cycle_us = us;
}

// Its changes are those from `first` on.
void note_their_changeover(const Fields& changeover, Changes& changes, std::size_t first) {
  changes.is_undo = changeover.flag("undo") && (first == 0 || changes.is_undo);
  for (Change& change : std::span(changes.list).subspan(first)) {
    change.is_timed = changeover.find("at").has_value();
    change.is_saved = changeover.find("cycle_us").has_value();
  }
}

void read_any(const Field& field, const Plant& plant, Changes& changes) {
  const auto read_item = [&](const Field& item) { read_any(item, plant, changes); };
  if (field.value().is_array()) return read_each(field, read_item);
  const Fields members(field);
  if (const auto cycle = members.find("cycle_us"); cycle && !members.find("nodes")) set_cycle(changes, *cycle);
  if (const auto removed = members.find("removed_edge_nodes")) {
    for (const Field id : removed->items()) changes.removed_edge_nodes.emplace_back(id.name());
  }
  if (members.find("changes")) {
    const Fields changeover(field, {"changes", "atomic", "make_room", "at", "cycle_us", "undo"});
    if (const auto at = changeover.find("at")) {
      if (!changes.at.empty() && changes.at != at->text()) at->fail("differs from that of an earlier file");
      changes.at = at->text();
    }
    changes.make_room = changes.make_room || changeover.flag("make_room");
    changes.atomic = changes.atomic || changeover.flag("atomic");
    const std::size_t first = changes.list.size();
    read_each(changeover.get("changes"),
              [&](const Field& item) { changes.list.push_back(read_operation(item, plant)); });
    note_their_changeover(changeover, changes, first);
  } else if (members.find("chains") && !members.find("spec")) {
    const Fields list(field, {"chains", "revision", "total", "next", "cycle_us", "removed_edge_nodes"});
    if (const auto page = list.find("next"); page && !page->value().is_null())
      page->fail("says that this is only one page of the list");
    read_each(list.get("chains"), read_item);
  } else if (members.find("op")) {
    changes.list.push_back(read_operation(field, plant));
  } else if (members.find("spec")) {
    if (std::optional<Change> change = declared_by(field, plant)) {
      changes.list.push_back(std::move(*change));
    } else if (members.get("state").text() != "retired") {
      changes.left_out.emplace_back(Fields(members.get("spec")).get("id").name());
    }
  } else {
    for (Spec& spec : format::read_seats(field, plant)) {
      Change& change = changes.list.emplace_back(Change{.id = spec.id, .is_declared = true});
      change.spec = std::make_shared<const Spec>(std::move(spec));
    }
  }
}

void refuse_doubled_ids(const Changes& changes, format::Mistakes& mistakes) {
  absl::flat_hash_set<std::string_view> declared;
  for (const Change& change : changes.list) {
    if (change.is_declared && !declared.insert(change.id).second)
      mistakes.add(InputError(fmt::format("chain {} is given twice", format::quote(change.id))));
  }
}

bool is_json_lines(std::string_view text, std::string_view path) {
  if (path.ends_with(".jsonl") || path.ends_with(".ndjson")) return true;
  format::Lines lines(text);
  const auto first = lines.next();
  if (format::has_yaml_name(path) || !first || !lines.next()) return false;
  boost::json::error_code incomplete;
  return boost::json::parse(*first, incomplete).is_object();
}

void load_file(const std::string& path, const Plant& plant, Changes& changes) {
  format::naming(path, [&] { parse_changes(format::read_text(path), path, plant, changes); });
}

bool has_an_ending(const std::filesystem::path& file) {
  const std::string name = absl::AsciiStrToLower(file.filename().string());
  return std::ranges::any_of(kEndings, [&](std::string_view ending) { return name.ends_with(ending); });
}

bool is_hidden(const std::filesystem::path& name) { return name.string().starts_with('.'); }

// All that is not hidden, also behind links. Throws std::filesystem::filesystem_error.
std::vector<std::filesystem::directory_entry> entries_under(const std::string& directory) {
  std::vector<std::filesystem::directory_entry> entries;
  constexpr auto kFollow = std::filesystem::directory_options::follow_directory_symlink;
  for (std::filesystem::recursive_directory_iterator entry(directory, kFollow), end; entry != end; ++entry)
    is_hidden(entry->path().filename()) ? entry.disable_recursion_pending() : entries.push_back(*entry);
  return entries;
}

// A folder that cannot be read is an error, since its chains would otherwise be pruned.
std::vector<std::string> files_under(const std::string& directory) try {
  std::vector<std::string> paths;
  for (const std::filesystem::directory_entry& entry : entries_under(directory)) {
    if (!entry.exists()) throw InputError(fmt::format("{}: is a link to nothing", entry.path().string()));
    if (!entry.is_directory() && has_an_ending(entry.path())) paths.push_back(entry.path().string());
  }
  if (paths.empty())
    throw InputError(fmt::format("{}: has no file that ends in {}", directory, fmt::join(kEndings, ", ")));
  std::ranges::sort(paths);
  return paths;
} catch (const std::filesystem::filesystem_error& error) {
  throw InputError(
      fmt::format("{}: {}", error.path1().empty() ? directory : error.path1().string(), error.code().message()));
}

bool needs_the_cycle(const Change& change) {
  const auto needs = [](const SpecPtr& spec) {
    return spec && !spec->rate && !spec->trigger && !spec->written.has(Written::period);
  };
  return needs(change.spec) || needs(change.if_spec) || (change.next && needs(change.next->spec)) ||
         (change.if_next && needs(change.if_next->spec));
}

// As write_changeover() begins a file that is kept.
bool is_our_own_file(std::string_view text) {
  const std::string_view first = text.substr(0, text.find('\n'));
  return first.starts_with(R"({"atomic":)") && first.find(R"("cycle_us":)") != std::string_view::npos &&
         first.ends_with(R"("changes":[)");
}

// An undo file or a saved plan has two specs and the grants for each chain, which may be too much for one tree.
void parse_our_own_file(std::string_view text, const Plant& plant, Changes& changes, format::Mistakes& mistakes) {
  const boost::json::value unread;  // stands for the root in the paths of errors
  const Field root(unread);
  const Field list(unread, root, "changes");
  const std::size_t first = changes.list.size();
  std::size_t index = 0;
  const boost::json::value rest = format::parse_json_items(text, "changes", [&](const boost::json::value& item) {
    mistakes.attempt([&] { changes.list.push_back(read_operation(Field(item, list, index++), plant)); });
  });
  const Field changeover(rest);
  read_any(changeover, plant, changes);
  note_their_changeover(Fields(changeover), changes, first);
}

void parse_text(std::string_view text, std::string_view path, const Plant& plant, Changes& changes) {
  // What a failed export leaves behind must not pass for "no chains", which would prune them.
  if (!format::Lines(text).next()) throw InputError("is empty; a file with no chains is written as []");
  format::Mistakes mistakes;
  const auto read = [&](const boost::json::value& value) { read_any(Field(value), plant, changes); };
  if (is_our_own_file(text)) {
    parse_our_own_file(text, plant, changes, mistakes);
  } else if (is_json_lines(text, path)) {
    const auto check_count = [](std::size_t count) {
      if (count > format::kMaxEvents) throw TooLarge(fmt::format("there are more than {} changes", format::kMaxEvents));
    };
    // Reading even as many as are allowed takes most of a gigabyte.
    std::size_t count = 0;
    for (format::Lines lines(text); lines.next();) check_count(++count);
    for (format::Lines lines(text); const auto line = lines.next();) {
      mistakes.attempt([&] {
        const boost::json::value value = format::parse_json(*line, {}, lines.number());
        lines.blame([&] { read(value); });
      });
      check_count(changes.list.size());
    }
  } else if (text.starts_with(R"({"revision":)")) {
    // A site's ledger is too large for one tree.
    read(format::parse_json_items(text, "chains", [&](const auto& item) { mistakes.attempt([&] { read(item); }); }));
  } else {
    if (text.size() > format::kMaxDocumentBytes)
      throw TooLarge(fmt::format("is larger than the limit of {} MiB", format::kMaxDocumentBytes >> 20));
    read(format::parse_document(text, path));
  }
  mistakes.raise();
}

// A file that was saved under another default period keeps it. It may say so only at its end.
void parse_in_its_cycle(std::string_view text, std::string_view path, const Plant& plant, Changes& changes) {
  const std::size_t first = changes.list.size();
  changes.cycle_us = 0;
  parse_text(text, path, plant, changes);
  const std::int32_t us = changes.cycle_us;
  if (us != 0 && us != plant.timing().cycle_us &&
      std::ranges::any_of(std::span(changes.list).subspan(first), needs_the_cycle)) {
    if (us % plant.timing().slot_us != 0 || plant.timing().hyperperiod_us % us != 0)
      throw InputError("cycle_us: is the period of the specs that name none, and this plant's slots do not allow it",
                       "cycle_us");
    Layout layout = plant.layout();
    layout.timing.cycle_us = us;
    changes.list.resize(first);
    parse_text(text, path, Plant(std::move(layout)), changes);
  }
  changes.cycle_us = 0;
}

// Takes the nodes that the plant never had out of `on`. The reader has seen to it that another is left.
void keep_to(const Plant& plant, SpecPtr& spec) {
  if (!spec) return;
  Spec own = *spec;
  for (Stage& stage : own.stages) std::erase_if(stage.on, [&](NodeIndex node) { return node >= plant.nodes().size(); });
  spec = std::make_shared<const Spec>(std::move(own));
}

void write_next(std::string& text, const Next& next, const Plant& plant) {
  text += fmt::format(R"({{"change":"{}","at":)", next.adds ? "add" : next.spec ? "move" : "retire");
  format::write_string(text, next.at);
  if (next.change != 0) text += fmt::format(R"(,"change_id":{})", next.change);
  if (next.spec) format::write_spec(text += R"(,"spec":)", *next.spec, plant);
  text += next.grants + '}';
}

void write_condition(std::string& text, const Condition& condition) {
  format::write_string(text += R"({"id":)", condition.id);
  if (!condition.is.empty()) text += fmt::format(R"(,"is":"{}")", condition.is);
  if (condition.unchanged_since) text += fmt::format(R"(,"unchanged_since":{})", *condition.unchanged_since);
  text += '}';
}

}  // namespace

// A file that names the nodes which its cluster had removed is read as that cluster would read it.
void parse_changes(std::string_view text, std::string_view path, const Plant& plant, Changes& changes) {
  const std::size_t first = changes.list.size();
  changes.removed_edge_nodes.clear();
  Layout layout;
  try {
    return parse_in_its_cycle(text, path, plant, changes);
  } catch (const InputError&) {
    layout = plant.layout();
    for (const std::string& id : changes.removed_edge_nodes) {
      if (std::ranges::count(layout.nodes, id, &Node::id) == 0)
        layout.nodes.push_back({.id = id, .kind = NodeKind::edge, .removed = true});
    }
    if (layout.nodes.size() == plant.nodes().size()) throw;
  }
  changes.list.resize(first);
  parse_in_its_cycle(text, path, Plant(std::move(layout)), changes);
  for (Change& change : std::span(changes.list).subspan(first)) {
    keep_to(plant, change.spec);
    keep_to(plant, change.if_spec);
    if (change.next) keep_to(plant, change.next->spec);
    if (change.if_next) keep_to(plant, change.if_next->spec);
  }
}

bool stands_for(const std::string& path, const std::string& file) try {
  namespace fs = std::filesystem;
  const fs::path whole = fs::absolute(file);
  if (!fs::is_directory(path)) return false;
  const auto leads_to_it = [&](const fs::path& entry) {
    std::error_code absent;
    if (!fs::is_directory(entry)) return has_an_ending(entry) && fs::equivalent(entry, whole, absent);
    // The way out of a directory starts with a dot too.
    return has_an_ending(whole) && std::ranges::none_of(fs::relative(whole, entry), is_hidden);
  };
  return leads_to_it(path) || std::ranges::any_of(entries_under(path), leads_to_it);
} catch (const std::filesystem::filesystem_error&) {
  return false;  // reading the folder will report that
}

void load_changes(const std::string& path, const Plant& plant, Changes& changes) {
  std::error_code unreadable;  // which reading it as a file will report
  if (path == "-" || !std::filesystem::is_directory(path, unreadable)) return load_file(path, plant, changes);
  absl::flat_hash_map<std::string, std::string> file_of;
  format::Mistakes mistakes;
  for (const std::string& file : files_under(path)) {
    const std::size_t first = changes.list.size();
    if (!mistakes.attempt([&] { load_file(file, plant, changes); })) continue;
    for (const Change& change : std::span(changes.list).subspan(first)) {
      if (const std::string& earlier = file_of.try_emplace(change.id, file).first->second; earlier != file)
        mistakes.add(InputError(fmt::format("{}: chain {} is also in {}", file, format::quote(change.id), earlier)));
    }
  }
  mistakes.raise();
}

Changes load_changes(std::span<const std::string> paths, const Plant& plant) {
  Changes changes;
  format::Mistakes mistakes;
  for (const std::string& path : paths) mistakes.attempt([&] { load_changes(path, plant, changes); });
  mistakes.raise();
  refuse_doubled_ids(changes, mistakes);
  mistakes.raise();
  return changes;
}

Change change_to(const boost::json::value& status, const Plant& plant) { return put_of(Fields(Field(status)), plant); }

std::optional<Next> next_of(const boost::json::value& status, const Plant& plant) {
  return status.is_object() ? read_next(Fields(Field(status)), plant, {}) : std::nullopt;
}

std::string write_changeover(const Changes& changes, const Plant& plant) {
  std::string text =
      fmt::format(R"({{"atomic":{},{})", changes.atomic, changes.make_room ? R"("make_room":true,)" : "");
  if (changes.is_undo) text += R"("undo":true,)";
  if (changes.cycle_us != 0) text += fmt::format(R"("cycle_us":{},)", changes.cycle_us);
  if (!changes.at.empty()) {
    format::write_string(text += R"("at":)", changes.at);
    text += ',';
  }
  if (!changes.if_chains.empty()) {
    format::write_list(text += R"("if_chains":)", changes.if_chains,
                       [&](const Condition& condition) { write_condition(text, condition); });
    text += ',';
  }
  format::write_list(text += R"("changes":)", changes.list, [&](const Change& change) {
    if (change.spec) {
      text += "\n{\"op\":\"put\",\"chain\":";
      format::write_spec(text, *change.spec, plant);
      if (change.interrupt) text += R"(,"interrupt":true)";
      if (change.is_successor) text += R"(,"successor":true)";
      if (change.is_apart) text += R"(,"apart":true)";
      if (change.may_wait) text += R"(,"may_wait":true)";
      text += change.grants;
    } else {
      text += "\n{\"op\":\"retire\",\"id\":";
      format::write_string(text, change.id);
      if (change.pruned) text += R"(,"pruned":true)";
    }
    if (change.if_match) text += fmt::format(R"(,"if_match":{})", *change.if_match);
    if (change.if_spec) format::write_spec(text += R"(,"if_spec":)", *change.if_spec, plant);
    if (change.next) write_next(text += R"(,"next":)", *change.next, plant);
    if (change.if_next) write_next(text += R"(,"if_next":)", *change.if_next, plant);
    text += '}';
  });
  return text + "}\n";
}

}  // namespace hollowmere::client
