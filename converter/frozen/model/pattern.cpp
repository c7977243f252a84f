#include "converter/frozen/model/pattern.h"

#include <algorithm>

namespace frozen {

Run run_of_instance(const Rate& rate, const Run& run, std::int32_t instance) {
  const std::int64_t first = std::int64_t{instance} * rate.period() + run.first;
  const std::int64_t start = rate.with_leaps(first);
  return {static_cast<std::int32_t>(start), static_cast<std::int32_t>(rate.with_leaps(first + run.count) - start),
          run.amount};
}

}  // namespace frozen
