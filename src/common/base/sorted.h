#pragma once

#include <algorithm>

namespace hollowmere {

template <class Items>
void sort_and_drop_repeats(Items& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

}  // namespace hollowmere
