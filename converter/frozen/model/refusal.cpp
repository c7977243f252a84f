#include "converter/frozen/model/refusal.h"

#include <array>

namespace frozen {}  // namespace frozen
