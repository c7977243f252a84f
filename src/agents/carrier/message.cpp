#include "carrier/message.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace hollowmere::carrier {

using attachment::Cause;

namespace {

// With the marks, a culprit has one of these.
constexpr std::uint8_t kHasLoan = 64;
constexpr std::uint8_t kHasMarks = 128;
constexpr StageSet kOwnMarks = kSkips | kIsMaimed;
constexpr int kMarksAt = std::countr_zero(kOwnMarks);
static_assert(kOwnMarks >> kMarksAt < kHasLoan && kMaxGraphStages < kHasLoan);

std::size_t index_of_source(const Spec& spec, NodeIndex source) {
  const auto sources = sources_of(spec);
  return std::ranges::find(sources, source, &Source::node) - sources.begin();
}

}  // namespace

void add_own_marks(const Spec& spec, Label& label, StageSet spared) {
  const std::uint8_t kind = (spared & loan_of(spec)) != 0 ? kHasLoan : kHasMarks;
  label.culprit = static_cast<std::uint8_t>(kind | (spared & kOwnMarks) >> kMarksAt);
}

void take_own_marks(const Spec& spec, Message& copy) {
  if (copy.label.culprit < kHasLoan || copy.label.culprit == kNothing) return;
  const StageSet loan = copy.label.culprit < kHasMarks ? loan_of(spec) : 0;
  const StageSet marks = StageSet{std::exchange(copy.label.culprit, 0)} << kMarksAt;
  copy.spared = (copy.spared & ~kOwnMarks & ~loan_of(spec)) | (marks & kOwnMarks) | loan;
}

Cause Message::cause() const {
  switch (label.frame.fate) {
    case Fate::lost:
      return Cause::lost;
    case Fate::no_grant:
      return Cause::no_grant;
    case Fate::host_lag:
    case Fate::jitter:
      return Cause::late;
    case Fate::absent:
      return Cause::absent;
    case Fate::overran:
      return Cause::overran;
    case Fate::failed:
      return Cause::failed;
    case Fate::too_large:
      return Cause::too_large;
    case Fate::on_time:
      break;
  }
  return is_nothing() ? Cause::nothing : Cause::none;
}

std::optional<std::uint8_t> Message::culprit() const {
  const Fate fate = label.frame.fate;
  return fate >= Fate::absent && fate <= Fate::too_large ? std::optional(label.culprit) : std::nullopt;
}

StageSet stages_behind(const Spec& spec, hollowmere::Message message) {
  if (is_from_source(message)) return 0;
  StageSet stages = StageSet{1} << stage_of(message);
  for (const hollowmere::Message input : inputs_of(spec, stage_of(message))) stages |= stages_behind(spec, input);
  return stages;
}

Ends sources_behind(const Spec& spec, hollowmere::Message message) {
  if (is_from_source(message)) return {source_of(message)};
  Ends sources;
  for (const hollowmere::Message input : inputs_of(spec, stage_of(message))) {
    for (const NodeIndex source : sources_behind(spec, input)) {
      if (std::ranges::count(sources, source) == 0) sources.push_back(source);
    }
  }
  return sources;
}

StageSet skip_of(const Spec& spec, hollowmere::Message message) {
  if (!is_from_source(message)) return kStageSkipped;
  const std::size_t index = index_of_source(spec, source_of(message));
  return StageSet{1} << (std::countr_zero(kSourcesSkipped) + index % std::popcount(kSourcesSkipped));
}

StageSet failure_of(const Spec& spec, NodeIndex source) {
  const std::size_t bit = spec.stages.size() + index_of_source(spec, source);
  return bit + 1 < kMaxGraphStages ? StageSet{1} << bit : kSourceFailed;
}

StageSet stages_passed(const Flow& flow, const Message& message) {
  if (!message.is_alive()) return 0;
  if (message.is_nothing() && (message.spared & kIsKnown) != 0)
    return message.spared & kAllStages & ~marks_of(*flow.holding.spec);
  return stages_behind(*flow.holding.spec, flow.places[message.label.frame.hop].message) & ~message.spared;
}

}  // namespace hollowmere::carrier
