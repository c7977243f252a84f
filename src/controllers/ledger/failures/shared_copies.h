#pragma once

// A protected chain's frames reach a second copy of its program before anybody knows whether they have crashed the
// first: at once with a standby, and otherwise with the next frame. If that copy has a second process, its agent keeps
// this for the other chains (turns/quarantine.h). If there is a third copy, they are repaired there. With neither, one
// camera's pictures could stop every line that calls the program, so the ledger does not let such chains meet.

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::ledger {

class Ledger;

// Finds such pairs among the specs that it is given. It refers to the tables, and must not outlive them.
class SharedCopies {
 public:
  struct Clash {
    std::string other;   // the chain that shares the program
    NodeIndex node = 0;  // where that has only one process
  };

  explicit SharedCopies(const Tables& tables) : tables_(tables) {}

  void add(const Spec& spec);
  // An added chain that this stage's frames could leave without the program.
  std::optional<Clash> victim_of(const Spec& spec, std::size_t stage);
  // An added chain whose frames could leave this stage without it.
  std::optional<Clash> threat_to(const Spec& spec, std::size_t stage);

  using Nodes = absl::InlinedVector<NodeIndex, 3>;
  // The nodes that have the stage's program and may run it. Empty if they are more than two, or if each has a process
  // to spare.
  Nodes scarce_copies(const Stage& stage);

 private:
  // The chains that call a program on the same scarce copies. Two are enough to name another than any given one.
  struct Callers {
    Nodes nodes;
    bool are_protected = false;
    absl::InlinedVector<std::string, 2> chains;
  };
  using Placement = std::tuple<std::string, std::vector<NodeIndex>, std::vector<std::string>, std::int32_t>;

  [[nodiscard]] std::optional<NodeIndex> with_one_process(const std::string& program, const Nodes& nodes) const;
  std::optional<Clash> find(const Spec& spec, std::size_t stage, bool as_victim);

  const Tables& tables_;
  absl::btree_map<Placement, Nodes> copies_;
  absl::btree_map<std::string, std::vector<Callers>> callers_;  // by program
};

// For each step of the request: why it is refused, if it would make such a pair with a chain of the ledger or of
// another step. It may be empty if none does. A chain may keep the programs that it has, so a lost process blocks no
// new recipe.
std::vector<RefusalPtr> unsafe_sharing(const Ledger& ledger, const Decide& decide);

}  // namespace hollowmere::ledger
