#include "model/rivals.h"

#include <algorithm>

#include "model/carry.h"

namespace hollowmere {

bool are_rivals(const Plant& plant, const Grant& one, const Grant& other) {
  const auto share_a_limit = [&](ResourceIndex a, ResourceIndex b) {
    if (a == b || (plant.is_passive(plant.from(a)) && plant.from(a) == plant.from(b))) return true;
    if (plant.is_paced(a) && opposite(a) == b) return true;  // by their keep-alives
    if (!one.attached || !other.attached) return false;
    const auto agents = agents_at(plant, a);
    return std::ranges::find_first_of(agents, agents_at(plant, b)) != agents.end();
  };
  return std::ranges::find_first_of(one.hops, other.hops, share_a_limit, &Hop::resource, &Hop::resource) !=
         one.hops.end();
}

bool may_be_distant_rivals(const Grant& one, const Grant& other) {
  return std::ranges::any_of(one.hops, &Hop::is_paced) && std::ranges::any_of(other.hops, &Hop::is_paced);
}

}  // namespace hollowmere
