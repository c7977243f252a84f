#pragma once

#include "cluster/local.h"
#include "model/plant.h"

namespace hollowmere::lab {

// A cluster in a new temporary directory. Both go when it does, unless it is kept.
class TemporaryCluster {
 public:
  // `options.dir` is the folder to make the directory in; empty means the system's temporary folder.
  TemporaryCluster(const Plant& plant, cluster::UpOptions options, const cluster::Progress& progress);
  ~TemporaryCluster();
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;

  // Read afresh, since restarts change it.
  [[nodiscard]] cluster::Manifest manifest() const { return cluster::Manifest::load(dir_); }
  void keep() { kept_ = true; }

 private:
  // A process that cleans up in our place if we are killed.
  class Guard {
   public:
    explicit Guard(const std::filesystem::path& dir);
    ~Guard();
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;

   private:
    pid_t pid_ = 0;
    int lifeline_ = -1;
  };

  std::filesystem::path dir_;
  std::optional<Guard> guard_;
  bool kept_ = false;
};

}  // namespace hollowmere::lab
