#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "model/machine.h"
#include "model/timers.h"
#include "protocol/clock.h"
#include "protocol/link_report.h"

namespace hollowmere::agent {

// The two addresses of a stretch over which a real device has answered pings steadily.
struct WatchedDevice {
  std::uint32_t own_ip = 0;
  std::uint32_t device_ip = 0;
  bool operator==(const WatchedDevice&) const = default;
  TAGS(own_ip = 1, device_ip = 2);
};

struct Settings {
  std::vector<std::string> nodes;  // switches and edge nodes
  std::string address;             // its contact (net/contact.h): where its neighbours send frames, and its key
  std::uint32_t controllers = 3;
  std::uint64_t boot = 0;                       // random for each start of the process; also seeds the jitter
  double traffic = 1;                           // the share of chains that carry frames; the same on every agent
  Micros tick_us = micros(timers::kTick);       // how often frames and keep-alives go to each neighbour
  std::int32_t silent_ticks = 4;                // a link that is not heard for so many ticks in a row is reported
  bool has_real_devices = false;                // its hosted devices are pinged over the network, and not simulated
  std::optional<protocol::TimeMark> time_mark;  // the last that an earlier process has saved
  bool has_booted = false;                      // since then, so the carrier's more exact record is gone
  protocol::RelayKey relay_key;
  std::vector<WatchedDevice> watched_devices;  // as an earlier process has saved them
  std::optional<Machine> machine;              // as this process has timed itself
};

}  // namespace hollowmere::agent
