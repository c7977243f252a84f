#include "converter/frozen/model/health.h"

#include <array>

namespace frozen {}  // namespace frozen
