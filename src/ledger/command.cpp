#include "ledger/command.h"

#include <xxhash.h>

namespace hollowmere::ledger {

const std::string& id_of(const Step& step) {
  const Put* put = std::get_if<Put>(&step);
  return put != nullptr ? put->spec->id : std::get<Retire>(step).id;
}

const Put* first_refused(const Decide& decide) {
  for (const Step& step : decide.steps) {
    if (const Put* put = std::get_if<Put>(&step); put != nullptr && put->refusal) return put;
  }
  return nullptr;
}

Claim make_claim(std::string_view key, std::string_view request) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.high64, hash.low64, XXH3_64bits(request.data(), request.size())};
}

}  // namespace hollowmere::ledger
