// cyclictest's histogram (-h or -H), its list of samples (-v) and its JSON. Each thread stays a series of its own,
// because pooling would hide a slow core among quick ones. cyclictest rounds down, so a latency of 7 stands for
// anything below 8.

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "format/fields.h"
#include "format/lines.h"
#include "measured/tally.h"

namespace hollowmere::measured {
namespace {

constexpr std::size_t kMaxThreads = 1'024;
// Below this, latencies are taken to be shorter than an interval that is not known.
constexpr Micros kShortestUsualInterval = 100;

struct Thread {
  Tally latencies;
  std::optional<Micros> interval_us;
};

struct Measurement {
  std::string_view form;
  std::string_view unit;
  std::vector<Thread> threads;

  void add(std::size_t thread, double latency, double count) {
    threads[thread].latencies.add((latency + 1) * format::microseconds_in(unit).value(), count);
  }
  [[nodiscard]] bool has_seen(std::size_t thread, double latency) const {
    const Tally& seen = threads[thread].latencies;
    return !seen.empty() && static_cast<double>(seen.longest()) > latency * format::microseconds_in(unit).value();
  }
};

// The whole numbers that make up the text, or nothing if it has anything else.
std::optional<std::vector<double>> numbers_in(std::string_view text) {
  std::vector<double> numbers;
  while (!(text = format::trimmed(text)).empty()) {
    std::uint64_t number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    if (error != std::errc() || numbers.size() > kMaxThreads + 1) return std::nullopt;
    numbers.push_back(static_cast<double>(number));
    text.remove_prefix(end - text.data());
    if (text.starts_with(':')) text.remove_prefix(1);
  }
  return numbers;
}

// The number that follows the last `label`.
std::optional<std::uint32_t> number_after(std::string_view text, std::string_view label) {
  const std::size_t at = text.rfind(label);
  if (at == std::string_view::npos) return std::nullopt;
  text = format::trimmed(text.substr(at + label.size()));
  std::uint32_t number = 0;
  const bool found = std::from_chars(text.data(), text.data() + text.size(), number).ec == std::errc();
  return found ? std::optional(number) : std::nullopt;
}

// The numbers of a closing line such as "# Max Latencies: 00031 00044".
std::vector<double> summary(std::string_view text, std::string_view label, std::size_t at_least) {
  const std::size_t at = text.find(label);
  if (at == std::string_view::npos) {
    throw InputError(fmt::format("lacks cyclictest's line \"{}\", so its longest delays may be missing", label));
  }
  const std::string_view rest = text.substr(at + label.size());
  const std::size_t end = rest.find_first_of("\r\n");
  const auto numbers = numbers_in(rest.substr(0, end));
  if (!numbers || numbers->size() < at_least) throw InputError(fmt::format("the line \"{}\" is damaged", label));
  if (rest.find(label) != std::string_view::npos) throw InputError("holds more than one run of cyclictest");
  return *numbers;
}

Measurement read_histogram(std::string_view text, std::string_view unit) {
  // -H adds a column of sums to every line but this one.
  const std::size_t threads = summary(text, "# Min Latencies:", 1).size();
  const std::vector<double> longest = summary(text, "# Max Latencies:", threads);
  const std::vector<double> overflows = summary(text, "# Histogram Overflows:", threads);
  Measurement run{"histogram", unit, std::vector<Thread>(threads)};
  format::Lines lines(text);
  while (lines.next().value_or("# Histogram").find("# Histogram") == std::string_view::npos) {
  }
  while (const auto line = lines.next()) {
    if (format::trimmed(*line).starts_with("# Min Latencies:")) break;
    if (format::trimmed(*line).starts_with('#')) continue;
    lines.blame([&] {
      const auto row = numbers_in(*line);
      if (!row || row->size() <= threads) throw InputError("is not a latency and a count for each thread");
      for (std::size_t i = 0; i < threads; ++i) run.add(i, row->front(), (*row)[i + 1]);
    });
  }
  // Newer versions give no total.
  const bool has_totals = text.find("# Total:") != std::string_view::npos;
  const std::vector<double> totals = has_totals ? summary(text, "# Total:", threads) : std::vector<double>();
  for (std::size_t i = 0; i < threads; ++i) {
    const double listed = run.threads[i].latencies.total();
    if ((has_totals && listed != totals[i]) || (listed > 0 && overflows[i] == 0 && !run.has_seen(i, longest[i]))) {
      throw InputError(fmt::format("rows are missing: those of thread {} do not agree with the closing # lines", i));
    }
    run.add(i, longest[i], overflows[i]);
  }
  return run;
}

// A line "thread: cycle: latency", to which --smi adds a number. The padding tells it from a time of day.
std::optional<std::vector<double>> sample_in(std::string_view line) {
  auto row = line.starts_with(' ') && std::ranges::count(line, ':') == 2 ? numbers_in(line) : std::nullopt;
  return row && (row->size() == 3 || row->size() == 4) && row->front() < kMaxThreads ? row : std::nullopt;
}

Measurement read_samples(std::string_view text, std::string_view unit) {
  constexpr std::size_t kLatencyWidth = 8;
  Measurement run{"samples", unit};
  std::vector<std::optional<double>> next_cycles;
  format::Lines lines(text);
  while (const auto line = lines.next()) {
    const auto row = sample_in(*line);
    if (!row && !absl::ascii_isdigit(format::trimmed(*line).front())) continue;  // cyclictest's own remarks
    if (!row && run.threads.empty()) break;                                      // another kind of file
    lines.blame([&] {
      if (!row) throw InputError("is not thread: cycle: latency");
      const bool unended = line->end() == text.end();
      if (unended && line->size() - line->rfind(':') <= kLatencyWidth) throw InputError("is cut short");
      const auto thread = static_cast<std::size_t>(row->front());
      run.threads.resize(std::max(run.threads.size(), thread + 1));
      next_cycles.resize(run.threads.size());
      const double latency = (*row)[2];
      // A latency of 0 comes with the number of an earlier cycle.
      std::optional<double>& next = next_cycles[thread];
      if (latency > 0 && std::exchange(next, (*row)[1]).value_or((*row)[1]) != (*row)[1]) {
        throw InputError(
            fmt::format("cycles of thread {} are missing; keep every line of one run, without -o", thread));
      }
      if (next) ++*next;
      run.add(thread, latency, 1);
    });
  }
  return run;
}

// Lines such as "T: 0 ( 81) P:80 I:200 C: 300 Min: 7 Act: 10 Avg: 10 Max: 36". The lines "Thread 0 Interval: 700" are
// of no use, since they give the interval of the next thread.
void read_progress_lines(std::string_view text, Measurement& run) {
  format::Lines lines(text);
  while (const auto line = lines.next()) {
    const auto thread = number_after(*line, "T:");
    if (!thread || number_after(*line, " C:").value_or(0) == 0) continue;
    const auto longest = number_after(*line, " Max:");
    if (*thread >= run.threads.size() || (longest && !run.has_seen(*thread, *longest))) {
      throw InputError(fmt::format("line {}: the longest latency of thread {} is not among the samples; use -h",
                                   lines.number(), *thread));
    }
    if (const auto interval = number_after(*line, " I:"); interval > 0U) run.threads[*thread].interval_us = *interval;
  }
}

Measurement read_json(std::string_view text) {
  const boost::json::value document = format::parse_json(text);
  const format::Fields top((format::Field(document)));
  Measurement run{"JSON", top.get("resolution_in_ns").integer<int>(0, 1) == 1 ? "ns" : "us"};
  const auto command = top.find("cmdline:");
  std::optional<Micros> interval_us;
  for (const char* option : {" -i", " --interval", " --interval="}) {
    if (const auto given = number_after(command ? command->text() : "", option); given > 0U) interval_us = *given;
  }
  const format::Fields threads(top.get("thread"));
  const auto count_in = [](const format::Field& field) { return field.number(0, analysis::kMaxSamples); };
  for (std::size_t i = 0; i < top.get("num_threads").integer<std::size_t>(1, kMaxThreads); ++i) {
    const format::Fields thread(threads.get(std::to_string(i)));
    const auto histogram = thread.find("histogram");
    if (!histogram) throw InputError("has only cyclictest's summary; run it with -h 10000 to get a histogram");
    run.threads.push_back({.interval_us = interval_us});
    const format::Fields bins(*histogram);
    for (const auto& bin : histogram->value().get_object()) {
      const auto latency = numbers_in(bin.key());
      if (!latency || latency->size() != 1) histogram->fail("has a key that is no latency");
      run.add(i, latency->front(), count_in(bins.get(bin.key())));
    }
    const double overflows = count_in(thread.get("cycles")) - run.threads[i].latencies.total();
    if (overflows < 0) histogram->fail("has more samples than there were cycles");
    run.add(i, count_in(thread.get("max")), overflows);
  }
  return run;
}

// cyclictest writes each number of a histogram with six digits.
bool is_bare_histogram(std::string_view text) {
  format::Lines lines(text);
  std::optional<std::string_view> line;
  while ((line = lines.next()) && !absl::ascii_isdigit(format::trimmed(*line).front())) {
  }
  const std::string_view row = format::trimmed(line.value_or(""));
  const auto digits = [&](std::size_t from) { return row.substr(from).find_first_not_of("0123456789"); };
  return row.size() >= 13 && row.starts_with("00") && digits(0) == 6 && row[6] != '.' && digits(7) >= 6;
}

std::optional<Measurement> read_measurement(std::string_view text, std::string_view unit) {
  const auto has = [text](std::string_view part) { return text.find(part) != std::string_view::npos; };
  if (format::trimmed(text).starts_with('{') && has("\"resolution_in_ns\"")) return read_json(text);
  const bool histogram = has("# Min Latencies:") || is_bare_histogram(text);
  Measurement run = histogram ? read_histogram(text, unit) : read_samples(text, unit);
  if (run.threads.empty()) {
    if (has("T: 0 (")) throw InputError("has only cyclictest's summary; run it with -h 10000 to get a histogram");
    return std::nullopt;
  }
  if (!histogram && has("# Break value:")) throw InputError("-b ended the list before its longest latency; use -h");
  read_progress_lines(text, run);
  return run;
}

}  // namespace

std::optional<Delays> parse_cyclictest(std::string_view text, const DelayHints& hints) {
  std::optional<Measurement> run = read_measurement(text, hints.unit.empty() ? "us" : std::string_view(hints.unit));
  if (!run) return std::nullopt;
  Delays delays{.reading =
                    fmt::format("cyclictest's {} in {}, threads: {}", run->form, run->unit, run->threads.size())};
  Micros longest_stall = 1;  // in cycles
  for (Thread& thread : run->threads) {
    if (thread.latencies.empty()) throw InputError(fmt::format("has no samples of thread {}", delays.series.size()));
    const Micros longest = thread.latencies.longest();
    if (!thread.interval_us) thread.interval_us = hints.interval_us;
    if (!thread.interval_us && longest > kShortestUsualInterval) {
      throw InputError(
          fmt::format("cyclictest leaves out the cycles that a stall covers, and this file has one of {} us; to count "
                      "them, give the run's -i with --interval (1000 if it had none)",
                      longest));
    }
    const Micros interval = thread.interval_us.value_or(kShortestUsualInterval);
    // The cycles of one stall are late together, so only cycles further apart than that can be independent.
    const Micros stall = (longest + interval - 1) / interval;
    const auto samples = std::max<std::int64_t>(1, std::llround(thread.latencies.total()) / stall);
    thread.latencies.add_skipped_cycles(interval);
    delays.series.push_back(thread.latencies.series(samples, static_cast<double>(samples) / thread.latencies.total()));
    longest_stall = std::max(longest_stall, stall);
  }
  if (longest_stall > 1) {
    delays.reading += fmt::format("; a stall covers up to {} cycles, so that many count as one sample", longest_stall);
  }
  return delays;
}

}  // namespace hollowmere::measured
