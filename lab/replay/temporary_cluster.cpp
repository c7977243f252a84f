#include "replay/temporary_cluster.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <csignal>
#include <cstring>

#include "base/error.h"
#include "client/interrupt.h"
#include "cluster/process.h"
#include "format/document.h"
#include "format/write.h"

namespace hollowmere::lab {

namespace fs = std::filesystem;

TemporaryCluster::Guard::Guard(const fs::path& dir) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
  // The read ends only when our end of the pipe closes.
  const char* script = R"(read -r _; "$0" down --dir "$1" && rm -rf -- "$1")";
  cluster::Process shell{.argv = {"/bin/sh", "-c", script, cluster::own_program(), fs::absolute(dir)},
                         .log = "/dev/null"};
  cluster::start(shell, ends[0]);
  close(ends[0]);
  pid_ = shell.pid;
  lifeline_ = ends[1];
}

TemporaryCluster::Guard::~Guard() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
  close(lifeline_);
}

TemporaryCluster::TemporaryCluster(const Plant& plant, cluster::UpOptions options, const cluster::Progress& progress) {
  const fs::path parent = options.dir.empty() ? fs::temp_directory_path() : options.dir;
  fs::create_directories(parent);
  std::string name = parent / "hollowmere-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) throw InputError(fmt::format("{}: {}", parent.string(), std::strerror(errno)));
  dir_ = options.dir = name;
  guard_.emplace(dir_);
  options.plant_file = dir_ / "plant.json";
  std::string text;
  format::write_layout(text, plant.layout());
  format::save_text(options.plant_file, text + '\n');
  try {
    cluster::up(options, progress);
  } catch (const client::Interrupted&) {
    // After any other failure the directory stays, since the message points to its logs.
    fs::remove_all(dir_);
    throw;
  }
}

TemporaryCluster::~TemporaryCluster() {
  if (kept_) return;
  try {
    cluster::down(dir_);
    fs::remove_all(dir_);
  } catch (const std::exception& error) {
    fmt::print(stderr, "hollowmere: could not clean up {}: {}\n", dir_.string(), error.what());
  }
}

}  // namespace hollowmere::lab
