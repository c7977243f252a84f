#include <boost/json/parse.hpp>

#include "cli/command.h"
#include "cli/terminal.h"
#include "format/machines.h"
#include "model/carry.h"
#include "self_timing/self_timing.h"

namespace hollowmere::cli {
namespace {

int measure_host(const Arguments& arguments) {
  // Scripts for release 0.6.0 give it.
  if (arguments.has("--seconds")) (void)arguments.number("--seconds", 0.5, 600);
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
    {{"--seconds", "Has no effect any more"}},
    measure_host,
});

}  // namespace
}  // namespace hollowmere::cli
