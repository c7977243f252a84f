#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "agent/settings.h"
#include "attachment/attachments.h"
#include "net/address.h"

namespace hollowmere::agent_host {

struct AgentOptions {
  agent::Settings settings;  // its address, its boot and the number of controllers are filled in
  std::vector<net::Address> controllers;
  net::Address listen;
  std::optional<net::Address> advertise;
  std::filesystem::path credentials;
  std::filesystem::path fault_socket;  // empty for none
  attachment::Settings programs;       // with an empty socket, none can attach
  std::filesystem::path data_dir;      // see StateFiles, TimeMarkFile and WatchedFile
  std::uint16_t payload_port = 0;      // on the host of `listen`; 0 picks a free one
  bool injects_jitter = false;         // see carrier::Settings
};

// Runs an agent on this thread until SIGTERM or SIGINT. Throws InputError if a controller rejects its nodes.
void run_agent(const AgentOptions& options);

}  // namespace hollowmere::agent_host
