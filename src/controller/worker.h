#pragma once

#include "planning/mirror.h"

namespace hollowmere::controller {

using planning::planner_for;

}  // namespace hollowmere::controller
