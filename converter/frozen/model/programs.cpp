#include "converter/frozen/model/programs.h"

#include <algorithm>

#include "converter/frozen/base/check.h"

namespace frozen {

void LoadedPrograms::add(const ProgramUse& use) {
  if (use.node >= used_mb_.size()) used_mb_.resize(use.node + 1);
  Sizes& sizes = programs_[{use.node, use.program}];
  const std::int32_t before = sizes.empty() ? 0 : sizes.back().first;
  auto size = std::ranges::lower_bound(sizes, use.memory_mb, {}, &Sizes::value_type::first);
  if (size == sizes.end() || size->first != use.memory_mb) size = sizes.insert(size, {use.memory_mb, 0});
  ++size->second;
  used_mb_[use.node] += sizes.back().first - before;
}

void LoadedPrograms::remove(const ProgramUse& use) {
  const auto program = programs_.find({use.node, use.program});
  FROZEN_CHECK(program != programs_.end());
  Sizes& sizes = program->second;
  const auto size = std::ranges::find(sizes, use.memory_mb, &Sizes::value_type::first);
  FROZEN_CHECK(size != sizes.end());
  used_mb_[use.node] -= sizes.back().first;
  if (--size->second == 0) sizes.erase(size);
  if (sizes.empty()) return programs_.erase(program);
  used_mb_[use.node] += sizes.back().first;
}

}  // namespace frozen
