#pragma once

#include <filesystem>
#include <future>

#include "agent/settings.h"

namespace hollowmere::agent_host {

// Keeps the agent's last protocol::TimeMark in its data directory, where it outlasts a loss of power.
class TimeMarkFile {
 public:
  // With an empty path it keeps nothing.
  explicit TimeMarkFile(const std::filesystem::path& data_dir);

  // Fills in `time_mark` and `has_booted`, unless the file is missing or damaged.
  void load(agent::Settings& settings) const;
  // Writes on another thread, since a disk can take longer than a keep-alive may wait. A mark is left out while the
  // last is still being written. The destructor waits for that one.
  void save(const protocol::TimeMark& mark);

 private:
  std::filesystem::path file_;
  std::future<bool> writing_;  // false if it has failed
};

}  // namespace hollowmere::agent_host
