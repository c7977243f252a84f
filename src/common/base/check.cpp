#include "base/check.h"

#include <fmt/core.h>
#include <cstdio>
#include <cstdlib>

#include "base/containment.h"

namespace hollowmere {

void check_failed(const char* condition, const char* file, int line) {
  const std::string cause = fmt::format("{}:{}: check failed: {}", file, line, condition);
  leave_contained_work(cause);
  std::fprintf(stderr, "%s\n", cause.c_str());
  std::abort();
}

}  // namespace hollowmere
