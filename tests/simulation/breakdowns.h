#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/agents.h"
#include "simulation/dues.h"

namespace hollowmere::simulation {

// Breaks parts of the plant, and knows the truth that controllers have to work out. So it can check that a chain on a
// failed path is dealt with in two seconds, and that no other chain suffers.
class Breakdowns {
 public:
  enum class Kind : std::uint8_t {
    kill,
    pause,
    silence_node,
    silence_link,
    skew,
    cut_management,
    deaf,
    // These two need not stop a chain, so the two seconds say nothing of them.
    bad_link,
    clock_step
  };
  struct Breakdown {
    Kind kind = Kind::kill;
    Agents::Host* host = nullptr;
    agent::Fault fault;
    std::vector<PartIndex> parts;   // that may lose frames
    Agents::Host* other = nullptr;  // beyond a network that is really bad
    Micros struck_at = 0;
    bool mended = false;
    Micros over_at = kNever;  // a little after its agent serves again
  };

  Breakdowns(World& world, Record& record, Controllers& controllers, Agents& agents);

  void rage(Micros mean_gap);
  // One breakdown, which outlasts the two seconds. Given an edge node, it is that one's as a whole.
  void strike_for_good(std::optional<NodeIndex> edge = {}) { strike(true, edge); }
  // These three last until healing, and give null if the agent is broken already. A link is silenced at `node`.
  Breakdown* inflict(Kind kind, NodeIndex node, LinkIndex link = 0);
  // By the fault socket, or else to all that passes between the link's two agents.
  Breakdown* impair(LinkIndex link, const Agents::Impairment& impairment, bool injected);
  // Only one agent's clock in a run: several could outvote the others.
  Breakdown* step_clock(NodeIndex node);
  [[nodiscard]] bool crosses(const Holding& holding, const std::vector<PartIndex>& parts) const;
  // Until the last breakdown that was checked had been dealt with.
  [[nodiscard]] Micros took() const { return took_; }
  [[nodiscard]] bool stalled() const { return stalled_; }
  void heal();
  // Stops an agent for a while. Its chains are healthy, but may lose cycles unless the stall is `harmless`.
  void stall(Agents::Host& host, Micros duration, bool harmless = false);

  // The client has accepted a gap in this chain's frames.
  void excuse(const std::string& id) { excused_.insert(id); }
  void require_no_lost_cycle();
  void require_each_cycle_counted_once();

 private:
  void strike(bool lasting, std::optional<NodeIndex> edge = {});
  Breakdown& begin(Breakdown breakdown);
  [[nodiscard]] bool is_broken(const Agents::Host& host) const;
  [[nodiscard]] std::vector<PartIndex> parts_in(const Agents::Host& host) const;
  void require_no_grant_on_the_dead(const ledger::Change& change) const;
  void mend(Breakdown& breakdown);
  void watch();
  void note(const ledger::Change& change);
  void excuse_if_hit(const Chain& chain);
  [[nodiscard]] bool is_promised(const Breakdown& breakdown) const;
  [[nodiscard]] bool is_dealt_with(const Chain& before, const Breakdown& breakdown) const;
  void check_two_seconds(const Breakdown& breakdown, std::vector<ChainPtr> hit);
  [[nodiscard]] bool time_was_bent() const { return world_.counts().contains("fault: clock step"); }

  World& world_;
  Record& record_;
  Controllers& controllers_;
  Agents& agents_;
  PlantPtr plant_;
  std::list<Breakdown> breakdowns_;
  std::map<GrantId, Holding> holdings_;  // all that there ever were
  std::set<std::string> excused_;
  Dues dues_;
  Micros no_majority_at_ = 0;  // the last time
  Micros took_ = 0;
  const Agents::Host* stepped_ = nullptr;
  bool healed_ = false;
  bool stalled_ = false;
};

}  // namespace hollowmere::simulation
