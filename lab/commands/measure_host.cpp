#include <algorithm>
#include <boost/json/value.hpp>

#include "carry/carry_costs.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/interrupt.h"

namespace hollowmere::cli {
namespace {

// One thread carries an agent's frames. They come in bursts at their links' speed, so it cannot be kept much busier.
constexpr double kBusyShare = 0.5;

int measure_host(const Arguments& arguments) {
  client::catch_interrupts();
  const auto each_load_us = static_cast<Micros>(arguments.number("--seconds", 0.5, 600) * kSecond);
  const lab::CarryCosts costs = lab::measure_carry_costs(each_load_us, remark);
  const double mbps_of_a_core = 8e3 / std::max(costs.ns_for_a_byte_in, costs.ns_for_a_byte_out);
  const auto carry_mbps = static_cast<std::int64_t>(kBusyShare * mbps_of_a_core) / 100 * 100;
  if (arguments.json()) {
    print_line(json_text({{"carry_mbps", carry_mbps},
                          {"byte_in_ns", costs.ns_for_a_byte_in},
                          {"byte_out_ns", costs.ns_for_a_byte_out},
                          {"message_us", costs.us_for_a_message}}));
    return kOk;
  }
  say("\"carry_mbps\": {}", carry_mbps);
  print_line("");
  print_line("Put the line above into the plant, on the node whose agent runs on this machine.");
  say("An agent here takes {:.2f} ns for each byte in, {:.2f} ns for each byte out, and {:.0f} us for each message.",
      costs.ns_for_a_byte_in, costs.ns_for_a_byte_out, costs.us_for_a_message);
  print_line("The figure keeps it half busy. It holds for a network card with UDP offloads, which loopback resembles.");
  return kOk;
}

const Registration kMeasureHost({
    "On this machine",
    "measure-host",
    "Measure how many Mbit/s of real frames an agent can carry here, for a node's carry_mbps",
    {{"--seconds", "How long each of the four measurements lasts", Option::optional, "3"}},
    measure_host,
});

}  // namespace
}  // namespace hollowmere::cli
