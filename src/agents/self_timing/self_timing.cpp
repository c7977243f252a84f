#include "self_timing/self_timing.h"

#include <fmt/core.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <fstream>

#include "base/log.h"
#include "base/machine.h"
#include "model/spec.h"
#include "self_timing/bytes.h"
#include "self_timing/frames.h"

namespace hollowmere::self_timing {
namespace {

namespace fs = std::filesystem;

// Programs in Python take several times as long for a turn as the agent does, and no spec names a language. With fewer
// cores than this they lack time before the agent's thread is full, so a turn counts as longer.
constexpr double kCoresForAllTurns = 5;
constexpr double kTurnWithItsProgram = 4;  // on one core
double with_its_program(double turn_ns, const Machine& machine) {
  return turn_ns * std::clamp(1e3 * kCoresForAllTurns / machine.millicores, 1.0, kTurnWithItsProgram);
}

std::uint64_t kind_of_machine(std::int32_t millicores) {
  std::ifstream processors("/proc/cpuinfo");
  std::string model;
  while (std::getline(processors, model) && !model.starts_with("model name") && !model.starts_with("CPU part")) {
  }
  utsname kernel{};
  uname(&kernel);
  std::error_code unknown;
  return key_of_name(
      fmt::format("{} {} {} {}", model, millicores, kernel.release, fs::file_size("/proc/self/exe", unknown)));
}

// Bridges, tunnels and the ends of a veth have no device.
bool has_network_card() {
  std::error_code error;
  const fs::directory_iterator interfaces("/sys/class/net", error);
  return error || std::any_of(begin(interfaces), end(interfaces),
                              [&](const auto& one) { return fs::exists(one.path() / "device", error); });
}

class ScratchFolder {
 public:
  explicit ScratchFolder(const fs::path& otherwise) {
    std::error_code error;
    for (const fs::path& parent : {fs::temp_directory_path(error), otherwise}) {
      std::string name = parent / "hollowmere-timing-XXXXXX";
      if (!parent.empty() && path_.empty() && mkdtemp(name.data()) != nullptr) path_ = name;
    }
    if (path_.empty()) throw std::runtime_error("it cannot make a temporary folder");
  }
  ~ScratchFolder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;

  [[nodiscard]] const fs::path& path() const { return path_; }

 private:
  fs::path path_;
};

std::int32_t as_cost(double value) {
  return static_cast<std::int32_t>(std::clamp<double>(std::ceil(value), 1, kMostMachineCost));
}

void try_to_time(std::string_view what, auto time) try { time(); } catch (const std::exception& error) {
  log(Level::warning, "not_timed", {{"what", what}, {"cause", error.what()}, {"taken_from", "the default machine"}});
}

}  // namespace

Machine time_this_machine(const fs::path& folder, bool has_neighbours_outside) {
  Machine machine = default_machine();
  machine.millicores = static_cast<std::int32_t>(std::clamp<double>(1e3 * usable_core_time(), 1, kMostMillicores));
  machine.kind = kind_of_machine(machine.millicores);
  // Loopback has no driver, so that cost stays as it is assumed.
  if (!has_neighbours_outside || !has_network_card()) machine.packet_ns = 0;
  try_to_time("bytes", [&] {
    const ByteCosts costs = time_bytes();
    machine.parcel_out_ns = as_cost(costs.out.parcel_ns);
    machine.parcel_in_ns = as_cost(costs.in.parcel_ns);
    machine.byte_out_ps = as_cost(1e3 * costs.out.byte_ns);
    machine.byte_in_ps = as_cost(1e3 * costs.in.byte_ns);
    machine.byte_copied_ps = as_cost(1e3 * costs.copied_byte_ns);
  });
  try_to_time("frames", [&] {
    const FrameCosts costs = time_frames(ScratchFolder(folder).path());
    machine.turn_ns = as_cost(with_its_program(costs.turn_ns, machine));
    // Messages for one neighbour may share their datagrams, but each may have another.
    machine.message_ns = as_cost(std::max(costs.message_ns, (machine.parcel_out_ns + machine.parcel_in_ns) / 2.0));
  });
  return machine;
}

}  // namespace hollowmere::self_timing
