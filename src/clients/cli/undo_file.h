#pragma once

// The file of `apply --undo`. It is written before anything is sent, so whenever the command stops, the file puts this
// changeover back or is refused as stale. Until the command ends, FILE.draft says which changeover that is, and keeps
// the file that it has replaced.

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
  void begin(const client::Changes& undo);
  // For a run that has changed nothing.
  void abandon();
  // Returns whether the file now puts this changeover back.
  bool finish(const client::Changes& undo, bool has_changed);

 private:
  void save(const client::Changes& undo);

  std::string path_;
  std::string draft_path_;
  std::string fingerprint_;
  PlantPtr plant_;
  bool is_stream_ = false;  // such as a pipe, which can be written only once
  bool has_begun_ = false;
  std::optional<std::string> replaced_;
  client::Changes unfinished_;
};

}  // namespace hollowmere::cli
