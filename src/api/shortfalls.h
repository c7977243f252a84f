#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::api {

// The chains that hold a grant, and yet have less than they asked for in one way.
struct Shortfall {
  std::string_view name;
  std::string_view meaning;
  bool (*applies)(const Chain&) = nullptr;
  std::size_t count = 0;
  std::vector<std::string> first_ids;  // a few, sorted
};

std::array<Shortfall, 4> count_shortfalls(const ledger::Tables& tables);

}  // namespace hollowmere::api
