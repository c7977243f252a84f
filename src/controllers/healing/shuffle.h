#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>
#include <optional>
#include <span>
#include <vector>

#include "admission/holders.h"
#include "healing/itinerary.h"
#include "planner/planner.h"

namespace hollowmere::healing {

// Tries out moves on a planner, as if each were over before the next began. A chain holds its old place and its new one
// while it moves, so on a full plant the order is the whole problem.
class Shuffle {
 public:
  using Grants = job_pool::Grants;

  // A chain, as the moves so far have left it.
  struct Mover {
    ChainPtr chain;
    Grants place;
    bool can_move = false;
    bool lacks = false;          // a path, its standby, its protection or some of its ends
    bool is_waiting = false;     // for others to leave its home
    std::optional<Grants> home;  // proven for the plant as it is, when it is first needed
  };
  struct Move {
    Mover* mover = nullptr;
    Itinerary::Leg leg;
    bool lacked = false;
  };

  // The planner must hold the tables' grants. It does so again after in_waves().
  Shuffle(planner::Planner& planner, const ledger::Tables& tables);

  [[nodiscard]] const std::vector<ChainPtr>& chains() const { return chains_; }
  [[nodiscard]] const admission::Holders& holders() const { return holders_; }
  Mover& mover_of(std::string_view id);

  // The moves from now on belong together.
  void begin_errand() { errand_ = moves_.size(); }
  [[nodiscard]] std::span<const Move> errand() const { return std::span(moves_).subspan(errand_); }
  void undo_errand() { undo_to(errand_); }
  [[nodiscard]] std::size_t size() const { return moves_.size(); }

  // Each of these changes nothing if it fails.
  // The place must be free beside the present one.
  bool move(Mover& mover, Grants place, Purpose purpose);
  // Those in the way go home too, or step aside. That is never asked of a chain that no failure has touched.
  bool send_home(Mover& mover);

  // The first new place that will do: with the grants that it keeps, or else anywhere. Empty if there is none.
  Grants search(const Mover& mover, const Spec& spec, const Grants& kept,
                absl::FunctionRef<bool(const Grants&)> will_do);

  // Ends the shuffle.
  std::vector<Itinerary::Leg> in_waves();

 private:
  bool go_home(Mover& mover, Purpose purpose);
  bool make_way(Mover& mover);
  bool step_aside(Mover& mover);
  [[nodiscard]] bool may_leave(const Mover& mover) const;
  std::vector<Mover*> rivals_of(const Grants& target);
  Mover* in_the_way_of(const Grants& target);
  [[nodiscard]] bool fits(const Grants& grants);
  void book(const Grants& grants);
  void undo_to(std::size_t count);

  planner::Planner& planner_;
  const ledger::Tables& tables_;
  const admission::Holders holders_;
  const std::vector<ChainPtr> chains_;
  absl::node_hash_map<std::string_view, Mover> movers_;
  std::vector<Move> moves_;
  std::size_t errand_ = 0;  // its first move

  // While a chain is sent home.
  int tries_left_ = 0;
  Grants claimed_;  // the homes of those that wait
  absl::flat_hash_set<const Mover*> stuck_;
};

}  // namespace hollowmere::healing
