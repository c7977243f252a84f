#pragma once

// The file of `apply --undo`. It is written before anything is sent, so whenever the command stops, the file puts this
// changeover back or is refused as stale. Until the changeover is finished, FILE.draft says which one that is, and
// keeps the file that it has replaced.

#include <optional>
#include <string>

#include "client/changes.h"

namespace hollowmere::cli {

class UndoFile {
 public:
  // An empty path is no file. `changeover` is the same text whenever the same changes are asked for.
  UndoFile(std::string path, std::string_view changeover, PlantPtr plant);

  // What an unfinished run of the same changeover would have put back. It has made some of those changes.
  [[nodiscard]] const client::Changes& unfinished() const { return unfinished_; }
  // The same for an unfinished run of another changeover.
  [[nodiscard]] const client::Changes& other() const { return other_; }
  // The puts that were refused in that run.
  [[nodiscard]] const client::Changes& refused_in_other() const { return refused_in_other_; }
  // If this changeover corrects that one, its undo goes back to before both.
  void take_over_other(bool corrects) {
    if (other_draft_) unfinished_ = corrects ? other_ : client::Changes();
  }
  void begin(const client::Changes& undo);
  // For a run that has changed nothing.
  void abandon();
  // Returns whether the file now puts this changeover back.
  bool finish(const client::Changes& undo, bool has_changed, bool needs_another_run, const client::Changes& refused);

 private:
  void save_draft(const std::string& undo, const client::Changes& refused);

  std::string path_;
  std::string draft_path_;
  std::string fingerprint_;
  PlantPtr plant_;
  bool is_stream_ = false;  // such as a pipe, which can be written only once
  bool has_begun_ = false;
  std::optional<std::string> replaced_;
  client::Changes unfinished_;
  client::Changes other_;
  client::Changes refused_in_other_;
  std::optional<std::string> other_draft_;
};

}  // namespace hollowmere::cli
