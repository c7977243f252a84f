#pragma once

// What `apply`, `plan` and `retire` share: a list of changes, and what became of each.

#include <boost/json/value.hpp>
#include <set>

#include "cli/remote.h"
#include "client/changes.h"

namespace hollowmere::cli {

// Between two specs, such as "deadline_us 20000 -> 30000, stages".
std::string differences(const boost::json::value& before, const boost::json::value& after);

class Changeover {
 public:
  // Reads the present status of each chain that the changes name.
  Changeover(client::Client& client, PlantPtr plant, client::Changes changes);
  Changeover(const Changeover&) = delete;
  Changeover& operator=(const Changeover&) = delete;

  // Throws an ApiError like the controller's if some change's if_match is not its chain's revision.
  void require_fresh() const;
  // The ids that the ledger does not know.
  [[nodiscard]] boost::json::array unknown() const;
  // Reserves nothing.
  void plan();
  void apply();
  // Returns once every admitted chain runs or is over, or the time is up. A put that found no room is tried again
  // when the other changes have made theirs.
  void settle(Micros timeout_us);

  // A changeover that is refused if any of its chains has changed since it was read.
  [[nodiscard]] std::string pinned() const;

  // What became of a change, or would.
  enum class Effect : std::uint8_t { added, moved, retired, unchanged, absent, refused };
  [[nodiscard]] std::size_t count(Effect effect) const;
  // Admitted chains whose last status is not running.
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
  };

  using Test = bool (*)(const boost::json::value& result);

  void send_in_parts(std::span<Item* const> items);
  [[nodiscard]] std::string body_for(std::span<Item* const> items, bool atomic) const;
  void send(std::span<Item* const> items, bool atomic);
  [[nodiscard]] std::vector<Item*> to_send();
  [[nodiscard]] static const boost::json::value& status_before(const Item& item);
  [[nodiscard]] static Effect effect_of(const Item& item);
  // Of the last changes of their chains, those whose results pass.
  [[nodiscard]] std::vector<Item*> select(Test test);
  // Reads their statuses again until none passes. Returns false if `end` comes first.
  bool await_none(Test test, const char* aim, Micros end);
  [[nodiscard]] std::string summary() const;
  void print_table() const;
  void print_refusals() const;

  client::Client& client_;
  PlantPtr plant_;
  bool atomic_;
  bool make_room_;
  bool dry_run_ = false;
  Revision revision_ = 0;
  std::vector<Item> items_;
  std::set<std::string> moved_;  // other chains
};

}  // namespace hollowmere::cli
