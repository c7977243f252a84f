#include "ledger/command.h"

#include <xxhash.h>
#include <algorithm>

namespace hollowmere::ledger {

const std::string& id_of(const Step& step) {
  const Put* put = std::get_if<Put>(&step);
  return put != nullptr ? put->spec->id : std::get<Retire>(step).id;
}

bool takes_room(const Decide& decide) {
  return !decide.moves.empty() || std::ranges::any_of(decide.steps, [](const Step& step) {
    const Put* put = std::get_if<Put>(&step);
    return put != nullptr && !put->grants.empty();
  });
}

const Put* first_refused(const Decide& decide) {
  for (const Step& step : decide.steps) {
    if (const Put* put = std::get_if<Put>(&step); put != nullptr && put->refusal) return put;
  }
  return nullptr;
}

std::vector<PartIndex> parts_changed_by(const Command& command, const Plant& plant) {
  std::vector<PartIndex> parts;
  if (const auto* set = std::get_if<SetHealth>(&command.action)) {
    for (const SetHealth::Verdict& verdict : set->verdicts) parts.push_back(verdict.part);
    for (const BadWay& bad : set->ways) parts.push_back(link_part(bad.link));
    for (const AttachedProgram& program : set->programs) parts.push_back(node_part(program.node));
    for (const Suspect& suspect : set->suspects) {
      for (const Death& death : suspect.deaths) parts.push_back(node_part(death.node));
    }
  } else if (const auto* modes = std::get_if<SetMode>(&command.action)) {
    parts = modes->parts;
  }
  std::erase_if(parts, [&](PartIndex part) { return !plant.has_part(part); });
  return parts;
}

Claim make_claim(std::string_view key, std::string_view request) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.high64, hash.low64, XXH3_64bits(request.data(), request.size())};
}

}  // namespace hollowmere::ledger
