#pragma once

#include "model/plant.h"

namespace hollowmere {

// Throws an InputError that names the node, if the plant has one that can be planned for but that agents cannot serve.
void require_runnable(const Layout& layout);

}  // namespace hollowmere
