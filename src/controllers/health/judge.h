#pragma once

#include <absl/container/btree_set.h>
#include <memory>
#include <utility>
#include <vector>

#include "health/alarm_delay.h"
#include "health/evidence.h"
#include "health/verdict_log.h"
#include "health/ways_in_use.h"
#include "ledger/tables.h"

namespace hollowmere::health {

// What has changed since the judge was last told.
struct Changes {
  Evidence::Changes evidence;
  std::vector<std::pair<ChainPtr, ChainPtr>> chains;  // before and after, in a plant with segments
  std::vector<PartIndex> parts;                       // whose health has changed
  bool has_new_plant = false;                         // or a snapshot: the judge then reads `view`
  std::vector<PlantChangePtr> additions;              // all the changes that have led to that plant, if they only add
  ledger::View view;                                  // also there with a question

  // Only a leader asks for verdicts.
  struct Question {
    PlantTime now;
    AlarmDelay alarm_delay;
    Duration plant_age{};
    bool is_first = false;  // of this leader's term, so the ledger may have another's verdicts
  };
  std::optional<Question> question;

  // If not, `chains` is empty.
  [[nodiscard]] bool keeps_ways() const { return !has_new_plant || !additions.empty(); }
};

struct Ruling {
  ledger::SetHealth set;
  std::vector<VerdictRecord> records;
  Duration stands_for{};  // unless something changes, there is no other verdict for so long after the question

  [[nodiscard]] bool is_empty() const {
    return set.verdicts.empty() && set.ways.empty() && set.programs.empty() && set.suspects.empty();
  }
};

// Turns the agents' words into verdicts. It has its own copy of the evidence, and reads only views of the ledger, so
// any one thread may run it. Every controller's judge follows the changes, so a new leader has nothing to build.
//
// It looks only at what is amiss, and at the programs of the nodes that have changed. When nothing has changed for
// longer than any silence takes to become final, it rests.
class Judge {
 public:
  // While it is awake, and while it rests. What is left by then are waits of 5 s and more.
  static constexpr Duration kLookEvery = timers::kHeartbeatEvery / 2;
  static constexpr Duration kRestFor = std::chrono::seconds(1);

  // The ruling is empty unless there is a question.
  Ruling take(Changes changes);

  // Null in a plant without segments.
  [[nodiscard]] const WaysInUse* ways() const { return ways_.get(); }

 private:
  void begin(const ledger::Tables& tables);
  void follow_ways(const Changes& changes);
  void note_node(NodeIndex node);
  // Returns when a verdict that has to wait will be due.
  std::optional<PlantTime> rule_on_parts(const ledger::Tables& tables, const Changes::Question& question,
                                         ledger::SetHealth& set);
  void rule_on_programs(const ledger::Tables& tables, PlantTime now, ledger::SetHealth& set);

  PlantPtr plant_;
  std::ptrdiff_t homes_ = 0;
  Evidence evidence_;
  std::unique_ptr<WaysInUse> ways_;
  absl::btree_set<NodeIndex> unsteady_;   // they have agents, which do not just repeat their words in time
  absl::btree_set<PartIndex> unwell_;     // and those whose health has changed since the last ruling
  absl::btree_set<NodeIndex> ailing_;     // as `has_ailing_program`
  absl::btree_set<NodeIndex> to_review_;  // the ledger may say something else of their programs than their agents do
  bool reviews_all_ = true;
  bool has_changed_ = true;  // since the last ruling
  PlantTime changed_at_;
  PlantTime suspected_at_ = plant_time(-kNever);  // for AlarmDelay::hold_back
};

}  // namespace hollowmere::health
