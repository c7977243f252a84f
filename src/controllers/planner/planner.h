#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "model/attached.h"
#include "model/grant.h"
#include "model/refusal.h"
#include "model/spec.h"
#include "model/state.h"
#include "model/ways.h"

namespace hollowmere::planner {

class GrantSearch;

struct PlanOptions {
  std::optional<std::int32_t> release_us;  // a repair keeps this phase where it can
  GrantPtr twin;                           // plan a standby for this booked grant: the same phase, and disjoint
  bool alone = false;                      // one grant, whose standby or protection is planned later
  // The chain is out of service, and had this grant. Nodes that have loaded its programs come first, its own foremost.
  GrantPtr replaces;
  // The parts of its lost path. It may keep a host among them that lacks its device's program, as it did before.
  std::vector<PartIndex> was_on;
  // The booked grants and fallbacks that a protected chain keeps, its best grant first. Only what they lack is planned.
  std::vector<GrantPtr> protects;
  // For a graph: the sources and sinks that it may go without if they find no way, and the grant whose hops it keeps
  // where it can. With `must_gain`, a grant that lacks all of them is of no use.
  std::vector<NodeIndex> may_lack;
  GrantPtr mends;
  bool must_gain = false;
  bool is_new_spec = false;      // its sources switch to it at one instance, so it may have any phase
  bool is_out = false;           // no grant of its spec delivers, so it may have any phase too
  bool leaves_headroom = false;  // as a new chain must: it takes no place that would close a port to others
  bool may_be_close = false;     // a standby that is too close to its twin is marked so, and not refused
  bool explain = true;           // false: every refusal is a plain no_room, which is much quicker
  // Others wait for the planner. On a large plant with passive switches the search then leaves out what is dear and
  // seldom finds a place: the thorough walk, most trees, and further tries with hosts that have held one up.
  bool is_brief = false;

  // Hints for planners that race. They change where the search looks first, never whether a chain is admitted.
  GrantPtr near;             // lost a race: try its switches first, which is quicker than a whole search
  std::uint32_t shares = 1;  // in each district, prefer the edge nodes of one of so many shares
  std::uint32_t share = 0;
};

// Proven grants that fit together, to be booked in this order: a grant, its standby or second copy if the spec asks for
// one, and its fallbacks. With a twin, only the standby; with `protects`, only what is to be added.
using Plan = std::variant<std::vector<GrantPtr>, Refusal>;

// Each real camera starts a second grant when it hears of it. With two phases, a join would get frames of different
// times. So such a graph changes its phase only with its spec, or when it is out. A chain with state keeps it for a
// new spec too, since an earlier phase would need the state before the last result has brought it.
inline bool keeps_its_phase(const Spec& spec) {
  return spec.attached && (!spec.other_sources.empty() || has_state(spec));
}

// Chooses nodes, routes and slots against its own picture of what is booked. Not thread-safe: each thread has one.
// It reads no clock, and a plan depends on what is booked and closed but not on how that came about.
class Planner {
 public:
  // All that a planner has been told. Other threads can make their own from it.
  struct Image {
    PlantPtr plant;
    std::vector<GrantPtr> booked;
    std::vector<PartIndex> closed;
    std::vector<Way> closed_ways;
    AttachedProgramsPtr programs;
  };

  explicit Planner(const PlantPtr& plant);
  explicit Planner(const Image& image);
  ~Planner();
  Planner(Planner&&) noexcept;
  Planner& operator=(Planner&&) noexcept;

  // Goes on in a plant that keeps the indices of its own. The grants stay, and all is open again.
  void set_plant(const PlantPtr& plant);

  [[nodiscard]] Image image() const;

  // Books even past the capacity, as happens while two plans race, and says whether the ledger could book it.
  bool book(const GrantPtr& grant);
  // The same without the answer, which is much quicker across passive switches.
  void book_unchecked(const GrantPtr& grant);
  void release(const Grant& grant);
  // Does now what those two have left to the next search.
  void settle();
  [[nodiscard]] bool is_booked(const Grant& grant) const;
  // Starts fetching from memory what booking or releasing a wave of grants will touch.
  void prefetch(std::span<const Grant* const> grants) const;

  // A closed part gets no new grant. All start open.
  void set_open(PartIndex part, bool open);
  // Nor does a closed way, in either direction, even if all its parts are open. This replaces the earlier list.
  void set_closed_ways(std::span<const Way> ways);
  // An attached chain's stage goes only where its program has a process for it. At first that is everywhere.
  void set_attached(AttachedProgramsPtr programs);

  // Books nothing. Every grant has passed analysis::proof_fault.
  [[nodiscard]] Plan plan(const Spec& spec, const PlanOptions& options = {});

  // Whether it would have a place on the open parts if nothing were booked. If not, no room that comes free can help.
  [[nodiscard]] bool fits_when_empty(const Spec& spec);

  // The parts from which plans are made, for measurements.
  [[nodiscard]] GrantSearch& search();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace hollowmere::planner
