#pragma once

#include <algorithm>

namespace frozen {

template <class Items>
void sort_and_drop_repeats(Items& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

}  // namespace frozen
