#include "cli/profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/command.h"
#include "cli/remote.h"
#include "cli/run_times.h"
#include "cli/terminal.h"
#include "format/document.h"
#include "format/fields.h"
#include "format/text.h"
#include "format/write.h"

namespace hollowmere::cli {
namespace {

struct Finding {
  Jitter profile;
  std::string reading;
  double confidence = 0;
  std::int64_t samples = 0;  // of the shortest series
  std::int64_t hops = 0;
  std::int64_t samples_needed = 0;

  // The share of delays of which the samples say nothing. Every hop with this profile adds it to a chain's misses.
  [[nodiscard]] double unseen() const { return profile.table.back().tail; }
  [[nodiscard]] std::int64_t provable_hops() const { return static_cast<std::int64_t>(kMaxMiss / unseen()); }
};

measured::DelayHints hints_of(const Arguments& arguments) {
  measured::DelayHints hints{.unit = arguments.text("--unit"),
                             .column = arguments.text("--column"),
                             .count_column = arguments.text("--count-column"),
                             .histogram = arguments.has("--histogram")};
  if (arguments.has("--decimal-point")) hints.mark = format::DecimalMark::point;
  if (arguments.has("--decimal-comma")) hints.mark = format::DecimalMark::comma;
  if (arguments.has("--samples")) hints.samples = arguments.integer("--samples", 1, analysis::kMaxSamples);
  if (arguments.has("--interval")) hints.interval_us = arguments.integer("--interval", 1, 3'600 * kSecond);
  return hints;
}

measured::Delays read_file(const Arguments& arguments) {
  const measured::DelayHints hints = hints_of(arguments);
  const std::string path = arguments.text("FILE");
  return format::naming(path, [&] { return measured::parse_delays(format::read_text(path), hints); });
}

// A series for each direction of a link, or each edge node, that attached chains have used.
measured::Delays ask_cluster(const Arguments& arguments) {
  const std::string kind = arguments.text("--measured");
  if (kind != "links" && kind != "nodes") throw InputError("--measured takes links or nodes");
  const char* id_field = kind == "links" ? "link" : "node";
  const std::string only = arguments.text("--only");
  client::Client client(settings_of(arguments));
  const boost::json::value timings = client::get(client, "/v1/timings");
  std::vector<std::map<Micros, std::int64_t>> all;
  std::size_t parts = 0;
  for (const boost::json::value& one : client::list_of(timings, "jitter")) {
    const std::string id = client::text_of(one, id_field);
    const boost::json::array& bins = client::list_of(one, arguments.has("--recent") ? "bins" : "all_bins");
    if (id.empty() || bins.empty() || (!only.empty() && only != id && only != client::text_of(one, "profile")))
      continue;
    if (parts++ == 0 || !arguments.has("--pool")) all.emplace_back();
    for (const boost::json::value& bin : bins) all.back()[bin.at(0).as_int64()] += bin.at(1).as_int64();
  }
  if (parts == 0) {
    throw InputError(
        fmt::format("no {} {}been measured; only the frames of attached chains are", id_field,
                    only.empty() ? "has " : fmt::format("with the id or the profile {} has ", format::quote(only))));
  }
  measured::Delays delays{.reading = fmt::format("the jitter of {}{}",
                                                 counted(parts, kind == "links" ? "link direction" : "node"),
                                                 all.size() < parts ? ", pooled" : "")};
  for (const auto& bins : all) {
    analysis::Series& series = delays.series.emplace_back();
    for (const auto& [us, count] : bins) series.bins.push_back({us, count});
  }
  return delays;
}

void print_for_a_program(const Finding& finding, const std::string& member) {
  const std::string facts = json_text({{"samples", finding.samples},
                                       {"enough", finding.provable_hops() >= finding.hops},
                                       {"provable_hops", finding.provable_hops()},
                                       {"samples_needed", finding.samples_needed},
                                       {"read_as", finding.reading}});
  say("{{\"jitter\":{{{}}},\"confidence\":{},{}", member, finding.confidence, facts.substr(1));
}

void print_for_a_person(const Finding& finding, const std::string& member) {
  print_line(member);
  print_line("");
  print_line("Put the line above under \"jitter\" in the plant.");
  say("Read as {}. Samples: {}. The longest: {} us.", finding.reading, finding.samples,
      finding.profile.table.back().us);
  say("With {:g}% confidence the table bounds the whole tail, if the samples are independent and typical.",
      100 * finding.confidence);
  say("A delay longer than any seen keeps a chance of up to {:g} on each hop; a chain may miss {:g} in all.",
      finding.unseen(), kMaxMiss);
  if (finding.provable_hops() >= finding.hops) {
    say("Enough samples. The most such hops on a proven chain: {}.", finding.provable_hops());
  } else {
    say("Too few samples to prove a chain over {} such {}: that takes {}.", finding.hops,
        finding.hops == 1 ? "hop" : "hops", finding.samples_needed);
  }
}

int profile(const Arguments& arguments) {
  if (arguments.has("--run-times") || arguments.has("--program"))
    return profile_run_times(arguments, hints_of(arguments));
  if (arguments.has("FILE") == arguments.has("--measured")) throw InputError("give either a FILE or --measured");
  for (const char* option : {"--only", "--pool", "--recent"}) {
    if (arguments.has(option) && arguments.has("FILE"))
      throw InputError(fmt::format("{} goes with --measured", option));
  }
  const std::string name = arguments.text("--name");
  const double confidence = arguments.number("--confidence", 0.5, 0.999999);
  const std::int64_t hops = arguments.integer("--hops", 1, 1'000);
  if (const char* fault = format::name_fault(name)) throw InputError(fmt::format("--name {}", fault));
  print_profile(arguments.has("FILE") ? read_file(arguments) : ask_cluster(arguments), name, confidence, hops,
                arguments.json());
  return kOk;
}

const Registration kProfile({
    "Offline",
    "profile",
    "Turn measured delays into a jitter profile, or run times into a list for wcet_us",
    with_connection(
        {{"FILE", "Samples or a histogram (CSV), cyclictest's output (-h, -v or --json), or - for standard input"},
         {"--measured", "Instead of a file, what a running cluster has measured on its links or nodes"},
         {"--run-times", "A table (CSV) with a batch's number of frames and its run time in each row"},
         {"--program", "Instead of that, this program's run times in a running cluster, in the last 5 to 10 minutes"},
         {"--margin", "With either of those: add so many percent", Option::optional, "0"},
         {"--only", "With --measured or --program: only this link or node, or the parts with this profile"},
         {"--pool", "With --measured: they are alike, so take all their samples as one series", Option::flag},
         {"--recent", "With --measured: the last 5 to 10 minutes, and not all since the agents started", Option::flag},
         {"--name", "The profile's name in the plant", Option::optional, "measured"},
         {"--confidence", "The chance that the whole table is a true bound", Option::optional, "0.95"},
         {"--hops", "How many hops of one chain will have this profile", Option::optional, "1"},
         {"--unit", "ns, us, ms or s [default: the heading's, or us for whole numbers]"},
         {"--column", "The delays' column: its heading, or its number from 1"},
         {"--histogram", "The two columns are the bins' lower edges and their counts", Option::flag},
         {"--count-column", "A histogram's column of counts"},
         {"--samples", "How many samples a histogram of shares stands for"},
         {"--interval", "cyclictest's -i in microseconds, where its output does not give it"},
         {"--decimal-point", "1.234 is a fraction, and not a thousand and more", Option::flag},
         {"--decimal-comma", "Numbers are written as 1,5", Option::flag}}),
    profile,
});

}  // namespace

void print_profile(const measured::Delays& delays, std::string name, double confidence, std::int64_t hops,
                   bool as_json) {
  Finding finding{.profile = {.name = std::move(name), .table = analysis::bound_tail(delays.series, confidence)},
                  .reading = delays.reading,
                  .confidence = confidence,
                  .samples = analysis::kMaxSamples,
                  .hops = hops,
                  .samples_needed =
                      analysis::samples_needed(kMaxMiss / static_cast<double>(hops), confidence, delays.series.size())};
  for (const analysis::Series& series : delays.series) finding.samples = std::min(finding.samples, series.samples());
  std::string member;
  format::write_profile(member, finding.profile);
  (as_json ? print_for_a_program : print_for_a_person)(finding, member);
}

}  // namespace hollowmere::cli
