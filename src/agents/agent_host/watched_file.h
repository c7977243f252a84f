#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <vector>

#include "agent/settings.h"

namespace hollowmere::agent_host {

// Keeps in the agent's data directory which of its hosted devices answer pings (agent/device_watch.h).
class WatchedFile {
 public:
  using Devices = std::vector<agent::WatchedDevice>;

  // With an empty path it keeps nothing. A file that is missing or damaged lists no device.
  explicit WatchedFile(const std::filesystem::path& data_dir);

  [[nodiscard]] const Devices& devices() const { return devices_; }
  // Call it often, also with no news. It writes on another thread, one list at a time.
  void save(std::optional<Devices> news);

 private:
  std::filesystem::path file_;
  Devices devices_;
  bool is_saved_ = true;
  std::future<void> writing_;
};

}  // namespace hollowmere::agent_host
