#include <boost/json/parse.hpp>
#include <chrono>
#include <thread>

#include "analysis/histogram.h"
#include "base/machine.h"
#include "cli/command.h"
#include "cli/profile.h"
#include "cli/terminal.h"
#include "format/machines.h"
#include "model/carry.h"
#include "self_timing/self_timing.h"

namespace hollowmere::cli {
namespace {

// A thread like an agent's carrier is to wake each millisecond. Each time that a pause covers is a sample, since a
// frame may fall due at any of them.
measured::Delays time_pauses(std::int64_t seconds) {
  constexpr int kCarriersPriority = 20;
  const bool is_real_time = ask_for_real_time(kCarriersPriority);
  analysis::Histogram lateness;
  const auto begin = std::chrono::steady_clock::now();
  for (std::int64_t tick = 1; tick <= 1'000 * seconds; ++tick) {
    const auto due = begin + std::chrono::milliseconds(tick);
    std::this_thread::sleep_until(due);
    lateness.add(std::chrono::ceil<std::chrono::microseconds>(std::chrono::steady_clock::now() - due).count());
  }
  return {.series = {lateness.series()},
          .reading = is_real_time ? "this machine's pauses" : "this machine's pauses, with no real-time priority"};
}

int measure_host(const Arguments& arguments) {
  if (arguments.has("--pauses")) {
    // One host may take a frame in, run its stage and send the result.
    constexpr std::int64_t kHops = 3;
    print_profile(time_pauses(arguments.integer("--pauses", 1, 86'400)), "host", 0.95, kHops, arguments.json());
    return kOk;
  }
  const Machine machine = self_timing::time_this_machine({}, true);
  // How many of these fit, each by itself.
  const auto times = [&](const AgentWork& work) { return static_cast<std::int64_t>(1 / use_of(machine, work).share); };
  constexpr std::int32_t kMegabitBytes = 125'000;
  constexpr std::int32_t kPictures = 10;  // each has so many Mbit
  const auto mbps = [&](bool is_sent) {
    return kPictures * times(work_of_message(PacketFormat(), kPictures * kMegabitBytes, kSecond, is_sent));
  };
  const std::int64_t copied_mbps = kPictures * times(work_of_turn(kSecond, kPictures * kMegabitBytes));
  const std::int64_t turns = times(work_of_turn(kSecond));
  if (arguments.json()) {
    std::string figures;
    format::write_machine(figures, machine);
    print_json({{"machine", boost::json::parse(figures)},
                {"in_mbps", mbps(false)},
                {"out_mbps", mbps(true)},
                {"hosted_mbps", copied_mbps},
                {"turns_per_second", turns},
                {"carry_mbps", std::min(mbps(false), mbps(true))},
                {"byte_in_ns", machine.byte_in_ps / 1e3},
                {"byte_out_ns", machine.byte_out_ps / 1e3},
                {"message_us", machine.message_ns / 1e3}});
    return kOk;
  }
  say("An agent here has {:g} cores. It is given any one of these, or a mix:", machine.millicores / 1e3);
  say("  {} Mbit/s of large frames from other agents", mbps(false));
  say("  {} Mbit/s of large frames to other agents", mbps(true));
  say("  {} Mbit/s of large frames from hosted cameras", copied_mbps);
  say("  {} turns of sources, stages and sinks in a second", turns);
  print_line("Each agent times itself when it starts, so the plant needs none of these figures.");
  return kOk;
}

const Registration kMeasureHost({
    "On this machine",
    "measure-host",
    "Show how many real frames an agent can carry on this machine",
    {{"--pauses", "Instead, watch this machine's pauses for so many seconds, and print them as a jitter profile"}},
    measure_host,
});

}  // namespace
}  // namespace hollowmere::cli
