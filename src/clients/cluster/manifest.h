#pragma once

// cluster.json: what `up` has started in a directory.

#include <sys/types.h>
#include <filesystem>
#include <string>
#include <vector>

#include "client/client.h"

namespace hollowmere::cluster {

struct Process {
  pid_t pid = 0;  // as last started or seen; it may be another's by now
  std::vector<std::string> argv;
  std::string log;
  std::string fault_socket;
  std::string url;                 // a controller's
  std::string data_dir;            // a controller's
  std::vector<std::string> nodes;  // an agent's
};

struct Manifest {
  std::filesystem::path dir;  // absolute
  std::string token;
  std::string ca;       // the authority's certificate, if it uses TLS
  std::string members;  // the controllers' addresses for peers and agents
  double traffic = 1;
  std::size_t agents_made = 0;  // numbers the agents' files
  std::vector<Process> controllers;
  std::vector<Process> agents;

  static bool exists(const std::filesystem::path& dir);
  // If the directory has been moved or copied, its paths are corrected. Throws InputError.
  static Manifest load(const std::filesystem::path& dir);
  void save() const;

  [[nodiscard]] std::filesystem::path credentials() const { return dir / "credentials"; }
  [[nodiscard]] client::Settings client_settings() const;
  // The address of the live page, with the token that only reads.
  [[nodiscard]] std::string live_page(std::size_t controller = 0) const;
};

}  // namespace hollowmere::cluster
