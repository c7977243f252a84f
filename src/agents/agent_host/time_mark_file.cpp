#include "agent_host/time_mark_file.h"

#include <system_error>

#include "agent_host/saved_file.h"
#include "base/codec.h"
#include "base/log.h"

namespace hollowmere::agent_host {
namespace {

struct SavedMark {
  protocol::TimeMark mark;
  std::uint64_t boot = 0;
  TAGS(mark = 1, boot = 2);
};

bool write_mark(const std::filesystem::path& file, const protocol::TimeMark& mark, bool warns) try {
  write_checked(file, encode(SavedMark{mark, this_boot()}));
  return true;
} catch (const std::system_error& error) {
  if (warns) log(Level::warning, "time_not_saved", {{"file", file.string()}, {"cause", error.code().message()}});
  return false;
}

}  // namespace

TimeMarkFile::TimeMarkFile(const std::filesystem::path& data_dir) {
  if (!data_dir.empty()) file_ = std::filesystem::absolute(data_dir) / "plant-time";
}

void TimeMarkFile::load(agent::Settings& settings) const try {
  const std::optional<std::string> bytes = read_checked(file_);
  if (!bytes) return;
  const auto saved = decode<SavedMark>(*bytes);
  if (!is_instant(saved.mark.plant_us)) return;
  settings.time_mark = saved.mark;
  settings.has_booted = saved.boot != this_boot();
} catch (const DecodeError&) {
  // It says no more than a missing one.
}

void TimeMarkFile::save(const protocol::TimeMark& mark) try {
  if (file_.empty() || (writing_.valid() && writing_.wait_for(Duration::zero()) != std::future_status::ready)) return;
  const bool warns = !writing_.valid() || writing_.get();
  writing_ = std::async(std::launch::async, write_mark, file_, mark, warns);
} catch (const std::system_error&) {
  // There is no thread to be had now. The next mark comes soon.
}

}  // namespace hollowmere::agent_host
