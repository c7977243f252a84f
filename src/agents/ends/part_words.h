#pragma once

#include <absl/container/btree_map.h>
#include <optional>
#include <vector>

#include "frames/manifest.h"

namespace hollowmere::carrier {

// Turns what a triggered chain's sink would hear of each instance into one word for each part, in order. A part whose
// own message was lost is told as soon as a later manifest names it. One that no manifest names any more counts among
// the next word's `skipped`. Between parts there are only words about the path, which a sink gets if it asks for them.
class PartWords {
 public:
  struct Word {
    attachment::Result result;  // the instance's own keeps its tag, and the others have none
    bool is_beyond_rate = false;
  };

  // `result` is what a chain with a period would be told.
  std::vector<Word> tell(attachment::Result result, const Message& message, const Moment& now);
  // Another host may have told the sink of any part until then.
  void pass_on(Micros until_us = kNever);

  // A message has come. It says how the path does at once, even if its word has to wait.
  void hear(const attachment::Instance& instance, const Message& message, const Moment& now);
  // Call it after `tell` and `hear`, and at the plant time `next_look`.
  std::optional<attachment::Result> word_of_path(const Moment& now);
  [[nodiscard]] Micros next_look() const { return silent_from_us_; }

 private:
  [[nodiscard]] std::uint64_t told_of(const Manifest& manifest) const;
  [[nodiscard]] attachment::Cause cause_of(const Part& part) const;
  void note_path(const attachment::Instance& instance, attachment::Cause cause);

  std::optional<Micros> began_us_;  // of the count in the last manifest
  std::uint64_t count_ = 0;
  Micros open_from_us_ = kNever;                       // the first instance since then
  absl::btree_map<Micros, attachment::Cause> causes_;  // of the last of those, which came without a manifest
  std::uint32_t skipped_ = 0;

  attachment::Instance latest_;  // that anything is known of
  attachment::Cause path_ = attachment::Cause::none;
  attachment::Cause path_told_ = attachment::Cause::none;
  bool has_news_ = false;
  Micros silent_from_us_ = kNever;  // then the path counts as lost, though no instance may be overdue yet
  Micros told_us_ = -kNever;        // of the last word of any kind
};

}  // namespace hollowmere::carrier
