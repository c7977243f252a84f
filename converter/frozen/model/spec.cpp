#include "converter/frozen/model/spec.h"

#include <xxhash.h>
#include <algorithm>
#include <array>
#include <span>

namespace frozen {

std::int32_t wcet_on(const Stage& stage, const Node& node) {
  std::int32_t longest = 0;
  for (const LabelledTime& time : stage.wcet_us_on) {
    if (std::ranges::find(node.labels, time.label) != node.labels.end()) longest = std::max(longest, time.us);
  }
  return longest > 0 ? longest : stage.wcet_us;
}

std::vector<std::int32_t> batch_times_on(const Stage& stage, const Node& node) {
  std::vector<std::int32_t> longest;
  for (const LabelledTime& time : stage.wcet_us_on) {
    if (std::ranges::find(node.labels, time.label) == node.labels.end()) continue;
    const std::span<const std::int32_t> own = time.batch_us.empty() ? std::span(&time.us, 1) : std::span(time.batch_us);
    longest.resize(longest.empty() ? own.size() : std::min(longest.size(), own.size()));
    std::ranges::transform(longest, own, longest.begin(), std::ranges::max);
  }
  if (!longest.empty()) return longest;
  return stage.batch_us.empty() ? std::vector{stage.wcet_us} : stage.batch_us;
}

std::uint64_t key_of_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

ChainKey chain_key(std::string_view id) { return std::max<ChainKey>(key_of_name(id), kNoChain + 1); }

ProgramKey program_key(const Spec& spec, std::size_t stage) {
  const std::string& name = spec.stages[stage].program;
  if (!name.empty()) return key_of_name(name);
  // Not the stage as a seed: short ids collide across neighbouring seeds.
  const std::array<std::uint64_t, 2> own{chain_key(spec.id), stage};
  return XXH3_64bits(own.data(), sizeof own);
}

}  // namespace frozen
