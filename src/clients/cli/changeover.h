#pragma once

// What `apply`, `plan` and `retire` share: a list of changes, and what became of each.

#include <boost/json/value.hpp>
#include <set>

#include "cli/remote.h"
#include "client/changes.h"

namespace hollowmere::cli {

// Between two specs, such as "deadline_us 20000 -> 30000, program surface-v1 -> surface-v2".
std::string differences(const boost::json::value& before, const boost::json::value& after);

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
  // A put that found no room is tried again when the other changes have made theirs, unless the time is up.
  void apply(Micros timeout_us);
  // Returns once every admitted chain runs, is ready for its time or is over, or that time is up.
  void settle();

  // A changeover that is refused if the spec of any of its chains has changed since it was read.
  [[nodiscard]] std::string pinned() const;
  // A changeover that takes back every change that has not been refused, unless a spec has changed again.
  [[nodiscard]] std::string undo() const;
  [[nodiscard]] bool is_atomic() const { return atomic_; }
  [[nodiscard]] bool is_timed() const { return !at_.empty(); }

  // What became of a change, or would.
  enum class Effect : std::uint8_t { added, moved, retired, unchanged, absent, refused, kept };
  [[nodiscard]] std::size_t count(Effect effect) const;
  [[nodiscard]] bool changes_some() const;
  // Admitted chains whose last status is not running, or not ready for its time.
  [[nodiscard]] std::size_t not_running() const;
  void print(bool as_json) const;

 private:
  struct Item {
    client::Change change;
    boost::json::value before;      // null if there was no such chain
    bool was_live = false;          // when this change's turn comes
    bool last = false;              // no later change names its chain
    const Item* earlier = nullptr;  // the last change before it that names its chain
    boost::json::value result;      // null if it was not sent
    bool interrupts = false;        // it may, and has to
    bool kept = false;              // it is not pruned, since a put was refused
  };

  using Test = bool (*)(const boost::json::value& result);

  void send_in_parts(std::span<Item* const> items);
  [[nodiscard]] client::Changes changes_for(std::span<Item* const> items, bool atomic, bool may_interrupt = true) const;
  void send(std::span<Item* const> items, bool atomic, bool may_interrupt = true);
  void find_interruptions(std::span<Item* const> items, bool atomic);
  void retry_in_freed_room();
  using Refusals = std::map<std::string, boost::json::object>;  // by chain
  [[nodiscard]] Refusals advised(std::span<Item* const> items, bool atomic);
  void add_advice();
  void prune();
  void keep_if_refused();
  [[nodiscard]] std::vector<Item*> to_send();
  [[nodiscard]] static const boost::json::value& status_before(const Item& item);
  [[nodiscard]] const boost::json::value& spec_in(const boost::json::value& status) const;
  [[nodiscard]] Effect effect_of(const Item& item) const;
  // For how long its chain is expected to give no result; 0 if it loses no cycle.
  [[nodiscard]] Micros gap_of(const Item& item) const;
  // Of the last changes of their chains, those whose results pass.
  [[nodiscard]] std::vector<Item*> select(Test test);
  // Reads their statuses again until none passes. Returns false if the time is up first.
  bool await_none(Test test, const char* aim);
  [[nodiscard]] std::string summary() const;
  void print_table() const;
  void print_refusals() const;
  void print_gaps() const;

  client::Client& client_;
  PlantPtr plant_;
  bool atomic_;
  bool make_room_;
  std::string at_;
  bool dry_run_ = false;
  Micros end_us_ = 0;
  Revision revision_ = 0;
  std::vector<Item> items_;
  std::set<std::string> moved_;  // other chains
};

}  // namespace hollowmere::cli
