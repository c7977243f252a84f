#include "model/checklist.h"

#include <array>

namespace hollowmere {
namespace {

// The first bit of each kind, and the end of the last.
constexpr std::array<std::size_t, 5> kFirstBits{0, kMaxSources, kMaxSources + kMaxGraphStages,
                                                kMaxSources + kMaxGraphStages + kMaxSinks,
                                                kMaxSources + kMaxGraphStages + 2 * kMaxSinks};
static_assert(kFirstBits.back() < 64);

}  // namespace

Checks bit_of(Check check) {
  if (check.kind > Check::arrival) return 0;
  const std::size_t bit = kFirstBits[check.kind] + check.index;
  return bit < kFirstBits[check.kind + 1] ? Checks{1} << bit : 0;
}

Checks all_checks(Check::Kind kind) { return (Checks{1} << kFirstBits[kind + 1]) - (Checks{1} << kFirstBits[kind]); }

std::vector<Check> entries_of(Checks checks) {
  std::vector<Check> entries;
  for (const Check::Kind kind : {Check::source, Check::stage, Check::sink, Check::arrival}) {
    for (Check check{kind}; (checks & all_checks(kind)) != 0; ++check.index) {
      if ((checks & bit_of(check)) != 0) entries.push_back(check);
      checks &= ~bit_of(check);
    }
  }
  return entries;
}

bool Checklist::note(Check check, Finding finding) {
  const Checklist before = *this;
  const Checks bit = bit_of(check) & untested;
  if (finding == Finding::passed) {
    untested &= ~bit;
    excused &= ~bit_of(check);
  }
  has_result |= finding == Finding::passed && check.kind == Check::arrival && bit != 0;
  if (finding == Finding::failed) failed |= bit;
  if (finding == Finding::idle) idle |= bit;
  failed &= untested;
  idle &= untested;
  return *this != before;
}

std::string name_of(Check check, const Spec& spec, const Plant& plant) {
  if (check.kind == Check::stage) return spec.stages.at(check.index).program;
  const NodeIndex node =
      check.kind == Check::source ? sources_of(spec).at(check.index).node : sinks_of(spec).at(check.index).node;
  return plant.nodes()[node].id;
}

}  // namespace hollowmere
