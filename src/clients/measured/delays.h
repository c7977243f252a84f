#pragma once

// Reads measured delays: a table of samples, a histogram, or cyclictest's output. Wherever a file leaves room, a delay
// is taken to be the longer one. Throws InputError; its messages name the options of the `profile` command.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/tail_bound.h"
#include "format/table.h"

namespace hollowmere::measured {

// What the user says about a file. Anything left out comes from its header.
struct DelayHints {
  std::string unit;          // ns, us, ms or s
  std::string column;        // of the delays: a heading, or a number from 1
  std::string count_column;  // makes the table a histogram
  bool histogram = false;    // of two columns: the bins' lower edges, then their counts
  format::DecimalMark mark = format::DecimalMark::unstated;
  std::optional<std::int64_t> samples;  // behind a histogram of shares
  std::optional<Micros> interval_us;    // cyclictest's -i, where the file does not give it
};

struct Delays {
  std::vector<analysis::Series> series;  // one for each of cyclictest's threads, otherwise one in all
  std::string reading;                   // how the file was understood, for the user to check
};

Delays parse_delays(std::string_view text, const DelayHints& hints);

// The longest time that a batch took, by its number of frames.
using RunTimes = std::map<std::int64_t, Micros>;

// A table with a column of sizes and one of times. A size may have any number of rows.
RunTimes parse_run_times(std::string_view text, const DelayHints& hints);

}  // namespace hollowmere::measured
