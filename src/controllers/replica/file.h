#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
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

  [[nodiscard]] std::uint64_t size() const;
  // Stays the same when the file is moved or changed. No copy has it, even one that gets a removed file's inode.
  [[nodiscard]] std::string identity() const;
  // Fills all of `bytes` that lie before the end of the file.
  void read(std::uint64_t offset, std::span<char> bytes) const;
  void write(std::uint64_t offset, std::string_view bytes) const;
  // Pushes the bytes to the disk as it goes, so that other files' syncs never queue behind much of it.
  void write_gently(std::uint64_t offset, std::string_view bytes) const;
  // Gives back the blocks of a file that has no name left, a few at a time and for the same reason.
  void free_gently() const;
  void truncate(std::uint64_t size) const;
  void take_owner_of(const File& other) const;
  void sync_data() const;
  void sync_all() const;
  void rename(std::filesystem::path to);
  // Holds until the file is closed, or the process ends in any way.
  void lock() const;

 private:
  [[noreturn]] void fail(std::string_view action) const;

  std::filesystem::path path_;
  int descriptor_;
};

struct Contents {
  std::string bytes;  // with zeros where the disk could not read
  bool missing = false;
  std::optional<std::uint64_t> unreadable_at;  // the last such block
};

// A bad sector is damage like any other, which checksums find and peers repair. Other failures throw StoreError.
[[nodiscard]] Contents read_what_is_left(const std::filesystem::path& path);

}  // namespace hollowmere::replica
