#pragma once

#include <absl/functional/function_ref.h>
#include <string>
#include <string_view>

#include "timetable/windows.h"

namespace hollowmere::timetable {

inline constexpr std::string_view kCsvHeader =
    "node,link,to,start_ns,end_ns,cycle_ns,chain,grant,phase,hop,bytes,batch\n";

// A row for each window. `phase_of` gives the word for its grant's phase.
std::string csv_rows(const Plant& plant, const Timetable& table,
                     absl::FunctionRef<std::string_view(const Holding&)> phase_of);

// A user's text as a cell that a spreadsheet neither splits nor runs.
std::string csv_cell(std::string_view text);

// To the picosecond, and without a point if it is whole.
std::string ns_text(double ns);

}  // namespace hollowmere::timetable
