#pragma once

#include <absl/container/btree_map.h>
#include <memory>
#include <optional>
#include <vector>

#include "frames/host.h"
#include "frames/instance.h"
#include "frames/manifest.h"
#include "protocol/hosts.h"

namespace hollowmere::carrier {

// Turns what a triggered chain's sink would hear of each instance into one word for each part, in order. Between parts
// there are only words about the path, which a sink gets if it asks for them.
//
// Each manifest has its source's count of parts, and this has the count of which the sink has been told. A part between
// the two gets a word if the manifest names it, and otherwise counts as `skipped`. If the counts cannot be compared,
// the sink is told that it may have missed any number. Its program learns both from each word's attachment::Place,
// so it also notices the words that are lost on their way to it.
class PartWords {
 public:
  struct Word {
    attachment::Result result;  // the instance's own keeps its tag, and the others have none
    bool is_beyond_rate = false;
  };

  struct Told {
    std::vector<Word> words;
    std::uint32_t parts = 0;  // with those that are skipped
  };

  // It goes on from what is on the shelf. An earlier process may have told of the instances before `began_us`.
  PartWords(std::unique_ptr<Shelf> shelf, Micros began_us, const Moment& now);

  // Call it for each instance of this host's stints, whether or not it is told. `first_us` is as in Stints::Window.
  void look_at(const Instance& instance, Micros first_us, bool has_several_hosts);
  // Another host may have told that instance, though the stints do not show it, as after a restore.
  void note_rival();
  // `result` is what a chain with a period would be told. `handed_on` is from the host before this one.
  Told tell(attachment::Result result, const Message& message, const std::optional<protocol::PartsTold>& handed_on,
            const Moment& now);
  // The sink's program has taken the last of those words in time.
  void note_taken() { taken_ = last_word_; }
  // How far that program has been told, if that is sure.
  [[nodiscard]] std::optional<protocol::PartsTold> settled() const;
  // The chain has no trigger for now.
  void lose_count();
  // After a step of the clock.
  void restart(const Moment& now);

  // A message has come. It says how the path does at once, even if its word has to wait.
  void hear(const attachment::Instance& instance, const Message& message, const Moment& now);
  // Call it after `tell` and `hear`, and at the plant time `next_look`.
  // `first_us` is that of the present stint, or kNever while another host has the sink.
  std::optional<attachment::Result> word_of_path(Micros first_us, const Moment& now);
  [[nodiscard]] Micros next_look() const { return silent_from_us_; }

 private:
  // On the shelf.
  struct Kept {
    protocol::PartsTold told;
    std::int64_t run = 0;
    std::uint64_t parts = 0;
    TAGS(told = 1, run = 2, parts = 3);
  };

  // In the present stint.
  [[nodiscard]] bool has_told_none() const { return counted_us_ < first_us_; }
  [[nodiscard]] std::optional<std::uint64_t> told_of(const Manifest& manifest) const;
  [[nodiscard]] attachment::Cause cause_of(const Part& part) const;
  void resume(const std::optional<protocol::PartsTold>& handed_on);
  void begin_run(bool is_in_doubt, const Moment& now);
  void keep();
  void note_path(const attachment::Instance& instance, attachment::Cause cause);

  std::unique_ptr<Shelf> shelf_;
  Micros began_us_;
  std::optional<protocol::PartsTold> told_;
  Micros next_us_ = -kNever;       // the instance after the last that was looked at
  Micros first_us_ = -kNever;      // of that one's stint
  Micros left_us_ = kNever;        // another host may have had the instances since, and no manifest has come yet
  Micros last_told_us_ = -kNever;  // these two are instances
  Micros counted_us_;              // the last with which a part may have been counted
  Micros open_from_us_ = kNever;   // the first that was told since the last manifest
  absl::btree_map<Micros, attachment::Cause> causes_;  // of the last of those
  std::uint32_t skipped_ = 0;
  attachment::Place place_;
  attachment::Place last_word_;  // of a part
  attachment::Place taken_;

  attachment::Instance latest_;  // that anything is known of
  attachment::Cause path_ = attachment::Cause::none;
  attachment::Cause path_told_ = attachment::Cause::none;
  bool has_news_ = false;
  Micros silent_from_us_ = kNever;  // then the path counts as lost, though no instance may be overdue yet
  Micros told_us_ = -kNever;        // of the last word of any kind
};

}  // namespace hollowmere::carrier
