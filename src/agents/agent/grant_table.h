#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "agent/source_order.h"
#include "dataplane/dataplane.h"
#include "protocol/places.h"

namespace hollowmere::agent {

// The grants that pass this process, as the ledger has them, and the programs that they keep loaded on its nodes.
// It passes each change on to the dataplane.
class GrantTable {
 public:
  struct Entry : protocol::Install {
    // A stage here whose program has to be loaded.
    struct Load {
      HopIndex hop = 0;
      ProgramKey program = 0;
      Micros done_local = 0;
    };

    [[nodiscard]] const std::vector<Hop>& hops() const { return holding.grant->hops; }
    // When the stage on that hop can run.
    [[nodiscard]] Micros loaded_local(HopIndex hop) const;
    [[nodiscard]] bool may_release() const { return !term.is_empty() && !is_undecided && !is_withdrawn; }
    // The first release that is not before `time`, nor before the budget and the source are the grant's.
    [[nodiscard]] Micros release_from(Micros time) const;

    std::vector<Load> loads;
    protocol::Branches branches;
    Term term;                     // that a source here keeps to
    Term ordered;                  // the holding's, when that was worked out
    Micros pause_us = kNever;      // see OrderedGrant
    bool is_undecided = false;     // its chain's order has changed in this batch
    bool is_probed = false;        // its sources here have found its path ready
    bool has_probed_copy = false;  // and so have those of its second copy, or of one of its fallbacks
    bool has_probed_fallback = false;
    bool is_withdrawn = false;
  };

  using Entries = absl::btree_map<GrantId, const Entry*>;

  // `traffic` is the share of simulated chains that carry frames.
  GrantTable(dataplane::Dataplane& dataplane, double traffic) : dataplane_(dataplane), traffic_(traffic) {}

  // Call it with each Slice.
  void set_nodes(const protocol::Slice& slice);
  // A grant that it already has takes the new spec and phase. These two throw DecodeError if the message makes no
  // sense.
  const Entry& install(protocol::Install message, const dataplane::Moment& now);
  // Null if it has no such grant.
  const Entry* update(const protocol::Update& update, const dataplane::Moment& now);
  // Its path is ready, so its sources here release as soon as their order allows.
  void set_probed(GrantId grant, const dataplane::Moment& now);
  // The path of a doubted grant has answered, so its source may switch.
  void end_doubt(const std::string& chain);
  void remove(GrantId grant, Micros at_us, const dataplane::Moment& now);
  // A neighbour says that it has been removed, so its sources stop. Its sinks keep their frames' counts until a
  // controller has told them what was due.
  void withdraw(GrantId grant, const dataplane::Moment& now);
  // A camera's former host says that the ledger of `decided_us` gives it to this one from that instant on. The grants
  // that are held here for that begin then, however late the controller's own news comes.
  void take_over(const std::string& chain, Micros from_us, Micros decided_us, const dataplane::Moment& now);
  void on_clock_step(const dataplane::Moment& now);
  // Call it after each batch of changes, in which a source or a program may have passed from one grant to another.
  void end_batch(const dataplane::Moment& now);

  [[nodiscard]] const Entry* find(GrantId grant) const;
  // An order that comes long after its instant may have been decided before the new path died, as when the controllers
  // have lost their majority meanwhile. The source then keeps to its last order until one of these grants has answered
  // a probe, or the ledger has had the time to find out. It confirms nothing until then.
  [[nodiscard]] const std::vector<GrantId>& doubted() const { return doubted_; }
  [[nodiscard]] bool is_in_doubt(const std::string& chain) const { return doubts_.contains(chain); }
  // Where the sources here begin that generation of the chain, if that is later than they were told. Otherwise 0.
  [[nodiscard]] Micros late_start_us(const std::string& chain, Revision generation) const;
  // As protocol::Confirmed has it.
  [[nodiscard]] Micros unbroken_until_us(const std::string& chain) const;
  // Whether a source here has yet to get a turn for a version of the chain that was aborted.
  [[nodiscard]] bool has_aborted_turns(const std::string& chain, Micros now_us) const;
  // Of those whose source is in this agent.
  [[nodiscard]] bool has_held_grant_unknown_to_neighbours(const std::string& chain) const;
  // Whether an attached grant through a device's host is held, so that a handover may come at any time.
  [[nodiscard]] bool awaits_handover() const { return held_for_hosts_ > 0; }
  // Whether any of its sources is here.
  [[nodiscard]] bool is_source(const Entry& entry) const;
  [[nodiscard]] bool has_node(NodeIndex node) const { return nodes_.contains(node); }
  // The grants of protected chains with frames that cross the link in that direction, without their fallbacks. For an
  // edge node, those of attached chains.
  [[nodiscard]] const Entries& protected_on(ResourceIndex resource) const;
  // Those of them that have changed since the last call, or whose fallbacks have.
  [[nodiscard]] std::vector<GrantId> take_changed_twins() { return std::exchange(changed_twins_, {}); }
  [[nodiscard]] std::span<const Entry* const> fallbacks_of(GrantId twin) const;
  // Those of an attached chain.
  [[nodiscard]] const Entries& of_chain(ChainKey chain) const;
  // These two ascend. The first also has the simulated grants that take turns with an attached one at a source here.
  [[nodiscard]] std::vector<const Entry*> all_attached() const;
  [[nodiscard]] std::vector<GrantId> ids() const;

 private:
  using ProgramOnNode = std::pair<NodeIndex, ProgramKey>;
  struct Program {
    std::uint32_t users = 0;
    Micros loaded_local = 0;
  };

  void load_programs(Entry& entry, Micros now_local);
  void index(const Entry& entry, bool is_present);
  void note_order(Entry& entry);
  bool doubts_order(const std::string& chain, const dataplane::Moment& now);
  void follow_order(const std::string& chain, const dataplane::Moment& now);
  void follow_phase(const Entry& entry, const dataplane::Moment& now);

  dataplane::Dataplane& dataplane_;
  double traffic_;
  absl::flat_hash_set<NodeIndex> nodes_;
  absl::node_hash_map<GrantId, Entry> entries_;
  absl::flat_hash_map<ResourceIndex, Entries> protected_;
  absl::flat_hash_map<ChainKey, Entries> attached_;
  std::vector<GrantId> changed_twins_;
  absl::flat_hash_map<GrantId, std::vector<const Entry*>> fallbacks_;
  absl::flat_hash_map<ProgramOnNode, Program> programs_;
  std::vector<ProgramOnNode> released_;  // since the last batch
  // By chain: the grants with a source here that are attached, or have had a term.
  absl::flat_hash_map<std::string, absl::InlinedVector<Entry*, 2>> ordered_;
  std::vector<std::string> reordered_;               // those chains whose order has changed since the last batch
  absl::flat_hash_map<std::string, Micros> doubts_;  // by chain: the local time at which the doubt ends
  std::vector<GrantId> doubted_;
  std::int64_t held_for_hosts_ = 0;
};

}  // namespace hollowmere::agent
