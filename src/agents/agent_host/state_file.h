#pragma once

#include <filesystem>
#include <memory>

#include "frames/host.h"

namespace hollowmere::agent_host {

// The shelves of one agent. Each is a file in the folder of the programs' sockets, which is in memory under the
// packaged unit. It is mapped, so a write is a copy and no system call. It outlasts the agent's process, but not a
// boot. So between an orderly stop and the next start, and only then, there is a copy on the disk.
class StateFiles {
 public:
  // An agent is not told that a chain has ended for good, and its machine's date may be wrong. So files are dropped
  // only by their number, which is twice that of the chains that a witness remembers.
  static constexpr std::size_t kMostIdleFiles = 4'096;

  // Takes back the copies in `data_dir`, which may be empty for none. Deletes the files that are too many, beginning
  // with the one that has been out of use for longest. Throws if `data_dir` cannot be used.
  StateFiles(std::filesystem::path folder, const std::filesystem::path& data_dir);
  // Makes the copies. All of its shelves must have ended.
  ~StateFiles();
  StateFiles(const StateFiles&) = delete;
  StateFiles& operator=(const StateFiles&) = delete;

  // Null, with a warning in the log, if the file cannot be had. A copy that is still on the disk leaves it now, since
  // the sink is about to hear later states.
  [[nodiscard]] std::unique_ptr<carrier::Shelf> open(const attachment::Program& sink) const;

 private:
  void take_back(const std::filesystem::path& copy) const;

  std::filesystem::path folder_;
  std::filesystem::path data_dir_;
  std::uint64_t owner_ = 0;  // marks its files, since several agents may share the folder
};

}  // namespace hollowmere::agent_host
