#include "converter/frozen/model/hosts.h"

#include <algorithm>
#include <iterator>

#include "converter/frozen/base/sorted.h"
#include "converter/frozen/model/graph.h"

namespace frozen {

void expose_hosts(const Plant& plant, Chain& chain) {
  std::vector<PartIndex> hosts;
  for (const PartIndex part : chain.exposed) {
    if (!is_link_part(part)) hosts.push_back(node_part(plant.home(index_of_part(part))));
  }
  std::ranges::copy(hosts, std::back_inserter(chain.exposed));
  sort_and_drop_repeats(chain.exposed);
}

}  // namespace frozen
