#pragma once

#include <absl/container/flat_hash_set.h>
#include <string>

#include "healing/healing.h"
#include "job_pool/pool.h"
#include "ledger/command_log.h"
#include "ledger/ledger.h"

namespace hollowmere::healing {

// Moves running chains in the background, an itinerary at a time: to heal the plant (healing.h), and to merge
// thinned-out batches (merging.h). Every controller notes what has happened, so that a new leader can go on; only the
// leader works.
class Groomer {
 public:
  Groomer(ledger::CommandLog& log, job_pool::Pool& pool) : log_(log), pool_(pool) {}

  void on_new_ledger(const ledger::Tables& tables, Micros now);
  void on_change(const ledger::StatusChange& change, Micros now);
  // After each command.
  void on_applied(const ledger::Tables& tables, Micros now);

  // A part is back, and the chains that lack something are being brought home. They must not take each other's homes
  // meanwhile, since on a full plant no move could undo that.
  [[nodiscard]] bool is_homecoming(Micros now) const { return now < homecoming_until_; }

  // Takes the next step if one is due. It need not be called at any exact time.
  void tend(const ledger::Ledger& ledger, Micros now, bool leading, bool repairs_are_idle);

 private:
  struct Duty {
    bool is_due = false;  // something has changed that may give it work
    Micros rest_until = 0;
  };

  void thin_out(Micros now);
  void stop();
  void look_at_agents(const ledger::Ledger& ledger);
  void plan(Duty& duty);
  void propose_wave(const ledger::Ledger& ledger);

  ledger::CommandLog& log_;
  job_pool::Pool& pool_;
  Micros now_ = 0;  // of the last call of tend
  Duty homecoming_;
  Duty healing_;
  Duty merging_;
  Micros homecoming_began_ = 0;
  Micros homecoming_until_ = 0;
  bool is_worn_ = false;        // the last plan left a chain worse off than before its failure
  bool awaits_a_part_ = false;  // it left a chain alone until a part is back
  Misled misled_;
  Micros misled_until_ = kNever;  // then all of them may try again

  job_pool::ProgressPtr planning_;
  Itinerary itinerary_;
  bool is_proposing_ = false;
  absl::flat_hash_set<std::string> moving_;  // they still hold their old room
  Micros moving_until_ = 0;                  // unless something has gone wrong

  // Of the ledger.
  std::size_t lacking_ = 0;  // chains that lack what a failure has taken
  std::size_t closed_parts_ = 0;
  std::uint64_t openings_ = 0;
  // When the agents' loads were last looked at.
  std::optional<std::uint64_t> openings_with_agents_;
  Micros agents_seen_ = -kNever;
};

}  // namespace hollowmere::healing
