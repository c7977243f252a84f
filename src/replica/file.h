#pragma once

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace hollowmere::replica {

// An open file or directory. Every failure is a StoreError that names it.
class File {
 public:
  File(std::filesystem::path path, int flags);
  ~File();
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;

  // Nothing if it cannot be opened that way.
  [[nodiscard]] std::optional<File> reopen(int flags) const;
  [[nodiscard]] int descriptor() const { return descriptor_; }

  // Fewer bytes if the file ends first.
  [[nodiscard]] std::string read(std::uint64_t offset, std::size_t size) const;
  [[nodiscard]] std::string read_all() const;
  void write(std::uint64_t offset, std::string_view bytes) const;
  // Pushes the bytes to the disk as it goes, so that other files' syncs never queue behind much of it.
  void write_gently(std::uint64_t offset, std::string_view bytes) const;
  // Gives back the blocks of a file that has no name left, a few at a time and for the same reason.
  void free_gently() const;
  void truncate(std::uint64_t size) const;
  void sync_data() const;
  void sync_all() const;
  void rename(std::filesystem::path to);
  // Holds until the file is closed, or the process ends in any way.
  void lock() const;

  [[noreturn]] void fail(std::string_view action, int error = errno) const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

}  // namespace hollowmere::replica
