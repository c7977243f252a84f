#pragma once

#include <optional>

#include "attachment/attachments.h"
#include "frames/instance.h"
#include "protocol/hosts.h"

namespace hollowmere::carrier {

// Counts the cycles of which a sink gets no word, as PartWords does its parts. A host leaves a word out if it is so
// late that the next host may have begun. The count then passes to that host, whose first word has it as `skipped`.
// After a cycle that no host has accounted for, the sink is told that it may have missed any number.
class UntoldCycles {
 public:
  // Whether that cycle comes right after those that have been looked at.
  [[nodiscard]] bool goes_on_with(const Instance& cycle) const { return ends_before(told_, cycle); }
  // If not, call this first, with what the host before has handed on.
  void resume_at(const Instance& cycle, const std::optional<protocol::CyclesTold>& handed_on, Micros now_local);
  // Call one of these two for each cycle of this host's stints.
  void leave_out(const Instance& cycle);
  void tell(const Instance& cycle, attachment::Result& word);
  // No program has got the last word.
  void lose_count() { is_in_doubt_ = true; }

  // None while the sink has yet to hear that the count is unknown.
  [[nodiscard]] std::optional<protocol::CyclesTold> settled() const;

 private:
  static bool ends_before(const protocol::CyclesTold& told, const Instance& cycle);

  protocol::CyclesTold told_;
  attachment::Place place_;
  bool is_in_doubt_ = true;
};

}  // namespace hollowmere::carrier
