#include "timetable/csv.h"

#include <fmt/format.h>

#include <cmath>

namespace hollowmere::timetable {

std::string csv_cell(std::string_view text) {
  std::string cell = text.find_first_of("=+-@") == 0 ? "'" : "";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return text.find_first_of(",;\"") == std::string_view::npos ? cell : '"' + cell + '"';
}

std::string ns_text(double ns) { return fmt::to_string(std::round(ns * 1e3) / 1e3); }

std::string csv_rows(const Plant& plant, const Timetable& table,
                     absl::FunctionRef<std::string_view(const Holding&)> phase_of) {
  const bool is_port = is_link_resource(table.resource);
  const std::string place = fmt::format("{},{},{}", csv_cell(plant.nodes()[plant.from(table.resource)].id),
                                        is_port ? csv_cell(plant.part_id(part_of(table.resource))) : "",
                                        is_port ? csv_cell(plant.nodes()[plant.to(table.resource)].id) : "");
  const std::string cycle = ns_text(plant.timing().hyperperiod_us * 1e3);
  std::string rows;
  for (const Window& window : table.windows) {
    const Holding& holding = *window.holding;
    fmt::format_to(std::back_inserter(rows), "{},{},{},{},{},{},{},{},{},{}\n", place, ns_text(window.start_ns),
                   ns_text(window.end_ns), cycle, csv_cell(holding.spec->id), holding.id, phase_of(holding), window.hop,
                   is_port ? fmt::to_string(window.bytes) : "", window.batch > 0 ? fmt::to_string(window.batch) : "");
  }
  return rows;
}

}  // namespace hollowmere::timetable
