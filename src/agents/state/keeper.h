#pragma once

#include <memory>

#include "frames/host.h"
#include "frames/orders.h"
#include "state/inquest.h"
#include "state/stage_state.h"

namespace hollowmere::carrier {

// The states of the last result that one sink has been told. It alone decides which turn's state lives on: a result is
// told only if its turns began with these.
//
// It serves only while the ledger shows that nobody else can have kept them since it did. Otherwise it holds an
// inquest, whose verdict replaces them. After any break it has the ledger record a new claim, which puts all states
// in doubt that were saved before: on another machine, or in a copy of this one's disk. A claim also records the states
// that results have ended, so that no later inquest brings one back.
class Keeper {
 public:
  // Goes on with what an earlier process has left on the shelf. Without a shelf, the states end with this object.
  // `service` and `questions` are the agent's, and outlast it.
  Keeper(NodeIndex sink, std::unique_ptr<Shelf> shelf, const Service& service, Questions& questions);

  // For each grant that is installed here. `changed_us` is the time of the chain's status that it comes from.
  void note_grant(const protocol::HoldingView& holding, Micros changed_us, const Moment& now);
  // Something has come to the sink over a grant, and the next word is due by then.
  void note_arrival(Micros next_due_us) { next_due_us_ = next_due_us; }
  // Call it when the service has changed, and before the grants of a restored ledger are installed.
  void note_service(const Moment& now);

  void on_clock_step() { last_turn_due_us_ = -kNever; }

  // Meanwhile it has no states to return, and no result continues them.
  [[nodiscard]] bool has_inquest() const { return inquest_.has_value(); }
  // Adds the messages that are due, and takes the verdict if there is one. Returns the plant time for the next call.
  Micros inquire(const Moment& now, std::vector<protocol::Testimony>& messages);

  // The payload of the message in which it sends the states back for that release. Those of whose new beginning the
  // sink has yet to be told have no parent there, so that the witnesses know of it.
  [[nodiscard]] attachment::Buffer to_return(const protocol::HoldingView& holding, Micros release_us);

  // Whether each of a result's states has been made from the one that is kept.
  [[nodiscard]] bool continues(const protocol::HoldingView& holding, const StageStates& states) const;
  // Whether a copy of the last result had the same states to begin with.
  [[nodiscard]] bool repeats(const StageStates& states) const;

  // The sink is being told a result or a skip with these states, which continue. Only a result ends the states that
  // its spec lacks, since until then an abort can bring back the spec that has them.
  void keep(const protocol::HoldingView& holding, const StageStates& states, Content content, Micros instance_us = 0);

  // What the witnesses must hear before the sink does, since no return may follow. That is its choice, if another turn
  // may have begun with the same states as the result with that deadline, and the states that results have just ended.
  // Call it once after each `keep`.
  [[nodiscard]] std::optional<Recollection> notice_of(const StageStates& states, Micros deadline_us);

  // The instance with which a state has last begun anew, until a program of the sink has taken a payload that says so.
  [[nodiscard]] std::optional<Micros> untold_reset_us() const { return head_.untold_reset_us; }
  void note_told(Micros reset_us);

 private:
  // The last release for which the states were sent back, and the cycles of its spec.
  struct LastReturn {
    Micros release_us = 0;
    std::int32_t period_us = 0;
    Rate rate;
    TAGS(release_us = 1, period_us = 2, rate = 3);
  };
  // What a shelf holds before the states.
  struct Head {
    std::optional<Micros> untold_reset_us;
    std::optional<Micros> first_untold_us;  // several states may have begun anew since the sink was last told
    // The next four say what the ledger had when the states were kept.
    Micros life = 0;           // the chain's `stateful_since_us`
    GrantId newest_grant = 0;  // that this keeper has known of
    std::int64_t claim = 0;
    std::uint64_t epoch = 0;                 // release 0.5.0 has saved none
    std::optional<std::int64_t> next_claim;  // that it has asked for, and that the ledger may have by now
    std::optional<LastReturn> last_return;
    std::vector<StateEnding> unrecorded;  // of which the ledger has yet to hear
    std::optional<StateNames> places;     // see follow_stages: the last spec's stages, with their keys as identities
    StateNames parked;                    // and the stages of earlier specs whose states it still has
    TAGS(untold_reset_us = 1, life = 2, newest_grant = 3, claim = 4, epoch = 5, last_return = 6, first_untold_us = 7,
         next_claim = 8, unrecorded = 9, places = 10, parked = 11);
  };
  // What the last grant has said of the ledger.
  struct Known {
    Micros life = 0;
    std::uint64_t epoch = 0;
    Micros keeps_since_us = 0;
    bool operator==(const Known&) const = default;
  };

  [[nodiscard]] bool has_newest(const protocol::HoldingView& holding, bool has_had_break) const;
  void begin_claim(const Moment& now);
  void note_ending(const StageState& state, Micros instance_us);
  // These are the newest states.
  void take_over(StageStates states);
  void follow_stages(const protocol::HoldingView& holding);
  void move_states_to(const StateNames& places);
  void recount_cycles(const Spec& spec, Micros release_us);
  void save();
  void note_beginnings(const StageStates& states);
  // The spec's stage that has a state with that key at this sink. Null if there is none.
  [[nodiscard]] const Stage* stage_with(const protocol::HoldingView& holding, std::uint64_t key) const;
  // Null if it has none that the spec's stage with that key can take.
  [[nodiscard]] const StageState* usable(const protocol::HoldingView& holding, std::uint64_t key) const;

  NodeIndex sink_;
  std::unique_ptr<Shelf> shelf_;
  const Service* service_;
  Questions* questions_;
  Head head_;
  StageStates kept_;
  std::optional<Known> known_;
  std::optional<Inquest> inquest_;
  protocol::Testimony claim_;  // that asks for `next_claim`
  Micros next_claim_local_ = 0;
  Micros next_due_us_ = -kNever;
  Micros last_turn_due_us_ = -kNever;  // the latest deadline of a frame for which it has sent states back
  std::vector<StateEnding> endings_;
  int endings_to_tell_ = 0;              // with so many more results
  bool serves_through_restore_ = false;  // only while the restored ledger's table is being installed
};

}  // namespace hollowmere::carrier
