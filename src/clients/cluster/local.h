#pragma once

// A whole cluster on this machine's loopback, kept in one directory.

#include <functional>
#include <optional>

#include "cluster/manifest.h"

namespace hollowmere::cluster {

// Tells a person what is going on.
using Progress = std::function<void(const std::string&)>;

// What is left out takes its default in a new cluster, and stays as it was in one that resumes.
struct UpOptions {
  std::filesystem::path plant_file;
  std::filesystem::path dir;
  std::optional<std::size_t> controllers;
  std::optional<std::size_t> agents;
  std::optional<double> traffic;
  std::optional<std::size_t> planners;  // threads in each controller
  std::filesystem::path backup;         // seeds a new cluster instead of the plant
  bool tls = false;
  Micros timeout_us = 120 * kSecond;
};

// Starts what is not running, undoes simulated faults, and returns once every controller is ready. If it throws, it has
// stopped what it started.
Manifest up(const UpOptions& options, const Progress& progress);

// Stops everything and keeps the data. Returns the number of processes that it ended.
std::size_t down(const std::filesystem::path& dir);

// Returns once every controller says that it is ready.
void await_ready(const Manifest& manifest, Micros timeout_us);

}  // namespace hollowmere::cluster
