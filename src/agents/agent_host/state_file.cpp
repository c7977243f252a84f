#include "agent_host/state_file.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <array>
#include <atomic>
#include <fstream>
#include <system_error>

#include "base/descriptor.h"
#include "base/log.h"
#include "model/state.h"

namespace hollowmere::agent_host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".state";
constexpr auto kKeptFor = std::chrono::days(7);
constexpr std::size_t kMostBytes = kMaxGraphStages * (kMaxStateBytes + kStateHeadBytes);

// A write goes to the copy that is not the present one. So a process that is killed in the middle leaves a whole one.
struct Layout {
  struct Copy {
    std::uint32_t length;
    std::array<char, kMostBytes> bytes;
  };

  // After a loss of power a file on a disk may be older than what the sink has heard.
  std::uint64_t boot;
  std::atomic<std::uint32_t> present;
  std::array<Copy, 2> copies;
};

std::uint64_t this_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return key_of_name(id);
}

// Returns 0, or the error. Linux kills a process that goes past its limit on the size of files.
int set_size(const Descriptor& file) {
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < sizeof(Layout)) return EFBIG;
  if (ftruncate(file.get(), sizeof(Layout)) != 0) return errno;
  return posix_fallocate(file.get(), 0, offsetof(Layout, copies) + offsetof(Layout::Copy, bytes));
}

void warn(const fs::path& path, int error) {
  log(Level::warning, "state_not_saved",
      {{"file", path.string()},
       {"cause", std::generic_category().message(error)},
       {"effect", "the chain's state begins anew if this agent restarts"}});
}

class StateFile final : public carrier::Shelf {
 public:
  StateFile(fs::path path, Descriptor file, Layout* layout)
      : path_(std::move(path)), file_(std::move(file)), layout_(layout) {
    const std::uint64_t boot = this_boot();
    if (layout_->boot == boot) return;
    layout_->present = 0;
    layout_->copies[0].length = 0;
    layout_->boot = boot;
  }
  ~StateFile() override {
    munmap(layout_, sizeof *layout_);
    futimens(file_.get(), nullptr);
  }
  StateFile(const StateFile&) = delete;
  StateFile& operator=(const StateFile&) = delete;

  [[nodiscard]] std::string read() const override {
    const Layout::Copy& copy = layout_->copies[layout_->present % 2];
    return {copy.bytes.data(), std::min<std::size_t>(copy.length, kMostBytes)};
  }

  void write(std::string_view bytes) override {
    if (!make_room(bytes.size())) {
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

}  // namespace

std::unique_ptr<carrier::Shelf> open_state_file(const fs::path& folder, const attachment::Program& sink) {
  fs::path path = folder / fmt::format("{:016x}{}", key_of_name(sink.node + '\n' + sink.name), kExtension);
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  int error = file ? set_size(file) : errno;
  if (error == 0) {
    flock(file.get(), LOCK_SH | LOCK_NB);  // tells other agents on this machine that it is in use
    void* memory = mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (memory != MAP_FAILED)
      return std::make_unique<StateFile>(std::move(path), std::move(file), static_cast<Layout*>(memory));
    error = errno;
  }
  warn(path, error);
  return nullptr;
}

void remove_old_state_files(const fs::path& folder) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    if (entry.path().extension() != kExtension ||
        entry.last_write_time(error) > fs::file_time_type::clock::now() - kKeptFor)
      continue;
    const Descriptor file(open(entry.path().c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (file && flock(file.get(), LOCK_EX | LOCK_NB) == 0) fs::remove(entry.path(), error);
  }
}

}  // namespace hollowmere::agent_host
