#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "carrier/message.h"
#include "carrier/orders.h"

namespace hollowmere::carrier {

// Which stages have had a part in the frames that one grant has brought to one sink. A join can do without some, so a
// result does not prove them all.
class StageUse {
 public:
  enum class Verdict : std::uint8_t { sound, open, worse };

  // `can_wait` unless it takes its chain off a degraded link.
  StageUse(const Holding& holding, std::size_t sink, bool can_wait);

  void note(const Outcome& outcome);
  // Of the frame that was noted last. Each stage that takes an old one's place, with other work or on another node,
  // must have had a part too. That is waived if its camera stays away, or if it skips and the old one had been quiet.
  // It is worse if it fails where the old one did not, or only skips where the old one never did.
  [[nodiscard]] Verdict against(const StageUse& old, const Outcome& outcome) const;
  // The old spec has no grant left, so any stage may be a changed one. Each must have answered, if only by a skip.
  [[nodiscard]] Verdict against_unknown(const Outcome& outcome) const;

  [[nodiscard]] Micros seen_us() const { return seen_us_; }
  [[nodiscard]] bool runs_as(const StageUse& other) const;

 private:
  // The instants are releases.
  struct Use {
    std::optional<ResourceIndex> node;
    StageSet skips = 0;  // the marks of the sources that lead to it
    Micros used_us = -kNever;
    Micros missed_since_us = kNever;  // since then, though it had frames
    bool was_missed = false;
    Micros unfed_since_us = kNever;  // with no skip in between
  };

  [[nodiscard]] bool may_have_skipped(std::size_t stage, const Outcome& outcome) const;
  // Then it does not show which of its stages were this grant's own.
  [[nodiscard]] bool has_loan(const Outcome& outcome) const { return (outcome.marks & loan_of(*spec_)) != 0; }
  [[nodiscard]] bool is_starved(std::size_t stage, const Outcome& outcome) const;
  [[nodiscard]] bool may_have_failed(std::size_t stage, const Outcome& outcome) const;
  // It has had its part, or its camera has stayed away.
  [[nodiscard]] bool is_excused(std::size_t stage, const Outcome& outcome) const;
  [[nodiscard]] std::vector<std::size_t> heirs_of(const StageUse& old, std::size_t stage) const;
  [[nodiscard]] Verdict of_heirs(const StageUse& old, std::size_t stage, const Outcome& outcome) const;

  Revision generation_;
  bool can_wait_;
  SpecPtr spec_;
  StageSet behind_;  // the sink
  std::vector<Use> stages_;
  Micros seen_us_ = -kNever;
};

}  // namespace hollowmere::carrier
