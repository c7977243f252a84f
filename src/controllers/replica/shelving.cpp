#include "replica/shelving.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <string_view>

#include "replica/file.h"
#include "replica/replaced_by.h"
#include "replica/scan.h"

namespace hollowmere::replica {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUndecided = "incoming.new";
constexpr std::string_view kDecided = "incoming";
// Inside those. As long as it is there, the files in the data directory itself are the old ones.
constexpr std::string_view kOutgoing = "outgoing";

void sync(const fs::path& directory) { File(directory, O_RDONLY).sync_all(); }

fs::path unused_name(const fs::path& directory, std::string_view stem) {
  for (int number = 1;; ++number) {
    fs::path path = directory / fmt::format("{}-{}", stem, number);
    if (!fs::exists(path)) return path;
  }
}

void move_files(const std::vector<fs::path>& files, const fs::path& from, const fs::path& to) {
  for (const fs::path& file : files) fs::rename(file, to / file.filename());
  sync(to);
  sync(from);
}

// What root writes must be of use to the service, which owns the directory.
void give_to_owner(const fs::path& path, const fs::path& directory) {
  if (::geteuid() != 0) return;
  const File file(path, O_RDONLY | O_NOFOLLOW);
  file.take_owner_of(File(directory, O_RDONLY));
  file.sync_all();
}

}  // namespace

const fs::path& make_directory(const fs::path& path) {
  if (fs::create_directories(path)) {
    fs::permissions(path, fs::perms::owner_all);
    sync(path / "..");
  }
  return path;
}

void set_aside_damaged(const fs::path& directory, const std::vector<fs::path>& files) {
  if (files.empty()) return;
  const fs::path aside = unused_name(directory, "damaged");
  move_files(files, directory, make_directory(aside));
}

void keep_copy_before_upgrade(const fs::path& directory) {
  const fs::path unfinished = directory / "before-upgrade.new";
  fs::remove_all(unfinished);
  make_directory(unfinished);
  for (const fs::path& file : store_files(directory)) {
    const File copy(unfinished / file.filename(), O_WRONLY | O_CREAT | O_EXCL);
    copy.write(0, read_what_is_left(file).bytes);
    copy.sync_data();
  }
  sync(unfinished);
  fs::rename(unfinished, unused_name(directory, "before-upgrade"));
  sync(directory);
}

void replace_files(const fs::path& directory, std::uint64_t epoch, const std::function<void(const fs::path&)>& fill) {
  const fs::path undecided = directory / kUndecided;
  drop_undecided(directory);
  try {
    for (const fs::path& path : {undecided, undecided / kOutgoing}) give_to_owner(make_directory(path), directory);
    fill(undecided);
    if (!store_files(directory).empty())
      File(undecided / kOutgoing / replaced_by_name(epoch), O_WRONLY | O_CREAT).sync_all();
    for (const fs::path& file : store_files(undecided)) give_to_owner(file, directory);
    sync(undecided);
    fs::rename(undecided, directory / kDecided);
  } catch (...) {
    std::error_code ignored;
    fs::remove_all(undecided, ignored);
    throw;
  }
  finish_replacing(directory);
}

void finish_replacing(const fs::path& directory) {
  const fs::path decided = directory / kDecided;
  if (!fs::exists(decided)) return;
  sync(directory);
  if (const fs::path outgoing = decided / kOutgoing; fs::exists(outgoing)) {
    move_files(store_files(directory), directory, outgoing);
    fs::is_empty(outgoing) ? void(fs::remove(outgoing)) : fs::rename(outgoing, unused_name(directory, "replaced"));
    sync(directory);
  }
  sync(decided);
  move_files(store_files(decided), decided, directory);
  fs::remove_all(decided);
  sync(directory);
}

void drop_undecided(const fs::path& directory) {
  // An empty one may still be root's, and so closed to this process.
  for (const fs::path& path : {directory / kUndecided / kOutgoing, directory / kUndecided}) {
    std::error_code ignored;
    fs::remove(path, ignored);
  }
  fs::remove_all(directory / kUndecided);
}

}  // namespace hollowmere::replica
