#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "converter/frozen/model/grant.h"

namespace frozen {

// The programs that each edge node has loaded. A program counts once on a node, at the most that any stage there
// states, and stays for as long as a grant uses it.
class LoadedPrograms {
 public:
  void add(const ProgramUse& use);
  void remove(const ProgramUse& use);

  [[nodiscard]] std::int64_t used_mb(NodeIndex node) const { return node < used_mb_.size() ? used_mb_[node] : 0; }

 private:
  // The number of stages that state each size, by ascending size.
  using Sizes = absl::InlinedVector<std::pair<std::int32_t, std::int32_t>, 1>;

  absl::flat_hash_map<std::pair<NodeIndex, ProgramKey>, Sizes> programs_;
  std::vector<std::int64_t> used_mb_;
};

}  // namespace frozen
