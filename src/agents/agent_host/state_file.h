#pragma once

#include <filesystem>
#include <memory>

#include "carrier/host.h"

namespace hollowmere::agent_host {

// A shelf in the folder of the programs' sockets, which is in memory under the packaged unit. The file is mapped, so a
// write is a copy and no system call. What it holds outlasts the agent's process, but not the machine's next boot.
// Null, with a warning in the log, if the file cannot be had.
std::unique_ptr<carrier::Shelf> open_state_file(const std::filesystem::path& folder, const attachment::Program& sink);

// Deletes the files that no agent has had open for a week, which are those of chains that have ended.
void remove_old_state_files(const std::filesystem::path& folder);

}  // namespace hollowmere::agent_host
