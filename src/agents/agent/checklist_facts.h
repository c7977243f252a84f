#pragma once

#include <absl/container/btree_map.h>
#include <optional>
#include <string>
#include <vector>

#include "agent/device_watch.h"
#include "agent/grant_table.h"
#include "frames/orders.h"

namespace hollowmere::agent {

// Finds out how the entries of attached grants' checklists fare, for those whose nodes are in this agent. It reports
// facts about single programs and sinks. What they mean for a change or a migration is the ledger's business.
class ChecklistFacts {
 public:
  using Moment = dataplane::Moment;

  ChecklistFacts(const GrantTable& grants, const DeviceWatch& devices) : grants_(grants), devices_(devices) {}

  // Call it whenever the grant is new or has changed.
  void follow(const GrantTable::Entry& entry, const Moment& now);
  void note(const carrier::Observation& seen, const Moment& now);
  // The facts that the table does not show yet. Call it at each poll. Time is only judged at a tick.
  [[nodiscard]] std::vector<protocol::Checked> take_reports(bool is_tick, const Moment& now);

  // Whether that sink has yet to get a word in time over the new grant, of whatever content.
  [[nodiscard]] bool awaits_word(const GrantTable::Entry& entry, NodeIndex sink) const;
  // Whether that stage of a new spec has yet to pass, and its program has died on the last frame or still works on it.
  [[nodiscard]] bool may_be_deadly(const GrantTable::Entry& entry, std::size_t stage) const;

 private:
  // What is known of one untested entry. The times are local, so that a step of plant time proves nothing.
  struct Record {
    Check check;
    NodeIndex node = 0;
    bool is_excused = false;  // see Checklist::excused
    bool has_passed = false;
    bool is_unanswered = false;  // as in carrier::Observation
    int bad_answers = 0;
    carrier::Observation first_bad;
    Micros first_bad_local = 0;
    Micros last_bad_local = 0;
    Micros failed_local = 0;              // when it had given enough bad answers to fail
    Micros busy_local = 0;                // it has had no real frame since
    Micros silent_since_local = -kNever;  // of an arrival: no word has come in time since
    bool is_served_elsewhere = false;     // the last real frame on another grant has arrived
    Micros repeat_local = -kNever;        // when `told` is to be told again
    Checklist told;

    [[nodiscard]] bool may_be_deadly() const {
      return check.kind == Check::stage && is_unanswered && !has_passed && !is_excused;
    }
  };

  struct Watch {
    std::vector<Record> records;
    std::vector<NodeIndex> sinks_with_word;
    Micros sending_from_local = 0;  // no frame can be expected earlier
  };

  void note_arrival(const GrantTable::Entry& entry, Watch& watch, const carrier::Observation& seen, Micros now_local);
  static void note_answer(const Spec& spec, Record& record, const carrier::Observation& seen, Micros now_local);
  static void note_bad(Record& record, const carrier::Observation& seen, Micros now_local);
  [[nodiscard]] bool may_blame_cable(const GrantTable::Entry& entry, Record& record) const;
  // The cause, if the entry has failed.
  static std::optional<std::string> failure_of(const protocol::HoldingView& holding, const Watch& watch,
                                               const Record& record, Micros now_local);
  static bool is_idle(const protocol::HoldingView& holding, const Watch& watch, const Record& record, Micros now_local);
  static void report(const protocol::HoldingView& holding, const Watch& watch, Record& record, Micros now_local,
                     std::vector<protocol::Checked>& reports);

  const GrantTable& grants_;
  const DeviceWatch& devices_;
  absl::btree_map<GrantId, Watch> watches_;
  bool has_news_ = false;
  Micros polled_local_ = -kNever;
};

}  // namespace hollowmere::agent
