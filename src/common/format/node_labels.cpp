#include "format/node_labels.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <algorithm>
#include <ranges>

#include "format/mistakes.h"
#include "format/text.h"

namespace hollowmere::format {
namespace {

// Other digits are another model, such as a40 beside a30.
bool has_same_digits(std::string_view a, std::string_view b) {
  const auto digits = std::views::filter(absl::ascii_isdigit);
  return std::ranges::equal(a | digits, b | digits);
}

// Empty if there is none. A mere likeness counts only where the slip would make the proof too hopeful.
std::string_view meant_by(const LabelledTime& time, const Stage& stage, const Plant& plant) {
  const auto is_unnamed = [&](std::string_view label) {
    return std::ranges::count(stage.wcet_us_on, label, &LabelledTime::label) == 0;
  };
  const std::span<const std::string_view> spellings = plant.spellings_of(time.label);
  if (const auto other = std::ranges::find_if(spellings, is_unnamed); other != spellings.end()) return *other;
  if (!spellings.empty() || time.us <= stage.wcet_us) return {};
  Nearest nearest(time.label);
  for (const std::string_view label : plant.edge_labels()) {
    if (is_unnamed(label) && has_same_digits(label, time.label)) nearest.consider(label);
  }
  return nearest.name();
}

}  // namespace

std::string misspelt_label(const Stage& stage, const Plant& plant) {
  for (const LabelledTime& time : stage.wcet_us_on) {
    if (const std::string_view meant = meant_by(time, stage, plant); !meant.empty()) {
      return fmt::format("the time for {0} would not hold on the nodes with the label {1}; write {1}, or name both",
                         quote(time.label), quote(meant));
    }
  }
  return {};
}

std::vector<std::string> unused_labels(const Spec& spec, const Plant& plant) {
  std::vector<std::string> labels;
  for (const Stage& stage : spec.stages) {
    for (const LabelledTime& time : stage.wcet_us_on) {
      if (plant.spellings_of(time.label).empty()) labels.push_back(time.label);
    }
  }
  return labels;
}

}  // namespace hollowmere::format
