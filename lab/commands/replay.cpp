#include "replay/replay.h"

#include "base/wall_clock.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "commands/figures.h"
#include "format/read.h"
#include "net/loop.h"

namespace hollowmere::cli {
namespace {

int replay(const Arguments& arguments) {
  Target target = target_of(arguments);
  client::Client client(target.settings);
  const PlantPtr plant = client::fetch_plant(client);
  const std::vector<Event> events = format::load_scenario(arguments.text("SCENARIO"), *plant);
  // From here on the scenario itself may take every controller away for a while.
  target.settings.wait_for_controllers = true;
  net::raise_open_file_limit();
  const Micros start_us = arguments.integer("--start", 0, std::int64_t{1} << 32) * kSecond;
  const lab::Teamwork teamwork{monotonic_now() + start_us - wall_now_us(), !arguments.has("--no-events")};
  const lab::Recording recording = lab::replay(target.settings, target.local, plant, events, remark, {}, teamwork);
  const boost::json::value report = lab::report(recording);
  arguments.json() ? print_json(report) : print_report(report);
  return std::ranges::any_of(recording.outcomes, &lab::Recording::Outcome::unknown) ? kOutcomeUnknown : kOk;
}

const Registration kReplay({
    "On this machine",
    "replay",
    "Play a scenario through the API at its own pace, and report waits, outages and delivery",
    with_connection({{"SCENARIO", "One event a line, or - for standard input", Option::required},
                     {"--start", "Start its clock no earlier than this time, as `date +%s` gives it", Option::optional,
                      "0"},
                     {"--no-events", "Follow no events, and report only the replies", Option::flag}}),
    replay,
});

}  // namespace
}  // namespace hollowmere::cli
