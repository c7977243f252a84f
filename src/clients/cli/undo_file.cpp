#include "cli/undo_file.h"

#include <fmt/format.h>
#include <xxhash.h>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <filesystem>

#include "base/error.h"
#include "client/calls.h"
#include "format/document.h"
#include "format/mistakes.h"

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
    std::string text = format::read_bytes(draft_path_);
    const json::value draft = json::parse(text, malformed);
    if (!field_of(draft, "changeover").is_string())
      throw InputError("may be the undo of a changeover that was cut short. Move it away, or name another file");
    if (text_of(draft, "changeover") != fingerprint_) {
      other_draft_ = std::move(text);
      // It may be from long ago, and no longer fit the plant.
      const auto read = [&](const char* field, client::Changes& changes) {
        const auto parse = [&] { client::parse_changes(text_of(draft, field), "undo.json", *plant_, changes); };
        if (!field_of(draft, field).is_string() || !format::Mistakes().attempt(parse)) changes = {};
      };
      read("undo", other_);
      read("refused", refused_in_other_);
      return;
    }
    client::parse_changes(text_of(draft, "undo"), "undo.json", *plant_, unfinished_);
    replaced_ = field_of(draft, "replaced").is_string() ? std::optional(text_of(draft, "replaced")) : std::nullopt;
    has_begun_ = true;
  });
}

void UndoFile::save_draft(const std::string& undo, const client::Changes& refused) {
  json::object draft{
      {"changeover", fingerprint_}, {"undo", undo}, {"replaced", replaced_ ? json::value(*replaced_) : nullptr}};
  if (!refused.list.empty()) draft["refused"] = client::write_changeover(refused, *plant_);
  format::save_text(draft_path_, json::serialize(draft));
}

void UndoFile::begin(const client::Changes& undo) {
  if (path_.empty() || undo.list.empty()) return;
  const std::string text = client::write_changeover(undo, *plant_);
  if (text.size() > format::kMaxFileBytes) {
    throw TooLarge(
        fmt::format("--undo: the file would pass the {} MiB that `apply` reads; apply these changes in parts",
                    format::kMaxFileBytes >> 20));
  }
  if (is_stream_) return;
  save_draft(text, {});
  has_begun_ = true;
  format::save_text(path_, text);
}

void UndoFile::abandon() {
  take_over_other(false);
  if (unfinished_.list.empty()) finish({}, false, false, {});
}

bool UndoFile::finish(const client::Changes& undo, bool has_changed, bool needs_another_run,
                      const client::Changes& refused) {
  if (path_.empty()) return false;
  const bool is_needed = !undo.list.empty() && (has_changed || !unfinished_.list.empty());
  const std::string text = is_needed ? client::write_changeover(undo, *plant_) : "";
  if (is_needed) {
    format::save_text(path_, text);
  } else if (has_begun_ && replaced_) {
    format::save_text(path_, *replaced_);
  } else if (has_begun_) {
    fs::remove(path_);
  }
  if (!has_begun_) return is_needed;
  if (is_needed && needs_another_run) {
    save_draft(text, refused);
  } else if (!is_needed && other_draft_) {
    format::save_text(draft_path_, *other_draft_);
  } else {
    fs::remove(draft_path_);
  }
  return is_needed;
}

}  // namespace hollowmere::cli
