#pragma once

#include <span>
#include <string_view>

namespace hollowmere::api {

struct Asset {
  std::string_view name;
  std::string_view text;
};

// The files of web/, which the build puts into the binary.
std::span<const Asset> assets();

}  // namespace hollowmere::api
