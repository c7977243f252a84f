#include "cli/run_times.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "cli/remote.h"
#include "cli/terminal.h"
#include "format/document.h"
#include "format/fields.h"
#include "format/text.h"
#include "measured/delays.h"

namespace hollowmere::cli {
namespace {

using measured::RunTimes;

RunTimes read_file(const Arguments& arguments, const measured::DelayHints& hints) {
  const std::string path = arguments.text("--run-times");
  return format::naming(path, [&] { return measured::parse_run_times(format::read_text(path), hints); });
}

RunTimes ask_cluster(const Arguments& arguments) {
  const std::string program = arguments.text("--program");
  const std::string only = arguments.text("--only");
  client::Client client(settings_of(arguments));
  const boost::json::value timings = client::get(client, "/v1/timings");
  RunTimes times;
  boost::json::array all = client::list_of(timings, "run_times");
  std::ranges::copy(client::list_of(timings, "former_run_times"), std::back_inserter(all));
  for (const boost::json::value& one : all) {
    if (client::text_of(one, "program") != program || (!only.empty() && only != client::text_of(one, "node"))) continue;
    if (client::integer_of(one, "samples") == 0) continue;
    Micros& longest_us = times[std::max<std::int64_t>(1, client::integer_of(one, "frames"))];
    longest_us = std::max(longest_us, client::integer_of(one, "longest_us"));
  }
  if (times.empty()) {
    throw InputError(fmt::format("no attached chain has called the program {}{} in the last minutes",
                                 format::quote(program), only.empty() ? "" : " on " + format::quote(only)));
  }
  return times;
}

// Run times rise in steps, so a size that was not measured takes the time of the next that was.
std::vector<Micros> bound(const RunTimes& times, double margin) {
  std::vector<Micros> list;
  for (const auto& [frames, longest_us] : times) {
    const auto us = static_cast<Micros>(std::ceil(static_cast<double>(longest_us) * (100 + margin) / 100));
    list.resize(frames, std::max(us, list.empty() ? 1 : list.back()));
  }
  return list;
}

}  // namespace

int profile_run_times(const Arguments& arguments, const measured::DelayHints& hints) {
  if (arguments.has("FILE") || arguments.has("--measured") ||
      arguments.has("--run-times") == arguments.has("--program"))
    throw InputError("give only one of FILE, --measured, --run-times and --program");
  const double margin = arguments.number("--margin", 0, 10'000);
  const RunTimes times = arguments.has("--program") ? ask_cluster(arguments) : read_file(arguments, hints);
  const std::vector<Micros> list = bound(times, margin);
  std::vector<std::int64_t> sizes;
  for (const auto& [frames, longest_us] : times) sizes.push_back(frames);
  if (arguments.json()) {
    say(R"({{"wcet_us":[{}],"measured_sizes":[{}]}})", fmt::join(list, ","), fmt::join(sizes, ","));
    return kOk;
  }
  say(R"("wcet_us": [{}])", fmt::join(list, ", "));
  say("Put the line above in the stage. It is the longest time seen for each number of frames, plus {:g}%.", margin);
  if (sizes.size() < list.size())
    say("Only batches of {} were measured. Each other size has the time of the next of those.", fmt::join(sizes, ", "));
  if (list.size() > 1) {
    say("Full batches hold {:.2f} times as many frames on a lane as single ones.",
        static_cast<double>(list.front() * std::ssize(list)) / static_cast<double>(list.back()));
  }
  return kOk;
}

}  // namespace hollowmere::cli
