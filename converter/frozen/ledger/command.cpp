#include "converter/frozen/ledger/command.h"

#include <xxhash.h>

namespace frozen::ledger {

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

}  // namespace frozen::ledger
