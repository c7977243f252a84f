#include "feed/returning_agents.h"

namespace hollowmere::feed {

void ReturningAgents::count(const ledger::Tables& tables, const absl::flat_hash_set<std::string_view>& connected,
                            HostTime now) {
  if (!awaited_) return;
  absl::flat_hash_set<std::string_view> absent;
  for (NodeIndex node = 0; node < tables.addresses.size(); ++node) {
    const std::string& address = tables.addresses[node];
    if (address.empty() || connected.contains(address)) continue;
    const Condition condition = tables.health[node_part(node)].condition;
    if (!is_out_of_touch(condition) && condition != Condition::failed) absent.insert(address);
  }
  if (absent.size() < fewest_) {
    fewest_ = absent.size();
    fewest_since_ = now;
  }
  // If most stay away, it is this controller that is cut off.
  const bool rest_stays_away = now - fewest_since_ >= kPatience && absent.size() < connected.size();
  awaited_ = absent.empty() || rest_stays_away ? std::nullopt : std::optional(absent.size());
}

}  // namespace hollowmere::feed
