#include "client/changes.h"

#include <fmt/format.h>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/error.h"
#include "format/lines.h"
#include "format/read.h"
#include "format/write.h"

namespace hollowmere::client {
namespace {

using format::Field;
using format::Fields;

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

Change read_operation(const Field& field, const Plant& plant) {
  const bool puts = Fields(field).get("op").one_of({"put", "retire"}) == 0;
  const Fields fields = puts ? Fields(field, {"op", "chain", "if_match", "interrupt", "grants", "fallbacks", "at_ms"})
                             : Fields(field, {"op", "id", "if_match", "at_ms"});
  if (const auto at = fields.find("at_ms"); at && at->number(0, 1e12) > 0)
    at->fail("is for `replay`, which keeps time");
  Change change{.interrupt = fields.flag("interrupt")};
  if (const auto revision = fields.find("if_match")) change.if_match = revision->integer<Revision>(0, INT64_MAX);
  if (puts) {
    set_spec(change, fields.get("chain"), plant);
    set_grants(change, fields, plant);
  } else {
    change.id = fields.get("id").name();
  }
  return change;
}

void read_any(const Field& field, const Plant& plant, Changes& changes) {
  if (field.value().is_array()) {
    for (const Field item : field.items()) read_any(item, plant, changes);
    return;
  }
  const Fields members(field);
  if (members.find("changes")) {
    const Fields changeover(field, {"changes", "atomic", "make_room"});
    changes.make_room = changes.make_room || changeover.flag("make_room");
    changes.atomic = changes.atomic || changeover.flag("atomic");
    for (const Field item : changeover.get("changes").items()) changes.list.push_back(read_operation(item, plant));
  } else if (const auto chains = members.find("chains")) {
    for (const Field item : chains->items()) read_any(item, plant, changes);
  } else if (members.find("op")) {
    changes.list.push_back(read_operation(field, plant));
  } else if (const auto spec = members.find("spec")) {
    if (members.get("state").text() == "retired") return;
    set_spec(changes.list.emplace_back(), *spec, plant);
    set_grants(changes.list.back(), members, plant);
  } else {
    set_spec(changes.list.emplace_back(), field, plant);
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

}  // namespace

void load_changes(const std::string& path, const Plant& plant, Changes& changes) {
  format::naming(path, [&] {
    const std::string text = format::read_text(path, format::kMaxDocumentBytes);
    if (!is_json_lines(text, path)) {
      const boost::json::value document = format::parse_document(text, path);
      return read_any(Field(document), plant, changes);
    }
    format::Lines lines(text);
    while (const auto line = lines.next()) {
      const boost::json::value value = format::parse_json(*line, {}, lines.number());
      lines.blame([&] { read_any(Field(value), plant, changes); });
    }
  });
}

std::string write_changeover(std::span<const Change> changes, bool atomic, const Plant& plant, bool make_room) {
  std::string text = fmt::format(R"({{"atomic":{},{}"changes":)", atomic, make_room ? R"("make_room":true,)" : "");
  format::write_list(text, changes, [&](const Change& change) {
    if (change.spec) {
      text += "\n{\"op\":\"put\",\"chain\":";
      format::write_spec(text, *change.spec, plant);
      if (change.interrupt) text += R"(,"interrupt":true)";
      text += change.grants;
    } else {
      text += "\n{\"op\":\"retire\",\"id\":";
      format::write_string(text, change.id);
    }
    if (change.if_match) text += fmt::format(R"(,"if_match":{})", *change.if_match);
    text += '}';
  });
  return text + "}\n";
}

}  // namespace hollowmere::client
