#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/breakdowns.h"

namespace hollowmere::simulation {

// Knows at each moment what each chain is promised, from the true breakdowns and the chain's status. A chain may be
// displaced, revoked or short of a cycle only while it has a reason, and a protected one only within its gap.
class Outages {
 public:
  Outages(World& world, Mix& mix, Record& record, Agents& agents, Breakdowns& breakdowns);

  // The client has accepted a gap when that spec is admitted.
  void allow_gap(const Spec& spec) { interrupting_.insert(serial_of(spec)); }
  // Ends the checks.
  void require_no_lost_cycle();

 private:
  static constexpr std::int64_t kAnyNumber = INT64_MAX;

  // Cycles that were released in a time, by the world's clock.
  struct Cycles {
    Micros from = 0;
    Micros until = 0;
    std::int64_t count = 0;
    const char* excuse = nullptr;  // for which they are allowed, if that is not a breakdown of their path
  };
  // What a chain was promised about a breakdown that stands alone.
  struct Cover {
    const Breakdowns::Breakdown* breakdown = nullptr;
    std::optional<std::int64_t> most_lost;
    Micros until_plant_us = kNever;  // when a timed change takes it to a path that is exposed
  };
  // One sink of one chain.
  struct Outlet {
    bool is_out = false;         // it may be losing cycles now
    Micros covered_at = kNever;  // when the breakdown struck whose gap it was last allowed
    std::vector<Cycles> allowed;
    std::vector<Cycles> missed;
  };
  struct Account {
    ChainPtr status;
    Micros touched_at = -kNever;
    Micros out_at = -kNever;  // at some sink
    Micros duty_changed_at = 0;
    Cycles uncounted;  // the last time in which its sinks could not know which spec was due
    std::optional<Cover> cover;
    Micros diverges_from_us = kNever;     // from then on its unconfirmed sources may send the wrong frames
    Micros diverged_at = 0;               // when they were last given such an order
    bool gave_up_room = false;            // to the changeover that retires it, and has had no place since
    std::map<NodeIndex, Outlet> outlets;  // of all its specs so far
  };
  // One chain's count in one life of an agent.
  struct Reading {
    std::int64_t missed = 0;
    Micros at = 0;
    std::vector<std::size_t> entries;  // of Outlet::missed
  };
  struct Reader {
    std::uint64_t life = 0;
    Micros in_touch_at = 0;
    Micros read_at = 0;
    std::map<std::string, Reading> readings;
  };

  void watch();
  void on_breakdown(const Breakdowns::Breakdown& breakdown);
  void on_revision(const ledger::StatusChange& change);
  void allow_for_clock_steps();
  void allow_for_unconfirmed(Account& account);
  void review(Account& account);
  void allow(Account& account, Outlet& outlet);
  void allow_for_order(Account& account, const Chain& before);
  [[nodiscard]] bool has_switched(const Chain& chain) const;
  [[nodiscard]] bool is_harmed(const Holding& holding, const WalkedHop& hop) const;
  [[nodiscard]] bool delivers(const Holding& holding, NodeIndex sink) const;
  [[nodiscard]] bool gets_results(const std::string& id, NodeIndex sink) const;
  [[nodiscard]] bool is_safe(const Chain& chain, NodeIndex sink) const;
  [[nodiscard]] std::optional<Cover> cover_of(const Chain& chain, const Breakdowns::Breakdown& breakdown) const;
  void update_cover(Account& account, const ledger::StatusChange& change) const;
  void require_reason(const Account& account, const ledger::StatusChange& change) const;
  void require_no_doubted_place(const Chain& before) const;
  void read(Agents::Host& host, Reader& reader);
  void require_allowed(const std::string& id, Outlet& outlet) const;

  World& world_;
  Mix& mix_;
  Record& record_;
  Agents& agents_;
  Breakdowns& breakdowns_;
  std::map<std::string, Account> accounts_;
  std::vector<Reader> readers_;  // by agent
  std::set<std::uint32_t> interrupting_;
  std::set<Revision> interrupted_;  // the generations that began with a gap
  std::uint64_t clock_steps_ = 0;   // of controllers
  Micros clock_stepped_at_ = -kNever;
  bool ended_ = false;
};

}  // namespace hollowmere::simulation
