#pragma once

#include <vector>

namespace hollowmere {

// For a large table that seldom grows, and then by little: the next few times it need not be moved. Spare pages cost
// nothing until they are written.
template <class T>
void grow_with_room_to_spare(std::vector<T>& table, std::size_t size) {
  if (size > table.capacity()) table.reserve(size + size / 8);
  table.resize(size);
}

}  // namespace hollowmere
