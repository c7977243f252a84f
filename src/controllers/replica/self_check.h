#pragma once

#include "base/time.h"
#include "replica/types.h"

namespace hollowmere::replica {

// Tells whether this member's own host holds it back. Its peers cannot: it still answers each of them in time.
class SelfCheck {
 public:
  // At each call of the member: `late` is how much later that came than it had asked for, and `writing_for` the age of
  // the write under way.
  void pass(Micros elapsed, Micros late, Micros writing_for);
  [[nodiscard]] Ailment ailment() const;
  // It is far from ailing. Where all are held back alike, the first to notice thus finds no other that is well.
  [[nodiscard]] bool is_well() const;
  // The longest of late, fading.
  [[nodiscard]] Micros longest_stall() const { return longest_stall_; }

 private:
  double stalled_share_ = 0;  // of the last second or so
  Micros longest_stall_ = 0;
  bool is_starved_ = false;
  Micros awake_for_ = 0;  // since the last stall
  Micros since_slow_write_ = kNever / 2;
  Micros since_tardy_write_ = kNever / 2;
};

}  // namespace hollowmere::replica
