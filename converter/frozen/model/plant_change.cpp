#include "converter/frozen/model/plant_change.h"

namespace frozen {
namespace {

// Puts a part in its old place if it has one, and says where it went.
template <class Part>
std::uint32_t place(std::vector<Part>& parts, std::optional<std::uint32_t> index, Part part) {
  if (!index) {
    index = parts.size();
    parts.emplace_back();
  }
  parts[*index] = std::move(part);
  return *index;
}

template <class Part>
bool is_altered(const Plant& present, Part before, const Plant& next, const Part& after) {
  before.description = after.description;
  return differs(present.layout(), std::move(before), next.layout(), after);
}

template <class Part>
std::vector<Part> all_removed(std::vector<Part> parts) {
  for (Part& part : parts) {
    part.removed = true;
    part.jitter = kNoJitter;
  }
  return parts;
}

}  // namespace

std::vector<PartIndex> altered_parts(const Plant& present, const Plant& next) {
  const bool retimed = present.timing() != next.timing();
  std::vector<PartIndex> altered;
  for (NodeIndex index = 0; index < present.nodes().size(); ++index) {
    if (is_altered(present, present.nodes()[index], next, next.nodes()[index])) altered.push_back(node_part(index));
  }
  for (LinkIndex index = 0; index < present.links().size(); ++index) {
    if (retimed || is_altered(present, present.links()[index], next, next.links()[index])) {
      altered.push_back(link_part(index));
    }
  }
  return altered;
}

}  // namespace frozen
