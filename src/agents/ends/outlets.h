#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/indexed_map.h"
#include "ends/brought_inputs.h"
#include "ends/forecast.h"
#include "ends/part_words.h"
#include "ends/sink_leases.h"
#include "ends/stints.h"
#include "ends/untold_cycles.h"
#include "frames/host.h"
#include "frames/message.h"
#include "frames/orders.h"
#include "state/keeper.h"

namespace hollowmere::carrier {

// Tells each sink of every cycle of its chain, once and in order: the first copy of the result, or why there is none
// as soon as no grant can still bring one. Whatever comes is told if it follows the last word. The forecast only
// decides how long it waits for earlier frames, and what those are called if they never come. A stage's skip
// on a grant that has yet to give any result waits for the answer of one that has. So does a result that lacks
// a stage which another grant's last result had, and one whose states may have a rival (name_of_state).
// A hosted sink is told only of the cycles of this agent's stints.
class Outlets {
 public:
  // Sends a keeper's notice on its way to the witnesses, and must not call back.
  using TellWitnesses = std::function<void(Witness::Key keeper, const Recollection& notice)>;

  Outlets(Host& host, dataplane::Fabric& fabric, Stints& stints, Report& report, TellWitnesses tell_witnesses)
      : host_(host), fabric_(fabric), stints_(stints), report_(report), tell_witnesses_(std::move(tell_witnesses)) {}

  // For each of the flow's sinks that is here. `changed_us` is the time of the chain's status that it comes from.
  void install(const Flow& flow, Micros changed_us, const Moment& now);
  void remove(const Flow& flow, const Moment& now);
  void begin(const protocol::BeginDuty& begin, const Moment& now);
  void end(const protocol::EndDuty& end, const Moment& now);
  // Call it when those of the chain have changed.
  void follow_stints(const std::string& chain, const Moment& now);
  // The ledger has no stints for the chain any more, so none of its specs goes on at another host.
  void close(const std::string& chain);
  // Reports what this copy counts as: at once if it is bad news, and otherwise when the sink has taken it or missed it.
  void arrive(const Flow& flow, Message message, const Moment& now);
  // The payload of the message in which the keeper at that place of the flow sends its states back. None if its sink
  // is not served here, or while it asks its witnesses.
  [[nodiscard]] std::optional<attachment::Buffer> states_to_return(const Flow& flow, const protocol::Frame& frame);
  // A witness has answered a keeper.
  void hear(const protocol::Testimony& testimony, const Moment& now);
  void set_service(const Service& service, const Moment& now);
  [[nodiscard]] const Service& service() const { return service_; }
  [[nodiscard]] Micros next_question_local() const { return questions_.next_poll(); }
  void on_taken(const attachment::Taken& taken);

  // Call it whenever the clock has been read, before all else.
  void note_time(const Moment& now);
  // `must_wait` is given a chain and its priority.
  void poll(const Moment& now, absl::FunctionRef<bool(ChainKey, std::int32_t)> must_wait);
  // In plant time.
  [[nodiscard]] Micros next_poll() const { return timers_.empty() ? kNever : timers_.begin()->at_us; }
  // After a step of the clock. If that only takes a jump back, each sink goes on after its last word.
  void restart(const Moment& now, bool goes_back);

 private:
  using Key = std::pair<std::string, NodeIndex>;  // the chain and its sink

  // What the good copies of one cycle's result count as.
  struct Receipt {
    std::optional<Fate> fate;
    Micros told_us = 0;
    std::optional<Observation> subject;  // names the sink's entry of a checklist, if it was given a real result
    std::vector<Outcome> copies;         // that wait for it
    std::optional<std::pair<Key, Micros>> reset;  // its outlet, and the reset of a state that it tells of
    std::optional<SavedResult> saved;
  };
  using ReceiptPtr = std::shared_ptr<Receipt>;

  struct Word {
    Forecast::Frame frame;
    Message message;
    std::vector<attachment::Origin> origins;
    ReceiptPtr receipt = std::make_shared<Receipt>();
    Micros held_until_us = -kNever;      // another grant may do better
    Micros deliver_us = -kNever;         // the sink has asked for this time
    StageSet used = 0;                   // those that have had a part in a result
    std::optional<Observation> subject;  // as in its receipt
    Outcome outcome;                     // of its instance, if that has come
    std::string hop;                     // on which it was dropped
    std::optional<protocol::HopEnds> lapsed_on;
    // These three only if the sink has a keeper.
    std::optional<protocol::HoldingView> holding;
    StageStates states;
    Micros rival_until_us = -kNever;  // a copy with states of greater names may still come
  };

  // The last message of a grant that has brought a result.
  struct Giver {
    Forecast::Frame frame;
    Micros came_us = 0;
    StageSet used = 0;  // by its last result
  };

  struct Outlet {
    const Key* key = nullptr;
    Forecast forecast;
    Forecast::Frame last;        // that was told
    Revision serving = 0;        // the generation of the last result
    Revision passes_on = 0;      // the generation whose duty has gone to another host
    std::uint64_t last_tag = 0;  // of that result
    Forecast::Frame last_result;
    bool may_be_dry = true;  // its path has failed a frame since, or may have before this outlet was made
    // By name.
    absl::btree_map<Micros, Word> waiting;
    absl::btree_map<Micros, ReceiptPtr> receipts;  // of the words for which a good copy can still come
    absl::btree_map<GrantId, Giver> givers;
    BroughtInputs brought;
    UntoldCycles cycles;
    absl::btree_set<Revision> triggered;  // the generations whose specs are
    std::optional<PartWords> parts;       // once any is
    std::uint64_t last_word_tag = 0;      // if that was of a part, or if another host may follow
    std::optional<Keeper> keeper;         // once a spec has had a stage with state for this sink
    ChainKey chain = kNoChain;
    std::int32_t priority = 0;
    Micros timer_us = kNever;
    Micros known_from_us = kNever;  // the start of a cycle that was told before the clock's last step
    // This agent has been stalled for so long that another host may have told the sink the results which are missing
    // here. It tells of no missing frame until one comes in time again, or the ledger confirms its duty.
    bool may_be_replaced = false;
  };

  struct Timer {
    Micros at_us = 0;
    Outlet* outlet = nullptr;

    bool operator<(const Timer& other) const {
      return at_us != other.at_us ? at_us < other.at_us : outlet != other.outlet && *outlet->key < *other.outlet->key;
    }
  };

  // When the sink is to hear its next word: of a frame that has not come, or else of the first that waits.
  struct Next {
    Micros at_us = kNever;
    std::optional<Forecast::Frame> missing;
  };

  [[nodiscard]] Forecast::Way way_of(const Flow& flow, std::size_t place) const;
  // To each of its spec's sinks that is here.
  [[nodiscard]] std::vector<std::pair<NodeIndex, Forecast::Way>> ways_of(const Flow& flow) const;
  Outlet& outlet_of(const Key& key);
  void expect_parts(Outlet& outlet, Revision generation, const Moment& now);
  [[nodiscard]] Micros began_us(const Moment& now);
  [[nodiscard]] Micros untold_from_us(const Outlet& outlet, const Moment& now);
  bool is_news(const Outlet& outlet, const Word& word, const Moment& now);
  static Micros held_until(const Outlet& outlet, const Word& word, const Moment& now);
  ReceiptPtr take(Outlet& outlet, Word&& word, const Moment& now);
  static Next next_word(const Outlet& outlet, Micros from_us);
  [[nodiscard]] std::optional<Stints::Window> window_of(const Outlet& outlet, Micros name_us) const;
  [[nodiscard]] std::optional<Stints::Window> window_of(const Outlet& outlet, const Next& next) const;
  [[nodiscard]] bool may_be_only_copy(const Outlet& outlet, const Flow& flow) const;
  bool claim(const Outlet& outlet, const Flow& flow, const Forecast::Frame& frame, bool is_alive);
  [[nodiscard]] Next next_in_stint(const Outlet& outlet, Micros from_us) const;
  Micros tell_of_backlog(const Outlet& outlet, const std::optional<Stints::Window>& owed, const Moment& now);
  Next tell_all_due(Outlet& outlet, Micros from_us, bool is_unsure, const Moment& now);
  void advance(Outlet& outlet, const Moment& now);
  void wake(Outlet& outlet, Micros at_us);
  void pass_keeper(Outlet& outlet, Word& word, const Moment& now);
  void note_drought(Outlet& outlet, const attachment::Program& sink, const Word& word);
  void tell(Outlet& outlet, Word word, bool is_unsure, const Moment& now);
  void tell_of_parts(Outlet& outlet, const attachment::Program& sink, attachment::Result result, const Word& word,
                     const Moment& now);
  void note_last_word(Outlet& outlet, std::uint64_t tag);
  void hand_on_parts(const Outlet& outlet);
  bool hand_on_cycles(const Outlet& outlet, const std::optional<Stints::Window>& owed);
  // Returns when to look again.
  Micros tell_of_path(Outlet& outlet, const Moment& now);
  void count(Receipt& receipt);

  Host& host_;
  dataplane::Fabric& fabric_;
  Stints& stints_;
  SinkLeases leases_{host_, stints_};
  Report& report_;
  TellWitnesses tell_witnesses_;
  Service service_;
  bool was_served_ = false;
  Questions questions_;
  std::optional<Micros> began_local_;  // an earlier process may have told the sinks of the cycles before
  Micros noted_us_ = 0;                // by note_time
  std::uint64_t tags_ = 0;
  absl::flat_hash_map<std::uint64_t, ReceiptPtr> awaited_;  // by tag
  IndexedMap<Key, Outlet> outlets_;
  absl::flat_hash_map<std::uint64_t, Key> last_words_;  // by Outlet::last_word_tag, until it is taken
  absl::btree_set<Timer> timers_;
};

}  // namespace hollowmere::carrier
