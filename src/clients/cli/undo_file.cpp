#include "cli/undo_file.h"

#include <fmt/format.h>
#include <xxhash.h>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <filesystem>

#include "base/error.h"
#include "client/calls.h"
#include "format/document.h"

namespace hollowmere::cli {

namespace fs = std::filesystem;
namespace json = boost::json;
using client::field_of;
using client::text_of;

UndoFile::UndoFile(std::string path, std::string_view changeover, PlantPtr plant)
    : path_(std::move(path)),
      draft_path_(path_ + ".draft"),
      fingerprint_(fmt::format("{:016x}", XXH3_64bits(changeover.data(), changeover.size()))),
      plant_(std::move(plant)) {
  if (path_.empty()) return;
  std::error_code absent;
  if (path_.ends_with('/') || fs::is_directory(path_, absent))
    throw InputError(fmt::format("--undo: {} is a folder; name a file", path_));
  is_stream_ = fs::is_other(path_, absent);
  if (fs::is_regular_file(path_, absent)) replaced_ = format::naming(path_, [&] { return format::read_text(path_); });
  if (!fs::exists(draft_path_, absent)) return;
  format::naming(draft_path_, [&] {
    // Its texts are whole files, so the limits of our own parser do not fit it. One that is no JSON reads as null.
    json::error_code malformed;
    const json::value draft = json::parse(format::read_text(draft_path_), malformed);
    if (!field_of(draft, "changeover").is_string())
      throw InputError("may be the undo of a changeover that was cut short. Move it away, or name another file");
    if (text_of(draft, "changeover") != fingerprint_) return;
    client::parse_changes(text_of(draft, "undo"), "undo.json", *plant_, unfinished_);
    replaced_ = field_of(draft, "replaced").is_string() ? std::optional(text_of(draft, "replaced")) : std::nullopt;
    has_begun_ = true;
  });
}

void UndoFile::save(const client::Changes& undo) { format::save_text(path_, client::write_changeover(undo, *plant_)); }

void UndoFile::begin(const client::Changes& undo) {
  if (path_.empty() || is_stream_ || undo.list.empty()) return;
  const json::object draft{{"changeover", fingerprint_},
                           {"undo", client::write_changeover(undo, *plant_)},
                           {"replaced", replaced_ ? json::value(*replaced_) : nullptr}};
  format::save_text(draft_path_, json::serialize(draft));
  has_begun_ = true;
  save(undo);
}

void UndoFile::abandon() {
  if (unfinished_.list.empty()) finish({}, false);
}

bool UndoFile::finish(const client::Changes& undo, bool has_changed) {
  if (path_.empty()) return false;
  const bool is_needed = !undo.list.empty() && (has_changed || !unfinished_.list.empty());
  if (is_needed) {
    save(undo);
  } else if (has_begun_ && replaced_) {
    format::save_text(path_, *replaced_);
  } else if (has_begun_) {
    fs::remove(path_);
  }
  if (has_begun_) fs::remove(draft_path_);
  return is_needed;
}

}  // namespace hollowmere::cli
