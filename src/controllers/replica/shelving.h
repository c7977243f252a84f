#pragma once

// Moving a data directory's files. Every function needs the directory's lock, and throws StoreError or
// std::filesystem::filesystem_error.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

namespace hollowmere::replica {

// Only its owner can enter a new one.
const std::filesystem::path& make_directory(const std::filesystem::path& path);

// Moves them to a new `damaged-N`.
void set_aside_damaged(const std::filesystem::path& directory, const std::vector<std::filesystem::path>& files);

// Copies the directory's files to a new `before-upgrade-N`, which gets that name only once it is whole and synced.
void keep_copy_before_upgrade(const std::filesystem::path& directory);

// Gives the directory the files that `fill` writes and syncs in an empty one, and moves the present ones to a new
// `replaced-N`. One rename decides: until then the directory is as it was, and from then on it has the new files.
void replace_files(const std::filesystem::path& directory, std::uint64_t epoch,
                   const std::function<void(const std::filesystem::path& empty)>& fill);

// Ends a replacement that was decided and then interrupted. It must come before the directory is read.
void finish_replacing(const std::filesystem::path& directory);
// Frees the space of one that was never decided.
void drop_undecided(const std::filesystem::path& directory);

}  // namespace hollowmere::replica
