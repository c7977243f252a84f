#include <fmt/format.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/terminal.h"
#include "format/delays.h"
#include "format/document.h"
#include "format/fields.h"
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

Finding examine(const Arguments& arguments) {
  format::DelayHints hints{.unit = arguments.text("--unit"),
                           .column = arguments.text("--column"),
                           .count_column = arguments.text("--count-column"),
                           .histogram = arguments.has("--histogram")};
  if (arguments.has("--decimal-point")) hints.mark = format::DecimalMark::point;
  if (arguments.has("--decimal-comma")) hints.mark = format::DecimalMark::comma;
  if (arguments.has("--samples")) hints.samples = arguments.integer("--samples", 1, analysis::kMaxSamples);
  if (arguments.has("--interval")) hints.interval_us = arguments.integer("--interval", 1, 3'600 * kSecond);
  Finding finding{.profile = {.name = arguments.text("--name")},
                  .confidence = arguments.number("--confidence", 0.5, 0.999999),
                  .samples = analysis::kMaxSamples,
                  .hops = arguments.integer("--hops", 1, 1'000)};
  if (const char* fault = format::name_fault(finding.profile.name)) throw InputError(fmt::format("--name {}", fault));

  const std::string path = arguments.text("FILE");
  const format::Delays delays =
      format::naming(path, [&] { return format::parse_delays(format::read_text(path), hints); });
  finding.profile.table = analysis::bound_tail(delays.series, finding.confidence);
  finding.reading = delays.reading;
  for (const analysis::Series& series : delays.series) finding.samples = std::min(finding.samples, series.samples());
  finding.samples_needed =
      analysis::samples_needed(kMaxMiss / static_cast<double>(finding.hops), finding.confidence, delays.series.size());
  return finding;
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
  const Finding finding = examine(arguments);
  std::string member;
  format::write_profile(member, finding.profile);
  (arguments.json() ? print_for_a_program : print_for_a_person)(finding, member);
  return kOk;
}

const Registration kProfile({
    "Offline",
    "profile",
    "Turn measured delays into a jitter profile that bounds them",
    {{"FILE", "Samples or a histogram (CSV), cyclictest's output (-h, -v or --json), or - for standard input",
      Option::required},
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
     {"--decimal-comma", "Numbers are written as 1,5", Option::flag}},
    profile,
});

}  // namespace
}  // namespace hollowmere::cli
