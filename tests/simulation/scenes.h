#pragma once

// Each scene does one kind of harm to a loaded plant, and checks the promise that is made for it.

#include <map>
#include <string>
#include <vector>

#include "simulation/drill.h"

namespace hollowmere::simulation {

// More than a plant of three cells can hold.
inline constexpr int kChainsToFill = 40;
// A part is held back for a while after its return, and retries rest.
inline constexpr Micros kReadmittedWithin = 3 * kSecond;

struct Scene {
  [[nodiscard]] const Plant& plant() const { return *record.tables().plant; }
  [[nodiscard]] ChainPtr status(const std::string& id) const { return record.status_at(id, record.revision()); }
  // Those that no client changes, and that are running.
  [[nodiscard]] std::vector<ChainPtr> steady_chains() const;
  // Whether a grant that is neither a fallback nor draining uses any of the parts.
  [[nodiscard]] bool is_on(const Chain& chain, const std::vector<PartIndex>& parts) const;
  // Whether a grant that has started, or is loading its programs, avoids them all.
  [[nodiscard]] bool runs_beside(const Chain& chain, const std::vector<PartIndex>& parts) const;
  [[nodiscard]] std::map<std::string, Delivery> deliveries() const;
  void crash_all_controllers(Micros down_for) const;

  World& world;
  Record& record;
  Controllers& controllers;
  Agents& agents;
  Breakdowns& breakdowns;
  Clients& clients;
  Drill& drill;
};

// A link that loses or delays too much takes no grant, and its chains leave if they can. One that is only a little
// worse than perfect costs nothing.
void play_bad_link(const Scene& scene);
// Regions that fall silent one after another are judged one by one. If most do at once, chains with no witness are
// kept, and say that they are unheard.
void play_regions(const Scene& scene);
// Only a leader's clock moves plant time, and a step elsewhere costs other chains nothing.
void play_clock_step(const Scene& scene);
// Timed changes switch on one cycle, also with no controller.
void play_three_shifts(const Scene& scene);
// Room that is freed on a full plant goes to the revoked chain of the highest priority that can use it.
void play_readmissions(const Scene& scene);
// A few chains are changed, moved and struck again and again, each time while frames of the last change are on their
// way.
void play_haste(const Scene& scene);
// The processes of a program die one by one, so grants that were booked for them no longer fit. No entry may count on
// booking those again.
void play_attrition(const Scene& scene);
// An edge node fails while new specs are loading. A chain's old spec is repaired, and no move costs a chain its place.
void play_waiting_moves(const Scene& scene);
// All nodes of one zone fail at once, also while no controller runs. Each chain that said it would survive that does,
// within its gap.
void play_dark_zone(const Scene& scene);

}  // namespace hollowmere::simulation
