#include "agent_host/state_file.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <array>
#include <atomic>
#include <optional>
#include <system_error>

#include "agent_host/saved_file.h"
#include "base/descriptor.h"
#include "base/error.h"
#include "base/files.h"
#include "base/log.h"
#include "model/state.h"

namespace hollowmere::agent_host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".state";
constexpr std::string_view kCopyExtension = ".saved";
constexpr std::size_t kMostBytes = kMaxGraphStages * (kMaxStateBytes + kStateHeadBytes);

// A write goes to the copy that is not the present one. So a process that is killed in the middle leaves a whole one.
struct Layout {
  struct Copy {
    std::uint32_t length;
    std::array<char, kMostBytes> bytes;
  };

  // After a loss of power a file on a disk may be older than what the sink has heard.
  std::uint64_t boot;
  std::uint64_t owner;
  // A write to mapped memory need not change the file's time, so that time tells nothing of a file that was left open.
  std::uint32_t is_open;
  std::atomic<std::uint32_t> present;
  std::array<Copy, 2> copies;
};

// Returns 0, or the error. Linux kills a process that goes past its limit on the size of files.
int set_size(const Descriptor& file) {
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < sizeof(Layout)) return EFBIG;
  if (ftruncate(file.get(), sizeof(Layout)) != 0) return errno;
  return posix_fallocate(file.get(), 0, offsetof(Layout, copies) + offsetof(Layout::Copy, bytes));
}

void warn(const fs::path& path, int error, std::string_view occasion = "this agent restarts") {
  log(Level::warning, "state_not_saved",
      {{"file", path.string()},
       {"cause", std::generic_category().message(error)},
       {"effect", fmt::format("the chain's state begins anew if {}", occasion)}});
}

class StateFile final : public carrier::Shelf {
 public:
  StateFile(fs::path path, Descriptor file, Layout* layout)
      : path_(std::move(path)), file_(std::move(file)), layout_(layout) {
    layout_->is_open = 1;
    const std::uint64_t boot = this_boot();
    if (layout_->boot == boot) return;
    layout_->present = 0;
    layout_->copies[0].length = 0;
    layout_->boot = boot;
  }
  ~StateFile() override {
    futimens(file_.get(), nullptr);
    layout_->is_open = 0;
    munmap(layout_, sizeof *layout_);
  }
  StateFile(const StateFile&) = delete;
  StateFile& operator=(const StateFile&) = delete;

  [[nodiscard]] std::string read() const override {
    const Layout::Copy& copy = layout_->copies[layout_->present % 2];
    return {copy.bytes.data(), std::min<std::size_t>(copy.length, kMostBytes)};
  }

  void write(std::string_view bytes) override {
    if (bytes.size() > kMostBytes || !make_room(bytes.size())) {
      layout_->copies[layout_->present % 2].length = 0;  // no state is better than an old one
      return;
    }
    const std::uint32_t next = (layout_->present + 1) % 2;
    layout_->copies[next].length = bytes.copy(layout_->copies[next].bytes.data(), kMostBytes);
    layout_->present = next;
  }

 private:
  // The file is sparse, and to touch a hole on a full file system would kill the process.
  bool make_room(std::size_t bytes) {
    if (bytes <= room_) return true;
    const std::size_t room = std::min(std::bit_ceil(bytes), kMostBytes);
    for (std::size_t copy = 0; copy < layout_->copies.size(); ++copy) {
      const auto start = static_cast<off_t>(offsetof(Layout, copies) + copy * sizeof(Layout::Copy));
      const int error = posix_fallocate(file_.get(), start, static_cast<off_t>(offsetof(Layout::Copy, bytes) + room));
      if (error == 0) continue;
      if (!std::exchange(has_warned_, true)) warn(path_, error);
      return false;
    }
    room_ = room;
    return true;
  }

  fs::path path_;
  Descriptor file_;
  Layout* layout_;
  std::size_t room_ = 0;  // in each copy, that has its blocks
  bool has_warned_ = false;
};

std::unique_ptr<StateFile> open_file(fs::path path, std::uint64_t owner) {
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  int error = file ? set_size(file) : errno;
  if (error == 0) {
    flock(file.get(), LOCK_SH | LOCK_NB);  // tells other agents on this machine that it is in use
    void* memory = mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (memory != MAP_FAILED) {
      auto* layout = static_cast<Layout*>(memory);
      layout->owner = owner;
      return std::make_unique<StateFile>(std::move(path), std::move(file), layout);
    }
    error = errno;
  }
  warn(path, error);
  return nullptr;
}

std::vector<fs::path> files_in(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    if (entry.path().extension() == extension) files.push_back(entry.path());
  }
  return files;
}

// One that no agent has open.
struct IdleFile {
  fs::path path;
  std::uint64_t owner = 0;
  fs::file_time_type used;
};

std::vector<IdleFile> idle_files_in(const fs::path& folder) {
  std::vector<IdleFile> files;
  for (const fs::path& path : files_in(folder, kExtension)) {
    const Descriptor file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
    std::uint64_t owner = 0;
    std::uint32_t is_open = 0;
    if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0 ||
        pread(file.get(), &owner, sizeof owner, offsetof(Layout, owner)) < 0 ||
        pread(file.get(), &is_open, sizeof is_open, offsetof(Layout, is_open)) < 0)
      continue;
    // Its agent has died, so its time of rest begins with this write.
    if (std::exchange(is_open, 0) != 0 && pwrite(file.get(), &is_open, sizeof is_open, offsetof(Layout, is_open)) < 0)
      continue;
    std::error_code error;
    const fs::file_time_type used = fs::last_write_time(path, error);
    if (!error) files.push_back({path, owner, used});
  }
  return files;
}

// Nothing if it is damaged.
std::optional<std::string> read_copy(const fs::path& copy) {
  std::optional<std::string> bytes = read_checked(copy);
  if (!bytes) log(Level::warning, "state_damaged", {{"file", copy.string()}});
  return bytes;
}

// Hands the keeper a copy from the disk for which the folder has no room. It saves nothing.
class LastReading final : public carrier::Shelf {
 public:
  explicit LastReading(std::string bytes) : bytes_(std::move(bytes)) {}
  [[nodiscard]] std::string read() const override { return bytes_; }
  void write(std::string_view /*bytes*/) override {}

 private:
  std::string bytes_;
};

}  // namespace

StateFiles::StateFiles(fs::path folder, const fs::path& data_dir) : folder_(std::move(folder)) {
  if (!data_dir.empty()) {
    if (!fs::is_directory(data_dir) || access(data_dir.c_str(), R_OK | W_OK | X_OK) != 0)
      throw InputError(fmt::format("--data-dir: {} is no directory that this user may write", data_dir.string()));
    data_dir_ = fs::canonical(data_dir);
    owner_ = key_of_name(data_dir_.string());
    for (const fs::path& copy : files_in(data_dir_, kCopyExtension)) take_back(copy);
  }
  std::vector<IdleFile> own = idle_files_in(folder_);
  std::erase_if(own, [this](const IdleFile& file) { return file.owner != owner_; });
  std::ranges::sort(own, std::greater(), &IdleFile::used);
  std::error_code ignored;
  for (std::size_t index = kMostIdleFiles; index < own.size(); ++index) fs::remove(own[index].path, ignored);
}

// The copy must be gone for good before the sink hears a later state, which a loss of power would then take back.
void StateFiles::take_back(const fs::path& copy) const {
  const fs::path path = folder_ / copy.filename().replace_extension(kExtension);
  if (const std::optional<std::string> bytes = read_copy(copy)) {
    const auto shelf = open_file(path, owner_);
    if (shelf && shelf->read().empty()) shelf->write(*bytes);
    // It may be the only copy, so it stays until this process serves its chain.
    if (!shelf || (shelf->read().empty() && !bytes->empty())) return;
  }
  std::error_code ignored;
  fs::last_write_time(path, fs::last_write_time(copy), ignored);
  remove_file(copy);
}

StateFiles::~StateFiles() {
  if (data_dir_.empty()) return;
  for (const IdleFile& file : idle_files_in(folder_)) {
    auto shelf = file.owner == owner_ ? open_file(file.path, owner_) : nullptr;
    if (!shelf) continue;
    const std::string bytes = shelf->read();
    if (bytes.empty()) continue;
    const fs::path copy = data_dir_ / file.path.filename().replace_extension(kCopyExtension);
    try {
      write_checked(copy, bytes);
      fs::last_write_time(copy, file.used);
    } catch (const std::system_error& error) {
      warn(copy, error.code().value(), "this machine boots");
    }
  }
}

std::unique_ptr<carrier::Shelf> StateFiles::open(const attachment::Program& sink) const {
  const std::string_view extension = sink.name.empty() ? ".time" : kExtension;
  const fs::path path = folder_ / fmt::format("{:016x}{}", key_of_name(sink.node + '\n' + sink.name), extension);
  const fs::path copy = data_dir_ / path.filename().replace_extension(kCopyExtension);
  std::error_code ignored;
  if (data_dir_.empty() || extension != kExtension || !fs::exists(copy, ignored)) return open_file(path, owner_);
  std::string bytes = read_copy(copy).value_or("");
  try {
    remove_file(copy);
  } catch (const std::system_error& error) {
    log(Level::warning, "state_not_removed", {{"file", copy.string()}, {"cause", error.code().message()}});
  }
  std::unique_ptr<StateFile> shelf = open_file(path, owner_);
  if (shelf) shelf->write(bytes);
  if (shelf && shelf->read() == bytes) return shelf;
  return std::make_unique<LastReading>(std::move(bytes));
}

}  // namespace hollowmere::agent_host
