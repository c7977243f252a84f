#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/clocks.h"
#include "feed/outlet.h"
#include "ledger/command_log.h"
#include "ledger/ledger.h"
#include "protocol/testimony.h"

namespace hollowmere::feed {

// Passes questions about states from a chain's keeper to its witnesses, their answers back, and the keeper's claim to
// the ledger. It drops what comes from any other agent, or too often, or is too large. A keeper asks again.
class TestimonyRelay {
 public:
  using Addressed = std::vector<std::pair<SessionId, protocol::Testimony>>;

  void take(SessionId from, protocol::Testimony testimony);
  void forget(SessionId session) { waiting_.erase(session); }
  [[nodiscard]] bool has_work() const { return !waiting_.empty(); }
  // `agents` has the session of each node's registered agent. Returns what to tell whom.
  Addressed work(const ledger::Ledger& ledger, std::span<const std::optional<SessionId>> agents, HostTime now,
                 ledger::CommandLog& log);

  void on_change(const Chain& chain);
  // Changes have been skipped.
  void start_over() { ids_.reset(); }

 private:
  struct Waiting {
    std::vector<protocol::Testimony> testimonies;
    std::size_t bytes = 0;
  };
  enum class Kind : std::uint8_t { question, answer, claim };

  // Null unless it has witnesses.
  ChainPtr find_chain(const ledger::Ledger& ledger, ChainKey key);

  absl::btree_map<SessionId, Waiting> waiting_;
  // Of the chains that have witnesses. Nobody needs it until the first question.
  std::optional<absl::flat_hash_map<ChainKey, std::string>> ids_;
  // What has passed in this round, by chain, sink and witness.
  absl::flat_hash_set<std::tuple<ChainKey, NodeIndex, NodeIndex, Kind>> passed_;
  HostTime round_ends_ = kLongAgo;
};

}  // namespace hollowmere::feed
