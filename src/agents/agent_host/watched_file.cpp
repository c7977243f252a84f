#include "agent_host/watched_file.h"

#include <system_error>
#include <utility>

#include "agent_host/saved_file.h"
#include "base/codec.h"
#include "base/log.h"

namespace hollowmere::agent_host {
namespace {

struct SavedDevices {
  WatchedFile::Devices all;
  TAGS(all = 1);
};

void write_devices(const std::filesystem::path& file, const WatchedFile::Devices& devices) try {
  write_checked(file, encode(SavedDevices{devices}));
} catch (const std::system_error& error) {
  log(Level::warning, "devices_not_saved", {{"file", file.string()}, {"cause", error.code().message()}});
}

WatchedFile::Devices read_devices(const std::filesystem::path& file) try {
  const std::optional<std::string> bytes = read_checked(file);
  return bytes ? decode<SavedDevices>(*bytes).all : WatchedFile::Devices();
} catch (const DecodeError&) {
  return {};
}

}  // namespace

WatchedFile::WatchedFile(const std::filesystem::path& data_dir) {
  if (data_dir.empty()) return;
  file_ = std::filesystem::absolute(data_dir) / "watched-devices";
  devices_ = read_devices(file_);
}

void WatchedFile::save(std::optional<Devices> news) try {
  if (news && *news != devices_) {
    devices_ = std::move(*news);
    is_saved_ = file_.empty();
  }
  if (is_saved_ || (writing_.valid() && writing_.wait_for(Duration::zero()) != std::future_status::ready)) return;
  writing_ = std::async(std::launch::async, write_devices, file_, devices_);
  is_saved_ = true;
} catch (const std::system_error&) {
  // There is no thread to be had now. The next call tries again.
}

}  // namespace hollowmere::agent_host
