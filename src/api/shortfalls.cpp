#include "api/shortfalls.h"

#include <algorithm>

#include "api/parts.h"

namespace hollowmere::api {

std::array<Shortfall, 4> count_shortfalls(const ledger::Tables& tables) {
  constexpr std::size_t kNamed = 3;
  std::array<Shortfall, 4> shortfalls{{
      {"without_standby", "Chains that ask for a standby and have none that works.",
       [](const Chain& chain) { return chain.standby_missing; }},
      {"without_protection", "Chains that would not survive all that they ask to.",
       [](const Chain& chain) { return chain.protection_missing; }},
      {"on_degraded_links", "Chains on a link that loses or delays more than they can bear.",
       [](const Chain& chain) { return chain.degraded.has_value(); }},
      {"unheard", "Chains of whose path no controller hears any node.",
       [](const Chain& chain) { return chain.unheard; }},
  }};
  for_each_chain(tables, [&](const Chain& chain) {
    for (Shortfall& shortfall : shortfalls) {
      if (!shortfall.applies(chain)) continue;
      ++shortfall.count;
      std::vector<std::string>& ids = shortfall.first_ids;
      ids.insert(std::ranges::lower_bound(ids, chain.id()), chain.id());
      ids.resize(std::min(ids.size(), kNamed));
    }
  });
  return shortfalls;
}

}  // namespace hollowmere::api
