#pragma once

// Other ways for the instances of one booked grant, in its phase.

#include <optional>
#include <span>
#include <vector>

#include "planner/grant_search.h"

namespace hollowmere::planner {

class Detours {
 public:
  // `own` has the chain's booked grants, with `twin` in front. All must outlive this.
  Detours(GrantSearch& search, const Spec& spec, std::span<const GrantPtr> own);

  // The same slots on another route of the same shape. This keeps a plant of twin switches packed alike on both sides.
  [[nodiscard]] std::optional<Grant> mirrored(const Route& route) const;
  // The same slots, with another node on the same switches in the place of this one.
  [[nodiscard]] std::optional<Grant> mirrored(NodeIndex failed, NodeIndex spare) const;
  // How many nodes like this one the switch before it serves.
  [[nodiscard]] std::size_t neighbours_of(NodeIndex node) const;
  // The nodes that can stand in like that for a fallback that covers these parts, those that add the least reserve
  // first. Only a few, and with `adds_compute` false only those that add none.
  [[nodiscard]] std::vector<NodeIndex> spares_for(NodeIndex failed, std::span<const PartIndex> covers,
                                                  bool adds_compute) const;

  // A search for any way that leaves `late` periods to spare. Parts to keep off must be banned.
  [[nodiscard]] std::optional<Grant> searched(const Spec& pinned, std::span<const PartIndex> covers, std::int32_t late,
                                              bool adds_compute) const;
  // A route through the same edge nodes, on as few of the twin's other parts as can be. Null if it needs them all.
  [[nodiscard]] const Route* route_beside(const Spec& pinned) const;

  // Makes a way into a fallback whose own hops start so many periods late.
  [[nodiscard]] Grant as_fallback(Grant way, std::span<const PartIndex> covers, std::int32_t late) const;
  // Gives it pacers of its own where it differs from the twin. Null if it does not prove the spec.
  [[nodiscard]] GrantPtr proven(Grant grant) const;

 private:
  [[nodiscard]] GrantPtr find_line(const Spec& sooner, SearchFilter filter, std::span<const PartIndex> covers,
                                   std::int32_t late, bool adds_compute) const;
  [[nodiscard]] std::vector<Hop> own_budget(std::int32_t late) const;
  // Of the job's batch on another node. Empty if that has no such batch, or a slower one.
  [[nodiscard]] std::vector<std::int32_t> lengths_on(NodeIndex spare, const WalkedHop& job) const;
  // The lanes that the job would take there.
  [[nodiscard]] absl::InlinedVector<Run, 3> runs_on(NodeIndex spare, const WalkedHop& job,
                                                    std::span<const std::int32_t> lengths,
                                                    const Borrowing& borrowing) const;
  [[nodiscard]] std::span<const Topology::Bay> bays_before(NodeIndex node) const;
  [[nodiscard]] std::optional<ResourceIndex> link_between(NodeIndex from, NodeIndex to) const;

  GrantSearch& search_;
  const Plant& plant_;
  const Spec& spec_;
  std::span<const GrantPtr> own_;
  const Grant& twin_;
};

}  // namespace hollowmere::planner
