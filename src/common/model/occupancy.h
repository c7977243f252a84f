#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/attached.h"
#include "model/carry.h"
#include "model/grant.h"
#include "model/programs.h"
#include "model/reserve.h"
#include "model/seats.h"
#include "model/segment.h"

namespace hollowmere {

class Levels;
struct LevelsInUse;

// The amount booked in every slot of every resource, over one hyperperiod, the programs in each node's memory, the
// queues of segments (model/levels.h) and the real frames that each agent carries (model/carry.h).
// Grants of one chain share what they can (model/sharing.h), frames share batches (model/seats.h), and fallbacks share
// the reserve, which the amounts include. The result does not depend on the order of the calls.
class Occupancy {
 public:
  explicit Occupancy(PlantPtr plant);
  ~Occupancy();
  Occupancy(Occupancy&&) noexcept;
  Occupancy& operator=(Occupancy&&) noexcept;

  // Keeps the bookings. The new plant has the same slots, and keeps the indices of the old one.
  void set_plant(PlantPtr plant);
  // The same for a plant that only adds to the old one (PlantChange::only_adds). It looks at no booking.
  void extend_plant(PlantPtr plant);

  // Books even past the capacity, and says whether all that it added is within it.
  // A fallback needs less beside its chain's grants, so those come first.
  bool book(const GrantPtr& grant);
  // From now on, book() may now and then say no to a segment that just fits (Levels::recheck), and is quicker for it.
  void skip_rechecks() { rechecks_ = false; }
  // An equal grant must have been booked.
  void release(const Grant& grant);
  // Starts fetching from memory what booking or releasing a wave of grants will touch.
  void prefetch(std::span<const Grant* const> grants) const;

  // The amounts in the first slots, which repeat from then on: a row is only as long as the least common multiple of
  // the periods that were ever booked there. Empty if there were none.
  [[nodiscard]] std::span<const std::int32_t> row(ResourceIndex resource) const;
  // In any slot, in the node's memory, in the link's queue or those that it feeds, or at an agent on the link.
  [[nodiscard]] bool is_overbooked(ResourceIndex resource) const;
  // In any slot of one hop of a booked grant.
  [[nodiscard]] bool is_overbooked(const Grant& grant, const Hop& hop) const;
  // For a person: the first limit that is passed where a booked grant has room, if any is.
  [[nodiscard]] std::optional<std::string> overbooking_of(const Grant& grant) const;
  [[nodiscard]] Sharing sharing() const { return Sharing(*plant_); }
  // Null if there is none. Valid until the next change.
  [[nodiscard]] const Reserve* reserve(ResourceIndex resource) const { return rows_[resource].reserve.get(); }
  // Null if nobody has a seat there. Valid until the next change.
  [[nodiscard]] const Batches* batches(NodeIndex node) const;
  [[nodiscard]] const LoadedPrograms& programs() const { return programs_; }
  [[nodiscard]] const Levels& levels() const { return *levels_; }
  // For trials.
  [[nodiscard]] Levels& levels() { return *levels_; }
  // A copy that follows the bookings from the first call on, and that the caller may add to. A new plant ends it.
  LevelsInUse& levels_in_use();
  [[nodiscard]] const AgentLoads& agent_loads() const { return agent_loads_; }
  // Valid until the next change.
  [[nodiscard]] std::span<const GrantPtr> booked_for(ChainKey chain) const;
  // In no order, but each chain's as they were booked.
  [[nodiscard]] std::vector<GrantPtr> all_booked() const;
  // How many calls of a program on a node the attached chains, other than one, may make in each slot of the
  // hyperperiod. A batch is one call.
  [[nodiscard]] std::vector<std::int32_t> calls(NodeIndex node, ProgramKey program, ChainKey without = kNoChain) const;
  // Whether each call of a booked grant finds a process of its own.
  [[nodiscard]] bool has_processes(const Grant& grant, const AttachedPrograms& attached) const {
    return !grant.attached || finds_processes(grant, attached);
  }
  // Whether an agent on a booked grant's path has more work than processor time.
  [[nodiscard]] bool lacks_time(const Grant& grant, const Machines& machines) const {
    return grant.attached && agent_loads_.short_of_time(*plant_, grant, machines);
  }
  // A new grant needs processes and time. Both can be lost later, so book() asks for neither.
  [[nodiscard]] bool is_served(const Grant& grant, const AttachedPrograms& attached) const {
    return has_processes(grant, attached) && !lacks_time(grant, attached.machines);
  }

 private:
  struct Row {
    std::unique_ptr<std::int32_t[]> amounts;
    std::unique_ptr<Reserve> reserve;
    std::int32_t capacity = 0;  // the plant's, kept here to save a cache miss
    std::int32_t slots = 0;

    // Gives the amounts.
    std::span<std::int32_t> make_room_for(std::int32_t period);
  };

  enum class Fill : std::uint8_t { within, over, wrapped };  // of the fullest slot

  Fill add_beside(const Grant& grant, std::span<const GrantPtr> siblings, std::int32_t sign);
  std::vector<Draw> present_draws(ChainKey chain, std::span<const GrantPtr> siblings);
  [[nodiscard]] std::vector<Draw> draws_of(std::span<const GrantPtr> siblings) const;
  [[nodiscard]] std::vector<TakenSeat> seats_of(std::span<const GrantPtr> siblings) const;
  void change_seats(const std::vector<TakenSeat>& before, const std::vector<TakenSeat>& after);
  void take_seat(const TakenSeat& seat, std::int32_t sign);
  void change_draws(const std::vector<Draw>& before, const std::vector<Draw>& after);
  void change_reserve(std::span<const Draw> draws, bool adds);
  void set_flows(const Grant& changed, std::span<const GrantPtr> chain);
  [[nodiscard]] bool is_within(const Grant& grant) const;
  [[nodiscard]] bool finds_processes(const Grant& grant, const AttachedPrograms& attached) const;
  [[nodiscard]] bool has_memory(NodeIndex node) const;

  PlantPtr plant_;
  std::vector<Row> rows_;
  absl::flat_hash_map<ChainKey, absl::InlinedVector<GrantPtr, 1>> by_chain_;
  absl::flat_hash_map<NodeIndex, Batches> batches_;
  // A chain's grants come and go one after another, so the draws of the last one that changed are kept.
  ChainKey last_chain_ = kNoChain;
  std::vector<Draw> last_draws_;
  LoadedPrograms programs_;
  std::unique_ptr<Levels> levels_;
  std::unique_ptr<LevelsInUse> levels_in_use_;
  bool rechecks_ = true;
  AgentLoads agent_loads_;
  // For each program on a node, the attached chains that call it, with the number of their uses of it.
  absl::flat_hash_map<std::pair<NodeIndex, ProgramKey>, absl::flat_hash_map<ChainKey, std::int32_t>> callers_;
};

}  // namespace hollowmere
