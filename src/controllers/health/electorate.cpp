#include "health/electorate.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "model/hosted.h"

namespace hollowmere::health {
namespace {

// Any one of its nodes tells which agent a process is. A few more are kept, since the plant may have lost some.
constexpr std::ptrdiff_t kMostNames = 64;

bool knows_any_agent(const ledger::Tables& tables) {
  for (NodeIndex node = 0; node < tables.addresses.size(); ++node) {
    if (!tables.addresses[node].empty()) return true;
  }
  return false;
}

// A ledger from before the first agent's start, as in an early backup, knows an agent only by its first node.
std::optional<std::string> agent_of(const ledger::Tables& tables, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const std::optional<NodeIndex> node = tables.plant->find_node(name);
    if (!node || !has_own_agent(*tables.plant, *node)) continue;
    if (!tables.addresses[*node].empty()) return tables.addresses[*node];
    if (!knows_any_agent(tables)) return name;
  }
  return std::nullopt;
}

}  // namespace

void Electorate::note(const protocol::Hello& hello) {
  if (!is_struck_.try_emplace(hello.boot, false).second) return;
  const auto first = hello.nodes.begin();
  unchecked_.push_back({hello.boot, {first, first + std::min(std::ssize(hello.nodes), kMostNames)}});
}

bool Electorate::is_struck(std::uint64_t boot) const {
  const auto found = is_struck_.find(boot);
  return found != is_struck_.end() && found->second;
}

void Electorate::strike_extra_votes(const ledger::Tables& tables, PlantClock& clock, HostTime now) {
  for (auto& [boot, nodes] : std::exchange(unchecked_, {})) {
    if (const std::optional<std::string> agent = agent_of(tables, nodes)) {
      const auto [voter, is_first] = voters_.try_emplace(*agent, boot);
      if (is_first) continue;
      // The first of an agent's processes keeps the vote, unless it does not know the time.
      if (!clock.has_time_from(voter->second)) std::swap(voter->second, boot);
    }
    is_struck_[boot] = true;
    clock.strike_vote(boot, now);
  }
}

}  // namespace hollowmere::health
