#pragma once

// What `apply`, `plan` and `retire` share: a list of changes, and what became of each.

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <boost/json/value.hpp>
#include <map>
#include <set>

#include "cli/confirmations.h"
#include "cli/remote.h"
#include "client/changes.h"

namespace hollowmere::cli {

// Between two specs, such as "deadline_us 20000 -> 30000, program surface-v1 -> surface-v2".
std::string differences(const boost::json::value& before, const boost::json::value& after);

// Like the controller's own answer to a condition that does not hold.
client::ApiError stale_error(const std::string& message, const boost::json::array& chains);

// Whether one call can carry them all or nothing, if need be without their grants and conditions.
bool fit_one_call(const client::Changes& changes, const Plant& plant);

class Changeover {
 public:
  // Reads the present status of each chain that the changes name.
  Changeover(client::Client& client, PlantPtr plant, client::Changes changes);
  Changeover(const Changeover&) = delete;
  Changeover& operator=(const Changeover&) = delete;

  // Throws an ApiError like the controller's if some change's condition does not hold. One that somebody has made
  // meanwhile does not keep the others from being made.
  void require_fresh();
  // The ids that the ledger does not know.
  [[nodiscard]] boost::json::array unknown() const;
  // Reserves nothing.
  void plan();
  struct Patience {
    Micros timeout_us = 0;
    // Until every admitted chain runs, is ready for its time or is over. A put that found no room is then tried again
    // when the other changes have made theirs. Otherwise it waits only for the trials before a prune or after an
    // interruption, and for the sources of retired chains.
    bool waits = false;
  };
  void apply(Patience patience);

  // A changeover that is refused if the spec of any of its chains has changed since it was read.
  [[nodiscard]] std::string pinned() const;
  // A changeover that takes back every change that has not been refused, unless a spec has changed again. So it does
  // with those that an unfinished run has made, of which it is given the undo.
  [[nodiscard]] client::Changes undo(const client::Changes& unfinished) const;
  // Whether it alters a chain whose present spec that unfinished run has put, and which is still on trial.
  [[nodiscard]] bool corrects(const client::Changes& unfinished) const;
  // Whether it leaves what the unfinished run has made as it is, and gives one of that run's refused puts another spec.
  [[nodiscard]] bool mends_a_refusal(const client::Changes& unfinished, const client::Changes& refused) const;
  [[nodiscard]] client::Changes refused_puts() const;
  // A later run has more of it to make, or may correct it when the controllers no longer have the old specs.
  [[nodiscard]] bool needs_another_run() const;
  [[nodiscard]] bool is_timed() const { return !at_.empty(); }
  [[nodiscard]] bool has_attached_specs() const;

  // What became of a change, or would.
  enum class Effect : std::uint8_t {
    added,
    moved,
    retired,
    cancelled,  // a timed changeover asks for what the chain is now, which ends its timed change
    unchanged,
    absent,
    refused,
    kept,
    timed,
    undone,
    undecided
  };
  [[nodiscard]] std::size_t count(Effect effect) const;
  [[nodiscard]] bool changes_some() const;
  // Whether any of its calls has been decided.
  [[nodiscard]] bool has_been_answered() const { return has_been_answered_; }
  // Admitted chains whose last status is not running, or not ready for its time.
  [[nodiscard]] std::size_t not_running() const;
  // Some chain is still starting, or some change is neither committed nor aborted.
  [[nodiscard]] bool is_unfinished() const;
  // The sources that may still send for a chain that was retired, or for a spec that was taken back.
  [[nodiscard]] const Unconfirmed& unconfirmed() const { return unconfirmed_; }
  void print(bool as_json) const;

 private:
  struct Item {
    client::Change change;
    boost::json::value before;     // null if there was no such chain
    bool was_live = false;         // when this change's turn comes
    bool last = false;             // no later change names its chain
    Item* earlier = nullptr;       // the last change before it that names its chain
    boost::json::value result;     // null if it was not sent
    ChangeId made = 0;             // the ledger's change that it belongs to
    bool interrupts = false;       // its chain has had to give up its old room
    bool is_in_whole = false;      // it was sent all or nothing with others
    bool kept = false;             // it is not pruned, since a put was refused
    bool undone = false;           // it was made, and taken back with the rest of its atomic changeover
    bool is_later = false;         // it sets the timed change in `change.next`, after all that is made now
    bool stands = false;           // the chain has that timed change already
    boost::json::value committed;  // `before` as it would be without its immediate change; null if it is in none
    boost::json::value ran;        // the same, but with the spec from before that change even if it has interrupted it
    bool alters_open = false;      // it asks for something else than what that change is making of its chain
    bool is_same = false;          // the chain was as it asks, or an open change was about to make it so
    bool is_cancelled = false;     // see Effect::cancelled
    bool was_open = false;         // its change has been seen open
    std::string overtaken;         // the chain's state now, if somebody has changed it again since this change was made
    std::size_t look = 0;          // at which `result` was read
    Micros gap_us = 0;             // see gap_of()
  };

  using Test = bool (*)(const boost::json::value& result);

  // What goes along with the items of one call.
  struct Extras {
    std::vector<client::Change> changes;  // whose results are of no interest
    std::vector<client::Condition> if_chains;
  };
  using Routes = absl::flat_hash_set<std::pair<std::string, std::string>>;  // first sources and first sinks

  void read_committed();
  void read_interrupted(ChangeId change, std::span<Item* const> items);
  [[nodiscard]] bool harms_a_timed_change(const Item& item) const;
  [[nodiscard]] Extras rest_of_their_change(std::span<const Item* const> items) const;
  [[nodiscard]] Routes pruned_routes() const;
  [[nodiscard]] bool may_be_successor(const Item& item, const Routes& pruned) const;
  [[nodiscard]] Extras conditions_of_whole(std::span<Item* const> items) const;
  [[nodiscard]] Extras conditions_of_prune() const;
  [[nodiscard]] bool await_successors();
  void send_prune(std::vector<Item*> items);
  [[nodiscard]] client::Response call(client::Changes changes, std::span<Item* const> items, Extras extras);
  void take_result(Item& item, const boost::json::value& result, bool is_timed_call);
  [[nodiscard]] bool is_as_asked(const Item& item) const;
  [[nodiscard]] bool has_own_spec(const Item& item, const boost::json::value& status) const;
  // Null if the controllers have forgotten it.
  [[nodiscard]] boost::json::value record_of(ChangeId change) const;
  [[nodiscard]] bool is_part_of_its_change(const Item& item) const;
  // False if it has to be sent as it is.
  [[nodiscard]] bool send_without_interrupting(std::span<Item* const> items);
  void read_again(absl::FunctionRef<bool(const Item&)> is_wanted);
  void rehearse_in_order(std::span<Item* const> items);
  void add_later_item(const client::Change& change, const boost::json::value& status, Item* now);
  void require_times_ahead() const;
  void send_whole(std::vector<Item*> items);
  [[nodiscard]] bool can_prune_later(std::span<Item* const> items);
  [[nodiscard]] bool has_times_to_set() const;
  void set_times();
  void send_later_items();
  // A part of what went all or nothing has failed since.
  [[nodiscard]] bool is_broken() const;
  void mark_successors();
  void await_trials();
  [[nodiscard]] std::vector<Item*> on_trial();
  void mention_missing_ends();
  void settle();
  [[nodiscard]] bool is_unfinished(const Item& item) const;
  // The item of GET /v1/changes that it belongs to, or null once that has ended.
  [[nodiscard]] const boost::json::value& open_change_of(const Item& item) const;
  [[nodiscard]] bool has_failed_for_good(const Item& item) const;
  [[nodiscard]] std::string why_waiting(std::span<Item* const> items) const;
  void read_open_changes();
  void note_aborted_changes();
  void await_sources();
  void take_back_failures();
  void take_back_prune();
  void take_back(std::span<Item* const> items);
  // The open changes that this changeover has corrected, as far as is known yet.
  [[nodiscard]] std::set<ChangeId> corrected_changes() const;
  [[nodiscard]] std::optional<client::Change> undo_of(const Item& item, const std::set<ChangeId>& corrected) const;
  [[nodiscard]] static bool is_refused(const Item& item);
  [[nodiscard]] static bool has_no_effect(const Item& item);
  void follow(Item& item, const boost::json::value& status, const boost::json::value& record) const;
  void follow(std::span<Item* const> items);
  void send_in_parts(std::span<Item* const> items);
  [[nodiscard]] client::Changes changes_for(std::span<Item* const> items, bool atomic) const;
  void send(std::span<Item* const> items, bool atomic, Extras extras = {});
  void retry_in_freed_room();
  // What `plan` does in place of that, and of a prune that goes with puts.
  void rehearse_retries();
  void rehearse_whole(std::span<Item* const> items);
  // False if one dry run cannot carry them beside so many more.
  [[nodiscard]] bool assume_planned(std::size_t more);
  using Refusals = std::map<std::string, boost::json::object>;  // by chain
  [[nodiscard]] Refusals advised(std::span<Item* const> items, bool atomic);
  void add_advice();
  void prune();
  void keep_if_refused();
  [[nodiscard]] std::vector<Item*> to_send();
  // Takes out those that go after an atomic changeover, and gives them.
  [[nodiscard]] std::vector<Item*> take_apart(std::vector<Item*>& items) const;
  [[nodiscard]] static const boost::json::value& status_before(const Item& item);
  [[nodiscard]] const boost::json::value& spec_in(const boost::json::value& status) const;
  [[nodiscard]] Effect effect_of(const Item& item) const;
  // For how long its chain is expected to give no result; 0 if it loses no cycle.
  [[nodiscard]] Micros gap_of(const Item& item) const;
  [[nodiscard]] std::int64_t late_results_of(const Item& item) const;
  // Of the last changes of their chains, those whose results pass.
  [[nodiscard]] std::vector<Item*> select(Test test);
  // Reads the statuses of these again until there are none. Returns false if the time is up first.
  bool await_none(absl::FunctionRef<std::vector<Item*>()> awaited, const char* aim);
  [[nodiscard]] std::string summary() const;
  void print_table() const;
  void print_refusals() const;
  void print_gaps() const;
  void print_late_results() const;
  void print_open_changes() const;

  client::Client& client_;
  PlantPtr plant_;
  bool atomic_;
  bool make_room_;
  std::string at_;
  bool dry_run_ = false;
  bool takes_back_ = false;  // another changeover, so a failure of its own is not taken back in turn
  bool has_been_answered_ = false;
  bool has_mentioned_ends_ = false;
  bool is_pruning_ = false;
  bool has_pruned_for_good_ = false;  // together with simulated successors that had yet to run
  std::size_t looks_ = 0;             // how often it has read statuses since it began to send
  Patience patience_;
  Micros end_us_ = 0;
  Revision revision_ = 0;
  std::vector<Item> items_;
  std::vector<Item*> whole_;                             // those that were made all or nothing
  std::vector<client::Change> assumed_;                  // a dry run takes these as made and drained
  std::map<ChangeId, boost::json::value> open_changes_;  // as last read
  Unconfirmed unconfirmed_;
  std::set<std::string> moved_;  // other chains
};

}  // namespace hollowmere::cli
