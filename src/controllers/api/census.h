#pragma once

#include <absl/container/btree_set.h>
#include <array>
#include <map>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include "ledger/tables.h"
#include "model/carry.h"

namespace hollowmere::api {

// What the summaries of health need to know of the ledger's chains.
struct Census {
  std::array<std::size_t, 5> by_state{};
  std::size_t protected_chains = 0;
  std::size_t protected_but_on_host = 0;  // not among those (model/host_loss.h)
  std::vector<ChainPtr> of_note;          // all that are attached, are in a change or may fall short, and maybe others
  Micros now_us = 0;                      // plant time, which may be later than that of the ledger's last entry
  // Sorted ids, as in api/ages.h. Only census_of fills them in, since the ledger does not know.
  std::vector<std::string> too_old;
  std::vector<std::string> beyond_rate;
  std::map<NodeIndex, AgentUse> agent_uses;  // of the agents that have real frames, by Machines::agent_of

  [[nodiscard]] std::size_t count(State state) const { return by_state[static_cast<std::size_t>(state)]; }
};

// Makes each census from the last, by looking only at the chains that differ. Every open page asks several times a
// second, and a look at all chains of a large site would take a core. For any thread.
class Censuses {
 public:
  Census of(const ledger::Tables& tables);
  void forget(Micros unused_since);

 private:
  // All besides a chain itself that can make it one of note.
  using Setting = std::tuple<PlantPtr, std::optional<ledger::BelowPromisePtr>, std::vector<PartIndex>>;

  struct Books {
    Setting setting;
    std::vector<ChainPtr> seen;  // as in the ledger's table
    absl::btree_set<std::size_t> of_note;
    Census counts;
    AgentLoads agent_loads;

    void count(const Chain& chain, int sign);
  };

  std::mutex mutex_;
  Books books_;
  Micros used_us_ = 0;
};

}  // namespace hollowmere::api
